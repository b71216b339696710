# `farline chaos` copied logs to a name that other users could foresee

**How it showed.** The review of 25be620 found it by reading. After a violation, the nodes' logs went to `farline-chaos-SEED` in the temporary directory. Another user could
have made that folder first, with links in it to the owner's files.

**Cause.** The name had nothing random, and a folder that existed was used as it was.

**Fix.** The name ends in 64 random bits, the folder must be new, and only its owner can enter it.

**Test.** `logs_that_are_kept_after_a_violation_...` in `crates/cli/tests/modes.rs`. It tests the new function, which the old code does not have.

**Cost.** None.
