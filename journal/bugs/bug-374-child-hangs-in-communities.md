# Bug 374: a child that was forked during a first `communities` hung

**Cause.** The call took the lock under which `tempfile` looks for its folder, and later had NumPy import `gzip`. A child that another thread
forked meanwhile inherited either lock.

**Fix.** A fork waits while the package makes a temporary folder or starts a process, and NumPy is given an open file. To look for the folder
at import would have been shorter, but would have ignored a `TMPDIR` that the program sets later.

**Test.** `test_no_call_leaves_a_lock_for_a_forked_child` forks under that lock, and fails if `communities` or a client's first calls import anything.
