# Bug 308: the update of a writer that was frozen in a crowd appeared late

A model that tested 7fffed03 found it. Among 600 waiting clients, a writer was frozen for 0.1 s by a control group of version 1.
Its update appeared over 4 s later.

**Cause.** A client in a crowd rests, and its watcher then parked. That freezer takes a parked thread as it lies, so the kernel
counted no switch, and the gap was taken back. The fix of bug 189 knew this of the watcher's short sleep, but missed the long one.

**Fix.** The watcher sleeps only in `poll`, and is woken through an event descriptor.

**Test.** `a_watcher_that_rests_does_not_park_as_the_carrier_does` in `crates/cli/tests/client/away.rs`. A real freezer takes root,
so the tester's script is not among the tests.

**Cost.** One more descriptor for each process.
