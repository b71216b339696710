# One way to come back

With the redo log there were two ways to bring a cluster back, and bugs 392, 393, 396, 397, 403 and 406 all lay where they met. Each had been mended by another check on one side.
This was the last step of [the design](../docs/design/coming-back.md), which listed four things to delete.

## Restoring a cluster that does not serve

The command took a census of the members, called a roll in the store, planned a first map and cleared the old one. It had to ask the leader of any recovery whether there were logs, and took silence for a no.

| Option | What became of it |
|---|---|
| The design's: `farline recover --empty`, and then a restore into the cluster that serves. | Not built. The survivors and the logs would go before anybody had read the checkpoint, and workers could create tables in between. That is the shape of bug 403. |
| The restore checks the checkpoint on the nodes that the leader has found, and then orders a recovery that keeps nothing. | Chosen. Nodes without logs lead for that when their cluster is stuck. The census, the roll call and the planned map have gone. |

So `--confirm-ended` and `--nodes` stay, against the design: a node without a log has no disk that proves its forerunner's end. The ten tests of firewalls and twins passed unchanged.

It costs two things. The new cluster's number is no longer drawn beforehand, so among unequal nodes a checkpoint that only just fits may be refused after the old cluster has gone. And a restore needs a leader, so it gives up after 30 s if the nodes find none.

## Guessing the newest

`--checkpoint newest` weighed the store's record, the folders' ancestry, their disks and their notes. It has gone, with that record. `status` prints a command with the name of the last checkpoint that the nodes find, and its age.

Keeping the word for the greatest name was the other way. It would have kept every script running, and silently taken an older or a foreign checkpoint where the guess had refused. No release has had the word.

What is lost is the warning that a later checkpoint is on disks which are away, unless that is a stop's. `sequel.rs` and the ancestry stay, against the design. Without logs, nothing else keeps a store that has gone back from reviving an earlier stop,
and the ancestry also decides which checkpoints a new one replaces.

## Removal for room

It has gone, with the counting of bytes after a disk has filled. A disk needs room for one checkpoint more than is kept.

## Resuming

It stays. A stop with stuck logs must be restored by the next start, which is nearly all that `resume.rs` does. Without the claim in `resumer.rs`, several machines' restores would keep taking over from each other.
Leaving it to the sequencer's machine would wait for ever if that one's supervisor had ended. Neither was built.

## The older tests beside a log

Of 196 tests of checkpoints, 55 failed when the log was simply turned on, and two hung. Their messages were not read one by one. Most cut the power and expect an empty cluster, so their rig now loses the logs with the power.
One hang was a drain that waited for nodes with no disk, as documented. The other was a fault: nodes with too little memory for their logs tried for ever, and `farline up` said nothing. They now wait for an operator, and say why.

Five short walks with logs held, and one without them that had five power cuts. A folder that 3f631199 had stopped on three machines came back byte for byte by `farline start` alone, and again after a stop into the logs.
