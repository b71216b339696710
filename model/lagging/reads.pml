/* Reads at any replica: R5, R6, and C7 for replicas that do not lead.

   Record 0 is on nodes 0 and 1, and record 1 on nodes 1 and 2. Each cut changes both. The epoch
   began after cut 2, which node 2 reached by replay, so its recent ring lacks state 1.
   One reader reads both records again and again, at the latest state or at any earlier snapshot.
   It takes each word in a step of its own, and may fix its state while answers are outstanding.

   The state is the lowest of the sequencer's `closed` and of the `applied` of the replicas that have answered. */

#include "../common.h"

#define BEGAN 2
#ifndef CUTS
#define CUTS 2
#endif
#define LAST (BEGAN + CUTS)

byte bad_mixed_read, bad_stale_read;

byte applied[3] = BEGAN, closed = BEGAN;
byte stamps[6] = BEGAN;
#define STAMP(n, x) stamps[(n) * 2 + (x)]
byte seen = BEGAN;              /* known only to the checks: acknowledged, or returned by a read */

#ifdef WITHOUT_HORIZON          /* only a node that comes to lead raises it */
#define HORIZON(n) 0
#else
#define HORIZON(n) ((n) == 2 -> BEGAN : 0)
#endif

#ifdef WITHOUT_R5
#define NEEDED 2
#else
#define NEEDED 3
#endif

active proctype sequencer()
{
end: do
    :: d_step { (applied[0] > closed) + (applied[1] > closed) + (applied[2] > closed) >= NEEDED -> closed++; seen = MAX(seen, closed) }
    od
}

proctype applier(byte n)
{
end: do
    :: d_step { applied[n] <= closed && applied[n] < LAST -> STAMP(n, n / 2)++ };
       if :: d_step { n == 1 -> STAMP(1, 1)++ } :: n != 1 fi;
       d_step { applied[n]++;
#ifdef WITHOUT_LOCAL_ACK        /* a node acknowledges each cut as it applies it */
        seen = MAX(seen, applied[n])
#endif
       }
    od
}

#define CLOSED     1
#define APPLIED(x) (2 << (x))
#define SLOT(x)    (8 << (x))

#ifdef WITHOUT_FENCE
#define FENCED(x) true
#else
#define FENCED(x) !(todo & APPLIED(x))
#endif

#define TRIP(x) \
    :: d_step { todo & APPLIED(x) -> todo = todo - APPLIED(x); far[x] = applied[from[x]] } \
    :: d_step { (todo & SLOT(x)) && FENCED(x) -> todo = todo - SLOT(x); got[x] = STAMP(from[x], x) }
#define CHOOSE(x) if :: from[x] = 1 :: from[x] = 2 * (x) fi
/* An answer that is late lowers nothing, and its record is fetched elsewhere. */
#define JUDGE(x)  if :: s = (latest -> MIN(s, far[x]) : s) :: got[x] = NONE fi; far[x] = 0
#define NONE 9
#define JUNK 8

active proctype reader()
{
    byte todo, s, x, floor, from[2], far[2], got[2];
    bool latest;

    atomic { skip;
start:
        x = 0; got[0] = 0; got[1] = 0; CHOOSE(0); CHOOSE(1);
        todo = APPLIED(0) | APPLIED(1) | SLOT(0) | SLOT(1);
        if
        :: latest = true; floor = seen; s = 0; todo = todo | CLOSED
        :: latest = false; floor = 0; s = closed; do :: s > 1 -> s-- :: break od
        fi }

    do
    :: d_step { todo & CLOSED -> todo = todo - CLOSED; s = closed }
    TRIP(0)
    TRIP(1)
    :: atomic { todo == 0 ->
        JUDGE(0); JUDGE(1); latest = false; break }
    od;

    do
    :: x == 2 -> break
    :: atomic { x < 2 && got[x] == NONE -> CHOOSE(x) };
       d_step { got[x] = STAMP(from[x], x); witness(1, got[x] > s) }
    :: atomic { x < 2 && got[x] < JUNK && got[x] > s ->
        got[x] = (from[x] == 2 && s == 1 -> 0 : s);     /* its link is from before it trailed */
#ifdef WITHOUT_ONE_REPLICA      /* a link means nothing in another node's ring */
        if :: got[x] = JUNK :: skip fi;
#endif
        if :: HORIZON(from[x]) <= s :: else -> goto start fi }
    :: d_step { x < 2 && (got[x] <= s || got[x] == JUNK) -> from[x] = 0; x++ }
    od;

    atomic {
#ifndef IGNORE_MIXING
        forbid(bad_mixed_read, got[0] != s || got[1] != s);
#endif
        forbid(bad_stale_read, s < floor);
        seen = MAX(seen, s);
        goto start }
}

init { atomic { run applier(0); run applier(1); run applier(2) } }
