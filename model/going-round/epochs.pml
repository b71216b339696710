/* Design E, a shard's records through changes of map: E5 to E7, with C4, C5 and C8.

   Nodes 0 to 2 have a replica of the shard. One that is left out follows, and one that is active serves.
   Spares make the holders up to three. Cut k adds 4 to the power k - 1 to one of two records.
   Its batch is in every holder's inbox, or else is backed: then only three partners and the spares have it.

   A cut is committed as it is made, and the last cut of an epoch is given: witnesses.pml takes that apart.
   There is no coordinator here. Once the cuts have stopped, any member may apply and any may copy, as if some
   coordinator, live or overtaken, had told it to. Any map may open whose members have done their part.
   The inboxes and the partners' batches go at that very moment.

   A node that crashes was merely slow until then, so two crash in one step, in any state. The survivors
   must then open one more map, and bring every replica that is left up to the last cut.

   With -DCROSSING any epoch may be *small*, with fewer than eight machines, and then keeps the present rules: no batch is
   backed, a cut closes when it settles, a calm cluster logs nothing, and a holder that is left out has the last cut in its
   inbox. It learns from the configuration store that it happened. Sizes are only that one bit here.

   With -DBEHIND a holder that has not applied the last cut may stay all the same. It counts as one that is left out, and as new.

   With -DDRAIN the last node is drained, which is not among the two crashes. */

#include "common.h"

#ifndef NODES
#define NODES 5                 /* 5 or 6 */
#endif
#ifndef CUTS
#define CUTS 2                  /* at most 3 */
#endif
#ifndef MAPS
#define MAPS 2                  /* that open before the crashes */
#endif

byte bad_lost_update, bad_wrong_replica, bad_stuck, bad_no_image, bad_wrong_image;

#define EVERYONE    (BIT(NODES) - 1)
#define REPLICAS    7
#define COUNT(s)    (IN(0, s) + IN(1, s) + IN(2, s) + IN(3, s) + IN(4, s) + IN(5, s))
#define SET_OF(p)   ((p(0) | p(1) << 1 | p(2) << 2 | p(3) << 3 | p(4) << 4 | p(5) << 5) & EVERYONE)
#define ANY_NODE(step) :: step(0) :: step(1) :: step(2) :: step(3) :: step(4) :: step(5)
#define UP(n)       (n < NODES && !IN(n, dead | left))
#define CUTS_IN(a, b) ((BIT((b) + 1) - 1) & ~(BIT((a) + 1) - 1))     /* those after a, up to b */

#define WEIGHT(k)   (1 << 2 * ((k) - 1))
#define RECORD(k)   ((k) == 2)
#define CUTS_OF(r)  (r -> 4 : 10)
#define TOTAL(k)    (21 & BIT(2 * (k)) - 1)
#define VALUE(r, total) ((total) & (r -> 12 : 51))

byte maps, members = EVERYONE, holders = REPLICAS, began;       /* the map. `members` are the active ones */
byte made, closed, settled, backed, partners;
bool is_sealed, is_over;
byte dead, left;                /* those that have crashed, and the one that has been drained */
bool is_small, will_be_small;   /* this epoch, and the next */
byte owed;                      /* the replicas that have yet to apply the last cut of a small epoch from their inboxes */
byte backers;                   /* for a witness only: all who have ever been partners */

byte at[6], sum[3];             /* the last cut that a replica or a spare has applied, and a replica's two records */
byte log[6];                    /* the cuts whose chunks it has */
byte image[12], date[12];       /* for each record: one more than its value, or 0, and the cut as of which that is */
byte copied;                    /* the nodes that have answered that they have made E6's copy */
byte recorded, staged, staged_cuts;     /* for mutants only */

#define i i_
#define k k_
#define r r_
hidden byte i, k, r, floor, needed, behind;

#define SPARES (holders & ~REPLICAS)

/* ---- An epoch ---- */

/* Writers have joined, in a cut that has settled. So every holder has the map, and has caught up. */
#define IS_LEVEL(n) (!IN(n, holders) || at[n] >= began)
inline make(by)
{
    made++; r = RECORD(made);
#ifndef WITHOUT_FRESH_COPY      /* a copy counts only for the proposal that asked for it */
    copied = 0;
#endif
    if :: by != 0 -> partners = by; backed = backed | BIT(made); backers = backers | (WITNESS >= 7 -> by : 0) :: else fi;
    for (i : 3 .. NODES - 1) {  /* C8 */
        if
        :: IN(i, holders) && (image[2 * i + r] == 0 || date[2 * i + r] < began) ->
            image[2 * i + r] = 1 + VALUE(r, TOTAL(made - 1)); date[2 * i + r] = at[i]
        :: else
        fi };
    skip
}
#ifdef ONE_SWAP                 /* a later coordinator may find one more cut, which had not been committed */
#define MAY_CUT true
#else
#define MAY_CUT !is_sealed
#endif
#ifdef OVERLAP                  /* R5: where members may lag, a cut need not wait for the last to close */
#define IS_TURN (closed == made || !is_small)
#else
#define IS_TURN (closed == made)
#endif
#define cut(by) d_step { MAY_CUT && dead == 0 && made < CUTS && IS_TURN && SET_OF(IS_LEVEL) == EVERYONE && \
    (by & ~members) == 0 && (by & left) == 0 && (by == 0 || !is_small) && (by == 0 || partners == 0 || partners == by) && (staged & members) == 0 -> make(by) }

#define HAS_ENTRIES(n, k) (!IN(k, backed) || IN(n, SPARES) || (partners & ~dead & ~left) != 0)
#ifdef WITHOUT_E5               /* as today, a calm cluster keeps no log */
#define LOGS (holders != REPLICAS)
#else
#define LOGS (!is_small || holders != REPLICAS)
#endif
inline add(n, c) { sum[n % 3] = sum[n % 3] + WEIGHT(c); forbid(bad_wrong_replica, sum[n % 3] != TOTAL(c)) }

inline apply_next(n)
{
    at[n]++; k = at[n]; r = RECORD(k); log[n] = log[n] | LOGS << k;
    if
    :: n < 3 -> add(n, k); if :: !is_sealed && !is_small -> closed = MAX(closed, k) :: else fi
    :: else ->
        if
        :: image[2 * n + r] != 0 && date[2 * n + r] < k -> image[2 * n + r] = image[2 * n + r] + WEIGHT(k); date[2 * n + r] = k
        :: else
        fi;
        forbid(bad_wrong_image, image[2 * n + r] != 1 + VALUE(r, TOTAL(date[2 * n + r])))
    fi;
    witness(1, dead != 0 && IN(k, backed) && k <= closed && n < 3 && (dead | BIT(n)) == REPLICAS && k == 2)
}
#define apply(n) d_step { UP(n) && IN(n, holders) && at[n] >= began && at[n] < made && HAS_ENTRIES(n, at[n] + 1) -> apply_next(n) }

/* A follower, or a replica that has just come to serve, replays the log. */
#define LOG_OF(s, n) (IN(n, s) -> log[n] : 0)
#define LOGS_OF(s)   (LOG_OF(s, 0) | LOG_OF(s, 1) | LOG_OF(s, 2) | LOG_OF(s, 3) | LOG_OF(s, 4) | LOG_OF(s, 5))
#define IS_LAST(n) (dead != 0 && (dead | BIT(n)) == REPLICAS)
#define finish(n) d_step { UP(n) && IN(n, owed) -> owed = owed & ~BIT(n); at[n]++; add(n, at[n]); \
    witness(6, IS_LAST(n) && !is_small && maps >= 2) }
#define replay(n) d_step { UP(n) && !IN(n, owed) && at[n] < (IN(n, holders) -> began : settled) && IN(at[n] + 1, LOGS_OF(~dead)) -> \
    at[n]++; add(n, at[n]); witness(7, IS_LAST(n) && is_small && backers != 0 && made == 1); \
    witness(8, IS_LAST(n) && (backers & left) != 0 && made == 1) }

/* The sequencer may settle a cut, and say so, until the next map opens. */
#define IS_PAST(n) (!IN(n, holders) || at[n] > settled)
#define FOLLOWS(n) (IN(n, holders) -> 9 : at[n])
#ifdef WITHOUT_FLOOR_SETTLED
#define DONE closed
#else
#define DONE settled
#endif
#define FLOOR MIN(MIN(DONE, FOLLOWS(0)), MIN(FOLLOWS(1), FOLLOWS(2)))
inline trim()
{
    floor = FLOOR;
    for (i : 0 .. NODES - 1) {
        log[i] = log[i] & ~CUTS_IN(0, floor);
        for (r : 0 .. 1) {
            if :: (CUTS_OF(r) & CUTS_IN(floor, made)) == 0 -> image[2 * i + r] = 0; date[2 * i + r] = 0 :: else fi } };
    skip
}

/* ---- Its end ---- */

inline seal()
{
    if
    :: !is_sealed ->
        is_sealed = true;
#if defined(WITHOUT_SOURCES_FLOOR)
        recorded = settled;
#elif defined(WITHOUT_E7_WAIT)  /* the partners' batches go as soon as the last cut is known */
        partners = 0;
#endif
    :: else
    fi
}

#ifdef WITHOUT_SOURCES_FLOOR    /* "the last settled cut" is the one that the coordinator found */
#define WANTED CUTS_IN(recorded, made)
#else
#define WANTED CUTS_IN(settled, made)
#endif
#if defined(WITHOUT_SPARE_AS_SOURCE)
#define IS_SOURCE(s) (s < 3 && at[s] == made)
#else
#define IS_SOURCE(s) (at[s] == made)
#endif

#define HAS_ALL(n) (at[n] == made)
#ifdef BEHIND
#define STAYS_BEHIND (is_small -> 0 : holders & ~SET_OF(HAS_ALL))
#else
#define STAYS_BEHIND 0
#endif
#ifdef WITHOUT_BEHIND_IS_OUT    /* it stays, and nobody copies for its sake */
#define LEVEL(chosen) (holders & chosen)
#else
#define LEVEL(chosen) (holders & chosen & ~STAYS_BEHIND)
#endif

/* Node n copies the unsettled chunks from holder s, and the images unless it has a replica. */
inline take(n, s)
{
    copied = copied | BIT(n); log[n] = log[n] | WANTED;
#ifndef WITHOUT_IMAGES
    for (r : 0 .. 1) {
        if
        :: n >= 3 && (WANTED & CUTS_OF(r)) != 0 ->
            image[2 * n + r] = (s < 3 -> 1 + VALUE(r, sum[s % 3]) : image[2 * s + r]); date[2 * n + r] = made;
#if defined(WITHOUT_IMAGE_SOURCE)       /* as today, from any serving replica */
            for (i : 0 .. 2) { if :: IN(i, holders & ~dead) -> image[2 * n + r] = MIN(image[2 * n + r], 1 + VALUE(r, sum[i])) :: else fi }
#elif defined(WITHOUT_IMAGE_DATE)       /* it applies the copied chunks to the copied images */
            image[2 * n + r] = image[2 * n + r] + VALUE(r, TOTAL(made) - TOTAL(settled))
#endif
        :: else
        fi };
#endif
    witness(2, s >= 3 && (dead & REPLICAS & holders) == (REPLICAS & holders))
}
#define copy_from(n, s) d_step { is_sealed && UP(n) && !IN(n, (holders & ~STAYS_BEHIND) | copied) && WANTED != 0 && \
    UP(s) && IN(s, holders) && IS_SOURCE(s) && (WANTED & ~log[s]) == 0 -> take(n, s) }
#define copy(n) copy_from(n, 0) :: copy_from(n, 1) :: copy_from(n, 2) :: copy_from(n, 3) :: copy_from(n, 4) :: copy_from(n, 5)

/* An epoch ends by its own rules, whatever size the next will have. */
#if defined(WITHOUT_OWN_RULE_DOWN)
#define ENDS_SMALL (is_small || will_be_small)
#elif defined(WITHOUT_OWN_RULE_UP)
#define ENDS_SMALL (is_small && will_be_small)
#else
#define ENDS_SMALL is_small
#endif

/* May a map open whose active members are `chosen`, and whose holders are `next`? */
#ifdef WITHOUT_E6_APPLY         /* one holder that has applied everything will do */
#define HAVE_APPLIED(chosen) true
#else
#define HAVE_APPLIED(chosen) ((chosen & holders & ~SET_OF(HAS_ALL) & ~STAYS_BEHIND) == 0)
#endif
#if defined(WITHOUT_E6_COPY)
#define MUST_COPY(next) 0
#elif defined(WITHOUT_EVERY_NEW_HOLDER)         /* as drafted: only spares */
#define MUST_COPY(next) (next & ~holders & ~REPLICAS)
#else
#define MUST_COPY(next) (next & ~LEVEL(next))
#endif
#define IS_USABLE(n, chosen) (!IN(n, chosen) || (CUTS_IN(at[n] + IN(n, owed), made) & ~LOGS_OF(chosen)) == 0)
#define MAY_OPEN(chosen, next) (HAVE_APPLIED(chosen) && \
    (ENDS_SMALL || LEVEL(chosen) == holders || WANTED == 0 || (MUST_COPY(next) & ~copied) == 0) && \
    IS_USABLE(0, chosen) && IS_USABLE(1, chosen) && IS_USABLE(2, chosen))

inline open(chosen, next)
{
    needed = 0; behind = STAYS_BEHIND;
#ifdef WITHOUT_OLD_ENDINGS      /* E6: "etcd holds no tail", so a sizeable epoch's swap keeps no ending of any epoch */
    owed = (is_small -> owed : 0);
#endif
    for (i : 0 .. NODES - 1) {
        if
        :: ENDS_SMALL ->
            if
            :: IN(i, holders & ~chosen) && UP(i) && at[i] >= began && at[i] + 1 == made && !IN(made, backed) ->
                if :: i < 3 -> owed = owed | BIT(i); log[i] = log[i] | LOGS << made :: else -> apply_next(i) fi
            :: else
            fi
        :: !ENDS_SMALL && IN(i, holders & ~(chosen & ~behind)) && !IN(i, dead) ->
            needed = needed | CUTS_IN(MAX(at[i], began), made);
            witness(3, i >= 3 && at[i] < made && next == REPLICAS && at[i] >= began);
#if defined(WITHOUT_TRUE_REPORT)        /* as today, a holder counts as having the last cut */
            at[i] = (at[i] >= began -> made : at[i])
#elif defined(WITHOUT_STAMPS)           /* it really replays from the last settled cut, whatever its slots' stamps */
            at[i] = MIN(at[i], settled)
#elif defined(WITHOUT_OWN_INBOXES)      /* it opens a small map, and so passes over the posts that it lacks */
            at[i] = (will_be_small && at[i] >= began && at[i] < made && IN(at[i] + 1, backed) -> at[i] + 1 : at[i])
#endif
        :: !ENDS_SMALL && IN(i, holders & dead) -> needed = needed | CUTS_IN(settled, made)
        :: else
        fi };
#ifndef IGNORE_IMAGES
    for (i : 3 .. NODES - 1) { for (r : 0 .. 1) {
        if
        :: IN(i, next) && (needed & CUTS_OF(r)) != 0 ->
            forbid(bad_no_image, image[2 * i + r] == 0);
            forbid(bad_wrong_image, image[2 * i + r] != 1 + VALUE(r, TOTAL(made)))
        :: else
        fi } };
#endif
    witness(4, COUNT(next & copied & ~REPLICAS) == 2 && needed == CUTS_IN(0, 2) && dead == 0);
#if defined(WITHOUT_COPY_STAYS)         /* a member keeps its copy only if the next map that it hears of is that proposal's */
    for (i : 0 .. NODES - 1) { if :: IN(i, staged & ~chosen) -> log[i] = log[i] & ~staged_cuts :: else fi };
    staged = copied & next; staged_cuts = WANTED;
#elif defined(WITHOUT_CHUNKS_STAY)      /* the chunks of E5 go with the tail */
    for (i : 0 .. NODES - 1) { if :: IN(i, holders & chosen) && holders == REPLICAS -> log[i] = 0 :: else fi };
#endif
    for (i : 3 .. NODES - 1) { at[i] = (IN(i, next) -> made : 0) };
    maps++; members = chosen; holders = next; began = made; closed = made; settled = made;
    backed = 0; partners = 0; copied = 0; recorded = 0; is_sealed = false; is_over = dead != 0;
    is_small = will_be_small
}

#define IS_MAP(chosen, next) (COUNT(next) == 3 && (next & ~chosen) == 0 && (chosen & REPLICAS & ~next) == 0 && \
    (next & REPLICAS) != 0 && (chosen & ~EVERYONE) == 0 && (chosen & left) == 0)
#define SURVIVORS (EVERYONE & ~dead & ~left)
#define last_map(next) d_step { is_sealed && dead != 0 && IS_MAP(SURVIVORS, next) && MAY_OPEN(SURVIVORS, next) -> open(SURVIVORS, next) }
#define TRIPLES(step) :: step(7) :: step(11) :: step(13) :: step(14) :: step(19) :: step(21) :: step(22) :: step(25) :: step(26) \
    :: step(28) :: step(35) :: step(37) :: step(38) :: step(41) :: step(42) :: step(44) :: step(49) :: step(50) :: step(52) :: step(56)

#define REACHES(n) (UP(n) && (CUTS_IN(at[n] + IN(n, owed), closed) & ~LOGS_OF(~dead)) == 0)
#define IS_SHORT(n) (UP(n) && at[n] < made)

/* These steps all happen in the end. When none is left after the crashes, everything must be done. */
active proctype world()
{
    do
    ANY_NODE(apply)
    :: replay(0) :: replay(1) :: replay(2) :: finish(0) :: finish(1) :: finish(2)
    ANY_NODE(copy)
    TRIPLES(last_map)
    :: atomic { else ->
        forbid(bad_lost_update, dead != 0 && !REACHES(0) && !REACHES(1) && !REACHES(2));
        forbid(bad_stuck, dead != 0 && (!is_over || IS_SHORT(0) || IS_SHORT(1) || IS_SHORT(2)));
        witness(5, is_over && maps == MAPS + 1 && made == CUTS) }
    od
}

#if defined(WITHOUT_OWN_RULE_DOWN) || defined(WITHOUT_OWN_RULE_UP) || defined(WITHOUT_OWN_INBOXES)
#define SIZE_MATTERS true
#else                           /* the size of the last map changes nothing, so it need not double the states */
#define SIZE_MATTERS false
#endif
inline crash(set)
{
    seal(); dead = set; owed = owed & ~set; will_be_small = will_be_small && SIZE_MATTERS; copied = copied & ~set; staged = 0; staged_cuts = 0; members = 0;
    for (i : 0 .. NODES - 1) {
        if
        :: IN(i, set) -> at[i] = 0; log[i] = 0; image[2 * i] = 0; image[2 * i + 1] = 0; date[2 * i] = 0; date[2 * i + 1] = 0;
            if :: i < 3 -> sum[i] = 0 :: else fi
        :: else
        fi };
    skip
}
#define crash_with(a, b) d_step { dead == 0 && a <= b && b < NODES && made > 0 -> crash(BIT(a) | BIT(b)) }
#define crashes(a) crash_with(a, 0) :: crash_with(a, 1) :: crash_with(a, 2) :: crash_with(a, 3) :: crash_with(a, 4) :: crash_with(a, 5)

#define map_with(next, others) d_step { is_sealed && dead == 0 && maps < MAPS && (next & others) == 0 && \
    IS_MAP((next | others), next) && MAY_OPEN((next | others), next) -> open((next | others), next) }
#define map(next) map_with(next, 0) :: map_with(next, 8) :: map_with(next, 16) :: map_with(next, 24) :: map_with(next, 32) \
    :: map_with(next, 40) :: map_with(next, 48) :: map_with(next, 56)

/* A drained node ends when a map without it has opened, and C5 has let all its log go. */
#define DRAINED (NODES - 1)
#if defined(WITHOUT_MAP_FIRST)          /* it holds no shard and no log, so nobody seems to need it */
#define MAY_LEAVE (!IN(DRAINED, holders) && log[DRAINED] == 0)
#elif defined(WITHOUT_SWAP_FIRST)       /* the same, once it has been sealed for that map */
#define MAY_LEAVE (!IN(DRAINED, holders) && log[DRAINED] == 0 && is_sealed)
#elif defined(WITHOUT_KEEPER_STAYS)     /* the partners' batches have gone with the swap, and its chunks have been copied */
#define MAY_LEAVE (!IN(DRAINED, members))
#else
#define MAY_LEAVE (!IN(DRAINED, members) && log[DRAINED] == 0)
#endif

/* These need not happen. */
active proctype events()
{
end: do
    :: cut(0)
    TRIPLES(cut)
    :: d_step { dead == 0 && settled < made && SET_OF(IS_PAST) == EVERYONE -> settled++; closed = MAX(closed, settled) }
    :: d_step { dead == 0 && SET_OF(IS_LEVEL) == EVERYONE && (LOGS_OF(EVERYONE) & CUTS_IN(0, FLOOR)) != 0 -> trim() }
    :: d_step { dead == 0 && staged != 0 -> staged = 0; staged_cuts = 0 }
    :: d_step { dead == 0 && !is_sealed -> seal() }
#ifdef CROSSING
    :: d_step { dead == 0 && !is_sealed && !will_be_small && maps < MAPS + SIZE_MATTERS -> will_be_small = true }
    :: d_step { dead == 0 && !is_sealed && will_be_small -> will_be_small = false }
    :: d_step { !is_sealed && made == 0 && maps == 0 && !is_small -> is_small = true }
#endif
#ifdef DRAIN
    :: d_step { dead == 0 && left == 0 && MAY_LEAVE -> left = BIT(DRAINED); log[DRAINED] = 0; copied = copied & ~left }
#endif
    TRIPLES(map)
    ANY_NODE(crashes)
    od
}
