/* How a writer counts the copies that one partner has of one batch (E1), when each is sent only once.

   A parcel has the copies from `first` up to its number, by which its end is told apart from the others'. The partner finds each copy
   by the one before. Parcels end in any order, though a queue would keep theirs, and any part of a broken one may have landed. */

#include "common.h"

#define COPIES 4
#define BREAKS 3

byte bad_lost_copy, bad_stuck;
byte copied, sent, confirmed, breaks, first[COPIES + 1];
bool has_gap;
/* A bit for each parcel, by its number, and for each copy. */
byte under_way, landed;

#define UP_TO(n) (BIT(n) - 1)
#define CONTENT(n) (UP_TO(n) & ~UP_TO(first[n]))

#ifdef WITHOUT_ORDER                    /* a parcel confirms those before it too */
#define FOLLOWS(n) true
#else
#define FOLLOWS(n) (first[n] == confirmed)
#endif
#ifdef WITHOUT_DRAINING                 /* the gap is filled while other parcels are under way */
#define MAY_REPEAT true
#else
#define MAY_REPEAT (under_way == 0)
#endif

inline end(n) { under_way = under_way & ~BIT(n); first[n] = 0 }

inline confirm(n)
{
    if :: FOLLOWS(n) -> confirmed = n :: else -> has_gap = true fi;
    forbid(bad_lost_copy, (landed & UP_TO(confirmed)) != UP_TO(confirmed));
    end(n)
}
#define answer(n) d_step { IN(n, under_way) -> landed = landed | CONTENT(n); confirm(n) }
#define lose(n, part) d_step { IN(n, under_way) && breaks < BREAKS -> breaks++; landed = landed | CONTENT(n) & part; has_gap = true; end(n) }
#define ends(n) answer(n) :: lose(n, 0) :: lose(n, 5) :: lose(n, 10) :: lose(n, 15)

active proctype world()
{
    do
    :: d_step { copied < COPIES -> copied++ }
    :: d_step { has_gap && MAY_REPEAT -> sent = confirmed; has_gap = false }
    :: d_step { sent < copied && !has_gap -> forbid(bad_lost_copy, IN(copied, under_way));
        first[copied] = sent; sent = copied; under_way = under_way | BIT(copied) }
    :: ends(1) :: ends(2) :: ends(3) :: ends(4)
    :: else -> forbid(bad_stuck, confirmed != COPIES); witness(1, breaks == BREAKS); break
    od
}
