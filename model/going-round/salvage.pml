/* Design E, salvage: E14.

   Nodes 0 to 4 are the witnesses, and 0 is the sequencer. Shard 0 is on nodes 0, 1 and 5, and shard 1 on 2, 3 and 6.
   Every cut has one update, which changes both. Its batch is backed by nodes 0, 1 and 2, and no post has landed.
   In every state the monitor tries every set of survivors. */

#include "common.h"

#define NODES 7
#ifndef CUTS
#define CUTS 3
#endif
#ifndef F
#define F 2                     /* with 3, three witnesses may show a cut that the count of members does not */
#endif

byte bad_lost_update, bad_mixed_read, bad_needless_loss;

#define WITNESSES   31
#define PARTNERS    7
#define SHARD(s)    (s -> 76 : 35)
#define COUNT(s)    (IN(0, s) + IN(1, s) + IN(2, s) + IN(3, s) + IN(4, s) + IN(5, s) + IN(6, s))
#define SET_OF(p)   (p(0) | p(1) << 1 | p(2) << 2 | p(3) << 3 | p(4) << 4 | p(5) << 5 | p(6) << 6)
#define ANY_NODE(step) :: step(0) :: step(1) :: step(2) :: step(3) :: step(4) :: step(5) :: step(6)

byte got[NODES], applied[NODES], closed;

#define i i_
#define s s_
hidden byte alive, i, s, stored, furthest, cuts, last, is_shown, stands[2], is_exact[2];

#define HAS_LATEST(n) (got[n] == got[0])
#define IS_COMMITTED(k) (k < got[0] || COUNT(SET_OF(HAS_LATEST) & WITNESSES) >= 3)
#define HAS_OPEN(n)   (applied[n] > closed)
#define LACKS_LAST(n)  (applied[n] < last)

#ifdef WITHOUT_MORE_THAN_F
#define MEMBERS_SHOW (COUNT(alive) >= F)
#else
#define MEMBERS_SHOW (COUNT(alive) > F)
#endif
#ifdef WITHOUT_THREE_WITNESSES
#define WITNESSES_SHOW (COUNT(alive & WITNESSES) >= 2)
#else
#define WITNESSES_SHOW (COUNT(alive & WITNESSES) >= 3)
#endif

inline salvage()
{
    stored = 0; furthest = 0; cuts = 0;
    for (i : 0 .. NODES - 1) {
        if
        :: IN(i, alive) ->
            furthest = MAX(furthest, applied[i]); stored = MAX(stored, (i < 5 -> got[i] : 0));
#ifdef WITHOUT_ALL_KEEP         /* E5 as drafted: only the witnesses keep the cuts */
            cuts = stored
#else
            cuts = MAX(cuts, got[i])
#endif
        :: else
        fi };
    is_shown = MEMBERS_SHOW || WITNESSES_SHOW;
    last = (MEMBERS_SHOW -> furthest : MAX(stored, furthest));
#ifdef WITHOUT_HIGHEST_APPLIED  /* as drafted: a cut that more than F survivors lack cannot have closed */
    do :: last > 0 && COUNT(SET_OF(LACKS_LAST) & alive) > F -> last-- :: else -> break od;
#endif
    for (s : 0 .. 1) {
        stands[s] = 0;
        for (i : 0 .. NODES - 1) { if :: IN(i, alive & SHARD(s)) -> stands[s] = MAX(stands[s], applied[i]) :: else fi };
        if :: (alive & PARTNERS) != 0 -> stands[s] = MAX(stands[s], MIN(last, cuts)) :: else fi;
        is_exact[s] = (alive & SHARD(s)) != 0 && is_shown && stands[s] >= last;
        forbid(bad_lost_update, is_exact[s] && stands[s] < closed);
        forbid(bad_needless_loss, (alive & SHARD(s)) != 0 && (alive & PARTNERS) != 0 && is_shown && !is_exact[s]) };
#ifdef WITHOUT_OLD_IS_REFUSED   /* as drafted: a shard that is perhaps old is read like any other */
    forbid(bad_mixed_read, (alive & SHARD(0)) != 0 && (alive & SHARD(1)) != 0 && stands[0] != stands[1]);
#else
    forbid(bad_mixed_read, is_exact[0] && is_exact[1] && stands[0] != stands[1]);
#endif
    witness(1, is_exact[0] && is_exact[1] && COUNT(alive & WITNESSES) < 3 && applied[6] + 2 <= closed && (alive & SHARD(1)) == 64);
    witness(2, is_exact[0] && !is_exact[1] && (alive & SHARD(1)) != 0)
}

#define store(n) d_step { got[n] < got[0] -> got[n]++ }
#define apply(n) d_step { applied[n] < got[n] && IS_COMMITTED(applied[n] + 1) -> applied[n]++ }

#ifdef OVERLAP                  /* R5: the next cut is made once the last has been committed */
#define MAY_CUT IS_COMMITTED(got[0])
#else
#define MAY_CUT (got[0] == closed)
#endif

active proctype world()
{
end: do
    :: d_step { MAY_CUT && got[0] < CUTS -> got[0]++ }
    ANY_NODE(store)
    ANY_NODE(apply)
    :: d_step { HAS_OPEN(0) && COUNT(SET_OF(HAS_OPEN)) >= NODES - F && (SET_OF(HAS_OPEN) & SHARD(1)) != 0 -> closed++ }
    :: d_step { for (alive : 1 .. BIT(NODES) - 1) { salvage() }; skip }
    od
}
