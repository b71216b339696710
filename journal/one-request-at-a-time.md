# One request at a time to each member of etcd

**The problem.** Two crashes hung 256 machines for two minutes (bug 457), half of 255 joins failed (464), and eight starved machines kept etcd
busy after a power cut (305). One member had 1,838 open connections and 2,574 that their callers had closed. Each caller sent a copy every 0.1 s,
on a new connection with a TLS handshake, and closed it after 1.5 to 6 s. So etcd worked only for callers that had gone.

**Options.**

| Option | Result |
|---|---|
| Slow down when etcd seems swamped (the fix of bug 305) | It is a guess. One member that refused switched it off, and a new process had not learnt it. 48 machines made 740 to 800 calls a second, and never failed over. |
| One request for each member and process, with the urgent callers exempt (the tester's trial) | The clients went on after 2.5 and 2.8 s. But every node of a cluster of up to 32 is urgent, and the pool had a static lock, which a forked child could inherit as held. |
| **One request of each kind, with nobody exempt** | The clients went on after 2.4 s, and the calls fell to 6 a second. None of 63 joins failed, with 19 connections for each machine in place of 217. |

**Why there are three kinds.** A single line would have been simpler, and wrong in two ways. A read without a quorum holds its connection for 7 s, while
the supervisor's questions that need no quorum must be answered just then. And a swap that has gone to a dead leader is lost in silence, so its scouts
and its copy need a way past it. So a process has at most four requests at a member: a local one, a read and two writes. A calm one mostly has one connection.

**Why the kernel ends a request.** If no deadline does, a connection to a machine that has lost power stays busy, and after a long partition TCP's own
retries come ever more seldom. A machine acknowledges packets however busy its etcd is. So `TCP_USER_TIMEOUT` of 3 s, with a keepalive each second, tells the two
apart with no guess. `ureq` cannot set those, so `connection.rs` gives it a socket through its `unversioned` interface, which a minor release of it may change.
A last limit of 15 s covers a proxy that hangs. etcd itself gives up after 7.

**Why a turn does not count against the deadline.** In a plain queue under overload, each request is sent just before its asker leaves, and every answer is wasted.
So the wait for the answer begins when the request is sent. A call can thus take twice its limit. An answer never goes to a later asker, since a read would then be stale.

**Forks.** The register of connections is a chain of cells without a lock, each for one process id. A child adds its own, and never touches its parent's.

**Costs.** After a partition of 1.5 to 3 s from all members, an answer can come up to 1.6 s after the healing, and after a longer one up to 1 s. These follow from TCP's timers,
and were not measured. An idle connection costs one packet a second each way. A command that makes a new store for each question still connects anew while etcd is prompt.
