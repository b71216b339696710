# Bug 295: two machines that booted from early copies of their disks ran a second etcd

The model that fixed [bug 166](bug-166-old-disk-runs-a-second-etcd.md) saw that this was left.

**How it showed.** The disks of the first two machines were copied before the others had joined. Both machines later lost their seats in etcd, and were then booted from the copies. They elected a leader between them, and never joined the cluster.
The cluster's name still led to the first machine, so the other machines could get its answers.

**Cause.** A copy was known only by being alone.

**Fix.** etcd never uses a member's id again. The ledger now keeps the ids of the members that have been removed, and every machine remembers them and passes over their answers. That holds for copies of any time, and any number of them.
The supervisors try the former members' addresses, and write into such an etcd where the real one is. A supervisor reads that from its own member with no quorum, since the other copies may have gone first.

**Test.** `two_former_members_that_boot_from_early_copies_of_their_disks_join_the_others` in `cli/tests/start/seats.rs`.

**Cost.** Up to 256 ids in the ledger, and one more request in each round of a supervisor that has a member.

**Not built.** To pass over any etcd of two members would have been simpler. But on three machines the two copies are the only quorum, and the third machine, which has the records, would have been shut out for ever.

**What is left.** Members that 1839ed06 has removed are not in the ledger. Copies of members that still have their seats are left to etcd itself, whose leader reaches them.
