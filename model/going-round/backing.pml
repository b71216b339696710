/* Design E, one epoch's batches: E1 to E4.

   Nodes 0 to 3 are a writer's partners. Nodes 0 and 1 are also members that apply its batches, and F is 1.
   Posts and copies for node 0 land in two parts, and its link may break once. The others' land whole.
   The sequencer always has its post, and a cut is committed as it is made: witnesses.pml takes that apart.

   A batch is narrow, and posted as today, or wide: it then has a post for each member and a copy for each partner.
   Batch b adds 4 to the power b - 1 at member 1, and perhaps at member 0.

   The writer may stop at any moment, with posts on their way. It is then evicted, or the members are sealed.
   A node that crashes starts again empty. Until then it was merely slow, so two crash in one step. */

#include "common.h"

#ifndef BATCHES
#define BATCHES 3
#endif
#ifndef PLACES
#define PLACES 2
#endif

byte bad_wrong_replica, bad_stuck, bad_lost_update, bad_wrong_ruling, bad_lost_copy;

#define WEIGHT(b)    (1 << 2 * ((b) - 1))
#define AT(n, b)     ((n) * PLACES + (b) % PLACES)
#define UP(n)        (!IN(n, dead))
#define HAS_KEY(n)   (UP(n) && !IN(n, revoked))
#define CONCERNS(m, b) (m == 1 || IN(b, concerns))
#define ENTRY(m, b)  (b > 0 && CONCERNS(m, b) -> WEIGHT(b) : 0)

/* The writer. The sets have a bit for each batch. */
byte formed, ready, wide, concerns, flagged;
byte withheld[2], posting[2], copied[4], lost_post;
bool half;                              /* node 0 has the first part of its next post */
byte given_up;                          /* a post of the queue's last generation, which may yet land */
bool has_broken, has_stopped;

/* The nodes. A place says of which batch its heading and its body are. */
byte heading[2 * PLACES], body[2 * PLACES], copy_heading[4 * PLACES], copy_body[4 * PLACES];
byte applied[2], fetched[2];
byte dead, revoked;

/* With -DRULINGS node 0 is beside the writer. It leaves each batch's ruling in that batch's place, where the post
   has put zeros. The writer asks the sequencer if it finds zeros. `is_sure` are the batches for which it may look. */
byte ruling[PLACES], is_sure;

/* The cuts. `ends` has the last batch of each. The eviction counts as a batch after the last. */
byte cut, ends;
bool is_evicted;
bool has_freed, has_heir;               /* partner 2 has given the writer's pages back, and has a copy from the next with its id */
#define GOAL     (cut + is_evicted)
#define CLOSED   MAX(applied[0], applied[1])
#define SETTLED  MIN(applied[0], applied[1])

#define i i_
#define k k_
hidden byte i, k, want, sum, to, found;

/* ---- The writer ---- */

#define NEXT (formed + 1)
#ifdef WITHOUT_E4
#define IS_FREE(m, b) (b <= CLOSED + PLACES)
#else
#define IS_FREE(m, b) (b <= applied[m] + PLACES)
#endif
#if defined(WITHOUT_COPY_PLACE)         /* E4 as drafted, for a partner's place too */
#define COPY_IS_FREE(p, b) (b <= (p < 2 -> applied[p % 2] : CLOSED) + PLACES)
#else
#define COPY_IS_FREE(p, b) (b <= SETTLED + PLACES)
#endif
#ifdef ALL_WIDE
#define MAY_BE(w) w
#else
#define MAY_BE(w) true
#endif
#ifdef WITHOUT_EMPTY_POSTS
#define IS_FOR_ALL(w) false
#else
#define IS_FOR_ALL(w) w
#endif
#ifdef D5                               /* no post is withheld: the writer waits for the cut to settle */
#define MAY_FORM (NEXT <= SETTLED + PLACES)
#else
#define MAY_FORM (NEXT <= CLOSED + PLACES)
#endif

#define form(w, c) d_step { !has_stopped && formed < BATCHES && MAY_FORM && MAY_BE(w) -> \
    formed++; wide = wide | w << formed; concerns = concerns | c << formed; \
    offer(0, (c || IS_FOR_ALL(w))); offer(1, true) }

inline offer(m, is_due)
{
    if
    :: is_due && IS_FREE(m, formed) && withheld[m] == 0 -> posting[m] = posting[m] | BIT(formed)
    :: is_due && !(IS_FREE(m, formed) && withheld[m] == 0) -> withheld[m] = withheld[m] | BIT(formed)
    :: else
    fi
}

#define FIRST(set) (IN(1, set) -> 1 : (IN(2, set) -> 2 : (IN(3, set) -> 3 : 4)))

#ifdef WITHOUT_POST_LATER
#define POSTS_LATER false
#else
#define POSTS_LATER true
#endif
#define post_later(m) d_step { POSTS_LATER && !has_stopped && withheld[m] != 0 && IS_FREE(m, FIRST(withheld[m])) -> \
    k = FIRST(withheld[m]); withheld[m] = withheld[m] & ~BIT(k); posting[m] = posting[m] | BIT(k) }

/* One part of node 0's next post lands, or all of node 1's. */
inline land(m, is_heading_first)
{
    k = FIRST(posting[m]);
    if
    :: m == 0 && !half ->
        half = true; ruling[k % PLACES] = 0;
        if :: is_heading_first -> heading[AT(0, k)] = k :: else -> body[AT(0, k)] = k fi;
#ifndef WITHOUT_GENERATIONS
        given_up = 0
#endif
    :: else ->
        half = half && m != 0; heading[AT(m, k)] = k; body[AT(m, k)] = k;
        posting[m] = posting[m] & ~BIT(k)
    fi
}
#ifdef WITHOUT_HEADING_LAST
#define HEADING_FIRST true
#else
#define HEADING_FIRST false
#endif
#define post(m) d_step { HAS_KEY(m) && posting[m] != 0 -> land(m, HEADING_FIRST) }

/* Partner p gets a copy of batch b. Copies beyond those that are needed never land, and nodes 2 and 3 are alike. */
#ifdef WITHOUT_COPY_WHOLE
#define COPY_FIRST copy_heading
#else
#define COPY_FIRST copy_body
#endif
#define copy(p, b) d_step { HAS_KEY(p) && IN(b, wide) && b == ready + 1 && !IN(b, copied[p]) && COPIES(b) < ENOUGH && COPY_IS_FREE(p, b) && \
    (p < 3 || IN(b, copied[2])) -> \
    if \
    :: p == 0 && COPY_FIRST[AT(0, b)] != b -> COPY_FIRST[AT(0, b)] = b \
    :: else -> copy_heading[AT(p, b)] = b; copy_body[AT(p, b)] = b; copied[p] = copied[p] | BIT(b) \
    fi }
#define copies(p) copy(p, 1) :: copy(p, 2) :: copy(p, 3) :: copy(p, 4)

#ifdef WITHOUT_WITHHELD_COUNTS          /* "all its posts" are those that were sent */
#define OWES(m, b) (IN(b, posting[m]) || m == 0 && IN(b, lost_post))
#else
#define OWES(m, b) (IN(b, posting[m] | withheld[m]) || m == 0 && IN(b, lost_post))
#endif
#define COPIES(b) (IN(b, copied[0]) + IN(b, copied[1]) + IN(b, copied[2]) + IN(b, copied[3]))
#ifdef WITHOUT_THREE_PARTNERS
#define ENOUGH 2
#else
#define ENOUGH 3
#endif
#ifdef ANY_MAY_BE_LATE
#define F 2
#else
#define F 1
#endif
#define IS_POSTED(b) (!OWES(0, b) && !OWES(1, b))
#define IS_BACKED(b) (COPIES(b) >= ENOUGH && OWES(0, b) + OWES(1, b) <= F)

inline declare()
{
    ready++;
#if defined(RULINGS) && defined(WITHOUT_RULING_SURE)    /* as today, it always looks */
    is_sure = is_sure | concerns & BIT(ready);
#elif defined(RULINGS)
    is_sure = is_sure | concerns & !OWES(0, ready) << ready;
#endif
#if defined(WITHOUT_FLAGS)              /* as today, a missing post is taken not to concern the member */
    skip;
#elif defined(FLAG_AT_READY)            /* as drafted */
    flagged = flagged | !IS_POSTED(ready) << ready;
#elif defined(WITHOUT_EVERY_FLAG)       /* the ready line speaks only for its last batch */
    flagged = flagged & BIT(cut + 1) - 1 | !IS_POSTED(ready) << ready;
#else
    flagged = flagged | wide & BIT(ready);
#endif
    withheld[0] = withheld[0] & ~BIT(ready); withheld[1] = withheld[1] & ~BIT(ready);
    lost_post = lost_post & ~BIT(ready); wide = wide & ~BIT(ready);
    for (i : 0 .. 3) { copied[i] = copied[i] & ~BIT(ready) }; skip
}

/* ---- The members ---- */

#define IS_THERE(m, b)  (heading[AT(m, b)] == b)
#define HAS(m, b)       (IS_THERE(m, b) || IN(b, fetched[m]) || !IN(b, flagged))
#define END_OF(m)       FIRST(ends & ~(BIT(applied[m] + 1) - 1))
#define HAS_OR_PAST(m, b) (b <= applied[m] || b > END_OF(m) || HAS(m, b))
#define HAS_CUT(m)      (HAS_OR_PAST(m, 1) && HAS_OR_PAST(m, 2) && HAS_OR_PAST(m, 3) && HAS_OR_PAST(m, 4))

/* Forgets what can no longer matter, so that there are fewer states. A partner keeps nothing that has settled. */
inline tidy()
{
    for (k : 0 .. 4 * PLACES - 1) {
        if :: copy_heading[k] <= SETTLED -> copy_heading[k] = 0 :: else fi;
        if :: copy_body[k] <= SETTLED -> copy_body[k] = 0 :: else fi };
    for (k : 0 .. 2 * PLACES - 1) {
        if :: heading[k] <= applied[k / PLACES] -> heading[k] = 0 :: else fi;
        if :: body[k] <= applied[k / PLACES] -> body[k] = 0 :: else fi };
    to = ~(BIT(SETTLED + 1) - 1) & 31;
    ends = ends & to; flagged = flagged & to; concerns = concerns & ~(BIT(applied[0] + 1) - 1)
}

inline apply_cut(m)
{
    to = END_OF(m); want = 0; sum = 0;
    for (k : applied[m] + 1 .. to) {
        found = body[AT(m, k)]; want = want + ENTRY(m, k);
        if
#if defined(WITHOUT_ONE_SOURCE)
        :: IN(k, fetched[m]) && IS_THERE(m, k) -> sum = sum + 2 * ENTRY(m, k)
        :: IN(k, fetched[m]) && !IS_THERE(m, k) -> sum = sum + ENTRY(m, k)
#else
        :: IN(k, fetched[m]) -> sum = sum + ENTRY(m, k)
#endif
        :: !IN(k, fetched[m]) && IS_THERE(m, k) -> sum = sum + ENTRY(m, found)
        :: else
        fi;
#ifdef RULINGS
        if :: m == 0 && IS_THERE(0, k) -> ruling[k % PLACES] = k :: else fi;
        forbid(bad_wrong_ruling, IN(k, is_sure) && k > formed - PLACES && ruling[k % PLACES] != 0 && ruling[k % PLACES] != k);
#endif
        witness(1, IN(k, fetched[m]) && dead != 0 && has_stopped && m == 0 && half);
        witness(2, IN(k, fetched[m]) && !IS_THERE(m, k) && !IN(k, posting[m]) && !has_broken);
        fetched[m] = fetched[m] & ~BIT(k) };
    applied[m] = to;
    forbid(bad_wrong_replica, sum != want);
    tidy()
}
#define apply(m) d_step { UP(m) && applied[m] < cut && HAS_CUT(m) -> apply_cut(m) }

inline forget_copies(p) { for (k : 0 .. PLACES - 1) { copy_heading[AT(p, k)] = 0; copy_body[AT(p, k)] = 0 }; skip }
inline forget_posts(m)  { for (k : 0 .. PLACES - 1) { heading[AT(m, k)] = 0; body[AT(m, k)] = 0 }; skip }

inline evict(m)
{
    applied[m]++; revoked = revoked | BIT(m); forget_posts(m);
#ifdef WITHOUT_KEEP_EVICTED             /* as today, its places go when the eviction is applied */
    forget_copies(m); forget_copies(2); forget_copies(3)
#endif
}
#define apply_eviction(m) d_step { UP(m) && is_evicted && applied[m] == cut -> evict(m) }

/* The next writer with this id may write wherever its join has been applied, once that cut has closed. */
#ifdef WITHOUT_D1_EVENTS
#define MAY_SUCCEED (CLOSED > cut)
#define IS_WATCHED  false
#else
#define IS_WATCHED  true
#define MAY_SUCCEED (SETTLED > cut)
#endif
#if defined(WITHOUT_LATER_JOIN) || defined(WITHOUT_D1_EVENTS)     /* as today, it joins in the cut of the eviction */
#define HAS_JOINED true
#else                                   /* its join is in a cut that names the eviction as settled */
#define HAS_JOINED has_freed
#endif

/* Member m asks partner p for batch b. */
#ifdef WITHOUT_NO_WAITING               /* a partner gives only what it has applied */
#define GIVES(p, m, b) (p == m || p >= 2 || applied[p % 2] >= b)
#elif defined(WITHOUT_SEALED_GIVES)     /* the request needs a key */
#define GIVES(p, m, b) (p == m || !IN(p, revoked))
#else
#define GIVES(p, m, b) true
#endif
#define OFFERS(p, m, b) (UP(p) && copy_heading[AT(p, b)] == b && GIVES(p, m, b))
#define IS_TORN(p, b)   (UP(p) && copy_heading[AT(p, b)] == b && copy_body[AT(p, b)] != b)
#ifdef WITHOUT_NOT_HERE                 /* a partner that has nothing says that there are no entries */
#define MISLEADS(b) (dead != 0)
#else
#define MISLEADS(b) false
#endif
inline take(m, b)
{
    forbid(bad_wrong_replica, CONCERNS(m, b) && (IS_TORN(0, b) || MISLEADS(b)));
#ifdef WITHOUT_APART                    /* what is fetched goes in the batch's place in the inbox */
    heading[AT(m, b)] = b; body[AT(m, b)] = b
#else
    fetched[m] = fetched[m] | BIT(b)
#endif
}
#define fetch(m, b) d_step { UP(m) && b > applied[m] && b <= cut && !HAS(m, b) && \
    (OFFERS(0, m, b) || OFFERS(1, m, b) || OFFERS(2, m, b) || OFFERS(3, m, b)) -> take(m, b) }
#define fetches(m) fetch(m, 1) :: fetch(m, 2) :: fetch(m, 3) :: fetch(m, 4)

/* These steps all happen in the end. When none is left, everything must be done. */
active proctype world()
{
    do
    :: form(0, 0) :: form(0, 1) :: form(1, 0) :: form(1, 1)
    :: post(0) :: post(1) :: post_later(0) :: post_later(1)
    :: copies(0) :: copies(1) :: copies(2) :: copies(3)
    :: d_step { !has_stopped && lost_post != 0 -> posting[0] = posting[0] | lost_post; lost_post = 0 }
    :: d_step { !has_stopped && ready < formed && (IS_POSTED(ready + 1) || IS_BACKED(ready + 1)) -> declare() }
    :: d_step { !is_evicted && revoked == 0 && cut < ready && CLOSED == cut -> cut = ready; ends = ends | BIT(cut) }
    :: apply(0) :: apply(1) :: apply_eviction(0) :: apply_eviction(1)
    :: fetches(0) :: fetches(1)
    :: atomic { else ->
        forbid(bad_lost_update, UP(0) && applied[0] < MIN(CLOSED, cut) && dead != 0 || UP(1) && applied[1] < MIN(CLOSED, cut) && dead != 0);
        forbid(bad_stuck, UP(0) && applied[0] < GOAL || UP(1) && applied[1] < GOAL);
        forbid(bad_stuck, !has_stopped && cut < BATCHES);
        witness(3, cut == BATCHES && is_evicted && dead != 0) }
    od
}

/* No further batch is cut. Of what the writer has sent, only node 0's posts may still land. */
inline stop()
{
    has_stopped = true; withheld[0] = 0; withheld[1] = 0; lost_post = 0; posting[1] = 0; formed = cut; ready = cut;
    wide = 0; has_broken = true; concerns = concerns & BIT(cut + 1) - 1; flagged = flagged & BIT(cut + 1) - 1;
    for (i : 0 .. 3) { copied[i] = 0 }; skip
}

inline crash(set)
{
    stop(); dead = set;
    for (i : 0 .. 3) { if :: IN(i, set) -> forget_copies(i) :: else fi };
    for (i : 0 .. 1) { if :: IN(i, set) -> forget_posts(i); posting[i] = 0; fetched[i] = 0; half = half && i != 0; given_up = given_up * i :: else fi };
    skip
}
#ifdef NO_CRASHES
#define crashes(set) false
#else
#define crashes(set) d_step { dead == 0 && cut > 0 -> crash(set) }
#endif

active proctype faults()
{
end: do
    :: crashes(5) :: crashes(6) :: crashes(9) :: crashes(10) :: crashes(12)
    :: d_step { !has_broken && !has_stopped && posting[0] != 0 ->
        has_broken = true; given_up = FIRST(posting[0]); half = false; posting[0] = posting[0] & ~BIT(given_up);
        if :: given_up > ready -> lost_post = BIT(given_up) :: else fi }
    :: d_step { given_up != 0 && HAS_KEY(0) && body[AT(0, given_up)] != given_up -> body[AT(0, given_up)] = given_up }
    :: d_step { given_up != 0 && HAS_KEY(0) && body[AT(0, given_up)] == given_up -> heading[AT(0, given_up)] = given_up; given_up = 0 }
    :: d_step { !is_evicted && revoked == 0 && CLOSED == cut -> stop(); is_evicted = true }
    :: d_step { revoked != 15 -> stop(); revoked = 15; posting[0] = 0; given_up = 0; half = 0 }
    :: d_step { is_evicted && SETTLED > cut && !has_freed -> has_freed = true; forbid(bad_lost_copy, has_heir && IS_WATCHED) }
    :: d_step { is_evicted && MAY_SUCCEED && HAS_JOINED -> has_heir = true;
        for (i : 0 .. 3) { if :: i >= 2 || applied[i % 2] > cut -> forget_copies(i) :: else fi }; skip }
    od
}
