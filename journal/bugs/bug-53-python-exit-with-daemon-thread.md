# Bug 53: Python aborted at exit if a daemon thread was in `transact` or `export`

It was found by the review of 25be620. At exit, Python unwinds a daemon thread that asks for the GIL. Under a callback lie Rust
frames, one of which then gave up a GIL that it did not hold. A guard around each callback now parks such a thread until the
process ends, as Python 3.14 does by itself. That costs nothing.

A tester found that the first fix parked the main thread too, if a destructor used a client at exit. It no longer does, as
`test_a_destructor_may_connect_and_transact_as_the_interpreter_ends` shows.

The test is `test_a_program_may_end_while_a_daemon_thread_is_in_a_callback`. It was run on Python 3.11 only.

**That fix did nothing in the package that users install**, as the check against the promises found. The suite built the package without inlining. With it, the guard's frame makes the call into Python itself,
and since PyO3 declares that this cannot unwind, the unwinder aborted there. The call now goes through a pointer that may unwind, which costs three lines of unsafe code (`bindings/python/src/callback.rs`).
`scripts/check-python` runs the test on a release build too.
A tester found that the observers of `checkpoint` and `verify` had been left out, so the test has one of those too.
