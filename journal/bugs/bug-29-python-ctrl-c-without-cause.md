# Bug 29: after Ctrl-C, Python's `update` and `transact` had committed and did not say so

The interrupt nearly always had no cause. It was found by the review of 25be620. A tester then found that a signal handler which
raised one of farline's own errors made a call that had committed seem to have changed nothing.

A commit is quicker than the look for signals, so the call succeeded, and Python's exception took the place of its result. Looking
once more would only have narrowed that gap. Now every call that changes something leaves its ending in a receipt, and the wrapper
makes the cause from that: the call's own error, or `FinishedError` with its result. That is an `UnknownError` whose id `outcome`
answers, so older code is right too. If a handler raises one of farline's errors, the call's account is raised, with that as its
cause.

A signal can still fall just before or after the wrapper, and the documents say that no cause means that nothing is known. Rust
and C return the outcome itself, and have no such gap.

The tests are in `bindings/python/tests/test_endings.py`. A change costs one more small object and two more Python calls.
