/* Copying a base behind the traffic, replay by stamp, and trimming: C5 and C6 of README.md.

   One shard of SLOTS counters. Nodes 0, 1 and 2 start with a whole base. A cut adds to any of the
   counters, and is in the logs of the three holders at once: epochs.pml takes that apart, and shows
   that no such cut is lost. A change of map is one step, which picks any three holders.

   A holder with no base may copy one, a slot at a time, each from any source. A slot is read in
   one step and installed in another. A whole replica applies a cut one slot at a time, so a copier
   can see half of it. With -DLEAVING, maps also leave replicas out, and these give up their bases.

   In every state the monitor tries every pair of crashes. A restart is a step, and uses up one of
   the two until the shard has been repaired.

   check.sh says what each witness stands for. */

#include "../common.h"

#ifndef NODES
#define NODES 4                 /* 4 or 5 */
#endif
#ifndef SLOTS
#define SLOTS 2                 /* at most 3 */
#endif
#ifndef CUTS
#define CUTS 2                  /* at most 3 */
#endif
#ifndef MAPS
#define MAPS 2                  /* changes of map */
#endif
#ifndef COPIES
#define COPIES 1                /* copies begun */
#endif
#ifndef RESTARTS
#define RESTARTS 0
#endif

byte bad_wrong_replica, bad_lost_update, bad_copy_broken;

#define EVERYONE    (BIT(NODES) - 1)
#define ALL_SLOTS   (BIT(SLOTS) - 1)
#define COUNT(set)  (IN(0, set) + IN(1, set) + IN(2, set) + IN(3, set) + IN(4, set))
#define SET_OF(p)   (p(0) | p(1) << 1 | p(2) << 2 | p(3) << 3 | p(4) << 4)
#define ADD(n, set)    set = set | BIT(n)
#define REMOVE(n, set) set = set & ~BIT(n)
#define UP_TO(c)    (BIT((c) + 1) - 2)          /* the set of cuts 1 to c */
#ifdef TWINS                    /* nodes 0 and 3 are on one machine, and crash together */
#define MACHINES(set)   (COUNT(set) - (((set) & 9) == 9))
#define WITH_TWINS(set) (((set) & 9) != 0 -> (set) | 9 : (set))
#else
#define MACHINES(set)   COUNT(set)
#define WITH_TWINS(set) (set)
#endif
#if NODES == 4
#define ANY_THREE(step) :: step(7) :: step(11) :: step(13) :: step(14)
#else
#define ANY_THREE(step) :: step(7) :: step(11) :: step(13) :: step(14) :: step(19) \
                        :: step(21) :: step(22) :: step(25) :: step(26) :: step(28)
#endif

/* ---- The cuts and the map ---- */

byte cut;                       /* the last */
byte touches[SLOTS];            /* the cuts that add to each slot */
byte holders = 7;
byte named = 7;                 /* the replicas in the map, whole or not */
byte maps, copies, restarts;
byte down;                      /* crashes since the shard was last repaired */

/* Cut c adds WEIGHT(c). */
#define WEIGHT(c)   BIT(2 * ((c) - 1))
#define SUM(cuts)   (IN(1, cuts) + 4 * IN(2, cuts) + 16 * IN(3, cuts))
#define TRUTH(s, c) SUM(touches[s] & UP_TO(c))

/* ---- Each node ---- */

byte whole = 7, copying;
byte values[5 * SLOTS], stamps[5 * SLOTS];
#define VALUE(n, s) values[(n) * SLOTS + (s)]
#define STAMP(n, s) stamps[(n) * SLOTS + (s)]
byte applied[5];                /* on a copier, the last cut that it has replayed or began after */
byte partly[5];                 /* the slots of the next cut that it has dealt with */
byte kept[5];                   /* its log: a set of cuts */
byte reported[5];               /* one more than the last cut that it said it applied on a whole base */
byte successors[5];             /* the replicas in the map that left it out */

byte copied[5], newest[5];      /* on a copier: its slots, and their highest stamp as they came */
byte began[5];                  /* only for the mutants: the cut before its log, when the copy began */
byte in_flight[5];              /* one more than the slot that it has read and not installed */
byte its_value[5], its_stamp[5], its_applied[5];
byte steady;                    /* the copiers that have been holders since they began */

/* Used within one step, and no part of the state. The verifier has its own i, j and k. */
#define i i_
#define j j_
#define k k_
hidden byte i, j, k, live, logged, enough;

#define ANYBODYS_LOG (kept[0] | kept[1] | kept[2] | kept[3] | kept[4])

inline check_exact(n)
{
    for (i : 0 .. SLOTS - 1) { forbid(bad_wrong_replica, VALUE(n, i) != TRUTH(i, applied[n])) };
    skip
}

inline clear_flight(n) { in_flight[n] = 0; its_value[n] = 0; its_stamp[n] = 0; its_applied[n] = 0 }
inline end_copy(n)
{
    REMOVE(n, copying); REMOVE(n, steady); copied[n] = 0; newest[n] = 0; began[n] = 0; clear_flight(n)
}
inline drop_base(n)
{
    REMOVE(n, whole); end_copy(n); applied[n] = 0; partly[n] = 0; successors[n] = 0;
    for (i : 0 .. SLOTS - 1) { VALUE(n, i) = 0; STAMP(n, i) = 0 };
    skip
}

/* ---- Cuts and maps ---- */

/* R5: the cut before has closed, so every active replica has applied it. */
#define LEVEL(n) (applied[n] == cut)
inline make_cut(slots)
{
    d_step { cut < CUTS && slots <= ALL_SLOTS && (holders & whole & ~SET_OF(LEVEL)) == 0 && (holders & whole) != 0 ->
        cut++;
        printf("cut %d adds to slots 0x%x\n", cut, slots);
        for (i : 0 .. SLOTS - 1) { if :: IN(i, slots) -> ADD(cut, touches[i]) :: else fi };
        for (i : 0 .. NODES - 1) { if :: IN(i, holders) -> ADD(cut, kept[i]) :: else fi };
        skip }
}

#define change_map(three) d_step { maps < MAPS && three != holders && (three & whole) != 0 && MACHINES(three) == 3 -> \
                                   printf("the holders are 0x%x\n", three); maps++; holders = three; steady = steady & three }

/* ---- Replay ---- */

inline replay_on(n, s)
{
    k = applied[n] + 1;
    if
#if defined(WITHOUT_STAMP)
    :: IN(k, touches[s]) ->
#elif defined(WITHOUT_STAMP_BELOW)  /* "at or below" */
    :: IN(k, touches[s]) && STAMP(n, s) <= k ->
#else
    :: IN(k, touches[s]) && STAMP(n, s) < k ->
#endif
        VALUE(n, s) = VALUE(n, s) + WEIGHT(k); STAMP(n, s) = k
    :: else -> witness(1, IN(k, touches[s]))
    fi
}

/* A whole replica, active or trailing, takes the next cut from anybody, keeps it, and applies it slot by slot. */
inline apply(n)
{
    d_step { IN(n, whole) && IN(applied[n] + 1, ANYBODYS_LOG) ->
        printf("node %d applies a slot of cut %d\n", n, applied[n] + 1);
        ADD(applied[n] + 1, kept[n]);
        j = partly[n];
        do :: j < SLOTS && !IN(applied[n] + 1, touches[j]) -> j++ :: else -> break od;
        if :: j < SLOTS -> replay_on(n, j); j++ :: else fi;
        do :: j < SLOTS && !IN(applied[n] + 1, touches[j]) -> j++ :: else -> break od;
        if
        :: j < SLOTS -> partly[n] = j
        :: else -> partly[n] = 0; applied[n]++; reported[n] = applied[n] + 1; check_exact(n)
        fi }
}

/* ---- Copying ---- */

#ifdef WITHOUT_C6_NEWEST
#define IS_WHOLE(n) (copied[n] == ALL_SLOTS)
#else
#define IS_WHOLE(n) (copied[n] == ALL_SLOTS && applied[n] >= newest[n])
#endif
inline finish(n)
{
    if :: IS_WHOLE(n) ->
        printf("node %d is whole at cut %d\n", n, applied[n]);
        witness(2, !IN(n, steady) && IN(n, holders) && applied[n] == CUTS);
        witness(3, down == 2 && (whole & 7) != 0 && COUNT(whole) == 1);
        end_copy(n); ADD(n, whole); reported[n] = applied[n] + 1; check_exact(n)
    :: else fi
}

/* The cut before n's own unbroken log. */
inline before_log(n)
{
    k = cut;
    do :: k > 0 && IN(k, kept[n]) -> k-- :: else -> break od;
    skip
}

/* It may also give up a copy and begin again. */
inline begin_copy(n)
{
    d_step { copies < COPIES && IN(n, holders & ~whole) ->
        copies++; drop_base(n); before_log(n); applied[n] = k; ADD(n, copying); ADD(n, steady);
        ADD(n, named); reported[n] = 0;
        printf("node %d begins a copy after cut %d\n", n, k);
#if defined(WITHOUT_PASSED) || defined(WITHOUT_UNCOPIED)
        began[n] = k
#endif
    }
}

#ifdef WITHOUT_WHOLE_SOURCE     /* another copier will do */
#define SOURCES (whole | copying)
#else
#define SOURCES whole
#endif

/* The source's `applied`, a fence, and a slot. The slots go in order, or with -DANY_ORDER not. */
#ifdef ANY_ORDER
#define NEXT(n, s) (s < SLOTS && !IN(s, copied[n]))
#else
#define NEXT(n, s) (s < SLOTS && copied[n] == BIT(s) - 1)
#endif
inline read_slot(n, from, s)
{
    d_step { IN(n, copying) && in_flight[n] == 0 && from != n && IN(from, SOURCES) && NEXT(n, s) ->
        witness(4, partly[from] != 0 && s == 1 && newest[n] > applied[from]);
        printf("node %d reads slot %d, stamped %d, from node %d\n", n, s, STAMP(from, s), from);
        in_flight[n] = s + 1; its_applied[n] = applied[from];
        its_value[n] = VALUE(from, s); its_stamp[n] = STAMP(from, s) }
}

#if defined(WITHOUT_C6_SOURCE)
#define FRESH(n) true
#elif defined(WITHOUT_PASSED) || defined(WITHOUT_UNCOPIED)  /* C6 as written: only the cuts before its log */
#define FRESH(n) (its_applied[n] >= began[n])
#else
#define FRESH(n) (its_applied[n] >= applied[n])
#endif

inline install(n)
{
    d_step { in_flight[n] != 0 ->
        j = in_flight[n] - 1;
        if
        :: FRESH(n) ->
            printf("node %d installs slot %d\n", n, j);
            if :: its_stamp[n] >= STAMP(n, j) -> VALUE(n, j) = its_value[n]; STAMP(n, j) = its_stamp[n] :: else fi;
            ADD(j, copied[n]); newest[n] = MAX(newest[n], its_stamp[n])
        :: else                 /* it is read again */
        fi;
        clear_flight(n); finish(n) }
}

/* A copier replays while it copies, or with -DREPLAY_LAST only when it has every slot. */
#ifdef REPLAY_LAST
#define MAY_REPLAY(n) (copied[n] == ALL_SLOTS)
#else
#define MAY_REPLAY(n) true
#endif
#ifdef WITHOUT_UNCOPIED         /* it goes by the stamp alone, which is 0 in a slot not yet copied */
#define REPLAYED(n) ALL_SLOTS
#else
#define REPLAYED(n) copied[n]
#endif
inline replay(n)
{
    d_step { IN(n, copying) && MAY_REPLAY(n) && IN(applied[n] + 1, ANYBODYS_LOG) ->
        printf("node %d replays cut %d\n", n, applied[n] + 1);
        ADD(applied[n] + 1, kept[n]);
        for (j : 0 .. SLOTS - 1) { if :: IN(j, REPLAYED(n)) -> replay_on(n, j) :: else fi };
        applied[n]++; finish(n) }
}

/* Without the clause on gaps, a copier goes on from wherever its own log now begins. */
inline skip_gap(n)
{
    d_step { IN(n, copying) && applied[n] < cut && !IN(applied[n] + 1, kept[n]) && IN(cut, kept[n]) ->
        before_log(n); applied[n] = k; printf("node %d goes on after cut %d\n", n, k); finish(n) }
}

/* ---- Trimming ---- */

/* Those who count as having applied cut c. A report stays when its sender crashes or is left out. */
#ifdef WITHOUT_C5_WHOLE
#define COUNTS(n, c) (reported[n] > (c) || IN(n, copying) && applied[n] >= (c))
#else
#define COUNTS(n, c) (reported[n] > (c))
#endif
#if defined(TWINS) && !defined(WITHOUT_MACHINES)
#define SHARING(c) (COUNTS(0, c) && COUNTS(3, c))
#else
#define SHARING(c) 0
#endif
#define HOW_MANY(c) (COUNTS(0, c) + COUNTS(1, c) + COUNTS(2, c) + COUNTS(3, c) + COUNTS(4, c) - SHARING(c))
#ifdef WITHOUT_C5_THREE
#define ENOUGH 2
#else
#define ENOUGH 3
#endif

/* Nobody drops a cut that it has yet to apply itself. */
#ifdef WITHOUT_OWN_LOG
#define NEEDS(n, c) (IN(n, whole) && partly[n] != 0 && applied[n] + 1 == (c))
#else
#define NEEDS(n, c) (IN(n, whole | copying) && applied[n] < (c))
#endif
#define DROPS(n, c) (IN(c, kept[n]) && !NEEDS(n, c))

/* C5. At any time after it is allowed, all who may drop a cut do so. */
inline trim(c)
{
    d_step { c <= cut && HOW_MANY(c) >= ENOUGH &&
             (DROPS(0, c) || DROPS(1, c) || DROPS(2, c) || DROPS(3, c) || DROPS(4, c)) ->
        printf("cut %d is dropped\n", c);
        for (i : 0 .. NODES - 1) {
            if :: DROPS(i, c) ->
#ifndef IGNORE_PROGRESS
                forbid(bad_copy_broken, IN(i, steady) && applied[i] < c);
#endif
                REMOVE(c, kept[i])
            :: else fi };
        skip }
}

/* A map leaves a replica out. That may not hear of any later map, unless one seals it to take it back. */
inline leave_out(n)
{
    d_step { IN(n, named & whole) && COUNT(named) > 3 ->
        printf("a map leaves out node %d\n", n);
        REMOVE(n, named); successors[n] = named }
}

inline take_back(n)
{
    d_step { IN(n, whole & ~named) ->
        printf("a map takes back node %d\n", n);
        ADD(n, named);
#ifndef WITHOUT_R10
        successors[n] = 0
#endif
    }
}

/* It gives up its base when three replicas of that map have applied all that it has. */
#define AS_FAR(m)   (reported[m] > applied[n])
#define REPORTED(m) (reported[m] > 0)
#if defined(WITHOUT_BASE_KEPT)          /* as soon as its copy has begun elsewhere */
#define REPLACED (successors[n] != 0)
#elif defined(WITHOUT_BASE_LEVEL)       /* when the three are whole, however far they are */
#define REPLACED (COUNT(SET_OF(REPORTED) & successors[n]) >= 3)
#elif defined(WITHOUT_BASE_BY_MAP)      /* any three others will do */
#define REPLACED (COUNT(SET_OF(AS_FAR) & ~BIT(n)) >= 3)
#else
#define REPLACED (MACHINES(SET_OF(AS_FAR) & successors[n]) >= 3)
#endif
inline give_up(n)
{
    d_step { IN(n, whole) && REPLACED ->
        printf("node %d gives up its base\n", n);
        witness(5, n < 3 && applied[n] < cut && applied[n] > 0);
        witness(7, (successors[n] & ~whole) != 0 && down == 0 && restarts == 0 && COUNT(successors[n]) == 3);
        drop_base(n) }
}

/* ---- Crashes and repair ---- */

#define restart(n) d_step { restarts < RESTARTS && down < 2 -> printf("node %d restarts\n", n); \
                            restarts++; down++; drop_base(n); kept[n] = 0 }

/* Three active replicas have every cut. The map that says so has dropped those that restarted. */
inline repaired()
{
    d_step { down > 0 && (holders & named & whole & SET_OF(LEVEL)) == holders ->
        witness(6, cut > 0 && holders != 7);
        printf("the shard is repaired\n");
        down = 0; named = named & (whole | copying) }
}

#if SLOTS < 3
#define READ_FROM(from) :: read_slot(n, from, 0) :: read_slot(n, from, 1)
#else
#define READ_FROM(from) :: read_slot(n, from, 0) :: read_slot(n, from, 1) :: read_slot(n, from, 2)
#endif

proctype node(byte n)
{
end: do
    :: apply(n)
    :: begin_copy(n)
    READ_FROM(0) READ_FROM(1) READ_FROM(2) READ_FROM(3) READ_FROM(4)
    :: install(n)
    :: replay(n)
#ifdef WITHOUT_NO_GAP
    :: skip_gap(n)
#endif
#ifdef LEAVING
    :: leave_out(n)
    :: take_back(n)
    :: give_up(n)
#endif
    :: restart(n)
    od
}

proctype world()
{
end: do
    :: make_cut(1) :: make_cut(2) :: make_cut(3)
    :: make_cut(4) :: make_cut(5) :: make_cut(6) :: make_cut(7)
    ANY_THREE(change_map)
#ifndef NO_TRIMMING
    :: trim(1) :: trim(2) :: trim(3)
#endif
    :: repaired()

    /* Whichever nodes crash now, up to two with the restarts, the others have a whole base and an
       unbroken log up to the last cut. */
    :: d_step {
        for (i : 0 .. NODES - 2) { for (j : i + 1 .. NODES) {
            live = (down == 0 -> BIT(i) | BIT(j) : (down == 1 -> BIT(j - 1) : 0));
            live = EVERYONE & ~WITH_TWINS(live);
            logged = 0; enough = false;
            for (k : 0 .. NODES - 1) { if :: IN(k, live) -> logged = logged | kept[k] :: else fi };
            for (k : 0 .. NODES - 1) {
                enough = enough || IN(k, live & whole) && (UP_TO(cut) & ~UP_TO(applied[k]) & ~logged) == 0 };
            if :: !enough -> printf("only nodes 0x%x survive\n", live) :: else fi;
            forbid(bad_lost_update, !enough) } };
        skip }
    od
}

init
{
    byte n;
    atomic {
        for (n : 0 .. 2) { reported[n] = 1 }
        for (n : 0 .. NODES - 1) { run node(n) }
        run world()
    }
}
