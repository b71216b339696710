# Scheduled checkpoints, and one table from a checkpoint

A job runs for hours, and a power cut lost all of it unless somebody had asked for a checkpoint. Only the chosen options were built, so the others have reasons and no figures.

## Who keeps the time

| option | why, or why not |
| --- | --- |
| cron, or a systemd timer | It was all there was. It needs setting up, and goes with its one machine. |
| The sequencer's state machine | A checkpoint is a dozen rounds of requests about disks, which the client's code has already. |
| A thread in the sequencer's process, acting as a client | Chosen. Every node notes when it last marked a checkpoint, so the next sequencer knows the time too. |

The interval runs from the end of the last checkpoint, on a clock that cannot jump. Fifteen minutes is a guess: 12 GB a node at 200 MB/s keep a disk busy for one minute in sixteen.
An idle cluster is saved again too. Skipping that would spare the disks, but would make the checkpoint's age useless as an alarm, and leave a damaged file unnoticed.

## Two at once

Of two checkpoints at once one fails, which was tolerable while a person had asked for both. A program that asks for one between its phases must not fail because the schedule chose that moment.
So a command first tells the nodes to hold the schedule, and waits for one that is under way. Safety does not rest on that. The hold lapses, since a killed command must not end the schedule.

## What a scheduled checkpoint could destroy

- **One that was asked for.** The mark has a line for the kind. The client names what to spare, and each node also compares the two marks. The manifest is unchanged, and earlier builds pass over the line.
- **The way back from a dropped table.** Two would be gone in half an hour. So the last that has each table stays. Tables are told apart by their nonces, since a name may be used again.
  A run drops tables at every level, so nearly every checkpoint of a job would have stayed until the disk was full. Its tables therefore do not count.
- **The one that is yet to be restored.** A cluster that began empty never removed it, but its own would have been the newest, which a restore takes.
  Taking none there would leave somebody who meant to begin afresh unprotected. Preferring the older would roll that person back. So the restore refuses to choose.
- **etcd.** It ends when it cannot write its log, and on a small cluster it shares the disk. A schedule that fills the disk at every attempt would end all five members together. So a save stops short of the brim.

## What a checkpoint costs `moves`

The aim was under a fifth of its rate. `checks/newcomer` ran five nodes in network namespaces and four workers, all on four cores of a busy machine, with 4 million records. Five checkpoints of 1.2 GiB alternated with six rests. One run each.

| the save | moves a second, without and during | cost | a checkpoint takes |
| --- | --- | --- | --- |
| At full speed, as it was | 270,000 and 195,000 | 28% | 1.7 s |
| Paced | 280,000 and 245,000 | 12% | 8 s |

A paced save gets a fifth of the processor time that the rest of its node uses, and at least 0.08 of a core. Here that floor decided, as each node had under half a core.
**Pacing loses more moves in all**, about 300,000 a checkpoint in place of 160,000. We suppose that this is because far more old versions are handed over in the longer time. It spreads the loss, and does not lessen it. Once in 15 minutes, either is about 0.1%.
A save is paced only while records change, so `stop` is as quick as before. A lower priority was not tried: a save that starves fails once 96 MiB of old versions have piled up. Nothing was measured on separate machines.

## A wrong guess about full disks

We took a full disk to be harmless already. But when something else had filled it, a checkpoint removed the oldest, failed, and went on so until only the newest was left, and then failed for good.
A schedule would have done that unasked, to the ones that it keeps for their dropped tables. Now a save that finds no room goes on counting, so its size is known, and nothing goes unless all that may would be enough.
The disks' figures say nothing of quotas, where it is as before.

## One table

It is loaded under a passing name, as an ordinary table, so nobody else notices. One cut then drops any table that it replaces, and renames it. With two steps, a colleague's `open_or_create` could have made an empty one in between.
It gets a new nonce, so the last scheduled checkpoint with the table that it replaced is kept.
