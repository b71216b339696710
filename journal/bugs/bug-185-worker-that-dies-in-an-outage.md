# Bug 185: A worker that died during an outage failed its whole part

A model that tested 1839ed06 found it.

**How it showed.** All the nodes stood still, and a worker was killed. After 70 s the command exited 1 with "cannot connect", though a run outlives five minutes of that.

**Cause.** The new worker connected, and opened the run and its group, outside the loop that tries again.

**Fix.** Those three calls are tried again by the same rule as all others, and a failure to connect counts as an outage.

**Test.** `a_worker_that_dies_while_the_cluster_cannot_be_reached_is_replaced_by_one_that_waits`, in `crates/cli/tests/louvain/surviving.rs`. It hides the cluster's secret, which makes connecting fail at once.

**Cost.** A new worker of a cluster that has gone for good gives up after five minutes, like the others. A signal still ends the part.
