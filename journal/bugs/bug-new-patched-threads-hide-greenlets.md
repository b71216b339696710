# Under gevent's monkey patch, greenlets still overlapped in transactions and crashed Python

A tester found it: three greenlets whose closures slept ended the process with SIGSEGV, 10 times of 10.

**Cause.** [The guard](bug-new-greenlets-in-transactions.md) kept its holder in a `threading.local`, which the patch makes local to each greenlet, so none saw another.
It also had no holder if `greenlet` was first imported inside the callback.

**Fix.** The holder is in a thread-local value of the compiled part (`turn.rs`), and a thread's first greenlet has a name before the module is imported.

**Test.** `test_greenlets_are_kept_apart_however_they_come_in`, which imitates the patch.

**Cost.** A few calls into the compiled part for each callback, which were not measured. Nothing else was tried.
