# Bug 223: a checkpoint removed one that had been confirmed just before it

A model that tested 1839ed06 found it. It takes no fault.

**How it showed.** Two `farline checkpoint --keep 1000` were started a few milliseconds apart. Both succeeded, and the first was gone.

**Cause.** The command chose what to keep from its listing, and each node removed every other older folder, listed or not.

**Fix.** A marked folder goes only if the command has seen that checkpoint, and has not chosen to keep it.

**Test.** `one_that_is_confirmed_while_the_next_sets_out_is_kept_too` in `crates/cli/tests/checkpoints/keeping.rs`, which failed without the fix.

**Cost.** One more than `--keep` may stay until the next checkpoint.
