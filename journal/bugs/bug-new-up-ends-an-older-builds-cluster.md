# `farline up` ended a running cluster that an older build had started

A tester found this sibling of bug 13.

**How it showed.** A local cluster of 25be620 was serving. This build's `farline up` on its directory exited 0, and the old nodes ended with all their records. Its `down` said that it had stopped no node, and ended them too.

**Cause.** Since the fixes for copied directories, a running process counts only if its entry names this very list or is locked. Older builds do neither, so their nodes passed for gone.

**Fix.** A running process whose entry names no list is proof of nothing. Both commands refuse, and say to take a checkpoint and run `down` with the older build.

At first that also held for an entry that this build had created and not yet filled in. An `up` that was killed just then left its nodes running, which `an_interrupted_up_leaves_nothing` showed.
So the refusal holds only in a directory without the file `farline-place`, which this build writes before it starts any node.

**Test.** `up_and_down_leave_a_cluster_that_an_older_build_started`, in `crates/cli/tests/local.rs`.

**Cost.** This build's `down` does not stop an older build's nodes, since it cannot tell their directory from a copy of it.
