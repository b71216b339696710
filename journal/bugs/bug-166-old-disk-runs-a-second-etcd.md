# Bug 166: a machine that booted from an old disk ran a second etcd with the same secret

A model that tested 1839ed06 found it.

**How it showed.** The first machine booted from a copy that was made before the others had joined. It never joined, and commands on the other machines said that the store had no map.

**Cause.** Its data named one member, which elected itself. It had the right ids and the right certificate, and clients took the first answer.

**Fix.** An etcd that has had three members never has only one again. So a machine that remembers three asks the first member, after each of its answers, whether it is alone, and passes it over if so.
The copy knows of no other machine. The other supervisors therefore write into its etcd where they are. Its supervisor makes sure that they serve, and that no cluster has served under its own etcd, and then joins them.

**That was not enough.** The test failed about once in 20 runs under load. The copy then listed all three members, without having been made anew, and its node never joined.
The original had been restarted once after the copy was made, so both had led in the same term, and had written different entries under the same numbers. We take it that the real leader reached the copy before any supervisor did, and appended to its log, since Raft compares only terms and numbers.

So a member that has only ever been alone is never started again. It is founded anew, with a random id. The file `start/etcd-alone` says so, and only the first machine gives the second its vote, after removing that file.
A copy that was made under 1839ed06 lacks the file, and is still open to this race.

The finder proposed to refuse a revision lower than one that was seen. But a new command has seen none, the copy's revisions grow too, and an etcd whose machines have all gone back would be refused for ever.

**Test.** `a_first_machine_that_boots_from_an_early_copy_of_its_disk_joins_the_others` in `cli/tests/start/seats.rs`.

**Cost.** A request that the first member answers takes a second round trip.

**What is left.** If a majority of some early set of members all boot from copies of that time, as the first two could, they have a quorum and are not alone. That became [bug 295](bug-295-two-early-disks-run-a-second-etcd.md).
A machine that only runs workers remembers nothing, so it can get the copy's answer in the seconds before that is called back.
