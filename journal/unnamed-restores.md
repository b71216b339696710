# Which checkpoint a restore with no name takes

## The problem

A restore took the newest checkpoint in reach, unless the configuration store or a note on a disk told of a later one. Bugs 144, 265 and 331 each
added a witness of that kind. A known issue was left: with a new store, and only disks that had been away, an older checkpoint came back with no word.
More witnesses cannot end that, since all of them can be away together.

## Options

1. **Always require a name.** It is safe, but the commonest restore, after a stop, would need a name that the store knows already.
2. **Trust the store's record of the last checkpoint.** A checkpoint is confirmed while the store is away too, so the record can be old.
3. **Trust the store's record of a stop, and mark it as spent in the restore.** A restore works while the store is away, so the mark can be missing.
4. **Trust the record of a stop, while the next cluster is seen to have had no table.** That is evidence which the restore gathers itself, and it is the rule by
   which `farline start` resumes. This was chosen.

Every other restore says `--checkpoint NAME` or `--checkpoint newest`. The latter is the old choice, with all its refusals, since an operator who asks for the
newest still wants to hear that a later one is known to be away. So `choice.rs` has not shrunk. It can go when a redo log leaves only named restores.

`farline up` used to forget the record of a stop, and kept only that of the last checkpoint. It now keeps both, if no cluster has come between.

## What is left

If etcd and every disk in reach go back to an earlier stop together, every byte is as it was when that stop was the last. No store can tell.

## Cost

One more option after a power cut, after `down`, for `--force` and `--table` in a cluster that is in use, and in Slurm jobs. `farline status` prints it.
About 150 calls in the tests gained it, with their checks unchanged.

## Tests

`nor_is_one_that_only_seems_to_be_the_last` is the former known test. `a_stop_proves_its_checkpoint_only_until_a_cluster_has_gone_on_from_it` has the two ways in which a proof ends.
