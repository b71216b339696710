# Bug 466, partly open: `farline bench` ran on after its cluster had gone back

Found in runs on 64 machines.

**How it showed.** After a power cut its workers printed nothing until the run's time was up.

**Cause.** They counted `WentBack` as one more failed operation, though such a client can do nothing more.

**Fix.** A worker ends with that error, and the run with it.

**Test.** `a_benchmark_ends_once_its_cluster_has_gone_back`, with and without blocking calls.

**Cost.** None.

**What is left.** `recover` prints all addresses anew for each node, and `status` took over 3 s on 256 busy machines.
