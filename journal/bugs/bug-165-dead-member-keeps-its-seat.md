# Bug 165: a member of etcd that could not start kept its seat for ever

A model that tested 1839ed06 found it.

**How it showed.** On a machine with a full disk, the member ended once and never came back. No other machine took its seat, and two further losses stopped the cluster.

**Cause.** Writing the certificates failed, and only a process that had ended counted as a false start. Others stepped in only if the node had gone too, and took an open port for a living member.

**Fix.** A member with data starts with the certificates that it has. A start that fails counts as a false start. A member is judged by a read that needs a quorum, and is replaced after a minute in which no supervisor has found it serving.
Any supervisor that does find it so takes the others' note back, which keeps a machine that is itself cut off from having a healthy member removed. A machine whose members keep failing waits longer and longer before it asks for a seat.

**Tests.** `a_member_that_cannot_be_started_makes_way` in `cli/tests/start/seats.rs`, and `a_member_that_does_not_serve_is_replaced_though_its_machine_runs` in `seats/tests.rs`.

**Cost.** None beyond that of [bug 156](bug-156-drains-destroy-etcd.md).
