/* Members that lag, without D1's "no spare and no follower": cuts close on cover while a member trails.

   One record, on serving replicas 0 and 1, a spare, and a follower. Each cut adds one to it, or
   leaves it alone. The epoch began after cut 1, which replica 1 has yet to replay from the log.
   C8 holds. The spare fetches from either replica, and does not ask how far that is.

   With -DAHEAD the spare is shown ready batches ahead of their cuts, and answers however far it lags.
   A cut takes only a batch that it has answered for, and an image takes every cut. */

#include "../common.h"

#ifndef CUTS
#define CUTS 6
#endif

byte bad_wrong_image, bad_no_image, bad_stuck;

byte truth[CUTS + 1];           /* the record after each cut */
#define CHANGES(c) (truth[c] != truth[(c) - 1])
byte made = 1, stored = 1, closed = 1, settled = 1, floor;
byte applied[2], spare = 1, follower;
byte told = 1, image, needed_for;       /* it has an image if `needed_for` is above 0 */
bool missing;

#ifdef WITHOUT_FLOOR_SETTLED
#define KNOWN closed
#else
#define KNOWN settled
#endif
#ifdef AHEAD
#define MAY_MAKE (told == made && !missing)
#define TAKES    (needed_for > 0)
#else
#define MAY_MAKE (made == closed)
#define TAKES    (needed_for == spare)  /* as in Images::apply: only the cut that it was last kept for */
#endif
#if defined(WITHOUT_SPARE_LEVEL) || defined(AHEAD)      /* it answers before it has applied the cut before */
#define LEVEL true
#else
#define LEVEL (spare + 1 == made)
#endif
#ifdef WITHOUT_C8
#define IMAGED true
#else
#define IMAGED (told - missing > stored)
#endif
#define SERVES(n) (applied[n] > 0)
#define APPLY(n)  d_step { SERVES(n) && applied[n] < stored -> applied[n]++ }
#define FETCH(n)  d_step { missing && SERVES(n) -> missing = false; image = truth[applied[n]]; needed_for = told; \
                           witness(1, applied[n] + 2 < told && image > 0) }

active proctype world()
{
    applied[0] = 1;
#ifdef CAUGHT_UP
    applied[1] = 1;
#endif
end: do
    :: atomic { MAY_MAKE && made < CUTS -> made++; truth[made] = truth[made - 1]; if :: skip :: truth[made]++ fi }
    :: d_step { told < made && LEVEL -> told = made;
        if :: CHANGES(made) && needed_for > 0 -> needed_for = made :: CHANGES(made) && needed_for == 0 -> missing = true :: else fi }
    :: FETCH(0) :: FETCH(1)
    :: d_step { stored < made && stored == closed && IMAGED -> stored++; forbid(bad_no_image, CHANGES(stored) && needed_for == 0) }
    :: APPLY(0) :: APPLY(1)
    :: d_step { spare < stored -> spare++;
        image = image + (CHANGES(spare) && TAKES);
#ifndef IGNORE_IMAGES
        forbid(bad_wrong_image, CHANGES(spare) && image != truth[spare])
#endif
        }
    :: d_step { closed < stored && MAX(applied[0], applied[1]) == stored -> closed++ }
    :: d_step { settled < MIN(MIN(closed, spare), MIN(applied[0], applied[1])) -> settled++ }
    :: d_step { follower < KNOWN -> follower++ }
    :: d_step { applied[1] == 0 -> forbid(bad_stuck, floor > 0); applied[1] = 1 }
    :: d_step { KNOWN > 1 && floor < follower -> floor = follower;
        if :: needed_for <= floor -> needed_for = 0; image = 0 :: else fi }
    od
}
