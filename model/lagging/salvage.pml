/* A salvage after any number of crashes: R5, with C1 and C2.

   Nodes 0 to 2 are the witnesses. Record 0 is on nodes 0, 1 and 3, and record 1 on nodes 1, 2 and 4, so
   each has one holder that is no witness. Cut k takes batch k, which changes either record or both.
   A batch is posted to one holder after another, and each node stores and applies the cuts at its own pace.

   At any moment all nodes but some may crash. The epoch then ends with the highest cut that a survivor has.
   That must include every cut that was acknowledged or read, and no survivor's record may be given up.

   With -DWITHOUT_R5 a cut closes while one node has yet to apply it. The other switches try to make up for that. */

#include "../common.h"

#define NODES 5
#ifndef CUTS
#define CUTS 3
#endif

byte bad_lost_update, bad_undone_read, bad_given_up, bad_wrong_replica;

#define HOLDERS(records) (((records) & 1 -> 11 : 0) | ((records) & 2 -> 22 : 0))
#define ANY_NODE(step)   :: step(0) :: step(1) :: step(2) :: step(3) :: step(4)
#define HAVE(c)          ((applied[0] >= (c)) + (applied[1] >= (c)) + (applied[2] >= (c)) + (applied[3] >= (c)) + (applied[4] >= (c)))

byte changes[CUTS + 2], posted[CUTS + 2];   /* for each batch, its records and the nodes that have it */
byte got[NODES], applied[NODES], ready, closed;
byte acknowledged, seen;                    /* known only to the checks */
hidden byte n, k, last;

#ifdef WITHOUT_R5
#define MAY_CLOSE (applied[0] > closed && HAVE(closed + 1) >= NODES - 1)
#else
#define MAY_CLOSE (HAVE(closed + 1) == NODES)
#endif
#ifdef LATE_ACK                             /* the acknowledgement waits for the last node */
#define MAY_ACKNOWLEDGE (HAVE(acknowledged + 1) == NODES)
#else
#define MAY_ACKNOWLEDGE true
#endif
#ifdef LATE_READ                            /* and so does the state that reads return */
#define MAY_READ (HAVE(seen + 1) == NODES)
#else
#define MAY_READ true
#endif
#ifdef WITHOUT_R4
#define IS_POSTED (posted[ready + 1] != 0)
#else
#define IS_POSTED (posted[ready + 1] == HOLDERS(changes[ready + 1]))
#endif

#define post(m)  d_step { IN(m, HOLDERS(changes[ready + 1]) & ~posted[ready + 1]) -> posted[ready + 1] = posted[ready + 1] | BIT(m) }
#define store(m) d_step { got[m] < got[0] -> got[m]++ }
#define apply(m) d_step { applied[m] < got[m] && applied[m] < got[1] && applied[m] < got[2] -> applied[m]++ }

inline salvage(left)
{
    last = 0;
    for (n : 0 .. NODES - 1) { last = (IN(n, left) -> MAX(last, got[n]) : last) };
    for (k : 1 .. last) { forbid(bad_wrong_replica, (HOLDERS(changes[k]) & left & ~posted[k]) != 0) };
    for (k : last + 1 .. CUTS) {
#ifdef DOUBT                                /* a lone survivor gives up the records of the later batches in its inboxes */
        forbid(bad_given_up, (left == 8 || left == 16) && (posted[k] & left) != 0);
#else
        forbid(bad_lost_update, k <= acknowledged && (HOLDERS(changes[k]) & left) != 0);
        forbid(bad_undone_read, k <= seen && (HOLDERS(changes[k]) & left) != 0);
#endif
        witness(1, left == 8 && (posted[k] & left) != 0 && applied[0] >= k && acknowledged > 0)
    };
    skip
}

active proctype world()
{
    byte pick;
    do
    :: atomic { ready < CUTS && changes[ready + 1] == 0 -> select(pick : 1 .. 3); changes[ready + 1] = pick; pick = 0 }
    ANY_NODE(post)
    :: d_step { changes[ready + 1] != 0 && IS_POSTED -> ready++ }
    :: d_step { got[0] == closed && ready > closed -> got[0]++ }
    ANY_NODE(store)
    ANY_NODE(apply)
    :: d_step { MAY_CLOSE -> closed++ }
    :: d_step { acknowledged < closed && MAY_ACKNOWLEDGE -> acknowledged++ }
    :: d_step { seen < closed && MAY_READ -> seen++ }
    :: atomic { select(pick : 1 .. 31); d_step { salvage(pick); pick = 0 } }
    od
}
