# Bug 165: a member of etcd that could not start kept its seat for ever

A model that tested 1839ed06 found it.

**How it showed.** On a machine with a full disk, the member ended once and never came back. No other machine took its seat, and two further losses stopped the cluster.

**Cause.** Writing the certificates failed, and only a process that had ended counted as a false start. Others stepped in only if the node had gone too, and took an open port for a living member.

**Fix.** A member with data starts with the certificates that it has. A start that fails counts as a false start. A member is judged by a read that needs a quorum, and is replaced after a minute in which no supervisor has found it serving.
Any supervisor that does find it so takes the others' note back, which keeps a machine that is itself cut off from having a healthy member removed. A machine whose members keep failing waits longer and longer before it asks for a seat.

**Tests.** `a_member_that_cannot_be_started_makes_way` in `cli/tests/start/seats.rs`, and `a_member_that_does_not_serve_is_replaced_though_its_machine_runs` in `seats/tests.rs`.

**Cost.** None beyond that of [bug 156](bug-156-drains-destroy-etcd.md).

## Why its script still failed now and then

On 3f631199, the script failed in 2 of 6 runs beside a build, and a copy that kept etcd's log on another disk failed too. That log gave the cause.
The member on the full disk starts again and serves, because its write-ahead log is allocated in advance. Its database is not. It ends with
`failed to commit tx: no space left on device` at the first write for which that file must grow, and a failover's writes are the first large ones.
So it ended within a second of the two losses in nearly every run. Whether the update committed depended on whether the new map was recorded first.
Load was never the cause. In one run the member ended earlier, and was replaced as the fix intends.

**Options, none built.**

- Count a member on a full disk as broken. Forgetting its data frees 125 MB, with which the same machine asks for a seat again and fills the disk again.
- Count it as leaving. A stop and a drain wait for such a member's successor, which a cluster of five or fewer lacks.
- Keep a reserve in a file, and free it when the disk is full. Whatever has filled the disk takes that too.

It takes a full disk and two lost machines, and it loses nothing. It is [a known issue](../../docs/known-issues.md#a-member-of-etcd-on-a-full-disk-can-end-in-the-next-failover).
