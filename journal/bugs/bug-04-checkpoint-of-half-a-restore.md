# Bug 4: a checkpoint saved half a restore, and removed the good checkpoint

Found by the review of 25be620.

**How it showed.** A checkpoint that started together with `farline restore --force` was confirmed with one empty table, and removed the checkpoint that was being restored.

**Cause.** The command looked at the tables first, and fixed its state later. Only the names of tables showed that a restore was under way.

**Fix.** The metadata records the restore. Each node refuses to save a state in which one is under way, or which has no tables, as it applies the cut that fixes that state.
A checkpoint that began earlier could still remove the restore's files. So a node removes no checkpoint while a restore is under way, and a restore lists the folders again after it has
checked them, and takes the newer checkpoint if one has come. A restore ends when its tables get their names, or when an operator has dropped them all.
A few milliseconds remain between that last listing and the cut. If a newer checkpoint is confirmed and tidied up within them, the restore stops with exit status 4, and a second run brings that one back.

**Test.** `crates/cli/tests/checkpoints/overlapping.rs`, and `melee.rs` beside it, which runs checkpoints, restores and verifications against each other under load and kills them at random.

**Cost.** A restore lists the folders twice. The metadata and the cuts have new fields, so the protocol has a new version. The files of a checkpoint are as before.
