# The simulator and its checker

`crates/verify` runs the shipped `Session` and `Node` on one thread, with a simulated fabric, register and clock.

    cargo run --release -p farline-verify -- 0 --count 10000      a range of seeds, with counts of what happened
    cargo run --release -p farline-verify -- 828 --show faults    one seed; also `operations` or `frames`

## Deciding strict serializability

In general it is NP-hard, so the workload has to give the order away.

- Version chains (each update is conditional and writes a unique value) order conditional updates, but say nothing
  of counters or of updates with no condition.
- One bit for each update orders all of them: every field starts at zero, and an update adds, or overwrites with, a
  bit that is its own. A value then names exactly the updates before it. The price is at most 63 updates a field.

We took the bits. The checker does not search: fields only grow, so an update can go next exactly when every sighting
that is still to come includes it. It replays the history on plain memory, so a pass is an order that was really found.
A graph with a cycle search would have needed a special kind of node for refusals, which follow *any one* of several
updates. An update whose writer never heard happened if any read shows it. A snapshot's reads are one operation with
the read that took it. Thirteen planted faults are unit tests. Checking was under 2% of a run's time in a profile.

The other promises are checked as the run goes: three machines at each acknowledgement, equal replicas at the end, no
healthy node dropped, no shard lost to two failures, deadlines kept, 2 s for a stopped writer and 5 s otherwise. A
wait is timed from the latest fault, and only while healthy, connected nodes on three machines have a whole replica of
every shard, can reach the register if they need it, and can be reached by the client.

## Is it sharp?

The tests remove each rule and require harm, since a mere stall might only show that the code expects the rule.

| out | seeds of 600 with a wrong history | with an acknowledgement on too few machines | that only stalled or stopped |
| --- | --- | --- | --- |
| R1 | 0 | 2 | 3 |
| R3 | 104 | 0 | 0 |
| R4 | 68 | 450 | 5 |
| R5 | 73 | 227 | 297 |
| R6 | 585 | 0 | 0 |
| R7 | 5 | 0 | 0 |
| R8 | 1 | 0 | 0 |
| R9 | 9 | 0 | 0 |
| R10 | 97 | 98 | 4 |
| R11 | 1 | 2 | 31 |
| R12 | 57 | 1 | 20 |
| R13 | 63 | 215 | 34 |

R2 needs real threads, and is tested in the fabric.

Eight changes by hand, 2,400 seeds each, before node faults were added: it caught no fence after `applied`, no flush
after a post, a horizon off by one, joining while verdicts were owed, not abandoning an evicted writer's updates, and
2.1 s of patience with a writer. It missed no fence before the horizon, which needs a ring to lap within one request.
It also missed refusing on a torn slot, which matters only to a condition on two lines of one record.

R7 first failed 1 seed in 2,400, because a cut-off client's reads queued behind others that could not finish. Workers
that read only from their own machine made it 14 in 1,800. R10 was first taken out by not stopping at Seal, which
nearly always just kept rebuilds from ending; now the old keys stay in force.

## Bugs that it found

The seeds are in `crates/verify/tests/failed-once.txt`. A change to the simulator or to the protocol's timing changes what a
seed does, so an old seed is one more run, and no longer a proof that its bug has stayed fixed.

Wrong answers and lost copies:

| seed | what happened | fix |
| --- | --- | --- |
| 7 | Giving up a shard smaller than a page zeroed its neighbours: an empty `madvise` range was rounded out. | Skip it. |
| 828 | A cut-off client read another's snapshot, of a later epoch, from a dropped node. | A snapshot names its epoch. |
| 761 | After a spell on two machines, a new primary did not know which records still needed a third copy. (Also found and fixed apart from the simulator.) | The duty travels with the images. |
| 26123 | The register was down for 8 s, two members died, and the waiting map then dropped the last copy of a shard. | Give the claim up. |
| 11362, 52391 | Healthy nodes were dropped for accusing a node that could not be spared: one that had just woken, or was slow. | Wait for fresh suspicions; never call the last copy too slow. |

Stalls over 5 s:

| seed | what happened | fix |
| --- | --- | --- |
| 599 | A dropped node took 7 s to forget that its peers had been silent. | Probation looks only at new probes. |
| 1708, 30709 | All nodes agreed on a side that could not reach the register, or that was one machine. | A node claims for its own side, later; sides are weighed by machines. |
| 499 | An applicant that could call but not be called failed every change of map. | It is shunned for a second. |
| 17318, 63043 | Two machines were left, and one kept out the nodes that would have made three. | The other goes on with them. |
| 1414, 12730, 59762 | A node that added some 200 ms to every step was kept, hid behind changes of map, or was taken back. | A late probe counts whole, from 150 ms; lag and silence carry over. |
| 61592, 79343, 82949, 96494 | With a slow member, each unforced change restarted the updates that the last had restarted. | They wait 3 s. |
| 275 | An old snapshot was 5 s of trips away on a slow node. | After 2.5 s it is too old. |

Design B without node faults passed its first 30,000 seeds.

Four failures were the simulator's own, and its model was changed. Links that are reset for ever count as a new fault
each time. Calls overtook a stalled link's requests, which kept it from breaking. A slow node lost its core after
every line and every one-record step while its probes sailed through; now frames and wake-ups are slow alike. A client
is excused if it cannot reach a group that the cluster may rightly choose, even one that has no way to the register.

## The last sweep

Seeds 0 to 100,007 at commit 7409811: no violation in 450 simulated hours, with 27.8 M updates committed, 3.3 M refused
and 46.8 M reads. That took 7.5 minutes as 12 processes on a busy machine, or 54 ms a seed. (Threads share a memory
map and the line locks, and an early comparison found them nearly three times as costly.) The longest stall was
4.95 s, so there is little slack. Most of these seeds had been run while the bugs above were being fixed.

| fault | times | fault | times |
| --- | --- | --- | --- |
| worker paused | 40,460 | machine cut off | 44,643 |
| worker killed | 20,169 | cut off one way | 16,836 |
| node crashed | 31,897 | cut off from some | 16,391 |
| machine crashed | 32,362 | a link lags | 25,406 |
| node restarted | 68,701 | a link reset | 24,108 |
| node paused | 16,514 | links flap | 49,300 |
| node's thread stuck | 16,408 | register down | 15,447 |
| node slow | 15,723 | register loses answers | 15,803 |
| node added | 16,887 | node drained | 11,019 |

72,076 of these struck the sequencer, and 61,113 came within 100 ms of a change in the register. In 1,879 runs three or more
machines failed or were dropped and a shard was lost; nothing wrong was served.

Then 60,000 new seeds, from 1,000,000, found two more. In 1048860 a drained node exited before it had announced its last
map, while the register was down; it now stays for 300 ms. In 1050362 a slow node dropped the healthy one that accused
it; a node that sees its own gaps no longer argues. The long sweep has not been repeated since these two fixes. Expect
another such failure in every few tens of thousands of new seeds.

## What it does not see

A node's turn is atomic, so the order of the applier's own writes is not tested, nor are the real agent, relay and
threads: `journal/chaos.md` covers those. It takes no checkpoint. It uses unsigned integers and two comparisons only.
Images that wait for fresh memory are counted as held without being seen. Clocks run at the same rate.
