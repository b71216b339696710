/* Design E, the cuts and the end of an epoch: E8, E9, and the swaps of E6 and E7.

   Nodes 0 to 4 are the witnesses, and 0 is the sequencer. `applied` is the highest cut that any member has applied.
   That member may be one that no coordinator reaches. Another member has applied nothing, and needs the whole tail.

   Coordinators take an epoch each, and go on after they have been overtaken. Each may stop at any step.
   A node that crashes was merely slow until then. So in every state the monitor tries each pair of crashes,
   with the death of every coordinator, and has a fresh one end the epoch with the survivors.

   By default the first swap records only the last cut's number. With -DCUT_IN_STORE it records the cut itself.
   With -DONE_SWAP there is no first swap. Unless the store has it, three witnesses hold the last cut before anybody
   is told to apply it. */

#include "common.h"

#ifndef CUTS
#define CUTS 2
#endif
#ifndef RIVALS
#define RIVALS 2
#endif

byte bad_lost_update, bad_undone, bad_stale_read, bad_stuck;

#define NONE        9
#define COUNT(s)    (IN(0, s) + IN(1, s) + IN(2, s) + IN(3, s) + IN(4, s))
#define SET_OF(p)   (p(0) | p(1) << 1 | p(2) << 2 | p(3) << 3 | p(4) << 4)
#define EACH(step, c) step(c, 0) :: step(c, 1) :: step(c, 2) :: step(c, 3) :: step(c, 4)

byte got[5], sealed[5];         /* the highest cut that it has stored, and the epoch for which it is sealed */
byte answered;                  /* the witnesses that have told the sequencer that they have its latest cut */
byte applied, closed;

byte proposed, recorded = NONE, began = NONE;   /* the configuration store */

#define SEALING  0
#define STORING  1
#define APPLYING 2
byte phase[4], reports[4], last[4], holding[4]; /* by coordinator. `holding` are known to have its last cut */

#define i i_
#define j j_
#define k k_
hidden byte i, j, k, top, alive, kept;

#ifdef WITHOUT_E8
#define TO_COMMIT 2
#else
#define TO_COMMIT 3
#endif
#ifdef WITHOUT_E9_SEALS
#define TO_SEAL 2
#else
#define TO_SEAL 3
#endif
#ifdef WITHOUT_E9_READS
#define TO_READ 2
#else
#define TO_READ 3
#endif
#if defined(WITHOUT_LAST_ON_THREE) || defined(CUT_IN_STORE)
#define TO_HOLD 1
#else
#define TO_HOLD 3
#endif
#ifdef WITHOUT_R10
#define HEEDS(n, epoch) true
#else
#define HEEDS(n, epoch) (sealed[n] <= epoch)
#endif
#ifdef WITHOUT_OVERTAKEN        /* a witness stores a cut for a coordinator that has been overtaken there */
#define HEEDS_RIVAL(n, epoch) true
#else
#define HEEDS_RIVAL(n, epoch) (sealed[n] <= epoch)
#endif

#define IS_UNSEALED(n) (sealed[n] == 0)

inline monitor()
{
    if
    :: began != NONE ->
        forbid(bad_lost_update, closed > began);
        forbid(bad_undone, applied > began);
        /* The new epoch may have acknowledged an update. A read that begins now can hear only from those not sealed yet. */
        forbid(bad_stale_read, IS_UNSEALED(0) && COUNT(SET_OF(IS_UNSEALED)) >= TO_READ)
    :: else ->
        for (i : 0 .. 4) { for (j : i .. 4) {
            alive = 31 & ~BIT(i) & ~BIT(j); top = 0; kept = 0;
            for (k : 0 .. 4) {
                if
#ifdef WITHOUT_TAIL             /* as today, a witness keeps one cut */
                :: IN(k, alive) -> top = MAX(top, got[k]); kept = kept | BIT(got[k])
#else
                :: IN(k, alive) -> top = MAX(top, got[k]); kept = kept | BIT(got[k] + 1) - 1
#endif
                :: else
                fi };
            if
            :: recorded != NONE ->
                top = recorded;
#ifdef CUT_IN_STORE
                kept = kept | BIT(recorded)
#endif
            :: else
            fi;
            forbid(bad_lost_update, closed > top);
            forbid(bad_undone, applied > top);
            forbid(bad_stuck, (BIT(top + 1) - 2 & ~kept) != 0) } };
        skip
    fi
}

#define store(c, n) d_step { HEEDS(n, 0) && n > 0 && got[0] > 0 && !IN(n, answered) -> \
    got[n] = got[0]; answered = answered | BIT(n); monitor() }

inline take_report(c, n)
{
    sealed[n] = c; reports[c] = reports[c] | BIT(n); top = got[n];
#ifdef WITHOUT_R12              /* witness 1 has started again, empty, and answers as if it were the same member */
    if :: n == 1 -> top = 0 :: else fi;
#endif
    if
    :: top > last[c] -> last[c] = top; holding[c] = BIT(n)
    :: top == last[c] -> holding[c] = holding[c] | BIT(n)
    :: else
    fi
}
#define seal(c, n) d_step { c <= proposed && phase[c] == SEALING && sealed[n] < c -> take_report(c, n); monitor() }

/* The reports have brought the coordinator the cuts. */
#define hand(c, n) d_step { phase[c] == STORING && !IN(n, holding[c]) && COUNT(holding[c]) < TO_HOLD && HEEDS_RIVAL(n, c) -> \
    sealed[n] = MAX(sealed[n], c); got[n] = MAX(got[n], last[c]); holding[c] = holding[c] | BIT(n); monitor() }

#ifdef WITHOUT_FIRST_STANDS     /* the next coordinator finds a last cut of its own */
#define STANDS false
#else
#define STANDS (recorded != NONE)
#endif
inline find_last(c)
{
    reports[c] = 0;
    if
    :: STANDS && c == proposed -> last[c] = recorded; holding[c] = 0; phase[c] = APPLYING
    :: else -> phase[c] = STORING
    fi;
    witness(1, STANDS && c == 2 && recorded == CUTS && closed < CUTS)
}

#if defined(ONE_SWAP) || defined(WITHOUT_FIRST_SWAP)
#define MAY_FIX(c) true
#define fix(c)     skip
#else
#define MAY_FIX(c) (c == proposed)
#define fix(c)     recorded = last[c]
#endif

#define steps(c) EACH(seal, c) :: EACH(hand, c) \
    :: d_step { c <= proposed && phase[c] == SEALING && COUNT(reports[c]) >= TO_SEAL -> find_last(c) } \
    :: d_step { phase[c] == STORING && COUNT(holding[c]) >= TO_HOLD && MAY_FIX(c) -> fix(c); phase[c] = APPLYING; holding[c] = 0; monitor() } \
    :: d_step { phase[c] == APPLYING && applied < last[c] -> applied = last[c]; monitor() } \
    :: d_step { phase[c] == APPLYING && c == proposed && began == NONE -> began = last[c]; monitor(); \
        witness(2, c == 2 && phase[1] == APPLYING && last[1] < began && applied == began); \
        witness(3, IS_UNSEALED(0) && got[0] > began) }

#define COMMITTED (COUNT(answered) >= TO_COMMIT || got[0] == 0 -> got[0] : got[0] - 1)
#ifdef OVERLAP                  /* R5: the next cut is made once the last has been committed */
#define MAY_CUT (COMMITTED == got[0])
#else
#define MAY_CUT (closed == got[0])
#endif

active proctype world()
{
end: do
    :: d_step { IS_UNSEALED(0) && MAY_CUT && got[0] < CUTS -> got[0]++; answered = 1; monitor(); witness(4, got[0] == closed + 3) }
    :: EACH(store, 0)
    :: d_step { applied < COMMITTED -> applied++; monitor() }
    :: d_step { IS_UNSEALED(0) && closed < COMMITTED && closed < applied -> closed++; monitor() }
    :: d_step { proposed < RIVALS && began == NONE -> proposed++ }
    :: steps(1) :: steps(2) :: steps(3)
    od
}
