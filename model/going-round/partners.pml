/* Design E, one epoch's batches, as E1 to E4 are built: only the late posts are copied, and a member counts.

   Nodes 0 to 3 are a writer's partners. Nodes 0 and 1 are also members that apply its batches, and both may be late.
   A batch always concerns member 1, and perhaps member 0. No flag says that it was backed. The cut only says how many
   posts each member must have, and a checksum shows one that is torn.

   A post for node 0, and a copy on node 2, land in two parts. The others land whole. A post may be withheld, or be lost
   with its link. Each queue keeps its order, so node 0 takes its posts by their numbers unless one was withheld.
   The writer may stop at any moment. It is then evicted, and another may take its id. Any two nodes may crash. */

#include "common.h"

#ifndef BATCHES
#define BATCHES 2
#endif
#ifndef PARTNERS                        /* a fifth backs only member 0 */
#define PARTNERS 4
#endif
#ifndef PLACES
#define PLACES 1
#endif

byte bad_wrong_replica, bad_stuck, bad_lost_copy;

#define UP(n)          (!IN(n, dead))
#define HAS_KEY(n)     (UP(n) && !IN(n, revoked))
#define CONCERNS(m, b) (m == 1 || IN(b, concerns))
#define AT(m, b)       ((m) * PLACES + (b) % PLACES)
#define COPY(p, m, b)  ((2 * (p) + (m)) * PLACES + (b) % PLACES)

/* The writer. The sets have a bit for each batch, but `backers` has one for each partner, and is about the next batch. */
byte formed, ready, concerns, unsent[2], posting[2], backers[2];
bool has_stopped, has_broken;

/* The nodes. A place says of which batch its two parts are. */
byte heading[2 * PLACES], body[2 * PLACES], copy_heading[10 * PLACES], copy_body[10 * PLACES];
byte applied[2], fetched[2], dead, revoked;

/* Each cut has one batch, and the eviction counts as one more. Partner 3 stands for all in giving pages back. */
byte cut;
bool is_evicted, has_freed, has_heir;
#define GOAL    (cut + is_evicted)
#define CLOSED  MAX(applied[0], applied[1])
#define SETTLED MIN(applied[0], applied[1])

hidden byte i_, k_;

/* ---- The writer ---- */

#ifdef WITHOUT_E4
#define MAY_FORM (formed < CLOSED + PLACES)
#else
#define MAY_FORM (formed < SETTLED + PLACES)
#endif
#define form(c) d_step { !has_stopped && formed < BATCHES && MAY_FORM -> formed++; concerns = concerns | c << formed; \
    unsent[0] = unsent[0] | c << formed; unsent[1] = unsent[1] | BIT(formed) }

#define FIRST(set) (IN(1, set) -> 1 : (IN(2, set) -> 2 : 3))
#define send(m) d_step { unsent[m] != 0 -> k_ = FIRST(unsent[m]); unsent[m] = unsent[m] & ~BIT(k_); posting[m] = posting[m] | BIT(k_) }

/* The heading may land first. */
#define post(m) d_step { HAS_KEY(m) && posting[m] != 0 -> k_ = FIRST(posting[m]); \
    if \
    :: m == 0 && heading[AT(0, k_)] != k_ -> heading[AT(0, k_)] = k_ \
    :: else -> heading[AT(m, k_)] = k_; body[AT(m, k_)] = k_; posting[m] = posting[m] & ~BIT(k_) \
    fi }

#define NEXT (ready + 1)
#ifdef WITHOUT_WITHHELD_COUNTS
#define OWES(m) IN(NEXT, posting[m])
#else
#define OWES(m) IN(NEXT, posting[m] | unsent[m])
#endif
#ifdef WITHOUT_OTHERS                   /* a member counts as a partner for its own post, but never looks there */
#define MAY_BACK(p, m) (p < PARTNERS)
#else
#define MAY_BACK(p, m) (p < PARTNERS && p != m)
#endif
#define copy(p, m) d_step { !has_stopped && HAS_KEY(p) && OWES(m) && MAY_BACK(p, m) && !IN(p, backers[m]) -> \
    if \
    :: p == 2 && copy_heading[COPY(p, m, NEXT)] != NEXT -> copy_heading[COPY(p, m, NEXT)] = NEXT \
    :: else -> copy_heading[COPY(p, m, NEXT)] = NEXT; copy_body[COPY(p, m, NEXT)] = NEXT; backers[m] = backers[m] | BIT(p) \
    fi }

#ifdef WITHOUT_THREE_PARTNERS
#define ENOUGH 2
#else
#define ENOUGH 3
#endif
#define HAS_ENOUGH(set) (IN(0, set) + IN(1, set) + IN(2, set) + IN(3, set) + IN(4, set) >= ENOUGH)
#ifdef WITHOUT_EACH_POST                /* the partners count for the batch, whichever of its posts they have */
#define IS_SAFE(m) (!OWES(m) || HAS_ENOUGH(backers[0] | backers[1]))
#else
#define IS_SAFE(m) (!OWES(m) || HAS_ENOUGH(backers[m]))
#endif

inline declare()
{
    ready++; backers[0] = 0; backers[1] = 0;
    unsent[0] = unsent[0] & ~BIT(ready); unsent[1] = unsent[1] & ~BIT(ready)
}

/* ---- The members ---- */

#define DUE(m) (applied[m] + 1)
#ifdef WITHOUT_CHECKSUM
#define IS_WHOLE(m, b) (heading[AT(m, b)] == b)
#else
#define IS_WHOLE(m, b) (heading[AT(m, b)] == b && body[AT(m, b)] == b)
#endif
#define FOUND(m) (IS_WHOLE(m, DUE(m)) || IN(DUE(m), fetched[m]))
#ifdef WITHOUT_COUNT
#define HAS_CUT(m) true
#else
#define HAS_CUT(m) (CONCERNS(m, DUE(m)) -> FOUND(m) : !FOUND(m))      /* gcc 12.2 at -O2 gets an `==` wrong here */
#endif
#define apply(m) d_step { UP(m) && applied[m] < cut && HAS_CUT(m) -> \
    forbid(bad_wrong_replica, CONCERNS(m, DUE(m)) != (IS_WHOLE(m, DUE(m)) -> body[AT(m, DUE(m))] == DUE(m) : IN(DUE(m), fetched[m]))); \
    witness(1, m == 0 && dead != 0 && heading[AT(0, DUE(0))] == DUE(0) && !IS_WHOLE(0, DUE(0))); \
    witness(2, m == 0 && IN(DUE(0), fetched[0]) && IN(DUE(0), fetched[1])); \
    applied[m]++; fetched[m] = fetched[m] & ~BIT(applied[m]) }

inline forget_copies(p) { for (k_ : 0 .. 2 * PLACES - 1) { copy_heading[2 * p * PLACES + k_] = 0; copy_body[2 * p * PLACES + k_] = 0 }; skip }

inline evict(m)
{
    applied[m]++; revoked = revoked | BIT(m); posting[m] = 0;
#ifdef WITHOUT_KEEP_EVICTED
    forget_copies(m); forget_copies(2); forget_copies(3)
#endif
}
#define apply_eviction(m) d_step { UP(m) && is_evicted && applied[m] == cut -> evict(m) }

/* A member asks about any batch of its cuts that it has not found, whether or not that concerns it. */
#ifdef WITHOUT_COPY_CHECKSUM
#define OFFERS(p, m, b) (UP(p) && p != m && copy_heading[COPY(p, m, b)] == b)
#else
#define OFFERS(p, m, b) (UP(p) && p != m && copy_heading[COPY(p, m, b)] == b && copy_body[COPY(p, m, b)] == b)
#endif
#define fetch_from(p, m, b) d_step { UP(m) && b > applied[m] && b <= cut && !IS_WHOLE(m, b) && !IN(b, fetched[m]) && OFFERS(p, m, b) -> \
    forbid(bad_wrong_replica, copy_body[COPY(p, m, b)] != b); fetched[m] = fetched[m] | BIT(b) }
#define fetch(m, b) fetch_from(0, m, b) :: fetch_from(1, m, b) :: fetch_from(2, m, b) :: fetch_from(3, m, b) :: fetch_from(4, m, b)
#define fetches(m) fetch(m, 1) :: fetch(m, 2) :: fetch(m, 3)

/* These steps all happen in the end. When none is left, everything must be done. */
active proctype world()
{
    do
    :: form(0) :: form(1) :: send(0) :: send(1) :: post(0) :: post(1)
    :: copy(0, 0) :: copy(1, 0) :: copy(2, 0) :: copy(3, 0) :: copy(4, 0) :: copy(0, 1) :: copy(2, 1) :: copy(3, 1)
    :: d_step { !has_stopped && ready < formed && IS_SAFE(0) && IS_SAFE(1) -> declare() }
    :: d_step { !has_stopped && cut < ready && CLOSED == cut -> cut++ }
    :: apply(0) :: apply(1) :: apply_eviction(0) :: apply_eviction(1)
    :: fetches(0) :: fetches(1)
    :: atomic { else ->
        forbid(bad_stuck, UP(0) && applied[0] < GOAL || UP(1) && applied[1] < GOAL);
        forbid(bad_stuck, !has_stopped && cut < BATCHES);
        witness(3, cut == BATCHES && is_evicted && dead != 0) }
    od
}

inline stop() { has_stopped = true; unsent[0] = 0; unsent[1] = 0; backers[0] = 0; backers[1] = 0; formed = cut; ready = cut }

inline crash(set)
{
    stop(); dead = set;
    for (i_ : 0 .. 3) { if :: IN(i_, set) -> forget_copies(i_) :: else fi }; skip
}
#ifdef NO_CRASHES
#define crashes(set) false
#else
#define crashes(set) d_step { dead == 0 && cut > 0 -> crash(set) }
#endif

#ifdef WITHOUT_JOIN_SETTLES             /* the next writer with this id is told that it has joined when that has closed */
#define MAY_SUCCEED (CLOSED > cut)
#else
#define MAY_SUCCEED (SETTLED > cut)
#endif
#ifdef WITHOUT_VACANCY
#define IS_VACANT true
#else
#define IS_VACANT !has_heir
#endif

active proctype faults()
{
end: do
    :: crashes(5) :: crashes(6) :: crashes(9) :: crashes(10) :: crashes(12)
    :: d_step { !has_broken && posting[0] != 0 -> has_broken = true; k_ = FIRST(posting[0]); posting[0] = posting[0] & ~BIT(k_);
        if :: k_ > ready && !has_stopped -> unsent[0] = unsent[0] | BIT(k_) :: else fi }
    :: d_step { !is_evicted && revoked == 0 && CLOSED == cut -> stop(); is_evicted = true }
    :: d_step { revoked != 15 -> stop(); revoked = 15; posting[0] = 0; posting[1] = 0 }
    :: d_step { is_evicted && SETTLED > cut && !has_freed && IS_VACANT -> has_freed = true; forbid(bad_lost_copy, has_heir) }
    :: d_step { is_evicted && MAY_SUCCEED && !has_heir -> has_heir = true;
        for (i_ : 0 .. 3) { if :: i_ >= 2 || applied[i_ % 2] > cut -> forget_copies(i_) :: else fi }; skip }
    od
}
