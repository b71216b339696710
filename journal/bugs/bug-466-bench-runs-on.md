# Bug 466, partly open: `farline bench` ran on after its cluster had gone back

Found in runs on 64 machines.

**How it showed.** After a power cut its workers printed nothing until the run's time was up.

**Cause.** They counted `WentBack` as one more failed operation, though such a client can do nothing more.

**Fix.** A worker ends with that error, and the run with it.

**Test.** `a_benchmark_ends_once_its_cluster_has_gone_back`, with and without blocking calls.

**Cost.** None.

**`recover` printed all addresses anew for each node that finished.** It now prints a reason only if that has a word which the last one lacked.
`a_step_names_its_nodes_once` tests that rule. It has not been seen on a large cluster since.

**What is left.** `status` took over 3 s on 256 busy machines, and nobody has traced that. By reading, it opens a link with TLS to every member from one thread, allows them 2 s,
and then asks the sequencer once more for each silent member that trails, one after another.
On 64 idle machines that shared four cores it took 0.15 s, with 60 ms of its own work, and 2.1 s just after eight had been stopped. So the 2 s for one silent active member may be most of the 3 s.
