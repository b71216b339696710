# Bug 73: the example's etcd did not outlive two machines

Found by the review of 25be620.

**How it showed.** The example in `docs/operations.md` had three members of etcd. With those on the nodes' machines, the loss of two stopped every read and update until one was back.
The Slurm script also started three in an allocation of three or four machines, and its example used `sbatch`, under which the job ends with its first machine.

**Fix.** Whatever the project shows or starts now has five members on five machines. The Slurm script refuses fewer than five machines, and its example runs on the login node with `salloc`.

**Tests.** `every_etcd_that_is_shown_outlives_two_machines` reads the examples. `deploy/slurm/test` requires that four machines are refused, and now loses two machines with their members of etcd under load, where it lost one.
The audit's `power-with-etcd` does the same on separate hosts.

**Cost.** The Slurm script no longer runs in an allocation of three or four machines. It has not been run again under a real Slurm.

## Three members on the nodes' machines cannot be made to do

Take five machines, with members of etcd on A, B and C, and suppose that A and B stop answering. C, D and E cannot tell these two cases apart:

1. A and B have crashed.
2. A and B are well, and have only been cut off from the others. They have etcd's quorum, so they can open a map of their own, and serve reads under it if they have every shard.

If C, D and E went on without etcd, then in the second case A and B would serve reads that miss acknowledged updates, which breaks the third promise. So they must wait in both.
The only way out is that A and B may not open a map with etcd's consent alone. That is a second consensus among the nodes, in the place of the one that etcd is there for. It has not been tried.

Nothing is lost meanwhile, and the cluster goes on by itself when a second member of etcd is back. The audit's `power-with-etcd-of-three` shows both: its history was legal, and the longest wait was 11.2 s for a power cut of 10 s.
It stays among the tests that are expected to fail, and `docs/operations.md` says so where the example is.
