# Bug 319: `outcome` called a keyed update partial after all of it had happened

A model that tested 7fffed03 found it. A large `apply` ended as `Unknown`, and the same call again completed it.

**Cause.** The second call dropped the first one's completer, which was all that could correct that answer.

**Fix.** The client remembers the calls in doubt whose update it has completed. Several calls for one key share a completer.

**Test.** `the_outcome_of_a_large_update_that_another_call_has_completed_is_not_partial` in `crates/cli/tests/group/keyed.rs`.
