/* Members that lag, reads: cover, D2, D3, and C7 for replicas that do not lead.

   Record 0 is on nodes 0 and 1, and record 1 on nodes 1 and 2. Each cut changes both. The epoch
   began after cut 2, which node 2 reached by replay, so its recent ring lacks state 1.
   One reader reads both records again and again, at the latest state or at any earlier snapshot.
   It takes each word in a step of its own, and may fix its state while answers are outstanding.

   With -DSIMPLE there is no `missed`. The state is `closed`, and an answer needs `applied` >= that.

   With -DQUORUM a cut closes when all but one of the nodes have applied it. So the higher of two nodes' `applied` has
   reached every cut that had closed when the read began, and may lower the state. That is what the code does. */

#include "../common.h"

#ifdef QUORUM
#define SIMPLE
#endif

#define BEGAN 2
#ifndef CUTS
#define CUTS 2
#endif
#define LAST (BEGAN + CUTS)

byte bad_mixed_read, bad_stale_read, bad_unreadable;

byte applied[3] = BEGAN, missed[3], closed = BEGAN;
byte stamps[6] = BEGAN;
#define STAMP(n, x) stamps[(n) * 2 + (x)]
byte seen = BEGAN;              /* known only to the checks: acknowledged, or returned by a read */

#ifdef WITHOUT_HORIZON          /* only a node that comes to lead raises it */
#define HORIZON(n) 0
#else
#define HORIZON(n) ((n) == 2 -> BEGAN : 0)
#endif

#define COVERED(k) (applied[1] >= (k) || applied[0] >= (k) && applied[2] >= (k))
#ifdef WITHOUT_COVER
#define CLOSABLE (closed < LAST)
#elif defined(QUORUM)
#define CLOSABLE ((applied[0] > closed) + (applied[1] > closed) + (applied[2] > closed) >= 2)
#else
#define CLOSABLE COVERED(closed + 1)
#endif
#if defined(SIMPLE) || defined(WITHOUT_D2)
#define OWED(n) false
#elif defined(WITHOUT_D2_ORDER) /* `closed`, then `missed`, then the acknowledgements */
#define OWED(n) (applied[n] < closed && missed[n] < closed)
#define MARK_WITH closed
#else
#define OWED(n) (CLOSABLE && applied[n] <= closed && missed[n] <= closed)
#endif
#ifndef MARK_WITH
#define MARK_WITH (closed + 1)
#endif
#define MARKED  !(OWED(0) || OWED(1) || OWED(2))
#define MARK(n) d_step { OWED(n) -> missed[n] = MARK_WITH }

active proctype sequencer()
{
end: do
    :: MARK(0) :: MARK(1) :: MARK(2)
    :: d_step { CLOSABLE && MARKED -> closed++;
#ifndef IGNORE_WAITS
        forbid(bad_unreadable, !COVERED(closed));
#endif
#ifndef WITHOUT_D2_ORDER
        seen = MAX(seen, closed)
#endif
        }
    od
}

proctype applier(byte n)
{
end: do
    :: d_step { applied[n] <= closed && applied[n] < LAST -> STAMP(n, n / 2)++ };
       if :: d_step { n == 1 -> STAMP(1, 1)++ } :: n != 1 fi;
       d_step { applied[n]++;
#ifdef WITHOUT_LOCAL_ACK        /* a node acknowledges each cut of its queue as it applies it */
        seen = MAX(seen, applied[n])
#endif
       }
    od
}

#define CLOSED     1
#define APPLIED(x) (2 << (x))
#define SLOT(x)    (8 << (x))
#define MISSED(x)  (32 << (x))
#define ALL_OF(x)  (APPLIED(x) | SLOT(x) | MISSED(x))

#ifdef WITHOUT_FENCE
#define FENCED(x) true
#else
#define FENCED(x) !(todo & APPLIED(x))
#endif
#if defined(WITHOUT_D3)
#define COUNTS(x) true
#elif defined(SIMPLE)
#define COUNTS(x) false         /* no answer lowers the state */
#else
#define COUNTS(x) (far[x] >= need[x])
#endif
#if defined(WITHOUT_LATE_APPLIED)       /* an answer that comes after the state is fixed need only count */
#define USABLE(x) (far[x] >= s || latest && COUNTS(x))
#elif defined(WITHOUT_SNAPSHOT_APPLIED)
#define USABLE(x) (far[x] >= s || !latest)
#else
#define USABLE(x) (far[x] >= s)
#endif
#ifdef WITHOUT_FALLBACK_APPLIED
#define HAS_STATE(n) true
#else
#define HAS_STATE(n) (applied[n] >= s)
#endif

#define TRIP(x) \
    :: d_step { todo & APPLIED(x) -> todo = todo - APPLIED(x); far[x] = applied[from[x]] } \
    :: d_step { (todo & SLOT(x)) && FENCED(x) -> todo = todo - SLOT(x); got[x] = STAMP(from[x], x) } \
    :: d_step { todo & MISSED(x) -> todo = todo - MISSED(x); need[x] = missed[from[x]] }
#define CHOOSE(x) if :: from[x] = 1 :: from[x] = 2 * (x) fi
/* An answer that is late lowers nothing. */
#define LOWER(x)  if :: latest && COUNTS(x) -> s = MIN(s, far[x]) :: skip fi
#ifdef WITHOUT_DISTINCT         /* two answers of one node count as two */
#define ARE_APART true
#else
#define ARE_APART (from[0] != from[1])
#endif
#define JUDGE(x)  if :: USABLE(x) :: else -> got[x] = NONE fi; far[x] = 0; need[x] = 0
#define NONE 9
#define JUNK 8

active proctype reader()
{
    byte todo, s, x, floor, from[2], far[2], need[2], got[2];
    bool latest;

    atomic { skip;
start:
        x = 0; got[0] = 0; got[1] = 0; CHOOSE(0); CHOOSE(1);
        todo = APPLIED(0) | APPLIED(1) | SLOT(0) | SLOT(1);
        if
        :: latest = true; floor = seen; s = 0; todo = todo | CLOSED;
#ifndef SIMPLE
           todo = todo | MISSED(0) | MISSED(1)
#endif
        :: latest = false; floor = 0; s = closed; do :: s > 1 -> s-- :: break od
        fi }

    do
    :: d_step { todo & CLOSED -> todo = todo - CLOSED; s = closed }
    TRIP(0)
    TRIP(1)
    :: atomic { todo == 0 ->
        LOWER(0); LOWER(1);
#ifdef QUORUM
        if :: latest && ARE_APART -> witness(2, MAX(far[0], far[1]) < s); s = MIN(s, MAX(far[0], far[1])) :: else fi;
#endif
#ifdef WITHOUT_KEY_ONLY         /* the `applied` of a witness that is only probed lowers the state */
        if :: latest -> s = MIN(s, applied[0]) :: else fi;
#endif
        JUDGE(0); JUDGE(1); latest = false; break }
    od;

    do
    :: x == 2 -> break
    :: atomic { x < 2 && got[x] == NONE -> CHOOSE(x); if :: HAS_STATE(from[x]) :: else -> goto start fi };
       d_step { got[x] = STAMP(from[x], x); witness(1, s == LAST && applied[1] == BEGAN) }
    :: atomic { x < 2 && got[x] < JUNK && got[x] > s ->
        got[x] = (from[x] == 2 && s == 1 -> 0 : s);     /* its link is from before it trailed */
#ifdef WITHOUT_ONE_REPLICA      /* a link means nothing in another node's ring */
        if :: got[x] = JUNK :: skip fi;
#endif
        if :: HORIZON(from[x]) <= s :: else -> goto start fi }
    :: d_step { x < 2 && (got[x] <= s || got[x] == JUNK) -> from[x] = 0; x++ }
    od;

    atomic {
        forbid(bad_mixed_read, got[0] != s || got[1] != s);
        forbid(bad_stale_read, s < floor);
        seen = MAX(seen, s);
        goto start }
}

init { atomic { run applier(0); run applier(1); run applier(2) } }
