# Bug 305: after a power cut, the nodes keep etcd too busy to serve

The random walk found it, with eight machines on one core, in 1839ed06 too. `checks/known/etcd-storm-after-a-power-cut.py` showed it, and must now pass.

The back-off below has since given way to [one request at a time](../one-request-at-a-time.md), and so has its test.

**Cause.** Each machine has three or four threads that ask etcd. While one gets no answer it sends ten copies a second, and each copy that is
given up takes its connection along. So the machines opened about 290 connections a second, whose handshakes kept etcd from answering.

**Fix.** Once no member has answered or refused for 3 s, a thread sends two copies a second, until an answer comes within 1.5 s
(`crates/config/src/members.rs`). The first 3 s are left alone, since a failover may be waiting for an election. A refusal restores the
pace, since an etcd that is being restored refuses, and the nodes must then be quick to put their map back.

| Build | Connections | From the start to the end of the restore |
|---|--:|---|
| Before | 18,300 | It had not ended after 63 s. |
| Slow only after a request that nobody has answered | 10,000 | 61 s |
| **Slow after a late answer too, and within a long request** | 5,600 and 6,200 | 39 and 45 s |

A limit of one handshake at a time for each member was not built. The handshakes already went at about the rate that the core allowed.

**Test.** `members_that_have_all_been_silent_for_long_get_a_fifth_of_the_calls_until_one_refuses`.

**Cost.** After 3 s of silence from all members, the first answer can come 0.4 s later for each member that stays silent.

**What was left until then.** The first restores still failed, probably because one prompt answer restores a thread's pace. The supervisor's and the
lookout's threads could be patient, but C10 counts on the lookout's promptness.

## In the walk

Seed 31 with the redo log stalls in the same way if its eight machines have under one core between them. All five members of etcd ran, and logged only calls that their callers had given up, up to 29 in a second.
It lasted for all of the walk's 150 s, probably since the walk's readers and writers are commands. Each is a new process, which has not learnt to slow down. Nothing was lost.
