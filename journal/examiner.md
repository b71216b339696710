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
