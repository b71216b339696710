# Bug 333: a child that was forked while another thread first connected could hang

`test_a_child_that_is_forked_during_another_threads_first_calls_can_work` failed once. Under load, its program hung in about one run
of thirty, at 7fffed03 too.

**Cause.** The table of back-offs was made under a `OnceLock`. A child that was forked meanwhile waited for that lock for ever. All
twelve hung children that a debugger looked at were there.

**Fix.** The table is made without a lock. The provider of TLS still has such a lock, for a far shorter time.
