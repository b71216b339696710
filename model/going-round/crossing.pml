/* Design E, the witnesses of a cluster that crosses eight machines: E8, E9 and the lease of C12.

   There are seven nodes, and a line of maps. Each map has three witnesses or five, whatever the last had, and its
   sequencer is the first of those. Every member that has not been given up is active. A map's nodes go on for as long as
   they are not sealed, and never hear of a later map.

   A coordinator ends an epoch by sealing some members. Or an operator gives up any members at all, which may be alive
   and only cut off, and the coordinator seals the rest. A salvage may lose cuts, but must never leave reads running.

   A member keeps granting the lease until it is sealed. Its grant then runs out at any moment, and for the sequencer no
   later than for the member. */

#include "common.h"

#ifndef MAPS
#define MAPS 2
#endif

byte bad_lost_update, bad_stale_read, bad_stuck;

#define ALL         127
#define COUNT(s)    (IN(0, s) + IN(1, s) + IN(2, s) + IN(3, s) + IN(4, s) + IN(5, s) + IN(6, s))
#define LOWEST(s)   ((s) & -(s))
#define EACH(step)  step(0) :: step(1) :: step(2) :: step(3) :: step(4) :: step(5) :: step(6)

byte members = ALL, witnesses, next;    /* `next` are the witnesses of the map that is being drawn */
byte sealed, granted, stored;           /* `stored` have the epoch's one cut, and `granted` a grant that has yet to run out */
bit  is_committed;
byte maps;

#define IS_FIVE(w)  (COUNT(w) == 5)
#define SEQUENCER   LOWEST(witnesses)

#ifdef WITHOUT_OWN_SEAL_DOWN            /* the next map has three witnesses, so one seal is taken to do */
#define TO_SEAL (IS_FIVE(witnesses) && IS_FIVE(next) -> 3 : 1)
#else
#ifdef WITHOUT_OWN_SEAL_UP              /* the next map has five, so three seals are asked for */
#define TO_SEAL (IS_FIVE(witnesses) || IS_FIVE(next) -> 3 : 1)
#else
#define TO_SEAL (COUNT(witnesses) - 2)
#endif
#endif

#ifdef WITHOUT_WITNESSES_GRANT          /* as with three witnesses */
#define GRANTORS (members & ~witnesses)
#else
#define GRANTORS (members & ~(IS_FIVE(witnesses) -> SEQUENCER : witnesses))
#endif

#ifdef WITHOUT_WAIT_FOR_THREE           /* as with three witnesses, it waits only if it gives up all */
#define MUST_WAIT(gone) (((gone) & witnesses) == witnesses)
#else
#define MUST_WAIT(gone) (COUNT((gone) & witnesses) >= 3)
#endif

#define MAY_READ (!(sealed & SEQUENCER) && COUNT(witnesses & ~sealed) >= 3 && !(GRANTORS & ~granted))

hidden byte i_, j_;

/* After any two crashes the members that are left can end the epoch. */
inline monitor()
{
    for (i_ : 0 .. 6) { for (j_ : i_ .. 6) {
        forbid(bad_stuck, COUNT(witnesses & ~BIT(i_) & ~BIT(j_)) < TO_SEAL) } };
    skip
}

/* Witnesses that stay, witnesses that are all new, and five that are partly new. */
inline choose(w, among)
{
    if
    :: (among & 7) == 7 -> w = 7
    :: (among & 112) == 112 -> w = 112
    :: (among & 31) == 31 -> w = 31
    :: (among & 124) == 124 -> w = 124
    fi
}

inline record(gone)
{
    forbid(bad_stale_read, MAY_READ);
    witness(1, IS_FIVE(witnesses) && !IS_FIVE(next) && !(sealed & SEQUENCER) && is_committed);
    witness(2, !IS_FIVE(witnesses) && IS_FIVE(next) && COUNT(sealed) == 1 && is_committed);
    witness(3, IS_FIVE(witnesses) && COUNT((gone) & witnesses) == 3 && !(sealed & SEQUENCER));
    members = members & ~(gone); witnesses = next; next = 0;
    sealed = 0; granted = members; stored = 0; is_committed = 0; maps++
}

#define store(n)   d_step { IN(n, witnesses & ~sealed & ~stored) && (stored || BIT(n) == SEQUENCER) -> stored = stored | BIT(n) }
#define seal(n)    d_step { next && IN(n, members & ~sealed) -> sealed = sealed | BIT(n) }
#define run_out(n) d_step { IN(n, granted & sealed) -> granted = granted & ~BIT(n) }

/* Member n coordinates, and all that it has not sealed are given up. */
#define salvage(n) d_step { next && IN(n, sealed) && (next & ~sealed) == 0 && !(MUST_WAIT(members & ~sealed) && IN(n, granted)) -> \
    i_ = members & ~sealed; record(i_) }

active proctype world()
{
    choose(witnesses, members); granted = members;
end: do
    :: EACH(store) :: EACH(seal) :: EACH(run_out) :: EACH(salvage)
    :: d_step { COUNT(stored) >= 3 && !is_committed -> is_committed = 1 }
    :: atomic { !next && maps < MAPS -> choose(next, members); d_step { monitor() } }
    :: d_step { next && COUNT(sealed & witnesses) >= TO_SEAL ->
        /* Those that are not sealed may yet store the cut, and commit it. */
        forbid(bad_lost_update, !(stored & sealed) && COUNT(stored | (witnesses & ~sealed)) >= 3 && (stored || !(sealed & SEQUENCER)));
        record(0) }
    od
}
