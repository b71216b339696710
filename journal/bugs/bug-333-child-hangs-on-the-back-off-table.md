# Bug 333: a child that was forked while another thread first connected could hang

`test_a_child_that_is_forked_during_another_threads_first_calls_can_work` failed once. Under load, its program hung in about one run
of thirty, at 7fffed03 too.

**Cause.** The table of back-offs was made under a `OnceLock`. A child that was forked meanwhile waited for that lock for ever. All
twelve hung children that a debugger looked at were there.

**Fix.** The table is made without a lock.

## The others of its kind

Every static of the client's crates, of the bindings and of the libraries that they link was looked at.

| What | Could a child hang? | What was done |
|---|---|---|
| The provider of TLS | Yes. | Each link makes its own, which takes three small allocations. |
| The list of encodings in `ureq`, and the processor's features in `fearless_simd` | Yes. | They are made as the library is loaded (`crates/farline/src/forks.rs`). A request that names no host makes the first. |
| The source address, and the last place for addresses | Only if it set them too, which no client does. | They take no lock. |
| The lookups of PyO3 | No, they are made at import. | Nothing. |
| A node's spare descriptors, its log and the stripes of its memory | No client uses them, and a node forks only to run a program. | Nothing. |
| The lock under which Rust's standard library notes each thread's stack | Yes, in a program with a Rust `main`, if any thread is starting or ending. | Nothing can be done in a library. The guide says so. |
| The locks of `tracing` | Only if the program sets up a second subscriber as it forks. | Nothing. |

A handler of `pthread_atfork` could have made the libraries' two as well. But it would itself be registered at the first call, while a fork
may be under way.

**Tests.** `crates/farline/tests/forks.rs` forks a child at every allocation of a first request to etcd, and `static_locks.rs` refuses any new static lock.
At first it passed without the fix, since a request whose thread hangs only times out. It now requires the refusal of a closed port.
That version then failed 9 runs of 140, and a debugger found the child at the standard library's lock. The test now starts as a program in C does, without it.
No test shows the lock of `fearless_simd`, under which nothing is allocated.
