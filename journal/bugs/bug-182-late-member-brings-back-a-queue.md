# Bug 182: a member that woke late brought back a forgotten queue

A model that tested 1839ed06 found it. The queue had its old count of tasks, and every member failed on that for good.

**Cause.** No guard stops the making of a table, and any table of the queue's name counted.

**Fix.** A queue's table has its generation in its name, and counts only once a guarded update has opened it. To have
the late member drop its table again would be wrong, since the others may be using it by then.

**Test.** `a_queue_that_a_fenced_member_has_made_does_not_bind_the_others` in `crates/cli/tests/group/keyed.rs`.

**Cost.** A member's first claim from a queue takes one more read or update.
