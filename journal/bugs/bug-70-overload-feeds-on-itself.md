# Bug 70: overload stretched a failover, and long waits went on after it had ended

Found by the review of 25be620. **It is much rarer now, and still open.**

**How it showed.** With two nodes killed under a flood, other clients waited for 22 s. After the fix for [bug 42](bug-42-burst-never-drains.md), 20 of the simulator's first 1,600 overloaded seeds still failed.

**Causes.** We counted each machine's queue and the requests of each kind, for every half second of the failing seeds.

| What the counts showed | What was changed |
|---|---|
| The map changed about every 0.6 s. Each change threw away the updates under way, and their fresh start made another member late. | A change that can wait leaves the last one time for 16 of its longest cuts, and at most 4 s (`node/strain.rs`). |
| Machines were fully busy with no operation open, or with a few. Probes, polls and requests for the map or the log all grow when things are late. | Whoever has waited long asks less often. A member that trails probes every 400 ms, once it has reached the others. |
| A crashed sequencer was noticed after 3.9 s. A monitor's clock counts at most 50 ms for each turn, and its turns were 500 ms apart. | A member is also silent if it refuses, or if another has answered a probe that was sent much later (`node/rounds.rs`). |
| Up to 64 rounds of each reader were repeated to a dead node every few milliseconds. Reads that waited for a cut kept the nodes from finishing it. | Failures halve the rounds in flight, repeats thin out, and such reads pause for longer. |
| After a change of map, each stale lock was freed by a request of its own, and the writers' backlogs then fought over the same locks. | One request frees those of a member. Updates that have waited 1 s go straight to the combiner, if all the writers have at most about 16,000. |
| Hundreds of equal requests for a pin were each sent again. | They share a call. |
| On real processes the failover took 0.4 s, but each cut took about 0.5 s, and a commit needs several. | Long cuts shrink every writer's share (`node/sequencer/room.rs`). |

**Tests.** The stories in `cluster/under_overload.rs`, and `shares_shrink_while_cuts_are_long_but_only_so_far`. The simulator's `overload_breaks_no_promise_and_service_returns_after_it` is no longer ignored,
and takes the place of `overload_costs_only_time`, which ran the same 160 seeds and threw the stalls away. Its 80 new seeds would fail now and then, so they run among the tests that are expected to.

**Measured.** Of the first 800 seeds, 10 failed and 21 had a wait of over 4 s. Now 1 fails, and no other has such a wait. Of 800 that were not used in this work, none fails, and the longest wait is 4.0 s. Of 300 more, run after other fixes had been merged, 6,000,020,179 fails. It has not been traced.
On real processes and three cores, the audit's `overload-ends` held, and `overload-kill-two` had a longest wait of 5.01 s before shares could shrink, and of 4.41 s after. That is one run each, so there is little to spare.

**Cost.** A member that is only slow, one that comes back, and the end of a rebuild may each wait up to 4 s after a change of map, if cuts are slow. With cuts of 5 ms it is 80 ms.
The mean of the longest waits in 300 seeds with several slow members rose from 0.92 to 1.03 s. A client that has waited for 1 s learns of a new map up to 75 ms later. Beside a member that makes
every cut take over 200 ms, writers have a sixteenth of their shares. The protocol's version rose. Nothing was measured on many machines.

**What failed.** Having the writers say in their heartbeats that they are behind gained nothing over timing the cuts. Nor did eight rounds of reads in place of 64, or forwarding an old update only after it has missed a lock.
Putting changes off in the very first map kept a slow member for too long, which a story showed.

## Waiting fed on itself too

**How it showed.** Of the seeds from 6,000,000,000 on, 11 of the first 3,000 still failed. In most, a single cut stayed open for 2 to 7 s.

**Causes.** We counted each machine's queue, and the requests and bytes of each kind, for every half second of those seeds.

| What the counts showed | What was changed |
|---|---|
| Once a cut was overdue, reads waited for it (R13) by fetching all their records again and again. That kept a machine busy, which made the cut slower still. No operation ended for seconds, at full load. | Such reads are kept aside, and one READ of three words watches the sequencer for them all (`client/read/vigil.rs`). So are reads whose older versions a cut has overwritten. |
| The combiner polled every lock that it wanted 50 times a second, with its slot, though locks change hands in cuts. | The polls thin out until a cut closes. |
| Rounds that needed a dead member were repeated, and the other members served their parts for nothing. | Only the reads that need that member wait, until it answers a READ of one word or the map changes (`client/read/outages.rs`). |
| Reads at a pinned snapshot fetched a hot record once each. | They share it, as other reads do. |
| Each change of map halved the writers' windows, down to a few dozen updates, so the backlog took many slow cuts. | A change of map shrinks a window no further than a long queue does. |

Two of the fixed runs then failed, since their timing had shifted. Each showed a cause of its own.

- A read at an old snapshot was given six trips however overdue it was, and six more under each new map. With trips of 0.5 s, seed 6,000,000,064 waited for over 5 s. An overdue read now ends as `SnapshotTooOld` after three slow trips.
  The story is `an_overdue_read_gives_a_version_chain_up_after_a_few_slow_trips`.
- A member that was still working off reads was replaced once the log had been full for 1 s. If cuts were slow as the log filled, it now has 2 s, for which updates wait. The test is `a_full_log_is_borne_for_longer_if_cuts_were_slow_as_it_filled`.

**Tests.** The stories in `cluster/waiting_reads.rs`, `changes_of_map_shrink_a_window_less_far_than_evictions_do`, and the simulator's `what_waits_for_a_slow_cut_does_not_keep_it_from_ending`.

**Measured.** With the changes of the table, none of 2,500 seeds that had not been used in this work failed, and 2 had a wait of over 4 s. Before, 18 of 3,000 had. Of the 11 that had failed, 1 still did.

**Cost.** A read that has waited for a cut, or for a member, takes one more round trip once the wait is over. A lock that a writer hands to the combiner without a cut may be noticed later, by as long as the open cut has taken. Nothing was measured on many machines.

**Open.** In the seeds that still fail, the busiest machine does useful work for the first 2 to 3 s after the overload: up to 2,800 operations are waiting, and a kilobyte costs it over a millisecond. The updates then need several more cuts
of 0.3 to 0.5 s each, often after another change of map. Seeds 6,000,000,566 and 6,000,002,412 are such cases: each passes or fails with small changes of timing. A backlog of over 5 s of work cannot be served in 5 s by any store, and the client takes whatever it is given.
To refuse operations would bound that, but callers would have to handle a new error. What might still gain a second is to keep the reads' queues short, so that the updates' cuts go on beside them. The 80 new seeds stay among the tests that are expected to fail.

**What failed.** Each of these was tried on 21 to 45 of the hardest seeds, with two or three variations of their timing, and none gained clearly more than the noise: asking for the map or for acknowledgements less often, fewer rounds of reads while trips are slow,
no hurried trips, keeping the combiner's locks for longer, sending wide or younger updates straight to the combiner, and putting off more changes of map.

## A third attempt, which changed nothing

**How rare it is.** Of 5,000 new seeds (3,000 from 6,100,000,000 and 2,000 from 6,200,000,000) none failed, but four had a wait of over 4 s, and one of those took 4.95 s. Seeds 6,000,000,566 and 6,000,002,412 now pass, with 5.00 and 4.85 s, by chance.
The second of them failed a few commits earlier. So 80 new seeds may still fail about one run of the suite in a hundred, and they stay among the tests that are expected to fail.

**A case that shows it.** The faults of seed 6,100,001,186 fail under 12 of 100 seeds of traffic. They are in `checks/known/backlog-on-one-machine.ron`. Four workers share a machine that moves 1.4 MB a second, and have some 1,600 operations open when two nodes have crashed.

**Causes.** We counted the requests and bytes of each kind, for every quarter second of six slow runs. No one cause stands out.

- The workers' machine is busy with reads throughout. A round takes several trips of 0.4 to 0.9 s, and begins again at each of the two or three maps that follow the crashes, and when the workers leave their late relay.
- Meanwhile a cut takes 0.5 to 1 s, and an update that goes to the combiner needs about five, with those for joining.
- During a rebuild every answer to a probe lists the member's replicas and log, in 1 to 2 kB. Probes were up to half of all bytes.
- A dropped table evicts every writer, which shrinks its window, so the backlog takes more cuts.

That a new sequencer is not throttled until its first probes are answered plays no part here. It is throttled only for a full log, and these seeds have the default of 1 GiB.

**What failed.** Each was tried on the faults of six hard seeds, under 20 or 60 seeds of traffic each. The longest wait of a run was 2.4 s on average before.

| Change | Mean of the longest waits | Runs over 5 s |
|---|---|---|
| None | 2.36 s | 9 of 360 |
| Fewer reads in flight while trips are slow, in three sizes. Small rounds share fewer records, so there is more to fetch. | 2.9 to 4.1 s | 14 to 53 of 120 |
| Fewer rounds in flight while trips are slow | 2.64 s | 9 of 120 |
| An active member does not ask for the log while it has the last cut | 2.47 s | 8 of 120 |
| A new map counts as settling from the start, by the members' response times, and also while a cut is open for 1 to 2 s | 2.35 s | 9 of 360 |
| The lists in the answers to probes cost a fifth, as if only changes were sent. This was only simulated. | 2.14 s | 13 of 360 |
| Evictions shrink a window no further than changes of map do, and the combiner keeps its locks for 1 s | 2.23 s | 13 of 360 |
| An overdue read of a snapshot gives up after one slow trip | 2.27 s | 6 of 360 |
| The last four together | 1.97 s | 3 of 360 |

Together they would make it rarer, but not end it, and the last two give up something else. So none was kept. What is left to try is to keep the records that a round has fetched across a change of map, and to bound what a client accepts.

## A fourth attempt, which made it rarer

This time we followed every round and batch of the worker that waited longest, in seven slow runs of `backlog-on-one-machine.ron`. That showed two plain faults, which are fixed:
[the first reads of each epoch were fetched twice](bug-first-read-of-an-epoch-fetched-twice.md), and [one broken link ended a writer's session](bug-one-broken-link-ended-a-session.md).

| Change, under 300 seeds of traffic | Mean of the longest waits | Runs over 4 s | Runs over 5 s |
|---|---|---|---|
| None | 2.52 s | 41 | 24 |
| **The two fixes** | 2.35 s | 37 | 9 |
| And a change of map that can wait leaves the writers eight times what the slowest took from joining to its first batch | 2.29 s | 29 | 6 |
| And also, a client keeps only about two requests for the map under way while all their trips are slow | 2.35 s | 28 | 9 |

The last two each aim at waste that was seen. Once the busy machine trails, cuts are quick, so nothing holds the maps back, and one run had seven in 4.2 s. And every request for the map that is under way brings a whole description, up to 90 kB in half a second.
But their gain is within the noise, and the first lets one slow client delay the end of a rebuild, so neither was kept. Nor did it clearly help, in 100 seeds, to shrink a window less after a broken link or after any eviction.

**What is open.** In the runs that still fail, a trip of the workers' reads takes 1 to 2 s, and most reads of old snapshots need two of them only to end as `SnapshotTooOld`. Each change of map starts them again, and the updates queue behind their records.
Keeping what a round has fetched across a change of map, and bounding what a client accepts, have still not been tried. New overloaded seeds stay among the tests that are expected to fail.

**Other seeds.** On 500 new seeds from 6,300,000,000 the mean of the longest waits fell from 0.76 to 0.74 s. Before the fixes none waited for over 5 s. With them seed 6,300,000,197 did, where it had waited for 3.6 s.
Under 60 seeds of traffic, its faults failed once before and never after, so we take that for chance. One more seed failed both before and after, for [another reason](bug-104-overload-still-replaces-a-member.md).
