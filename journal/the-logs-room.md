# Keeping a redo log within its room

The manual asks for four times a node's tables and 256 MiB. Logs outgrew that in four ways ([bug 433](bugs/bug-433-logs-outgrow-their-room.md)), and a full disk stops `durable` for the whole cluster.
Below, T is a node's tables.

## The numbers

These are single runs of the testers' scripts, on four cores of a busy machine. "Before" is the build in which a cluster that has come back waits until it is safe, or the tester's own figure where it says so.

| Case | Before | After |
| --- | --- | --- |
| One disk hangs under load, and then the power is cut. | Nothing was durable after 110 s. | `sync` took under 1 s. |
| One disk is full at a start, on three nodes and on five. | `sync` took 45 and 47 s. | It took 2 s. |
| A load begins as soon as a cluster has come back. | `sync` took 64 s. | It took under 1 s. |
| One member trails. | `sync` had not returned after 80 s. | It took 1.2 s. |
| One disk is full for 20 s under load. | None of 16 syncs succeeded, and a power cut undid 40 s (tester). | All 29 did, and it undid 0.1 s. |
| 24 clients load at once. | At 112 MiB/s, `durable` was 64 s behind, and the disks filled six times. | At 114 MiB/s it was 0.7 s behind, and a log took 722 of 1,056 MiB. |

## What was chosen

**Half of the room for one set of chains.** A stuck `durable` holds on to the chains of its cut, which took up to 3 T. The T that was left held one try, which ended within seconds, and the disks made their tries at different times.
A prompt floor alone does not help: with the old interval of renewal, the story's healthy disk ended its run in round 17 of 40. So the interval now follows the room. At the stated room it is 0.75 T, and from 6.5 T on it is 2 T as before.
The rule that ends a run at the reserve now measures only the newest chains. Measured on all files, it would end the very chains that must last beside the stuck ones.

**The disk asks for the floor.** Without that, the same story's disk was full in round 19. The sequencer never raises the floor past the last change, so every floor is one that a short clock could have given.

**Two bytes of base for each of log.** A turn makes up only for its own log, so it holds a node up in proportion to the cuts before it. Bases stop at half of the queue, so that they cannot end a chain by themselves.

**A follower's piece waits until no slot is ahead of its cut.** A follower may have replayed half of the next cut. A piece would record such a slot with the earlier stamp, and a replay would apply the edit twice. With the check off, the story read wrong records.

## What was not chosen

These were reasoned about, and not built.

- **A shorter clock for the floor.** A disk that lags by more than that never has a cut that a receipt may name, even where all have room.
- **The sequencer's own log as the measure.** It needs no new field, but disks differ in room, and the sequencer's may be the bad one.
- **Holding every disk to the stated room.** That would make large disks write 2.7 times the bases for nothing. So a large disk still keeps a minute of log while `durable` is stuck.
- **Bases from a follower whose tables have changed.** It is not told in which cut a table was dropped, so a base could lack a table that its cut still had. The log's response would have to name that cut.
- **Probing for a quota with `fallocate`** (bug 436). A probe takes the very room that etcd needs, and nodes that share a home would see each other's probes. Learning the limit from the first refusal comes too late, since the files that fill it may not be deleted.

## What the simulator has seen

Its disks do not say how much room they have, so it tries the pace and the followers' bases, but not the rules of room. With a patch that made every disk report a room of 60,000 bytes, or a third more than it used, 400 seeds from 31000701000 found nothing.
