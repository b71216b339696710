# Bug 175: `run` returned a lost member's result

A model that tested 1839ed06 found it. The results of two members added up to 1,500, and the records to 1,000.

**Cause.** `close` took any closed roster for its own success.

**Fix.** It looks at the generation first. A result counts only if the group was closed in the generation that made it.

**Test.** `the_result_of_a_member_that_the_others_have_finished_without_does_not_count` in
`crates/cli/tests/group/fence.rs`.
