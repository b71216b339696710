# The simulator and its checker

`checks/simulator` runs the shipped `ClientEngine` and `Node` on one thread, with a simulated fabric, register and clock.

    cargo run --release --bin farline-simulate -- 0 --count 10000        a range of seeds, with counts of what happened
    cargo run --release --bin farline-simulate -- 828 --show faults      one seed; also `operations` or `frames`
    cargo run --release --bin farline-simulate -- 828 --print > FILE     its script
    cargo run --release --bin farline-simulate -- --script FILE          a saved script; with seeds, under their traffic

Ordinary seeds have 3 to 10 nodes. The billion from 1,000,000,000 have [large clusters](#large-clusters), the next have
[slow members](#slow-members) ([several at once](slow-members.md) from 2,100,000,000), the next aim at [rare races](#racing-seeds), and the next [stall links](stalled-links.md) beside slow nodes.
From 5,000,000,000 two crashes follow a member's stepping aside, from 6,000,000,000 the machines are [overloaded](#overload), and from 7,000,000,000
two crashes meet [a member's return](#members-that-trail). The suite runs fixed and new seeds of these kinds. The fixed ones are the same on any machine.

## Scripts

One stream of random numbers used to feed the plan, the workload, every delay and every fault. Any change to the protocol
therefore dealt a seed other faults, and in the end all 97 kept seeds passed with every rule about slow members switched off.

A second stream for the faults would not have been enough, since victims were drawn from whoever was alive or busy. So a seed now
stands for a *script*, which is written before the run starts (`faults/author.rs`). It has the plan, and then a list of steps:

    Strike(Crash(node: Sequencer, extent: Machine, lasts: "3s 980ms")),
    Await(ConfigurationChanges(1), "2s 500ms"),
    Strike(Sicken(node: Node(3), illness: Slow("175ms"), lasts: "6s 136ms")),

The protocol still decides who has a role, and when an awaited moment comes. A step that finds no victim or no moment *misses*,
and is reported. About 7% of the steps of ordinary seeds do, since the author only estimates who is down. A kept script must miss none.
Operations and delays are not in the script, so a failure that needs a narrow race may need many seeds of traffic to come back.

The old seeds were run again at the commits before their fixes. **39 failed there**, and their logs became scripts. The other **58 could not
be made to fail** within six commits, so they have the faults that they met at the commit that first kept them. Each file says which it is.
The logs lacked the workers' habits, the tables, the moments of the load, and which part of a link lagged, so those are new.
A fault that was still in force when the log ended lasts a second longer than the log.

Two trials with the 97 scripts, which strike 546 faults:

| change to the protocol | faults | scripts that fail |
| --- | --- | --- |
| six timers changed, such as heartbeats from 100 to 70 ms and probes from 100 to 60 ms | the same but one, with 18% more events | 0 |
| eleven limits on lag and gaps raised to a minute | the same | 2, and 11 if each is given ten seeds of traffic |

The one fault was missed because the sequencer had become the node that a later step names. That script now names both by number.
The second trial also found that **3051559 stalls for over 5 s with the protocol unchanged**, under the traffic of seed 5, at 5cea421. That is not fixed.

The seeds that are named below, and the sweeps, are from before scripts. Those numbers now stand for other runs.

## The relay

In three runs of four, a worker beside a node goes through that node's relay, as a real one does. The kept scripts do not, since they never did.
Queues share uplinks and break with them, requests wait for sweeps, and the relay stops with its process. A worker keeps the relay of a dropped
node on trial, falls back to direct links, and flushes a queue before it changes route. `Pacer`, `RelayHealth`, `StallDetector` and their
constants are the shipped ones. The code around them works on sockets, so `network/relay.rs` and `network/route.rs` imitate it, and must be changed with it.

With the relay and the costs, 9,100 new seeds of the seven other ranges had no violation, and a longest stall of 4.24 s.

A first form delayed each frame through a slow relay by a time of its own. Then 4 of 800 seeds with drops stalled for over 5 s: answers trickled in, so the
relay was never quiet and never left, though every trip was slow. A starved thread does all that has piled up whenever it runs, and with that none of
the 800 stalls. But it shows that `RelayHealth` would not notice a relay that is steadily late and never quiet.

## Overload

Each machine has one queue of work (`capacity.rs`). Messages, bytes and applied records use up its time, and what it sends waits in that queue, as do
its nodes' turns. Ordinary seeds have costs like a real machine's. In those from 6,000,000,000 a message takes 100 to 400 µs, and a kilobyte or a record
400 to 1,600 µs. Half their faults have every worker keep 50 to 400 operations open for 1 to 8 s. Meanwhile the clock of the 2 s and the 5 s stands still.
Every other check stays in force, and what is open at the end must be over within 5 s.

Of the first 200 seeds, none had a wrong history, and **37 fail**, each after an overload had begun. A run stops at its first failure.

| seeds | what happens |
| --- | --- |
| 34, such as 6000000001, 6000000022 and 6000000023 | The failure detector drops a healthy node. |
| 6000000033, 6000000047 and 6000000180 | A read of an old snapshot is still open 5 s after the overload has ended. The cause has not been traced. |

That was under an earlier design. [What became of these failures](overload.md#after-an-overload-has-ended) is told apart.

## Members that trail

In the seeds from 7,000,000,000, three faults in four pause a node or cut it off for 0.3 to 7 s, just as a cut reaches it. Two crashes follow, a moment
after up to three further changes in the configuration store, and so at some step of its stepping aside or coming back. They aim at the last serving replicas of a shard and at
the sequencer. The load is three times the usual, and half the runs give the log only 4 or 32 KiB, so that members are replaced and updates wait.

Three checks had to change with the design. Somebody who had not changed them compared each with its former self, and found all three too lenient.

| check | what was too lenient | what it does now |
| --- | --- | --- |
| Three copies at an acknowledgement (`audit.rs`). A log now counts as a copy. | Any dead spare counted, even one that had died before the update began. Holders that were excused in different epochs added up. | The logs of dead nodes are kept and read. Only the inboxes go unseen, so a holder is excused only if its epoch has ended, it has not learnt so, and it was alive when the update began. All that are excused must be of one epoch. |
| When the cluster must serve (`outlook.rs`). | If a shard's serving replicas were paused or cut off, nothing was required. If they were dead, any one other fault excused the cluster. | A connected group must serve whenever it lacks at most two machines, counting those that have crashed since the cluster was last whole. |
| The 5 s (`progress.rs`), which are promised only while at most two machines are faulty and three are well. | A stall outside that envelope was counted, and no test looked at the count. That included reads on two machines. | The kept scripts, and the fixed seeds of [most ranges](checkers.md#the-tests-that-changed-when-members-came-to-trail), must have no such stall, as before. In other seeds it is only counted. |

A healthy node that is made to trail loses nothing, so that is no longer a violation, as its being dropped was. It happened once in the fixed seeds, and the test
allows five. To take a healthy node for lost, or to leave it out of a map, is a violation.

One thing is still weaker than it was. After three crashes no shard has to be recoverable unless it has a serving replica, where the former check
worked out whether the survivors had enough.

Four kept scripts (275, 3051559, 2100122280 and 2100712465) named a victim or a link that no longer exists at that moment. Each now strikes the equivalent one, and says so.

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

| out | ordinary seeds of 600 with a wrong history | with an acknowledgement on too few machines | that only stalled or stopped |
| --- | --- | --- | --- |
| R1 | 0 | 0 | 4 |
| R3 | 109 | 0 | 0 |
| R4 | 56 | 442 | 1 |
| R5 | 32 | 95 | 469 |
| R6 | 584 | 0 | 0 |
| R7 | 9 | 0 | 0 |
| R8 | 0 | 0 | 0 |
| R9 | 8 | 0 | 0 |
| R10 | 108 | 99 | 4 |
| R11 | 3 | 1 | 42 |
| R12 | 59 | 5 | 24 |
| R13 | 54 | 222 | 26 |

That is at ac2946f, before the C rules replaced R7, R9, R11 and R13. Each test now draws from the range that suits its rule, and gives up after 100 runs.
All fifteen found harm within their first 11 runs. Without R8 only 5 of 120 [racing seeds](#racing-seeds) do harm, so it has a script of its own, `tests/fraying.ron`, with which 13 of 40 do.
R12 was at first taken out only of the map and the failure detector. The restarted process then knew that its replicas were empty, and C4 kept it from serving. Now it also takes them for complete.
R2 needs real threads, and is tested in the fabric.

Eight changes by hand, 2,400 seeds each, before node faults were added: it caught no fence after `applied`, no flush
after a post, a horizon off by one, joining while verdicts were owed, not abandoning an evicted writer's updates, and
2.1 s of patience with a writer. It missed no fence before the horizon, which needs a ring to lap within one request.
It also missed refusing on a torn slot, which matters only to a condition on two lines of one record. Each of those two
now has a story in `crates/protocol/tests/stories/session`, which fails with the change made.

R7 first failed 1 seed in 2,400, because a cut-off client's reads queued behind others that could not finish. Workers
that read only from their own machine made it 14 in 1,800. R10 was first taken out by not stopping at Seal, which
nearly always just kept rebuilds from ending; now the old keys stay in force.

### Racing seeds

Harm without R1 or R8 once showed in 2 and 1 seeds of 600. Later the first such seeds were 14,967 and 6,505, so any change
to the protocol might have left none in the tests' 20,000. The cause is that a writer now repeats a request after a reset,
where it used to join again. With the repeats taken out, 10 and 17 seeds of 6,000 do harm; with them, none does.

So the seeds from 3,000,000,000 have four more workers, three times the load, and appliers that lag well behind their agents. Two faults in
three are of these kinds (`faults/races.rs`):

| fault | the race |
| --- | --- |
| Workers' links are reset in bursts, and the agent sits on what it had taken. | R8: a writer joins again, so one cut has both its batch and its eviction, and the combiner takes its lock before that batch is applied. R1: an old post lands on a later batch in the same place of the inbox. |
| A worker dies as it posts, and the agents get to that 1.2 s later. | R1: it lands on a batch of the seat's next writer. |
| The sequencer dies as it sends a cut. | R11: the members seal with different cuts. |
| The sequencer's machine is cut off for 2.5 to 6 s. | R7: workers beside it read an old state. |

| out | ordinary seeds of 6,000 that do harm | racing seeds of 1,200 that do harm | of those, with a wrong history |
| --- | --- | --- | --- |
| R1 | 0 | 274 | 36 |
| R7 | 75 | 89 | 89 |
| R8 | 0 | 26 | 19 |
| R11 | 20 | 18 | 18 |

With every rule in force the first 12,000 passed at ac2946f, and 12,000 from 3,000,100,000 at 6631de1. The longest stall was 4.19 s.

R1 has two halves: a broken queue is revoked before its successor is served, and a key is checked when memory is touched.
Bursts alone tested only the first: with just the second taken out, no seed of 1,200 did harm. The dead worker's post makes that 9.
For R8, bursts alone gave 3 of 600. Hotter records gave 7 of 900, and bursts three times as often 1. What helped was
an applier that takes one record a turn (13 of 900), more workers (11), and both (28).

## Bugs that it found

Each is kept as a [script](#scripts) in `checks/simulator/tests/failed-once`.

Wrong answers and lost copies:

| seed | what happened | fix |
| --- | --- | --- |
| 7 | Giving up a shard smaller than a page zeroed its neighbours: an empty `madvise` range was rounded out. | Skip it. |
| 828 | A cut-off client read another's snapshot, of a later epoch, from a dropped node. | A snapshot names its epoch. |
| 761 | After a spell on two machines, a new primary did not know which records still needed a third copy. (Also found and fixed apart from the simulator.) | The duty travels with the images. |
| 26123 | The register was down for 8 s, two members died, and the waiting map then dropped the last copy of a shard. | Give the claim up. |
| 1050362, 2114922 | A node that was slow, or had just woken, dropped the healthy ones that accused it. | It does not argue for 1.5 s after the end of its own gap. |
| 11362, 52391 | Healthy nodes were dropped for accusing a node that could not be spared: one that had just woken, or was slow. | Wait for fresh suspicions; never call the last copy too slow. |
| 4630 | One of two machines was given up for applicants, when a member had just woken from a long silence. | Silence is not lag, and applications from before the end of a trouble do not count. |
| none kept | A healthy node was dropped for accusing two slow ones at once. | An accusation of lag never counts against the accuser. It has a story. |
| 14009558 | A node with the last copies woke from a pause, and dropped a healthy one that still accused it. | After a silence of its own, it too waits for fresh suspicions. |
| 13015571 and four more | A node that was drained just after it joined was taken back on its old application, and then ended as a member. | Forget the application, and end only outside the map. |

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
| 1048860 | A drained node exited before it had announced its last map, while the register was down. | It stays for 300 ms. |
| 2200810 and five more | While links flapped, the way back to a snapshot began again at every reset. | Post only the failed request again. |
| 2304467 | Two machines sat out the 2 s after a failed change, though the member that had failed it was gone. | A map with too few machines ends the pause. |
| 2306616 | The late answer to an old call gave a stalled link another 3 s. | It does not count while requests are owed. |
| 2412173 | A claimant never heard that its map had opened, and then the register went down. | Those who know tell it. |
| 2405487 | A slow sequencer made two changes of map in a row. | Its own slowness carries over. |
| 3051559 | A very slow sequencer, one of two members, kept both sealed for seconds to take a newcomer. | After a gap of 500 ms it takes none for 1.5 s. |
| 2409065 and three more | A change of map, then a contended update through a member that was just quick enough to be kept. | A probe is late from 100 ms. With that alone, the run in which 2409065 failed stalls for 3.2 s. |
| 2000002234 | In a trial of that, a node that was still slow was taken back, and then two members of four were slow. | An applicant may have no gap over 75 ms. |
| 11547 | A slow member got more time after a change of map, for being sent shards. | Not if it lagged before. |
| 4083582 | Two machines were left. Only the sequencer took newcomers, and it could not reach the register. | Any member does. With that alone, the run that failed stalls for 1.9 s. |
| 2000108218, 2000122725 | Beside a slow member, a reset during a lock or a post made the writer join again. | It repeats up to four requests of a batch. |
| 2000113907 | Two machines waited out the probation of those that would have made three. | No probation while updates wait. |
| 2000203046 | They then took a slow applicant just before a quick one applied. | One that knows itself slow still serves it. |
| 2000004547 | Two machines waited 500 ms for each of two newcomers that could not be called. | 100 ms, once enough have answered. |
| 2000002905, 2000010573 | Beside a slow member, links flapped, and every reset made a waiting writer join again. | It repeats the request to the sequencer. |
| none kept | A read waited 3 s behind a stalled link, and then began its 2.5 s on the way back to a snapshot. | It gives up after 3.8 s in all. It has a story. |
| 29042737 | With no fault in force, a way back took 2.1 s, where 2 s are allowed. The 2.5 s had always permitted that. | It is too old after 1.25 s. In 3,000 seeds, 77,379 reads then were, against 77,344. |

Design B without node faults passed its first 30,000 seeds.

## Changes to the model after a failure

Each was reviewed by somebody who had not made it.

| change | verdict |
| --- | --- |
| While links flap, every reset was a new fault, so no wait was timed. | **It hid a bug**: 6 of 15,750 seeds failed without it (2200810). Removed. |
| Calls no longer overtake a stalled link's requests. | Right: the agent takes both from one stream, in order. The same trouble remained for calls already taken, and was real (2306616). |
| A slow node's frames and wake-ups are slow alike, and it keeps its core between steps. | Fair for a starved process. It leaves out a node whose applier is slow while its probes are prompt. |
| A client was excused if it could not reach every group that had all shards. | **Too wide**: two machines that were cut off with a copy of everything excused the other three's clients. Now only groups with as many machines as can be had, up to three, count. |
| A client that is cut off from a slow member is excused (1824). | Right: it would be if that member were healthy. Since narrowed to a member that the others can reach, which a second review found strictly stricter. |
| R10 is taken out by leaving the old keys in force. | Sound, but half the rule. A story now covers ignoring Seal, Settle and Open of an earlier epoch, and fails without any one of the three. |
| Three lines of `must-happen.txt` were renamed. | Stricter: one became two, and both are required. |
| No service is expected when the register opened a map, lost the answer and went down (2423762). | No node can know that map, and the 5 s need the register. Right: it excuses only a time in which the register has told nobody of the map, and is also out of order or reach. |
| The endpoint pings and scouts, as the real one now does. | **It flattered the code**: scouts could not fail, and made too few trips. Both are mended. It also deals old seeds other faults, so [a count guards the cure](stalled-links.md). |
| A node that is dropped while it drains counts as a failure (13086969). | Right: a drop and two crashes are three failures by R12, and the old check missed the drop. Stricter too: it found five seeds of a real bug, and catches a planted early drop in 22 of 600 seeds, where the old caught none. A first form failed a proper drain (13085162), and was narrowed. |

The review also found that waits were looked at every 50 ms and rounded down, so the 4.95 s of an earlier sweep may
have been 5. They are now rounded up.

## Slow members

A member that adds 100 to 200 ms to every step is the hard case. A contended update takes some 30 such steps, and a
failover before it 2 s more. So in the seeds from 2,000,000,000, half the faults make a node slow by 80 to 300 ms. The first 12,000:

| | runs with a stall over 5 s | over 4 s | nodes left out of a map |
| --- | --- | --- | --- |
| before | 5 | 40 | 8,315 |
| a waiting writer keeps its seat at a reset; lag is told from silence | 3 | 33 | 8,256 |
| and every probe is late from 100 ms, not 150 | 1 | 8 | 10,748 |
| taken: 100 ms only for a member that can be spared and is not busy; stricter probation | 0 | 10 | 9,564 |

The 100 ms for everybody was not taken, because on real machines it is the nodes being sent shards that answer late.
An earlier study, of 8,000 seeds each, tried sending an update to the combiner after one lost lock. For all updates that
gave 0 stalls over 5 s, against 1, and for those that had waited through a fault, 4. It would undo
[what cured the tail](many-machines.md#3-the-combiner-was-the-tail) on 64 machines.

## Large clusters

The seeds from 1,000,000,000 have 13 to 24 members, and what 64 real machines showed: two machines lose each other for
1 to 2 s, or one loses many peers for as long. In a quarter of their faults, one of those overlaps with two crashes, up to 2 s
apart in either order, and the wait is timed from the *first*. The sequencer is struck in a third of the cases or more.

The check used to try every subset of the nodes for a group that can serve. It now tries only the largest connected groups.
Seeds 0 to 599 gave the same counts and the same longest stall both ways.

## The slack

The longest stalls are of these kinds.

- Fewer than three machines are left. They wait 1.5 s longer before they claim, so reads stall for up to 4.3 s.
- Slow members meet a further fault: [this has least slack](slow-members.md#a-second-round).

## Sweeps

Seeds 3,000,000 to 3,099,999 at commit d5fcd64: no violation in 450 simulated hours, with 27.7 M updates committed,
3.4 M refused and 46.9 M reads. That took 5 minutes as 16 processes on a busy machine. (Threads share a memory map and
the line locks, and an early comparison found them nearly three times as costly.) The longest stall was 4.37 s.

These seeds were not new. They had been run once before, at 3a1402c, where one failed (3051559) and was fixed. Before
that, 13 of some 120,000 other seeds had failed, while the checks were tightened and the bugs above were fixed.

| fault | times | fault | times |
| --- | --- | --- | --- |
| worker paused | 40,843 | machine cut off | 44,351 |
| worker killed | 20,257 | cut off one way | 16,699 |
| node crashed | 32,081 | cut off from some | 16,522 |
| machine crashed | 31,827 | a link lags | 24,742 |
| node restarted | 68,211 | a link reset | 24,277 |
| node paused | 16,588 | links flap | 48,745 |
| node's thread stuck | 16,444 | register down | 15,978 |
| node slow | 15,531 | register loses answers | 16,083 |
| node added | 16,890 | node asked to drain | 11,913 |

72,093 of these struck the sequencer, and 61,352 came within 100 ms of a change in the register. In 1,881 runs three or more
machines failed or were dropped and a shard was lost; nothing wrong was served.

Then 100,000 new seeds, from 4,000,000, at commit 5c65042, which has two more changes to the protocol: one violation,
4083582, since fixed. The next longest stall was 4.75 s, and no history was wrong.

Then, with the fixes for slow members and large clusters. Every seed was new, and no history was wrong.

| seeds | from | kind | stalls over 5 s | the longest other |
| --- | --- | --- | --- | --- |
| 48,000 | 5,000,000 | ordinary | 0 | 4.63 s |
| 32,000 | 2,000,100,000 | slow members | 3, fixed; none when run again | 4.85 s |
| 20,000 | 6,000,000 | ordinary | 0 | 4.37 s |
| 4,000 | 1,000,100,000 | large | 0 | 3.99 s |
| 20,000 | 2,000,200,000 | slow members | 1, fixed | 4.80 s |
| 12,000 | 2,000,300,000 | slow members | 0 | 4.33 s |

Only the last row ran with all those fixes. With slow members, expect about one stall over 5 s in 20,000 new seeds.
An earlier large seed (1000001545) reached 4.51 s: a machine lost many peers and was dropped, and then two crashed.

Later:

| commit | seeds | from | kind | stalls over 5 s | the longest other |
| --- | --- | --- | --- | --- | --- |
| 36d6d6a | 100,000, a fifth of them run before | 6,000,000 | ordinary | 1, [fixed](failover.md#a-claim-that-waits-for-a-slow-member-is-left-to-wait) | 4.83 s |
| | 35,000 | 2,020,000,000 | slow members | 0 | 4.57 s |
| | 2,100 | 1,020,000,000 | large | 0 | 3.79 s |
| f705498 | **100,000** | 7,000,000 | ordinary | **0** | 4.74 s |
| | 2,100 | 1,030,000,000 | large | 0 | 3.79 s |
| | 35,000 | 2,030,000,000 | slow members | 2 | 4.72 s |

No history was wrong. The two stalls, 2030021138 and 2030027979, had half the members slow at once. [They are fixed](slow-members.md), and among the kept seeds.

At 35639b1, which gave a silent link up after 2.5 s, 266,100 new seeds had no violation.

| seeds | from | kind | the longest stall |
| --: | --- | --- | --: |
| 100,000 | 9,000,000 | ordinary | 4.70 s |
| 35,000 | 2,040,000,000 | slow members | 4.08 s |
| 35,000 and 84,000 | 2,100,400,000 and 2,100,500,000 | several at once | 4.75 s |
| 10,000 | 3,100,000,000 | racing | 4.09 s |
| 2,100 | 1,040,000,000 | large | 3.59 s |

The ordinary ones committed 28.0 M updates and made 47.2 M reads, under these faults:

| fault | times | fault | times |
| --- | --- | --- | --- |
| worker paused | 40,696 | machine cut off | 44,450 |
| worker killed | 20,120 | cut off one way | 16,709 |
| node crashed | 31,922 | cut off from some | 16,418 |
| machine crashed | 32,235 | a link lags | 24,780 |
| node restarted | 68,372 | a link reset | 24,425 |
| node paused | 16,044 | links flap | 49,038 |
| node's thread stuck | 16,158 | register down | 15,969 |
| node slow | 15,453 | register loses answers | 16,073 |
| node added | 16,567 | node asked to drain | 11,682 |

At c1ff7d4, 151,000 more had no wrong history, and [one stall over 5 s, since fixed](stalled-links.md).

| seeds | from | kind | stalls over 5 s | the longest stall |
| --: | --- | --- | --: | --: |
| 100,000 | 10,000,000 | ordinary | 0 | 4.62 s |
| 12,000 | 2,050,000,000 | slow members | 0 | 3.87 s |
| 36,000 | 2,100,600,000 | several at once | **1** | stopped at 5 s |
| 2,400 | 3,200,000,000 | racing | 0 | 3.99 s |
| 600 | 1,050,000,000 | large | 0 | 3.19 s |

Over a million more, run while [links and slow members](slow-members.md#a-second-round) were worked on, found the failures that are listed there and above.
At 6498e04, these 347,000 new seeds had no violation.

| seeds | from | kind | runs with a stall over 4 s | the longest stall |
| --: | --- | --- | --: | --: |
| 100,000 | 15,000,000 | ordinary | 1 | 4.03 s |
| 100,000 | 16,000,000 | ordinary | 0 | 3.96 s |
| 40,000 | 2,061,500,000 | slow members | 0 | 3.78 s |
| 50,000 | 2,101,500,000 | several at once | 15 | **4.95 s** |
| 50,000 | 4,000,700,000 | stalled links | 18 | 4.49 s |
| 6,000 | 3,300,000,000 | racing | 1 | 4.09 s |
| 1,000 | 1,060,000,000 | large | 0 | 3.49 s |

The first row committed 28.0 M updates and made 47.0 M reads, under these faults:

| fault | times | fault | times |
| --- | --- | --- | --- |
| worker paused | 39,844 | machine cut off | 44,073 |
| worker killed | 20,030 | cut off one way | 16,909 |
| node crashed | 32,100 | cut off from some | 16,656 |
| machine crashed | 31,724 | a link lags | 23,827 |
| node restarted | 68,065 | a link reset | 24,167 |
| node paused | 16,072 | links flap | 48,043 |
| node's thread stuck | 15,677 | register down | 16,260 |
| node slow | 15,640 | register loses answers | 16,090 |
| node added | 16,738 | node asked to drain | 11,466 |

**The next 100,000, from 2,101,600,000, had two stalls over 5 s**, and 100,000 ordinary ones from 17,000,000 had one. [All three are fixed](slow-members.md#a-second-round).
Later sweeps found [one more](slow-members.md#a-third-round). After its fix, 415,200 new seeds at 1c05615 had no violation, and nor had 316,120 at 067cd9c.

At b497d50, 165,600 more had none either. One has no slack to speak of: in 27081905, one of only two members takes a second for each step.

| seeds | from | kind | the longest stall |
| --: | --- | --- | --: |
| 102,000 | 27,000,000 | ordinary | **4.98 s** |
| 15,000 | 2,062,400,000 | slow members | 3.78 s |
| 30,000 | 2,106,000,000 | several at once | 4.08 s |
| 15,000 | 4,001,400,000 | stalled links | 4.07 s |
| 3,000 | 3,305,000,000 | racing | 3.55 s |
| 600 | 1,063,000,000 | large | 3.34 s |

At 68b3da7, 100,000 ordinary seeds from 28,000,000 had no violation, and a longest stall of 4.51 s. They committed 27.8 M updates, under these faults:

| fault | times | fault | times |
| --- | --- | --- | --- |
| link lags | 24,200 | node crashed | 32,173 |
| link reset | 24,389 | node paused | 15,961 |
| links flap | 48,999 | node restarted | 68,511 |
| machine crashed | 32,104 | node slow | 15,524 |
| machine cut off | 43,816 | node's thread stuck | 16,621 |
| machine cut off from some | 16,328 | register down | 15,274 |
| machine cut off one way | 16,622 | register loses answers | 15,570 |
| node added | 16,620 | worker killed | 20,175 |
| node asked to drain | 11,738 | worker paused | 40,294 |

With [inheriting](inheritance.md), at 447d928, 100,300 seeds had no violation, and a longest stall of 4.10 s. 77,000 were ordinary, from 30,000,000, and 12,000 had crashes follow drops.
The two sweeps before it each found one seed, 29042737 and 5003010776, and both are cured. 5003013894 still stalls for 4.90 s: the only whole replica falls silent, and the one member that is left first gives a larger side its turn.
The 100,300 committed 37.7 M updates and undid 26,510 cuts. 3,703 ended in need of a rescue, and 1,489 lost a shard to three or more crashes. Their faults:

| fault | times | fault | times |
| --- | --- | --- | --- |
| link lags | 26,652 | node crashed | 41,003 |
| link reset | 20,475 | node paused | 27,433 |
| links flap | 41,440 | node restarted | 86,362 |
| machine crashed | 40,281 | node slow | 44,396 |
| machine cut off | 65,691 | node's thread stuck | 13,737 |
| machine cut off from some | 14,109 | register down | 13,325 |
| machine cut off one way | 14,117 | register loses answers | 13,566 |
| node added | 14,121 | worker killed | 17,947 |
| node asked to drain | 10,004 | worker paused | 34,606 |

## What it does not see

A node's turn is atomic, so the order of the applier's own writes is not tested, nor are the real agent, the relay's own code and
threads: `journal/chaos.md` covers those. It takes no checkpoint. It uses unsigned integers and two comparisons only.
The inboxes of a holder that has missed the end of its epoch are counted as a copy without being seen. Clocks run at the same rate.
Its clusters have at most 26 nodes and little data, so a change of map takes milliseconds. A worker's own computing costs nothing.
