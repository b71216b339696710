/* Changes of map with members that trail: C1 to C5 of README.md.

   One shard, whose replicas are nodes 0, 1 and 2. Any node that is not a replica can be its
   spare. Its holders are also those of shard 0, or with -DSHARDS=2 they are not. The holders
   of shard 0 are called keepers here, since they keep the cuts.

   Each cut takes one batch, which adds to one counter. A replica that is not a holder trails.
   It may not know that, and go on serving its old epoch, as may an old sequencer.

   A crashed node takes no more steps, so a crash needs no step of its own: in every state the
   monitor tries every pair of crashes. A restart is a step, and uses up one of the two.

   check.sh says what each witness stands for. */

#include "../common.h"

#ifndef NODES
#define NODES 4                 /* 4 to 6 */
#endif
#ifndef EPOCHS
#define EPOCHS 3                /* at most 4; the first is open from the start */
#endif
#ifndef CUTS
#define CUTS 2                  /* at most 3 */
#endif
#ifndef RESTARTS
#define RESTARTS 0              /* at most 2 */
#endif
#ifndef SHARDS
#define SHARDS 1
#endif
#ifndef FEWEST
#define FEWEST 3                /* with 4 nodes, a map may have this few holders. It then takes no updates */
#endif

byte bad_wrong_replica, bad_lost_update, bad_lost_cut, bad_no_claim, bad_stale_read, bad_stall;

#define EVERYONE     (BIT(NODES) - 1)
#define COUNT(set)   (IN(0, set) + IN(1, set) + IN(2, set) + IN(3, set) + IN(4, set) + IN(5, set))
#define LOWEST(set)  (IN(0, set) -> 0 : (IN(1, set) -> 1 : (IN(2, set) -> 2 : (IN(3, set) -> 3 : 5 - IN(4, set)))))
#define HIGHEST(set) (IN(5, set) -> 5 : (IN(4, set) -> 4 : (IN(3, set) -> 3 : (IN(2, set) -> 2 : IN(1, set)))))
#define SET_OF(p)    (p(0) | p(1) << 1 | p(2) << 2 | p(3) << 3 | p(4) << 4 | p(5) << 5)
#define ALL(set, p)  ((SET_OF(p) & (set)) == (set))
#define ADD(n, set)    set = set | BIT(n)
#define REMOVE(n, set) set = set & ~BIT(n)
#define FOUR_NODES(step)  :: step(0) :: step(1) :: step(2) :: step(3)
#define THREE_OF_4(step)  :: step(7) :: step(11) :: step(13) :: step(14)
#define THREE_OF_5(step)  THREE_OF_4(step) :: step(19) :: step(21) :: step(22) :: step(25) :: step(26) :: step(28)
#define THREE_OF_6(step)  THREE_OF_5(step) :: step(35) :: step(37) :: step(38) :: step(41) :: step(42) \
                          :: step(44) :: step(49) :: step(50) :: step(52)
#define FEWER_OF_4(step)  :: step(1) :: step(2) :: step(4) :: step(3) :: step(5) :: step(6) :: step(9) :: step(10) :: step(12)
#if NODES == 4 && FEWEST < 3
#define ANY_NODE(step)    FOUR_NODES(step)
#define ANY_HOLDERS(step) THREE_OF_4(step) FEWER_OF_4(step)
#elif NODES == 4
#define ANY_NODE(step)    FOUR_NODES(step)
#define ANY_HOLDERS(step) THREE_OF_4(step)
#elif NODES == 5
#define ANY_NODE(step)    FOUR_NODES(step) :: step(4)
#define ANY_HOLDERS(step) THREE_OF_5(step)
#else
#define ANY_NODE(step)    FOUR_NODES(step) :: step(4) :: step(5)
#define ANY_HOLDERS(step) THREE_OF_6(step)
#endif

/* A cut, and its batch, are named by number and epoch. 0 is none. */
#define NAME(k, e)  (8 * (k) + (e))
#define NUMBER(c)   ((c) / 8)
#define EPOCH_OF(c) ((c) % 8)

/* ---- The register ---- */

byte claimed = 1, opened = 1;   /* the last of each */
byte recorded = BIT(1);         /* the claims that opened */
byte holders[EPOCHS + 1], keepers[EPOCHS + 1], sequencer[EPOCHS + 1];
byte start[EPOCHS + 1];         /* the last cut before this epoch */
byte ending[EPOCHS + 1];        /* the last cut of this epoch, once a later map has opened */

/* ---- Each node ---- */

byte epoch[6];                  /* the last that it sealed for */
byte key[6];                    /* the epoch that it serves, or 0 */
byte inbox[6];                  /* a batch that is not yet in its log */
byte held[6];                   /* on a keeper, the last cut that it was sent */
byte based = 7;                 /* the nodes that have a base */
byte applied[6], counter[6];
byte logs[6 * CUTS];            /* 0, or one more than what the cut adds */
#define LOG(n, k) logs[(n) * CUTS + (k) - 1]
byte reported[CUTS + 1];        /* the replicas that have said that they applied this cut */

/* ---- Each claim ---- */

byte old[EPOCHS + 1];           /* the last opened map when it was made */
byte sealed[EPOCHS + 1];
byte last[EPOCHS + 1];          /* the highest cut reported */
bool heard[EPOCHS + 1];         /* a keeper of the old map has reported */
byte covered[EPOCHS + 1];       /* the cuts that were reported in a base or a log; bit 0 is any base */
byte gone[EPOCHS + 1];          /* the nodes that have restarted since it was made */

/* ---- Each opened epoch ---- */

byte cut[EPOCHS + 1], closed[EPOCHS + 1];
byte unsent[EPOCHS + 1];        /* the keepers yet to have the cut */
byte waiting[EPOCHS + 1];       /* the holders yet to apply it, or log it */
byte unaware[EPOCHS + 1];       /* the active members yet to act on "opened" */

/* ---- Known only to the checks ---- */

/* Cut k of epoch e adds e * WEIGHT(k), so each prefix of the true cuts has its own sum. */
byte truth[4];                  /* the epoch of each cut that anybody has taken for final */
byte firm, seen;                /* the last such cut; the last that a client may have seen */
byte restarts;
#define WEIGHT(k) ((k) == 1 -> 1 : ((k) == 2 -> 5 : 25))
#define PREFIX(k) (truth[1] + ((k) > 1) * 5 * truth[2] + ((k) > 2) * 25 * truth[3])

/* Used within one step, and no part of the state. The verifier has its own i, j, k and t. */
#define i i_
#define j j_
#define k k_
#define t t_
hidden byte i, j, k, t, live, reach, has[4], past[4];

inline take_for_final(number, its_epoch)
{
    forbid(bad_lost_cut, truth[number] != 0 && truth[number] != its_epoch ||
                         its_epoch < opened && number > ending[its_epoch]);
    truth[number] = its_epoch; firm = MAX(firm, number)
}

/* Forget an old epoch that nobody serves or can come to serve. This only saves states. */
#define SERVES_T(n) (key[n] == t)
inline tidy()
{
#if !defined(WITHOUT_C1_MAP) && !defined(WITHOUT_OPEN_CAS)
    for (t : 1 .. opened - 1) {
        gone[t] = 0; old[t] = 0;
        if :: SET_OF(SERVES_T) == 0 && unaware[t] == 0 ->
            holders[t] = 0; keepers[t] = 0; sequencer[t] = 0; start[t] = 0;
            cut[t] = 0; closed[t] = 0; unsent[t] = 0; waiting[t] = 0
        :: else fi };
#endif
    skip
}

/* ---- The log ---- */

#ifdef WITHOUT_C5_THREE
#define DROPPABLE(k) (COUNT(reported[k]) >= 2)
#else
#define DROPPABLE(k) (reported[k] == 7)
#endif

/* C5. Everybody drops a stretch at the first moment allowed, which is the worst case. */
inline trim()
{
    for (t : 1 .. CUTS) {
        if :: DROPPABLE(t) -> for (j : 0 .. NODES - 1) { LOG(j, t) = 0 } :: else fi };
    skip
}

inline apply(n, number)
{
    counter[n] = counter[n] + (LOG(n, number) - 1) * WEIGHT(number);
    applied[n] = number; ADD(n, reported[number]);
    printf("node %d applies cut %d\n", n, number);
    forbid(bad_wrong_replica, counter[n] != PREFIX(number))
}

/* A node that finds no such batch in its inbox takes it that the cut does not concern it. */
inline log_from_inbox(n, number, its_epoch)
{
    printf("node %d logs cut %d of epoch %d\n", n, number, its_epoch);
    take_for_final(number, its_epoch);
    LOG(n, number) = 1 + (inbox[n] == NAME(number, its_epoch) -> its_epoch : 0); inbox[n] = 0
}

/* Any replica, at any time, from anybody who has the next cut. */
#define HAS_NEXT(m, n) (LOG(m, applied[n] + 1) != 0)
#define SOURCES(n) (HAS_NEXT(0, n) | HAS_NEXT(1, n) << 1 | HAS_NEXT(2, n) << 2 | \
                    HAS_NEXT(3, n) << 3 | HAS_NEXT(4, n) << 4 | HAS_NEXT(5, n) << 5)
inline replay(n)
{
    d_step { IN(n, based) && applied[n] < CUTS && SOURCES(n) != 0 ->
        t = SOURCES(n); i = LOWEST(t); k = applied[n] + 1;
        witness(1, k == 2 && truth[1] == 2 && truth[2] == 3 && LOG(3, 1) != 0 && LOG(3, 2) == 0 && LOG(4, 2) != 0);
        LOG(n, k) = LOG(i, k); apply(n, k); trim() }
}

/* ---- Learning how an epoch ended ---- */

#define OVER(c) ((c) != 0 && EPOCH_OF(c) < opened)
#ifdef WITHOUT_ENDINGS_KEPT     /* the register has only the ending of the epoch before */
#define ON_RECORD(c) (EPOCH_OF(c) == old[opened])
#else
#define ON_RECORD(c) true
#endif
#define IN_LAST_CUT(c) (ON_RECORD(c) && NUMBER(c) <= ending[EPOCH_OF(c)])

#if defined(WITHOUT_C5_INBOX)   /* whoever trails clears its inbox */
#define SAVES(n) (IN(n, holders[opened]) && IN_LAST_CUT(inbox[n]))
#elif defined(WITHOUT_C5_LEARN) /* it goes by the cut that it holds */
#define SAVES(n) (held[n] == inbox[n] || IN_LAST_CUT(inbox[n]))
#elif defined(WITHOUT_INBOX_LOGGED) /* a spare that trails keeps its inbox only until it has learnt */
#define SAVES(n) (IN(n, holders[opened] | based) && IN_LAST_CUT(inbox[n]))
#elif defined(WITHOUT_LOGGED_AT_OPEN)   /* an active spare, which applies nothing, frees its inbox at Open */
#define SAVES(n) ((!IN(n, holders[opened]) || IN(n, based)) && IN_LAST_CUT(inbox[n]))
#else
#define SAVES(n) IN_LAST_CUT(inbox[n])
#endif

inline learn(n)
{
    if :: OVER(inbox[n]) && SAVES(n) ->
        k = NUMBER(inbox[n]); i = EPOCH_OF(inbox[n]);
        witness(2, i < old[opened] && held[n] != inbox[n]);
        log_from_inbox(n, k, i); trim()
    :: else fi;
#ifndef WITHOUT_C1_MAP
    if :: OVER(inbox[n]) -> inbox[n] = 0 :: else fi;
#endif
#ifndef WITHOUT_OWN_EPOCH
    if :: OVER(held[n]) -> held[n] = 0 :: else fi;
#endif
    if :: key[n] < opened -> key[n] = 0 :: else fi;
#if defined(WITHOUT_C5_FORMER)  /* a spare that is no longer a holder drops its log */
    if :: !IN(n, holders[opened] | based) -> for (t : 1 .. CUTS) { LOG(n, t) = 0 } :: else fi;
#elif defined(WITHOUT_C5_LEVEL) /* the log is kept only while the shard lacks three active replicas */
    if :: holders[opened] == based -> for (t : 1 .. (IN(n, based) -> applied[n] : CUTS)) { LOG(n, t) = 0 } :: else fi;
#endif
    skip
}

#define look(n) d_step { OVER(inbox[n]) || OVER(held[n]) || key[n] != 0 && key[n] < opened -> \
                         printf("node %d hears of map %d\n", n, opened); learn(n); tidy() }

/* ---- Claim and seal ---- */

#ifdef WITHOUT_OPEN_CAS
#define CLAIM_STANDS !IN(e, recorded)
#else
#define CLAIM_STANDS (!IN(e, recorded) && claimed == e)
#endif

inline forget_reports(c) { sealed[c] = 0; last[c] = 0; heard[c] = false; covered[c] = 0 }

inline claim()
{
    d_step { claimed < EPOCHS ->
#ifndef WITHOUT_OPEN_CAS        /* a claim that is overtaken goes on sealing, but cannot open */
        if :: claimed > opened -> forget_reports(claimed); gone[claimed] = 0; old[claimed] = 0 :: else fi;
#endif
        claimed++; old[claimed] = opened;
        printf("epoch %d is claimed\n", claimed);
#ifndef WITHOUT_FLOOR
        last[claimed] = start[opened]
#endif
    }
}

#ifdef WITHOUT_R12              /* a process that restarts keeps its place */
#define KEEPERS(e) keepers[e]
#else
#define KEEPERS(e) (keepers[e] & ~gone[e])
#endif

#ifdef WITHOUT_INBOX_COUNTS     /* a node can vouch for its inbox only if it has the cut */
#define VOUCHES(n) (held[n] == inbox[n])
#else
#define VOUCHES(n) true
#endif

inline report(n)
{
    ADD(n, sealed[e]);
    if :: IN(n, KEEPERS(old[e])) ->
#if defined(WITHOUT_C2_HIGHEST) /* the lowest will do */
        t = MAX(start[old[e]], NUMBER(held[n])); last[e] = (heard[e] -> MIN(last[e], t) : t);
#elif defined(WITHOUT_FLOOR)    /* the highest cut that it has in any form */
        last[e] = MAX(last[e], MAX(NUMBER(held[n]), applied[n]));
        for (t : 1 .. CUTS) { if :: LOG(n, t) != 0 -> last[e] = MAX(last[e], t) :: else fi };
#else
        last[e] = MAX(last[e], NUMBER(held[n]));
#endif
        heard[e] = true
    :: else fi;
    if :: IN(n, based) -> covered[e] = covered[e] | (BIT(applied[n] + 1) - 1) :: else fi;
    for (t : 1 .. CUTS) {
        if :: LOG(n, t) != 0 || NUMBER(inbox[n]) == t && VOUCHES(n) -> ADD(t, covered[e]) :: else fi }
#ifdef WITHOUT_C4_SAY           /* the claimant takes an active replica to have everything */
    if :: IN(n, based & holders[old[e]]) -> covered[e] = BIT(CUTS + 1) - 1 :: else fi
#endif
}

inline seal(n)
{
    d_step { e <= claimed && !IN(e, recorded) && epoch[n] < e ->
        printf("node %d seals for %d\n", n, e);
        learn(n); epoch[n] = e;
#ifndef WITHOUT_R10
        key[n] = 0;
#endif
        for (t : 1 .. e - 1) { REMOVE(n, unaware[t]) };
        if :: CLAIM_STANDS -> report(n) :: else fi;
        tidy() }
}

/* R11 as it is today: the highest cut is applied before the map is recorded. */
#define settle(n) d_step { CLAIM_STANDS && heard[e] && IN(n, sealed[e]) && inbox[n] == NAME(last[e], old[e]) -> \
                           k = last[e]; i = old[e]; log_from_inbox(n, k, i) }

/* ---- Open: one swap records the map, and the cut that ends the old epoch ---- */

#ifdef WITHOUT_C2_SEAL
#define C2_MET true
#else
#define C2_MET heard[e]
#endif
#ifdef WITHOUT_C4
#define C4_MET true
#else
#define C4_MET ((~covered[e] & (BIT(last[e] + 1) - 1)) == 0)
#endif

/* Who has each cut's entries, and whose base has it. */
#define GOOD(c) (EPOCH_OF(c) == opened || IN_LAST_CUT(c))
#ifdef WITHOUT_CUT_RECORDED     /* the register has the cut's number, and not which batches it takes */
#define READABLE(n) (inbox[n] != 0 && GOOD(inbox[n]) && (EPOCH_OF(inbox[n]) == opened || held[n] == inbox[n]))
#else
#define READABLE(n) (inbox[n] != 0 && GOOD(inbox[n]) && (EPOCH_OF(inbox[n]) < opened || VOUCHES(n)))
#endif
inline survey()
{
    for (k : 0 .. CUTS) {
        has[k] = 0; past[k] = 0;
        for (i : 0 .. NODES - 1) {
            if :: k > 0 && (LOG(i, k) > 1 || NUMBER(inbox[i]) == k && READABLE(i)) -> ADD(i, has[k]) :: else fi;
            if :: IN(i, based) && applied[i] >= k -> ADD(i, past[k]) :: else fi } }
}

inline open(chosen)
{
    d_step { CLAIM_STANDS && e <= claimed && (chosen & ~sealed[e]) == 0 && (chosen & based) != 0 &&
             COUNT(chosen) >= FEWEST && C2_MET && C4_MET ->
        holders[e] = chosen; ADD(e, recorded);
#if SHARDS == 1
        keepers[e] = chosen; t = chosen & based; sequencer[e] = LOWEST(t);
#else                           /* shard 0 goes to the highest three that were sealed */
        t = sealed[e]; sequencer[e] = HIGHEST(t);
        do :: COUNT(t) > 3 -> i = LOWEST(t); REMOVE(i, t) :: else -> break od;
        keepers[e] = t;
#endif
        printf("map %d is recorded: holders 0x%x, keepers 0x%x, last cut %d\n", e, chosen, keepers[e], last[e]);
        witness(3, old[e] == 2 && (sealed[e] & holders[2] & based) == 0 && last[e] > start[2] && start[2] > 0);
        witness(4, e == 3 && old[e] == 1 && last[e] < cut[1] && epoch[sequencer[1]] == 2);
        witness(5, chosen == 7 && old[e] == 2 && holders[2] != 7 && last[e] > start[2]);
        witness(6, restarts == 2 && COUNT(based) == 1 && (based & holders[old[e]]) == 0 && last[e] == 2);
        forbid(bad_lost_cut, last[e] < firm);
        ending[old[e]] = last[e];
        if :: last[e] > start[old[e]] -> k = last[e]; i = old[e]; take_for_final(k, i) :: else fi;
        opened = e; start[e] = last[e]; cut[e] = last[e]; closed[e] = last[e]; seen = MAX(seen, last[e]);
        unaware[e] = (holders[e] | keepers[e]) & ~gone[e];

        /* Each active replica can catch up from the members that were sealed, unless one has restarted. */
        survey();
        for (k : 1 .. last[e]) {
            forbid(bad_stall, gone[e] == 0 && (chosen & based & ~past[k]) != 0 && (has[k] & sealed[e]) == 0) };
        forget_reports(e); tidy() }
}

inline act_on_opened(n)
{
    d_step { IN(n, unaware[e]) ->
        printf("node %d opens %d\n", n, e);
        learn(n); key[n] = e; REMOVE(n, unaware[e]); tidy() }
}

/* ---- Normal running ---- */

#define SERVES(n) (key[n] == e)
#define MAY_CUT (COUNT(holders[e]) == 3 && cut[e] == closed[e] && cut[e] < CUTS && SERVES(sequencer[e]))

#if defined(WITHOUT_C1)         /* two of the three will do */
#define POSTED (holders[e] & ~BIT(HIGHEST(holders[e])))
#define TAKERS holders[e]
#elif defined(WITHOUT_C1_SPARE) /* spares are sent nothing */
#define POSTED (holders[e] & based)
#define TAKERS POSTED
#else
#define POSTED holders[e]
#define TAKERS holders[e]
#endif

inline propose()
{
    cut[e]++; held[sequencer[e]] = NAME(cut[e], e);
    printf("node %d makes cut %d of epoch %d\n", sequencer[e], cut[e], e);
    unsent[e] = keepers[e] & ~BIT(sequencer[e]); waiting[e] = TAKERS
}

/* Post, flush, ready and cut, as one step. */
inline make_cut()
{
    d_step { MAY_CUT && ALL(POSTED, SERVES) ->
        propose();
        for (i : 0 .. NODES - 1) { if :: IN(i, POSTED) -> inbox[i] = NAME(cut[e], e) :: else fi };
        skip }
}

/* Without C1's last clause, a cut takes a batch that was ready under the map before. */
inline cut_old_batch()
{
    d_step { MAY_CUT && e > 1 && cut[old[e]] == cut[e] + 1 ->
        propose();
        for (i : 0 .. NODES - 1) { if :: inbox[i] == NAME(cut[e], old[e]) -> inbox[i] = NAME(cut[e], e) :: else fi };
        skip }
}

#define keep(n) d_step { IN(n, unsent[e]) && SERVES(n) -> printf("node %d has cut %d\n", n, cut[e]); \
                         held[n] = NAME(cut[e], e); REMOVE(n, unsent[e]) }

#if defined(WITHOUT_C2)
#define SAFE true
#elif defined(WITHOUT_C2_THREE)
#define SAFE (COUNT(unsent[e]) <= 1)
#elif defined(WITHOUT_C2_SPARE)
#define SAFE ((unsent[e] & based) == 0)
#else
#define SAFE (unsent[e] == 0)
#endif
#ifdef WITHOUT_C4_CLOSING
#define LEVEL(n) true
#else
#define LEVEL(n) (!IN(n, based) || applied[n] + 1 >= cut[e])
#endif

/* A holder logs the cut, and a replica applies it too. The last to do so closes it. */
inline take(n)
{
    d_step { IN(n, waiting[e]) && SERVES(n) && SAFE && LEVEL(n) ->
        witness(7, e < opened && unaware[opened] == 0 && !IN(n, holders[opened]));
        k = cut[e]; log_from_inbox(n, k, e);
        if :: IN(n, based) && applied[n] < k -> apply(n, k) :: else fi;
        trim(); REMOVE(n, waiting[e]);
        if :: waiting[e] == 0 ->
            witness(8, COUNT(holders[e] & based) == 1 && e > 1);
            printf("cut %d closes\n", cut[e]);
            closed[e] = cut[e]; seen = MAX(seen, cut[e])
        :: else fi }
}

/* ---- A read of the latest state at replica n, at one instant. It is a step only if it is stale. ---- */

#if defined(WITHOUT_C3)
#define ANSWERED SERVES(sequencer[e])
#elif defined(WITHOUT_C3_THREE)
#define ANSWERED (SERVES(sequencer[e]) && COUNT(SET_OF(SERVES) & keepers[e]) >= 2)
#elif defined(WITHOUT_C3_SPARE)
#define ANSWERED ALL(keepers[e] & based, SERVES)
#else
#define ANSWERED ALL(keepers[e], SERVES)
#endif
#ifdef WITHOUT_C4_SERVES
#define CAUGHT_UP(n) true
#else
#define CAUGHT_UP(n) (applied[n] >= start[e])
#endif
#ifdef WITHOUT_KEY_ONLY         /* R6 as it is today: the other keepers' `applied` bounds the state too */
#define BEHIND(n) (applied[n] < seen)
#define STALE(n)  (closed[e] < seen || (SET_OF(BEHIND) & based & (keepers[e] | BIT(n))) != 0)
#else
#define STALE(n)  (MIN(closed[e], applied[n]) < seen)
#endif
#define stale_read(n) d_step { SERVES(n) && IN(n, holders[e] & based) && STALE(n) && CAUGHT_UP(n) && ANSWERED -> \
                               printf("a read at node %d, with map %d\n", n, e); forbid(bad_stale_read, true) }

/* With -DREADER: one slow read, with any opened map, that visits the nodes one by one. */

#define visit(n) d_step { IN(n, unasked) && SERVES(n) && (n != from || CAUGHT_UP(n)) -> REMOVE(n, unasked); \
    if :: n == sequencer[e] -> s = MIN(s, closed[e]) :: else fi; \
    if :: n == from -> s = MIN(s, applied[n]) :: else fi }

proctype reader()
{
    byte e, from, unasked, floor, s;
end_idle:
    atomic {
        select(e : 1 .. EPOCHS); select(from : 0 .. 2);
        if
        :: IN(from, holders[e] & based) -> floor = seen; s = CUTS; unasked = keepers[e] | BIT(from)
        :: else -> e = 0; from = 0; goto end_idle
        fi }
end_reading:
    do
    ANY_NODE(visit)
    :: atomic { unasked == 0 ->
        forbid(bad_stale_read, s < floor);
        witness(9, e < opened && seen > floor);
        e = 0; from = 0; floor = 0; s = 0;
        goto end_idle }
    od
}

/* ---- A restart leaves an empty process, which no claim made so far knows ---- */

inline restart(n)
{
    d_step { restarts < RESTARTS ->
        printf("node %d restarts\n", n);
        restarts++; REMOVE(n, based); applied[n] = 0; counter[n] = 0;
        epoch[n] = claimed; key[n] = 0; inbox[n] = 0; held[n] = 0;
        for (t : 1 .. CUTS) { LOG(n, t) = 0 };
        for (t : 1 .. EPOCHS) { REMOVE(n, unaware[t]) };
        ADD(n, gone[opened]); ADD(n, gone[claimed]); tidy() }
}

proctype term(byte e)
{
end: do
    ANY_NODE(seal)
#ifdef WITHOUT_C2_RECORD
    ANY_NODE(settle)
#endif
    ANY_HOLDERS(open)
    ANY_NODE(act_on_opened)
    :: make_cut()
#ifdef WITHOUT_C1_MAP
    :: cut_old_batch()
#endif
    ANY_NODE(keep)
    ANY_NODE(take)
    ANY_NODE(stale_read)
    od
}

#ifdef WITHOUT_OWN_EPOCH        /* a keeper reports its highest cut, of whatever epoch */
#define REPORTS_HELD(n) true
#else
#define REPORTS_HELD(n) (EPOCH_OF(held[n]) == opened)
#endif
#ifdef SHORT_MAPS_TOO
#define NEEDS_A_KEEPER true
#else
#define NEEDS_A_KEEPER (COUNT(keepers[opened]) == 3)
#endif

proctype world()
{
end: do
    :: claim()
    ANY_NODE(look)
    :: replay(0) :: replay(1) :: replay(2)
    ANY_NODE(restart)

    /* Whichever nodes crash now, up to two with the restarts, the others have a base and an unbroken
       log up to every cut that was seen, and a claim that seals them all meets C2 and C4. */
    :: d_step {
        survey();
        for (i : 0 .. NODES - 2) { for (j : i + 1 .. NODES) {
            live = EVERYONE & ~(restarts == 0 -> BIT(i) | BIT(j) : (restarts == 1 -> BIT(j - 1) : 0));
            reach = 0;          /* one more than the last cut that they can rebuild */
            for (k : 0 .. CUTS) {
                if :: (past[k] & live) != 0 || reach == k && (has[k] & live) != 0 -> reach = k + 1 :: else fi };
            if :: reach <= seen -> printf("only nodes 0x%x survive\n", live) :: else fi;
#ifndef WITHOUT_INBOX_COUNTS    /* that loses nothing, but hides it from C4 */
            forbid(bad_lost_update, reach <= seen);
#endif
#ifndef ONLY_SEEN               /* with it, a mutant must go on to lose what a client may have seen */
            t = start[opened];
            for (k : 0 .. NODES - 1) {
                if :: IN(k, KEEPERS(opened) & live) && REPORTS_HELD(k) -> t = MAX(t, NUMBER(held[k])) :: else fi };
            forbid(bad_no_claim, (KEEPERS(opened) & live) == 0 && NEEDS_A_KEEPER || reach <= t)
#endif
        } };
        skip }
    od
}

init
{
    byte n;
    atomic {
        holders[1] = 7;
#if SHARDS == 1
        keepers[1] = 7;
#else
        keepers[1] = 7 << (NODES - 3); sequencer[1] = NODES - 1;
#endif
        for (n : 0 .. NODES - 1) { epoch[n] = 1; key[n] = IN(n, holders[1] | keepers[1]) }
        for (n : 1 .. EPOCHS) { run term(n) }
        run world();
#ifdef READER
        run reader()
#endif
    }
}
