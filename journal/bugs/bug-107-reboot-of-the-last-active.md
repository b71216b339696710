# Bug 107, still open: after a reboot of the last active machines, updates wait for an operator

A tester found it. It is the cost of [the fix for a stale read](bug-new-address-taken-elsewhere.md), which stays, since a wrong answer is worse.

**How it shows.** Two nodes of three are paused until only one is active. That one is killed, and restarted at its address in a new network namespace, as after a reboot. The two wake.
Three well nodes run and reads go on, but updates wait until `farline salvage --confirm-ended`, which loses nothing. Before that fix they went on after 1.3 s. It is the same if two were active and both are rebooted.

**Cause.** The old witness is unsealed, and the new process looks just like one on another machine that was given the address. So it proves nothing, and stays out (`may_serve_elsewhere` in `node/reconfig/takeover.rs`).

**What was done.** The documents and `farline salvage` said that a restart at the address was enough, or that it took two crashes. They now say when an operator is needed.

**Why the data directory is no way out.** The new node could name the member whose directory it holds, as it did for a while in a restore. But a node on a clone of that disk would say the same, while the witness is only cut off and serves reads.
Nothing that outlasts a reboot tells the two apart ([bug 115](bug-115-clone-passes-for-a-successor.md)). The members would then acknowledge updates that those reads miss, with no operator's command at all. That would trade a wait for a wrong answer.

**What else there is.** The others may go on only if the old witness has ended, or would stop by itself. The first cannot be shown after a reboot. The second means that its reads ask etcd, or hold a lease from it, as they do in a cluster of five.
A cluster of three would then ask etcd for every read after one crash, and serve none without it. It is promised to, and [bug 49](bug-49-map-of-two.md) shows that no store can have both.
That would make a wait after two faults, a machine and etcd, out of one that takes three machines to fail. So the bug stays open.

**Test.** `updates_go_on_with_no_operator_after_the_last_active_member_has_been_rebooted` in `protocol/tests/stories/cluster/takeovers.rs` is expected to fail.
