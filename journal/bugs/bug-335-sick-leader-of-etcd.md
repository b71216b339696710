# Bug 335, open: a sick machine that leads etcd stops everything

A tester (a model) found it in 0ab900c6. One machine of five loses the packets of over 1,000 bytes that it sends. If another leads etcd, that
costs 1 to 3 s. If this one does, all reads and updates wait, in one run for the whole 40 s. `checks/known/sick-leader-of-etcd.py` shows it.

**Cause.** The leader's small heartbeats get through, so etcd holds no election. But no swap's entry can leave that machine.

**Tries.** Two remedies were applied from outside, 1.5 s into a fault of 15 s, to see whether either is worth building in. Each had one run.

| Remedy | The longest wait of an update |
|---|--:|
| None | 14.8 s |
| The leader is asked to hand the lead over. The call timed out, probably since an heir must first have the leader's whole log. | 14.0 s |
| The leader's etcd is killed. | 2.4 s |

So a node can do nothing, and only the supervisor of `farline start` could, by ending its own member. That was not built. It would have to
tell its own sickness from an etcd that is merely overloaded, where ending leader after leader would make [bug 305](bug-305-etcd-storm-after-a-power-cut.md)
worse, and each restart counts towards a break of the store (C11). It would do nothing for an etcd that is run by hand.
