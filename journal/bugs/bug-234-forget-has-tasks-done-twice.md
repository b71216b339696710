# Bug 234: `forget` before `commit` had every task done twice

A model that read 1839ed06 suspected it, and one that tested it showed it with a newcomer.

**Cause.** `forget` dropped the queue at once, so a stage that was done again found a fresh one.

**Fix.** What a stage has used is only hidden by `forget`. The commit marks it as forgotten in the same update, and it
is dropped after that (`group/forgetting.rs`). A queue's name counts the commits and the stage's forgotten queues, so a
stage that is done again meets the same queues in the same order. The board keeps the count of commits behind the state.

To put off every `forget` until the next commit was the first design. It breaks the program that commits, forgets, and
uses the name again: after a change that would find the old queue, and skip its tasks.

**Test.** `a_stage_that_is_done_again_finds_what_it_had_forgotten` in `crates/cli/tests/group/keyed.rs`.

Bug 260 is what is left.

**Cost.** Hidden tables take their memory until the commit.
