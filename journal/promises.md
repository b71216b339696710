# The promises, and the evidence for each

**The problem.** Work on speed breaks promises quietly, and the people who wrote the code check what they thought of.
So the promises were listed again, and checked, by someone who had seen only the brief and the public documents. That check is
[the witness](../checks/witness/README.md), whose page has all the promises and how each is tested. Others ran it on later code.

## What it found

No wrong answer, and three waits that were too long. All had one cause: etcd's members were asked one after another,
with 1.5 s for each that was silent. The simulator has no such thing, and no earlier test had silenced the *first* members.

| | before | after [the fix](failover.md#nobody-waits-for-a-silent-member-of-etcd) |
| --- | --- | --- |
| two machines fall silent, with etcd's first two members | **5.19 s** | 1.85 to 1.96 s, same seed |
| a restarted worker connects during etcd's elections | **5.77 s** | no wait over 2.6 s, same seed |
| a new client while all of etcd is silent | **7.6 s** | 0.31 s |

It also found eight places where a document said more than had been shown, and those are corrected. The worst was the advice to run three
members of etcd, which do not outlive two machines.

## The runs

Commit 35639b1, with the agent at `harsh`, and no violation in any. [Later checks](#with-members-that-trail) followed.
The same runs had also passed at 9ae1bd3.

| where | updates committed | reads | faults of the cluster, of workers | longest wait | planted faults caught |
| --- | --: | --: | --- | --: | --- |
| one machine as eight, the two seeds that had failed | 803,883 | 348,654 | 18, 68 | 2.49 s | |
| the same, a new seed | 3,493,550 | 1,214,619 | 54, 119 | 2.12 s | 20 of 20 |
| **ten separate machines** | 4,172,896 | 3,667,311 | 20, 107 | 2.49 s | 20 of 20 |

The ten had workers beside every node, and five members of etcd. They met full, one-way and partial cuts, pauses, kills, a power cut,
a restart with an old disk, the loss of etcd's leader with the sequencer, and two machines destroyed. A second node that was to restart with an old disk
found its port still in use, ended with that error, and so was away for the next fault.

## Each promise

| promise | evidence | commit |
| --- | --- | --- |
| 1. One committed state | Every word of 547 M records read on the ten machines equalled a replayed model. | 35639b1 |
| No torn record | **20,000,743,424** records read under constant writes at `harsh`, each word checked: **71,075,130 tears caught, none let through**. Without R3, an earlier commit let 3,176 through in 2 s. | 35639b1 |
| 2. Held on three machines | Nothing acknowledged was missing from any final audit, and nothing committed with two nodes left. The simulator counts the copies at each acknowledgement. | 35639b1 |
| 3. Later reads see it | 562,637 acknowledgements were passed between workers on the ten machines, and each was seen. | 35639b1 |
| 4. A stopped writer, 2 s | Its update appeared within 0.68 s or never, and nobody waited behind it for over 0.88 s. | 35639b1 |
| 5. A failover, 5 s | 2.5 s at most in the runs above. On 64 machines at full load with two destroyed, an update waited at most 3.7 s (d1110a4, 647c607). It does not hold while [most nodes are slow](#lasting-faults). | 35639b1 |
| Conditions, refusals, timeouts, transactions, snapshots, errors | The same runs. | 35639b1 |
| Checkpoint and restore, and replicas that agree | Each run on one machine ends with every node killed, two disks emptied, and a restore. | 35639b1 |
| After a salvage, a record is right or `Lost` | A reviewer's 48 random runs on real processes, with 123 salvages under load. | 52dde8b |
| All five, in simulated time | [266,100 new seeds](simulator.md#sweeps) with no violation. | 35639b1 |
| All five, under random faults | [An hour of `farline chaos`](chaos.md#after-the-work-on-cuts), in two halves, with no violation. | 35639b1 |

## Lasting faults

A second outsider listed the promises again, and added what the witness lacked: nodes that stay slow, single connections that stall, and salvage.
No answer was wrong. Three salvage runs failed because the new check assumed that something must be lost. Its author removed that assumption, and ran
those seeds again with more books; [a review](#a-salvage-that-loses-nothing) found that weaker. The other salvage runs were clean. Three kinds of wait were too long.

| | before | after |
| --- | --: | --- |
| a worker beside a slow node | **12.0 s** | 3.0 s, by [leaving its relay](stalled-links.md#a-slow-relay) |
| two slow nodes, and a stalled link between two others | **12.9 s** | 1.7 s, by [replacing the link](stalled-links.md) |
| reads, with three or more of five nodes slow | **13.3 s** | **13.1 s: not fixed.** That is beyond two failures, and the documents now say so. |

## A salvage that loses nothing

The line that was removed (5c36f9e) ended a run with an error if the salvage had lost no record. Someone who had written none of it reviewed that.

**The three failures were no fault of the system.** A shard waits for a salvage until a map calls one of its replicas whole, and a rebuild may have copied
every record before that. Their logs were not kept, so `at-rest` was run afresh, once for each row:

| seed, books | shards stranded | records lost | updates committed afterwards | violations | exit status now |
| --- | --: | --: | --: | --: | --: |
| 31, 64 | 15 | 6,180 | 114,343 | 0 | 0 |
| 32, 64 | 10 | **0** | 158,044 | 0 | 2 |
| 33, 64 | 12 | **0** | 110,783 | 0 | 2 |
| 31, 256 | 13 | 49,434 | 267,141 | 0 | 0 |

Where nothing was lost, every book still agreed with the model, through two more failures and a restore.

**But the check had become weaker.** The line also kept a run from passing without trying a single lost record. Without it the two middle rows would have passed,
and `plant` tries 25 faults in such a run, not 31. The author's 13 salvage runs whose reports were kept each lost 8,242 records or more, so none of those passed that way.

Such a run now ends with status 2 again. It is first checked to its end, which the old line cut short, so a violation in it is reported too. `check` refuses its recording as well.

## A node restarted at once

The node that found its port in use had met its predecessor. The listener has `SO_REUSEADDR`, but the kernel frees a killed process's memory before it closes its sockets.
On one machine, the port could be bound 0.7 to 1.4 ms after SIGKILL for three empty nodes, and 19 to 34 ms after for three with 4 GB in huge pages. The lock on the data directory
goes with the sockets. A node now waits up to 5 s for each (`crates/cli/tests/restart.rs`). That has not been tried on separate machines.

## A third check

Commit 6498e04, checked by someone who had not read its code. No answer was wrong. The one machine was heavily overloaded meanwhile.

| where | updates committed | reads | faults of the cluster, of workers | longest wait | planted faults caught |
| --- | --: | --: | --- | --: | --- |
| one machine as eight | 2,437,588 | 1,009,079 | 54, 118 | 2.58 s | 25 of 25 |
| one or two slow nodes, and stalled links | 731,865 | 564,210 | 33, 22 | 3.57 s | 25 of 25 |
| two runs with a salvage | 364,705 | 108,587 | 13, 29 | 0.92 s | 31 of 31 in each |
| **ten separate machines** | 4,357,840 | 3,711,401 | 20, 82 | 2.45 s | 25 of 25 |
| most nodes slow | 70,691 | 51,749 | 4, 3 | **13.1 s** | 24 of 25 |

The last row has 192 waits over 5 s. The fault that it missed was planted while most nodes were slow, when it does not time a stopped writer.
Elsewhere a stopped writer's update appeared within 0.76 s, but for 1.73 s in one run with a salvage. On the ten machines, a node that was restarted at once again found its port in use, and ended. [It now waits](#a-node-restarted-at-once).

The scan read **20,000,555,008** records of 96 bytes at `harsh`: **100,343,400 tears were caught, and none let through**.
The same commit had [347,000 new seeds](simulator.md#sweeps) and [an hour of chaos](chaos.md#with-links-that-stall).
The first two rows were repeated at de6ed58 with new seeds: 2,557,305 updates, no violation, and a longest wait of 3.14 s.

## A check that failed

Commit 067cd9c. On one machine all was as before: 7.3 million updates in four runs, no violation, a longest wait of 2.34 s, and every planted fault caught.
`slow-most` failed again, at 9.8 s. The scan caught 96,110,097 tears in 20,000,215,040 records, and let none through.

**On ten machines it failed** (seed 32539). They had one core each, where the earlier ones had four, and the load saturated them.

- Eight live nodes were dropped for being late. Two went 0.8 s apart, and two machines were destroyed while 76 shards were still short. That left **13 shards with no whole replica**.
- Another such drop came 2 s before two machines were cut off, and operations waited **11.8 s**. In all there were 523 `stalled`, 181 `held_up` and 64 `unexpected`.
- The audit could not read those shards, and the script then gathered only two machines' files. So **no contents were compared**.

The checker judged promises 2 and 5 broken, as the brief words them. [overwork.md](overwork.md) has the cause that we found, and the remedy.

## After the remedy

Commit 68b3da7, checked by someone who had not read its code. **All of it ran on one machine.** No answer was wrong, and no update lost.

| run | updates committed | reads | faults of the cluster, of workers | longest wait | violations | planted faults caught |
| --- | --: | --: | --- | --: | --- | --- |
| one machine as eight | 2,705,366 | 2,167,783 | 37, 165 | 2.5 s | none | 25 of 25 |
| slow nodes, and stalled links | 1,587,927 | 760,594 | 33, 24 | 2.2 s | none | 25 of 25 |
| a salvage | 562,745 | 98,499 | 5, 13 | 0.9 s | none | 31 of 31 |
| the aimed scenes | 53,852 | 101,395 | 4, 19 | 1.8 s | none | |
| most nodes slow, seed 770105 | 90,027 | 60,353 | 4, 3 | **9.8 s** | **16 `stalled`** | |
| [ten overloaded machines, imitated](overwork.md#making-it-happen), three runs | 360,438 | 1,565,020 | 24, 313 | **19.7 s** | **116 `stalled`, 3,862 `held_up`** | |

In the last row no node was dropped that no fault had struck. Of its 116 waits over 5 s, 114 were of workers that give up after 0.7 s and try again, and the other two took just over 5 s.
A stopped writer's update appeared within 0.8 s or never, and within 1.3 s under overload. The checker judged promises 1 to 4 kept, and **promise 5's bound broken in the last two rows**.
The other rows leave out the time for which a worker was paused or cut off, etcd had no quorum, or only two nodes ran.

The scan read **20,002,656,256** records at `harsh`: **52,500,815 tears were caught, and none let through**.

One fix earlier (b497d50), another outsider had much the same results, but saw [four healthy nodes dropped](overwork.md#the-accuser-may-be-the-busy-one), and waits of up to 7 s with the default timeout.

## With inheriting

An outsider added scenes that drop live nodes and then kill two others, against the first form of [inheriting](inheritance.md) (4b78d8b). No answer was wrong, but they found three faults:
relics given up for lack of memory, a rescue that was refused, and [waits of 8.8 s while a large table was created](failover.md#images-wait-for-their-memory). Those were fixed, and another outsider
repeated the failed runs with the same command lines, and added new ones (6e0ebfc). One of them thereby got `--pre-vote`, which it had lacked; without that, it never reached its case. **All of it ran on one machine.** No answer was wrong, and no update lost.

| runs | updates committed | longest wait | violations |
| --- | --: | --: | --- |
| the four that had failed | 1,905,000 | 2.7 s | none |
| eight machines: the usual faults, drops before kills, and both | 2,943,000 | 2.9 s | none |
| two more with drops before kills | 382,000 | 2.5 s | none |
| six rescues | 248,000 | 1.8 s | none |
| slow nodes and stalled links, the aimed scenes, and a salvage | 1,413,000 | 2.3 s | none |
| three with drops before kills, and etcd without `--pre-vote` | 1,125,000 | **5.24 s** | **218 `stalled`**, in one. Another never reached its case. |
| most nodes slow, seed 770105 | 77,000 | **9.1 s** | **20 `stalled`** |
| ten overloaded machines, imitated, seed 32539 | 111,000 | **23.6 s** | **48 `stalled`, 2,077 `held_up`** |

The longest waits of the last two rows are of workers that give up after 0.7 s. With the default timeout they were 2.8 s for reads, and 5.2 s for updates.
All planted faults were caught, in four recordings. The scan read **20,000,305,152** records: **98,555,475 tears were caught, and none let through**.

**One test was changed after it failed.** The witness had always run etcd without `--pre-vote`, against our own instructions, and two runs of the new scenes waited 5.8 and 6.9 s while etcd had no leader.
Its author added the flag for those scenes, and changed no limit. The second outsider accepted that, but noted that the flag is thereby a condition of promise 5. The README now says so.

Two small fixes followed, both for simulator seeds, and the check was repeated in short after each. Neither repeat included the runs that fail on time.

| commit | runs | updates committed | longest wait | violations | records scanned, tears caught, let through |
| --- | --: | --: | --: | --- | --- |
| a1235c8 | 5 | 2,894,212 | 2.5 s | none | 15.8 billion, 57 million, none |
| 447d928, the last change to the system | 5 | 1,642,817 | 3.3 s | none | 5.3 billion, 19 million, none |

## With members that trail

Someone who had not read the protocol's code aimed the witness at [trailing](trailing.md), and ran it on ten virtual machines, with five members of etcd among them.
Their network runs through tunnels on their own cores, and their speeds vary. **No answer was wrong and no update lost, but the overloaded run failed on time.**

| run | commit | updates committed | reads | faults of the cluster, of workers | longest wait | violations |
| --- | --- | --: | --: | --- | --: | --- |
| **ten machines of four cores**, at `mild`, beside `moves` | 9a3f989 | 1,809,112 | 2,162,307 | 25, 123 | 2.4 s | none |
| **ten machines of one core**, at `harsh`, seed 32539 | eea168b | 379,969 | 1,447,689 | 17, 140 | **11.8 s** | **653 `stalled`, 3,349 `held_up`** |
| **ten machines of four cores**, again | c50c007 | 1,851,525 | 2,161,677 | 25, 123 | 1.9 s | none |
| and again | ee6144b | 1,754,913 | 2,135,707 | 25, 123 | 2.0 s | none |
| and on the last code | 3b77765 | 1,699,888 | 2,110,662 | 25, 123 | 2.1 s | none |
| **ten machines of one core**, again | ee6144b | 473,002 | 1,454,705 | 17, 140 | **8.6 s** | **10 `stalled`, 288 `held_up`** |
| and on the last code | 3b77765 | 502,012 | 1,496,232 | 17, 142 | **6.8 s** | **7 `stalled`, 1,003 `held_up`** |
| one machine, six runs: all `trail` scenes, three aimed scenes, the last two, and a salvage | eea168b | 906,230 | 927,804 | | 2.2 s | none |

In every run on ten, a stopped writer's update appeared within 1 s or never. The files of the two destroyed machines were lost with them, so their workers' waits were not judged.

**Four cores.** Nodes were paused, slowed and cut off two at a time, and killed as they came back. Two were killed while a third trailed, and two machines were destroyed as a third woke. Both times a replica that trailed had to take over.
No wait was judged for the 3 s in which three nodes were out. `moves` was offered 940,000 a second and made 413,000, so its own backlog grew throughout, and its waits say nothing. Its audit of 10 million records was clean.
Load alone removed no member. It set a healthy one aside 13 times in 300 s, often the sequencer, and usually for under a second.

**One core.** This repeats [the check that failed](#a-check-that-failed), with the same seed and size of cluster. That run's script had not been kept, so the faults were rebuilt from this page, and the load from the witness's README.

- Load alone removed no member, and this time the audit could read every shard.
- But **load alone made up to seven of the ten trail**, and 4.8 on average. The map changed 50 times in the 50 s before any fault, and 342 times in all. The sequencer has the most work, so it was late first, and then each successor was.
  The documents had said that overload sets nobody aside. They have been corrected, and 73df178 limits how many are. [The second run](failure-detector.md#the-saturated-machines-again) had that limit.
- A wait reached 8.7 s with no fault of the cluster. Workers with the default timeout had 238 of the waits over 5 s, and the longest of those was 7.2 s.
- With so many trailing, each of four checkpoints had at least 217 of 256 shards on fewer than three disks, and some on one. The command said so.
- Three nodes stayed `lost` for 18 to 27 s after their cuts had healed.

**An hour of `farline chaos`** at 3b77765, in one run on 8 cores (seed 198214462916395), made 1,031 faults beside 28,349,906 operations. It broke no promise, and the longest wait was 2.2 s.

**The checker is still sharp.** It caught all 29 planted faults in the first recording, and all 45 after `stop-writers`. With C1 or C4 taken out, the `trail` scenes gave wrong answers, and without C5 the cluster never recovered.
In the overloaded recording it first missed one planted fault of 29. Planting a wait also removed the dead writers, and with them more real violations than it added. They now stay, and all 29 are caught. The long scan for torn records was not repeated.

## After the changes to probation and to broken links

Commit 3b77765, with new seeds, played by someone who had not read its code. **All of it ran on eight cores of one machine**, two runs at a time.
No answer was wrong, no update was lost, and no wait passed its limit. A stopped writer's update appeared within 0.9 s or never.

| run | seed | updates committed | reads | longest wait |
| --- | --: | --: | --: | --: |
| the usual faults, as eight machines | 190501 | 128,248 | 275,312 | 2.8 s |
| slow nodes, and stalled links | 190502 | 125,603 | 208,274 | 1.2 s |
| 200 s of partial, one-way and full cuts, and pauses | 190503 | 220,721 | 328,767 | 1.2 s |
| the aimed scenes, and the last two (`hasty`) | 190504 | 26,530 | 106,730 | 1.1 s |
| a salvage, and a forced restore | 190505 | 204,888 | 52,787 | 0.9 s |
| all seven drills | 190511 | 247,311 | 204,389 | 0.8 s |
| all eight `trail` scenes, as eight machines | 190512 | 182,266 | 405,600 | 1.4 s |
| `trail-back` on three machines | 190513 | 12,868 | 61,201 | 2.1 s |
| the last two (`returning`), which **missed its case** | 190514 | 11,342 | 48,397 | 1.0 s |
| the last two (`gradual`), given up | 190515 | 17,270 | 70,630 | 1.0 s |

Seed 190514 ended with status 2, and was not repeated. The second node was killed 0.8 s after the others were back, and by then the cluster had taken one of them in, so it went on serving.

**The checker missed one planted fault of 45** in the drills' recording: an update that happened although it had timed out, of a worker that was killed later. It only counted a lane's updates,
and so one that was in flight at the kill, and never happened, stood in for the one that was denied. Now an update in doubt counts only if the lane got that far.
All ten recordings pass the stricter check, and it catches every planted fault in the five that were tried (29, 29, 29, 35 and 45).

No scene judges the following, so they were tried once by hand:

- A node was frozen for 3 s, 17 times, under `moves`. It was active 0.5 to 0.6 s after waking, and 4.3 s after if it had only just come back.
- An export of 20 million records was held back for 30 s, while all five nodes were frozen in turn, 12 times in all. It succeeded, and 40 records that were being raised together agreed in it.
- A restore of a serving cluster was refused. With `--force` it gave the checkpoint's state.
- In the first cut of one link, both ends trailed after 1 s. But each came back once and was set aside again, so it took six changes of map and 2 s until both stayed aside.

Nothing here tried a client that alone cannot reach a member, overload, most nodes being slow, or the scan for torn records.

## What it does not show

The witness does not check the bindings, loading and export, draining, TLS or any speed; our own tests do. Its load is some 12,000 updates a second. It accepts `SnapshotTooOld` at any
time, so it shows no snapshot's lifetime. It holds "a read waits for no writer" only to 2 s.

It did not notice the lack of R7, R8 or R12 until another outsider added [scenes that aim at them](../checks/witness/README.md#aimed-scenes). A worker's read names records of every node,
so behind a cut it had simply waited. Each rule's lack is now caught in five runs of five.

Its author changed its harness twice after runs that failed through the harness's own fault. A reviewer then stopped all nodes for 5.6 s
and killed a worker unannounced, and it reported both.

## The long runs of later commits

### On separate machines

| Ten machines, with two faulty at a time and two destroyed | Commit | Wrong answers, lost updates | Longest wait |
|---|---|---|---|
| Four cores each, under full load | `3b77765` | None | 2.1 s |
| One core each, overloaded | `3b77765` | None | **6.8 s**, and 7 waits over 5 s |

The second run is outside the envelope, and the witness failed it on time. Load alone removed no member in either.

On one machine, an hour of `farline chaos` at `3b77765` made 1,031 faults beside 28 million operations. It broke no promise, and the longest wait was 2.2 s.

In the simulator, 101,500 new seeds at `3b77765` broke no promise. [Earlier sweeps](failure-detector.md#further-sweeps) each found a few waits of over 5 s, whose causes were fixed, so a further one may find another.

### On one machine, up to b1e808a7

| Check | Commit | Result |
|---|---|---|
| The [audit](../checks/audit/verdicts) | Whole at `e35ecf89`, and in part at `0571a789`, `ab2b251f` and `261b07ed` | No history was illegal. Its verdicts name the rows that are broken. |
| An hour of `farline chaos` | `e35ecf89` | 1,010 faults beside 23 million operations broke no promise. The longest wait was 2.3 s. |
| 17 more minutes of it | `4f83ca69` | 277 faults beside 6.7 million operations broke no promise. The longest wait was 1.4 s. |
| 52,000 new seeds whose crashes go on until a salvage is needed | `e35ecf89` | Two failed, and both were mistakes of the simulator: [its audit](bugs/bug-17-whole-records-on-spares.md#the-simulators-count-of-crashes-after-a-copy), and [its operator](salvage.md#the-simulated-operator-repeats-its-order). The longest stall was 3.8 s. |
| 28,000 more of those | `4f83ca69` | None failed. The longest stall was 3.7 s. |

The protocol did not change from `4f83ca69` to `b1e808a7`, but for its version. 100,000 seeds on one commit were the aim, and there was no time for that.
