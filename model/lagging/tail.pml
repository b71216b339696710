/* Members that lag, inboxes and the end of an epoch: D1's bound, D5, D6.

   Nodes 0 to 2 are the witnesses, and 0 is the sequencer. The last three nodes are the replicas of
   a shard. Cut k takes batch k of one writer, and names the last cut that had settled when it was made.

   A proposal seals any nodes, and may fail after it has handed its tail round. Those that the next map
   leaves out are set aside, and go on in the old epoch until they hear of that, which may be two maps later.

   Before the map is recorded, a crash needs no step: the node takes no more, and is not chosen. Afterwards
   the monitor tries every pair of crashes in every state. With -DSALVAGE all three witnesses crash at once.

   With -DALL_BUT=f, a count takes the place of cover: a cut may close when at most f members lack it. */

#include "../common.h"

#ifndef NODES
#define NODES 4                 /* 4 to 6 */
#endif
#ifndef CUTS
#define CUTS 4
#endif
#ifndef LAG
#define LAG 2
#endif
#ifndef PLACES
#define PLACES 3
#endif

byte bad_lost_update, bad_wrong_replica, bad_stuck, bad_long_tail, bad_undone;

#define EVERYONE   (BIT(NODES) - 1)
#define WITNESSES  7
#define REPLICAS   (7 << (NODES - 3))
#define SET_OF(p)  ((p(0) | p(1) << 1 | p(2) << 2 | p(3) << 3 | p(4) << 4 | p(5) << 5) & EVERYONE)
#define SUM(p)     (p(0) + p(1) + p(2) + p(3) + p(4) + p(5))
#define ANY_NODE(step) :: step(0) :: step(1) :: step(2) :: step(3) :: step(4) :: step(5)

byte got[6], applied[6];        /* the highest cut that it has stored, with none left out, and applied */
byte posted[6];                 /* the last batch in its inbox, which has the PLACES up to that */
byte sealed, moved;             /* the nodes that have stopped, and that have acted on the ending */
#define RUNS(n) (n < NODES && !IN(n, sealed))

byte ready, closed, settled, names[CUTS + 1];

byte maps, chosen, first, last; /* the store. The tail is the cuts after `first`, up to `last` */
bool is_flagged;                /* a salvage has said that the last cuts may be lost */

#define i i_
#define k k_
#define t t_
hidden byte i, k, t, top, low, kept, able;

/* A node that finds another heading in the place passes over it. */
#define HAS_BATCH(n, b) (!IN(n, REPLICAS) || posted[n] >= (b) && posted[n] < (b) + PLACES)
inline apply_next(n) { applied[n]++; forbid(bad_wrong_replica, !HAS_BATCH(n, applied[n])) }

/* ---- The old epoch ---- */

#ifdef WITHOUT_D5
#define FREED closed
#else
#define FREED settled
#endif
inline post()
{
    d_step { ready < CUTS && ready == got[0] && ready < FREED + PLACES && (REPLICAS & ~sealed) != 0 ->
        for (i : NODES - 3 .. NODES - 1) { if :: RUNS(i) -> posted[i] = ready + 1 :: else fi };
        ready = ready + ((REPLICAS & sealed) == 0) }
}

/* What the sequencer was told stays true, so nodes that have moved on keep their `got` and `applied`. */
#define HAS_OPEN(n)    (applied[n] > closed)
#define HAS_NEXT(n)    (applied[n] > settled)
#define STORED(c)      (got[1] >= (c) && got[2] >= (c))
#ifdef WITHOUT_COVER
#define COVERED HAS_OPEN(0)
#elif defined(ALL_BUT)
#define COVERED (HAS_OPEN(0) && SUM(HAS_OPEN) >= NODES - ALL_BUT)
#else
#define COVERED (HAS_OPEN(0) && (SET_OF(HAS_OPEN) & REPLICAS) != 0)
#endif
#ifdef WITHOUT_D1_BOUND
#define IN_BOUND true
#else
#define IN_BOUND (closed < settled + LAG)
#endif
#ifdef WITHOUT_C2
#define MAY_APPLY(n) true
#else
#define MAY_APPLY(n) STORED(applied[n] + 1)
#endif

#define store(n) d_step { RUNS(n) && got[n] < got[0] -> got[n]++ }
#define apply(n) d_step { RUNS(n) && applied[n] < got[n] && MAY_APPLY(n) -> apply_next(n) }
#define seal(n)  d_step { RUNS(n) && maps == 0 -> sealed = sealed | STOPS(n) }

/* ---- Its end ---- */

/* Node n has the cuts after this one. */
#define JUST_THE_LAST(n) (applied[n] > 0 -> applied[n] - 1 : 0)
#if defined(WITHOUT_D6_KEEP)
#define KEEPS_AFTER(n) JUST_THE_LAST(n)
#elif defined(WITHOUT_ALL_KEEP) /* only the witnesses */
#define KEEPS_AFTER(n) (IN(n, WITNESSES) -> names[got[n]] : JUST_THE_LAST(n))
#else
#define KEEPS_AFTER(n) names[got[n]]
#endif

inline find_tail(set)
{
    top = 0; kept = 0;
    for (i : 0 .. NODES - 1) {
        if :: IN(i, set) -> top = MAX(top, got[i]); kept = kept | BIT(got[i] + 1) - BIT(KEEPS_AFTER(i) + 1) :: else fi };
#if defined(WITHOUT_D6_TAIL)    /* only the last cut */
    t = (top > 0 -> top - 1 : 0);
#elif defined(WITHOUT_NAMING)   /* only the sequencer's probes say what has settled, and none has come */
    t = (IN(0, set) -> settled : 0); kept = 255;
#else
    t = names[top];
#endif
    low = top;
    do :: low > t && IN(low, kept) -> low-- :: else -> break od;
    skip
}

#ifdef SALVAGE
#define CAN_END(set) ((set & WITNESSES) == 0)
#define STOPS(n)     (BIT(n) | WITNESSES)
#else
#define CAN_END(set) ((set & WITNESSES) != 0)
#define STOPS(n)     BIT(n)
#endif

inline record(set)
{
    find_tail(set); first = low; last = top; maps = 1; chosen = set;
#if defined(WITHOUT_SALVAGE_DOUBT)
#elif defined(ALL_BUT)
#define IS_CHOSEN(n) IN(n, chosen)
    is_flagged = (set & WITNESSES) == 0 && SUM(IS_CHOSEN) <= ALL_BUT;
#else                           /* with no witness, only a whole shard shows that no closed cut is missed */
    is_flagged = (set & WITNESSES) == 0 && (REPLICAS & ~set) != 0;
#endif
    forbid(bad_lost_update, last < closed && !is_flagged);
    forbid(bad_long_tail, last - first > LAG + 1);
    witness(1, last - first == LAG + 1 && got[1] < last && got[2] < last && !IN(0, set));
    witness(2, (set & WITNESSES) == 0 && !is_flagged && applied[NODES - 1] + 2 <= closed)
}

#ifdef WITHOUT_D6_STORE         /* Settle hands the tail round, but the store has only the last cut */
#define FIRST(n) (IN(n, chosen) || last == 0 -> first : last - 1)
#elif defined(WITHOUT_ENDING_KEPT)
#define FIRST(n) (maps > 1 -> last : first)
#else
#define FIRST(n) first
#endif
#ifdef WITHOUT_DROPPING         /* it works through its whole queue */
#define GOAL(n) MAX(last, got[n])
#else
#define GOAL(n) last
#endif

/* Node n hears of the latest map, and applies the tail from its inboxes. */
inline move(n)
{
    d_step { n < NODES && maps > 0 && !IN(n, moved) && (IN(n, chosen) || (chosen & WITNESSES) != 0) ->
#ifdef WITHOUT_D6_INBOXES       /* it keeps only the batch of the cut that it is to apply next */
        posted[n] = MIN(posted[n], applied[n] + 1);
#endif
#ifndef IGNORE_STUCK
        forbid(bad_stuck, got[n] < FIRST(n));
#endif
        forbid(bad_undone, MAX(applied[n], GOAL(n)) > last);
        for (k : applied[n] + 1 .. last) { forbid(bad_wrong_replica, !HAS_BATCH(n, k)) };
        witness(3, maps == 3 && IN(n, REPLICAS) && got[n] + 2 <= closed && last == CUTS);
        posted[n] = 0; sealed = sealed | BIT(n); moved = moved | BIT(n) }
}

/* A proposal that failed has settled node n with the tail of another that it had sealed. */
#define AHEAD(m) (IN(m, sealed) && got[m] >= t)
inline hand(n)
{
    atomic { n < NODES && maps == 0 && IN(n, sealed) && got[n] < got[0] ->
        if :: pick = got[0] :: pick = got[0] - 1 fi;
        d_step { t = pick; pick = 0; if :: SET_OF(AHEAD) != 0 -> got[n] = MAX(got[n], t) :: else fi } }
}

active proctype world()
{
    byte pick;
end: do
    :: post()
    :: d_step { RUNS(0) && got[0] == closed && ready > closed -> got[0]++; names[got[0]] = settled }
    ANY_NODE(store)
    ANY_NODE(apply)
    :: d_step { RUNS(0) && COVERED && IN_BOUND -> closed++; forbid(bad_lost_update, maps > 0 && closed > last) }
    :: d_step { RUNS(0) && SET_OF(HAS_NEXT) == EVERYONE -> settled++; closed = MAX(closed, settled) }

    ANY_NODE(seal)
    ANY_NODE(hand)
    :: atomic { maps == 0 && sealed != 0 ->
        pick = sealed;
        do :: pick > 0 -> pick = (pick - 1) & sealed :: break od;
        d_step { if :: CAN_END(pick) && (pick & REPLICAS) != 0 -> record(pick) :: else fi; pick = 0 } }
    ANY_NODE(move)

    /* Two more maps open without those that were set aside. */
    :: d_step { maps == 1 && (chosen & ~moved) == 0 -> maps = 3 }

    /* Whichever two crash now, the third replica gets to the end of the tail by itself. Later cuts are in a log. */
    :: d_step { maps > 0 && (chosen & WITNESSES) != 0 ->
        for (i : NODES - 3 .. NODES - 1) {
            able = IN(i, moved) || got[i] >= FIRST(i);
            for (k : applied[i] + 1 .. closed) { able = able && (IN(i, moved) || HAS_BATCH(i, k)) };
#ifndef IGNORE_CRASHES
            forbid(bad_lost_update, !able && applied[i] < closed)
#endif
        };
        skip }
    od
}
