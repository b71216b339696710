# Short checkpoints and power cuts in turn left old checkpoints for good

A tester found this.

**How it showed.** The disks held five or more checkpoints, where the advice on sizing allows for three, and a full one did not remove them.

**Cause.** A checkpoint replaced only those of its own cluster and of the one that that was restored from. A short one keeps the full one before it. After the next power cut and restore, that was two clusters back, and nothing knew it for an ancestor.

**Fix.** A checkpoint replaces all that it has come of, through any number of restores, if they have no more copies. Its command gathers from all members which checkpoint was restored before which, since a node may have missed
the one in between. The mark keeps those names for when that one has been removed, until all members say that nothing of such a cluster is left. Checkpoints of a cluster that was started afresh stay, as before.

**Test.** `a_full_checkpoint_replaces_one_that_short_ones_have_kept_through_several_restores` in `crates/cli/tests/checkpoints/lineage.rs`.

**Cost.** A new version of the protocol. The mark has further lines, which earlier builds pass over. What an earlier build has left behind may still have to be removed by hand.

**A node that was away during two restores kept its old checkpoints for good.** Another tester found that. Once no member had a folder of a history, its name was forgotten, though a node outside the map still had one.
The last 16 origins are now remembered whatever the members have, so a mark has up to 16 more lines. Older folders must still be removed by hand, since a mark cannot grow for ever.
The test is `a_node_that_was_away_during_several_restores_has_its_old_checkpoint_replaced`. The test of the mark's size now allows those 16 lines, and has 16 more restores.

**It removed more than its ancestors after a forced restore**, and the mark could grow. That was [bug 125](bug-125-forced-restore-costs-a-checkpoint.md).
