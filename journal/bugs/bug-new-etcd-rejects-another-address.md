# Under Slurm, etcd rejected peers that called from another address

A tester found this, with loopback addresses.

**How it showed.** The job's cluster never started, and etcd logged "certificate is valid for 127.0.0.2, ..., not 127.0.0.1". A machine with several addresses may do the same.

**Cause.** etcd wants a peer's source address to be in its certificate. The script puts in only the addresses that Slurm has for the machines, and the kernel chooses the source by its routes.
The test passed because one of its machines was 127.0.0.1, from which all of them called.

**Fix.** The script turns that comparison off, by whichever name the installed etcd has for the option. Peers must still hold the job's certificate: one with none, and one with another authority's, were both tried and rejected.

**Test.** The last line of `deploy/slurm/test` starts a job on 127.0.0.2 to 127.0.0.6. Only etcd 3.4 was run.

**Cost.** Whoever steals the job's key can call etcd's peer port from any machine. That key already opened its client port from anywhere.
