# Bug 72: one slow or half cut-off client had healthy members set aside

Found by the review of 25be620.

**How it showed.** A client on a machine with no node had all its links 1.5 s slow, or missed two nodes. The map changed 6 to 17 times in 25 s, and members that everybody else could reach trailed.

**Cause.** The client asks the members one after another. So the first passed 1 s of silence alone, and looked like the single machine of which such a client may complain.

**Fix.** A member counts as missed only when another has answered a request that was sent half a second later. And such a client complains only while no second machine has kept it waiting for 200 ms (`client/silences.rs`).

**Tests.** The last two stories of `complaints.rs`.

**Cost.** No format changed. In a cluster of over 30 nodes a round of requests takes longer than the wait before a complaint, so a client that misses two may still accuse the first before it has asked the second.

**That was not enough.** Testers found that on links which are all slow, lossy or narrow, one member is now and then overdue alone, and is set aside. Since [bug 71](bug-71-worker-waits-for-a-link.md) that takes 2 s of silence
in place of 1 s. The audit's `slow-client-host` then held in its one run, and so did uplinks of 2 and 4 Mbit/s. A later run of that scenario failed. At 1 Mbit/s a member is still set aside now and then, as `checks/known/narrow-client-is-believed.py` shows. The cure is that such a client never complains, which needs bridges in the simulator first.
