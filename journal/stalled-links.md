# A link that stalls, and a relay that is slow

**The problem.** A link was given up only after 3 s of silence, which leaves 2 s of the promised 5 for all else. Beside slow members
that was not enough. Simulator seed 2100635530 showed it, and the same wait was in nearly every other long stall.

**What was chosen.** Ask the same agent on a second link. If it answers there, the first link is at fault, and is replaced after 1 s.
A peer that answers on neither still has its 3 s.

## Options

| | what happened |
| --- | --- |
| A shorter limit, 2.5 s (3d4ec52) | Taken out again. It bought 0.2 s, and cannot tell a bad link from a busy or paused peer. |
| The writer joins over a second link | Not built. It would mend that seed, and leave reads, posts, probes and cuts waiting. |
| The session asks on a second queue | Not built. Behind a relay, every client would open its own link, and the uplink would stay stalled. |
| **A ping, and then a scout, in the link itself** | One mechanism for clients, relays and nodes. Its rule has no I/O, so the simulator runs it. |

The ping comes first because a call may rightly take seconds. Without it, a scout would always outrun a slow call.
A long frame on a slow path would hold the ping up too, so the agent pongs unasked while one arrives.

| | before | after |
| --- | --: | --: |
| 48,000 seeds that stall links beside slow nodes: runs with a stall over 3 s | 9,908 | 432 |
| the same, over 4 s | 72 | 34 |
| 48,000 seeds with several slow nodes: over 3 s | 1,180 | 569 |
| the same, over 4 s | 44 | 44 |
| the witness, with one connection's packets dropped for good: longest wait | 3.1 s | 1.1 s |
| `farline chaos --faults stall`: operations in 150 s | 1,012,272 | 1,239,029 |

The simulator and `chaos` rows are of the first version, whose simulated scouts were too quick (below).
It removes the common 3 s stall, and not the rest of the tail, which is [another story](slow-members.md#a-second-round).

**A seed that passes proves nothing here.** Pings draw from the dice that also deal the faults, and a reviewer found that 2100635530 no longer
meets a stalled link at all. So we ran the three failing seeds unchanged up to their fault, and only then let links be pinged. The stalls went
from 5.04, 5.04 and 5.02 s to 1.79, 2.24 and 2.52 s. What guards the cure now is `a_link_that_stalls_is_seldom_waited_out`, which counts over 300 seeds.

## What the first version (24d1ab1) got wrong

- The link to a relay was not scouted, since it is usually on loopback. `chaos` still showed 3.03 s.
- A scout that failed had no successor, and the simulator's scouts could not fail. They also made three trips, where TLS makes five.
- Under TLS a part of a record shows no plain bytes, so a frame at 8 KB/s was taken for a stall.

The same review stopped an agent for 0.2 to 1.3 s at a time, under 8,643 requests, and no healthy link was replaced.
A serving thread that is blocked for over a second does lose its links, which costs a repetition.

## A slow relay

The simulator has no relay, so it never saw this. The witness did, as soon as it kept a node slow: the node was dropped in 2 s, and
**the worker beside it waited up to 12 s**. A client [keeps the relay](../docs/design/recovery.md#reconfiguration) of a node that is left out while it is heard within a second,
and a node that is stopped for 900 ms at a time is.

Late answers cannot be the evidence, since a relay is also late when a peer is. So a quiet relay is pinged after 50 ms, and is
judged as members are: late spells add up, other time wears them off, and one pause alone is never enough.

| the witness | before | after |
| --- | --: | --: |
| longest wait with one slow node | 8.4 s | 2.0 s |
| with two | 12.0 s | 3.0 s |
| with two, and a stalled link between healthy nodes | 12.9 s | 1.7 s |

Those before are the worst of five runs, and those after of three of the same seeds. The last row is the scout's doing: the stall had got a healthy node
dropped, so a slow one held a last copy and had to be kept.

At first any slow relay was left. A reviewer then stopped all five nodes for 100 to 300 ms at a time, so that none was dropped. Three runs each:

| | median move | 99th percentile | longest |
| --- | --: | --: | --: |
| never left | 1.33 to 1.35 s | 2.8 s | 4.6 to 5.1 s |
| left, and tried again every 3 s | 0.97 to 1.05 s | 3.9 to 4.2 s | 5.0 to 6.3 s |
| left, and tried ever more seldom (c5292a4) | 0.93 to 1.01 s | 3.7 to 4.4 s | 5.2 to 6.0 s |
| **left only once its node has been dropped** | 1.37 to 1.45 s | 2.9 s | 4.5 to 5.2 s |

We guessed that the retries made the tail, and the third row says that they did not. We do not know what does. The last row also changes least for a large cluster.
A member's relay is [now left too](slow-reads.md), if its spells are longer than any of these.

## The cost

None that shows. Timed alternately on an idle machine, `moves` made 3.43, 3.44, 3.46 and 3.50 M/s at 81272fb, and 3.71, 3.44, 3.69 and 3.55 M/s at 654dd02.
**None of this has run on 64 machines.** The risk there is a starved machine whose node is dropped: its workers now go direct sooner, and send more messages.
