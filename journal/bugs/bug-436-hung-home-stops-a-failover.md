# Bug 436: a hung home directory stopped updates in a failover

Found by a tester of disks.

**How it showed.** Of three nodes, one had its home on a frozen disk, and another was replaced. An update waited for 20 s and failed.

**Cause.** The node's own thread voided [its last word](bug-157-restored-etcd-lets-two-sides-serve.md) by growing a file in the home.

**Fix.** It makes a veto in `/dev/shm`, which the note's thread removes once the stamp has grown. Within a boot that is as exact as before, and the old way was not synced either. To wait a short time for the thread would have been a guess. The update took 0.3 s.

**Test.** `a_note_is_voided_without_its_disk_and_the_next_counts_again` in `crates/config/src/last_word.rs`.

**Cost.** A node that is killed in that moment leaves an empty file, until the next one at its address writes a note. Without `/dev/shm`, the thread touches the disk as before.

**Left.** Under a quota the log still leaves etcd no room, since `statvfs` shows none. Two ways were thought through, and neither was built. To shrink the room after `QuotaExceeded` comes too late if etcd is the first to meet the limit, and nothing says when the quota is raised. To probe with `fallocate` takes etcd's room itself for a moment.
A file of ballast fails in the same way as the first, since only the log would free it. And the probes of five nodes in one home would refuse each other.
