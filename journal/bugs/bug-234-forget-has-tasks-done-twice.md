# Bug 234: `forget` before `commit` had every task done twice

A model that read 1839ed06 suspected it, and one that tested it showed it with a newcomer.

**Cause.** `forget` dropped the queue at once, so a stage that was done again found a fresh one.

**Fix.** What a stage has used is only hidden by `forget`. The commit marks it as forgotten in the same update, and it
is dropped after that (`group/forgetting.rs`). A queue's name counts the commits and the stage's forgotten queues, so a
stage that is done again meets the same queues in the same order. The board keeps the count of commits behind the state.

To put off every `forget` until the next commit was the first design. It breaks the program that commits, forgets, and
uses the name again: after a change that would find the old queue, and skip its tasks.

**Test.** `a_stage_that_is_done_again_finds_what_it_had_forgotten` in `crates/cli/tests/group/keyed.rs`.

**What is left.** If the group changes between that program's commit and its `forget`, the program resumes behind the
`forget`, and never makes it. The library then sees the same calls as from a program that asks a finished queue again on
purpose. The manual says where `forget` belongs.

**Cost.** Hidden tables take their memory until the commit.
