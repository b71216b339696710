# The examiner, and the last check of the promises

This is a model's check. The model that made it wrote none of the store's code. It listed the promises from the brief and the users' documents, and wrote the examiner from those and the public client.

## What had no checker

The witness, the audit and chaos covered the five promises, transactions, snapshots, reads of some fields, columns, reserved locks and checkpoints.
None of them sent a bounded counter, a fetch, a min or a max. None grew or renamed a table, ran a group or a job under faults, stopped a cluster, or set etcd back.
Those had only their authors' tests and the simulator. The audit's largest cluster had seven nodes. And only chaos judged a writer with several updates of one record in flight, all of them additions,
so it could not have seen such updates applied in an order other than that of their answers.

## The choice of a judge

| Option | Why it was or was not taken |
|---|---|
| Give every update a serial number by fetch-and-add, and replay them in that order. | Every update would then pass the arbiter, so the plain path would go unchecked. A killed writer's numbers are never known. |
| Add the new operations to the audit's 24 groups, for Porcupine. | That changes the workload of every old scenario. And a stall leaves thousands of a pipelined writer's updates concurrent, which is too many for a search. |
| Use a fresh page for every nine updates. | This was taken. No search has more than nine updates, whatever the faults, so the updates can be anything that the guide allows. One hot counter still ties some pages together. |

Only the last was built. Its first search took 32 s of CPU for 1.1 million operations. Placing no update before a read that lacks its mark brought that to 14 s for 1.4 million.

## Is it sharp?

It caught all 18 errors that it plants in a record. With rules taken out of the store, one run of 25 s each gave this:

| Without | What it reported |
|---|---|
| B2 | 5,948 illegal pages, and 2,380 mixed reads |
| B3 | 110 illegal pages, and a miscounted hot record |
| R14, the eviction at a drop | Nothing |

The audit's own recorders ran beside it, and found all three runs legal.

**Its check of the fence is not shown to be sharp.** It catches a late update that is planted in a record. But it reported nothing in three more runs against a store with less of the fence:
two without the guard's check at a new join, and one in which no update depended on the guard. Longer pauses, with an update unsent, did not help, and the reason was not found.

It was made sharp later, with `tests/fence.rs`, which stops two members for 2.5 s in each round of 13 s. The old member was run there first:

| Without | The old member | The new member |
|---|---|---|
| R14, the eviction at a drop | Nothing in 100 s | Caught |
| G1, the guard on each update | Caught in the first round | Caught |
| G2, the look at the guard in a new session | Caught in the first round | Caught |
| G3 and G4, the refusal of earlier work and threads | It has no such work | Caught |

So the judge was sound, and few updates reached the fence. A member is lost only when it has been silent for so long that it has lost its session anyway, which hides the lack of R14. The new member
gives up its place while it lives. For G1 and G2 the audit's faults are too thin: by its odds, a run of 25 s stops a member for long enough about twice. Whether that alone explains the three runs above
is not known. Both parts lie in the client, which the audit builds apart from the store, so a changed store alone would have left them in.

A sixth part was tried, the dropping of the guard. Without it no late update showed in two minutes. That drop is also what ends the members' barriers, so by the code no generation follows. The test of the
whole fence requires progress, and so that part has no switch.

## A wrong answer in deferred batches

The first form of the batches that overtake a slow member's reported refused updates as committed, on 7 pages in two runs. That design is not in the store.
A batch could take the place of one whose ruling had yet to be fetched, and its zeros then read as a ruling with no refusals. A probe counted 1,947 such posts in two runs, and two zeroed rulings.
The simulator had found the same a little earlier. With the fix, four runs with deferral forced on were legal.

## The last check

It was of `438d7bea`. The whole test suite ran on the same machine meanwhile, so the waits are those of a crowded host. Nothing was run a second time.

| Checker | Operations | Faults | Result |
|---|---|---|---|
| The audit's standard set | 1.78 million | Not counted | All 40 scenarios held. |
| The examiner, in 12 scenarios of 5 to 130 nodes | 7.3 million reads, and 5.5 million updates, of which 4.0 million were acknowledged | 617 of nodes, links and etcd, 914 clients paused and 406 killed | No answer was wrong, and no update was lost. Three scenarios missed a time bound. |
| The job, three times | 1.5 million edges each | 21 | The files were whole, the communities connected, and the modularity as printed. |
| The witness, twice | 273,000 reads and 83,000 commits | 17 scenes | It found no violation. |
| Chaos | 692,000 | 40 | It found no violation. |

These were the misses.

- On 130 nodes an update waited for 13.4 s, and the cluster was not whole again within 60 s. An earlier run on four cores had a wait of 14.1 s, so that scenario has never passed. Overload is the likely cause, but that was not shown.
- In `examined-held-faults`, an update on the shared route waited for 6.0 s, while one node was dead and another's port dropped all packets. The cause was not found.
- In `examined-storm`, 49 pages had an update that appeared over 2 s after its writer was stopped. On the one page that was looked at, the stop had lasted 70 ms at most, and the writer ran on and was told of the commit.
  The store counts no stop of 0.25 s or less as a pause, and the examiner counts every stop. It was left that strict.

At `a7a3bf1d`, 39 of the audit's 40 scenarios held, in 2.0 million operations. `slow-three` had a wait of 6.0 s, which is a known issue.
