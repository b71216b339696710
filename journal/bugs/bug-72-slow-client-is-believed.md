# Bug 72: one slow or half cut-off client had healthy members set aside

Found by the review of 25be620.

**How it showed.** A client on a machine with no node had all its links 1.5 s slow, or missed two nodes. The map changed 6 to 17 times in 25 s, and members that everybody else could reach trailed.

**Cause.** The client asks the members one after another. So the first passed 1 s of silence alone, and looked like the single machine of which such a client may complain.

**First fix.** A member counts as missed only when another has answered a request that was sent half a second later. And such a client complains only while no second machine has kept it waiting for 200 ms (`client/silences.rs`).

**Tests.** The last two stories of `complaints.rs`.

**Cost.** No format changed. In a cluster of over 30 nodes a round of requests takes longer than the wait before a complaint, so a client that misses two may still accuse the first before it has asked the second.

**That was not enough.** Testers found that on links which are all slow, lossy or narrow, one member is now and then overdue alone, and is set aside. Since [bug 71](bug-71-worker-waits-for-a-link.md) that takes 2 s of silence
in place of 1 s. The audit's `slow-client-host` then held in its one run, and so did uplinks of 2 and 4 Mbit/s. A later run of that scenario failed. At 1 Mbit/s a member was still set aside now and then.

## The cure

**Cause.** No rule can tell from one client's links whether the fault is a member's or its own. And since bug 71 such a client has no need to be believed: a member that is active is reached by the witnesses, and so over them.
That was not true of [a member that takes no new connections](bug-new-node-takes-no-new-connections.md).

**Fix.** A client with no active member beside it never complains. That took out its 2 s, its rule of one machine, and the call by which it found out whether its machine's node had ended.
The simulator now has bridges for workers' links and uplinks (`checks/simulator/src/network/bridges.rs`), and its fixed seeds must take one and go direct again.
The two scripts that failed at the first attempt, `1671376336` and `3000830024`, pass unchanged.

**Tests.** The stories `a_client_with_no_member_beside_it_has_none_set_aside_however_long_it_misses_one` and `a_client_whose_machine_once_had_a_member_has_none_set_aside`, which fail without the fix.
The second used to require the opposite. The two stories of a client that must complain, though tables change or it is polled seldom, now put that client beside a member, and keep their limits.

**Cost.** A member that no outside worker can reach stays active for as long as that lasts, and they all go round. No format changed.

**A tester checked the changed stories.** The one about a client whose links are all slow could no longer fail, since its client had no member beside it. It now has one, and fails without the guard in `silences.rs`.
The one about a client that misses two members now shows only what the story before it does.
