# Bug 234: `forget` before `commit` had every task done twice

A model that read 1839ed06 suspected it, and one that tested it showed it with a newcomer.

**Cause.** `forget` dropped the queue at once, so a stage that was done again found a fresh one.

**Fix.** What a stage has used is only hidden by `forget`. The commit marks it as forgotten in the same update, and it
is dropped after that (`group/forgetting.rs`). A queue's name counts the commits and the stage's forgotten queues, so a
stage that is done again meets the same queues in the same order. The board keeps the count of commits behind the state.

To put off every `forget` until the next commit was the first design. It breaks the program that commits, forgets, and
uses the name again: after a change that would find the old queue, and skip its tasks.

**Test.** `a_stage_that_is_done_again_finds_what_it_had_forgotten` in `crates/cli/tests/group/keyed.rs`.

A model that tested this fix found three things. A loop with no commit used up the cluster's tables, so a finished
queue's table now goes once another has followed it. A loop that commits at its top counted that commit twice, and did
tasks again, so a commit of the same stage now counts only if a name has been used. The third is bug 264: a loop with no
commit that ends when its members count no finished task now meets its old sweeps after a change, and ends early. The
library sees the same calls as from this bug's program. The fix stays, since that loop could end early before too, if
the change came after a sweep's last task. Bugs 260 and 264 were fixed later, and their entries have the rule that holds now.

The same tester had a stage read parcels, forget them, and keep others under their name. Done again, it read its own
output. Such parcels now count for later generations only from the commit on.

**Cost.** Hidden tables take their memory until the commit.

**Later.** Only a stage's first queue of a name is hidden now, and every other `forget` drops its queue, as in 1839ed06. Bug 296 says why.
