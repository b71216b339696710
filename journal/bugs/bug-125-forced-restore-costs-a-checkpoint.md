# Bug 125: after a forced restore, a checkpoint removed those of the data that was given up

A tester found it, in trying to break [the fix that lets a checkpoint replace its ancestors through several restores](bug-new-old-checkpoints-pile-up.md). That fix made it worse.

**How it showed.** The disks held full checkpoints P and Q of two unrelated clusters. P was restored, and a short checkpoint S kept it. Then Q was restored with `--force`.
The next full checkpoint removed S, Q and also P, though none of its records came of S or P. Nothing of their data was left on any disk. Earlier builds kept P, but removed S too.
And where checkpoints and forced restores took turns, the mark gained a line each time.

**Cause.** Any earlier checkpoint with the same cluster's number passed for an ancestor. But a restore into a cluster that serves leaves it its number.

**Fix.** Each restore begins a new *history*, and a checkpoint's name has the number of that where it had the cluster's. Only an earlier checkpoint of the same history, or of an origin's, is an ancestor.
The number is the cluster's, with the count of changes of tables at the restore mixed into its high 24 bits. The low 40 still tell the cluster, so two checkpoints of one cluster rank by their cuts as before, whatever the clocks said.
Nothing is removed that would not have been removed before.

A sibling, found by reading: if a restore was cut short, and the operator dropped its tables and made new ones, their checkpoint replaced the one that an earlier restore had brought. It now has no origin.

**Tests.** Four in `crates/cli/tests/checkpoints/lineage.rs`, which all fail without the fix: the tester's case, going back to one checkpoint twice, the sibling, and the size of the mark.
The test of the pile-up beside them is unchanged. A test in `crates/protocol/src/model/job.rs` has the ranking.

**Cost.** A new version of the protocol. The files keep their format. The checkpoints of what was given up take their room until an operator removes them, as those of a cluster that was started afresh do.
The names that earlier builds gave do not show a forced restore, so among those the old rule stays. It also does between two restores that lie an exact multiple of 16,777,216 changes of tables apart.

**What was rejected.** To follow only the origins that lead to the present one would have kept P, and still removed S. A number drawn anew for each restore would have left it to the clock
to rank two checkpoints of one cluster, if the earlier was only on members that trailed.

**Checked by a tester who did not write it.** In 290 random steps no checkpoint was wrongly removed, left or chosen, and after each of 336 races of a checkpoint and a forced restore the last confirmed one, or a newer one, was restored.
The same tester read the changed test `checkpoints_and_forced_restores_in_turn…`, and found it as strict as before, given the 16 origins that are now remembered.

The fix renamed a field of a checkpoint's name, which changed no stored byte, but did change the format's fingerprint. The field has its old name again for that purpose, and the protocol's version rose to 53 for it.
