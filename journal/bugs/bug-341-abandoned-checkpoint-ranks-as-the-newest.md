# Bug 341: after a repair, a plain restore took a checkpoint of the abandoned history

**Who found it.** A tester (a model) of the operator's tools.

**How it showed.** One node of three went on with two new ones, and took a checkpoint. Those three and etcd were lost, and `farline repair --confirm-ended` kept the other two. After updates and a clean stop, a plain restore served the abandoned checkpoint.

**Cause.** The states of one cluster were ranked by their cuts first, and the abandoned history had made more.

**Fix.** A state precedes another only if its epoch is no later either. The epochs leap in a repair, so neither of those two precedes the other, and their names decide.

**Test.** `a_checkpoint_of_a_history_that_a_repair_has_abandoned_is_not_the_newest_for_its_many_cuts` in `crates/admin/src/restore/choice.rs`. The tester's script now restores the stop's checkpoint.

**What is left.** Once the kept history has made more cuts too, the abandoned checkpoint looks like its ancestor, and is removed in its turn. A history would need a new number after each repair, and its last common state as its origin. That was not built. `checks/known/abandoned-checkpoint-is-removed.py` is expected to fail.

**Later.** A repair now begins [a history](../histories.md), which ends what was left.
