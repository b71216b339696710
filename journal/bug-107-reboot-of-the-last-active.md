# Bug 107, still open: after a reboot of the last active machines, updates wait for an operator

A tester found it. It is the cost of [the fix for a stale read](bug-new-address-taken-elsewhere.md), which stays, since a wrong answer is worse.

**How it shows.** Two nodes of three are paused until only one is active. That one is killed, and restarted at its address in a new network namespace, as after a reboot. The two wake.
Three well nodes run and reads go on, but updates wait until `farline salvage --confirm-ended`, which loses nothing. Before that fix they went on after 1.3 s. It is the same if two were active and both are rebooted.

**Cause.** The old witness is unsealed, and the new process looks just like one on another machine that was given the address. So it proves nothing, and stays out (`may_serve_elsewhere` in `node/reconfig/takeover.rs`).

**What was done.** The documents and `farline salvage` said that a restart at the address was enough, or that it took two crashes. They now say when an operator is needed. No fix has been tried, for lack of time.

**What to try.** A node that has a member's data directory can show a restore that the member has ended ([bug 7](bug-07-restore-behind-firewall.md)). If its status named those predecessors, the other members could take the same proof.

**Test.** `updates_go_on_with_no_operator_after_the_last_active_member_has_been_rebooted` in `protocol/tests/stories/cluster/takeovers.rs` is expected to fail. With such a fix, its new node would have to name its predecessor.
