# Bug 261: a stop during a handover left etcd on the drained machines

A model that tested the fix of [bug 156](bug-156-drains-destroy-etcd.md) found it.

**How it showed.** Five machines of ten were drained, and the cluster was stopped as soon as their nodes had left. The other five could never start again.

**Cause.** The stop ended all supervisors, and most votes were still on the drained machines.

**Fix.** After its save, a stop waits until no voter is on a machine that has left or is draining. Once the others have a quorum, it waits only as long as the voters keep changing. If they never get one, it ends with status 4, and names the machines that must be started too.
A handover now begins when the drain does, since a stop cannot wait for a long drain to end.

**Test.** `a_stop_during_a_handover_leaves_etcd_on_the_machines_that_stay` in `cli/tests/start/seats.rs`.

**Cost.** Such a stop takes some seconds longer. Each supervisor with a member reads the map twice a second, which is one small request if the map is large and has not changed.
