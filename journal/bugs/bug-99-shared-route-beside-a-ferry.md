# Bug 99: workers on the shared route waited for 6 to 9 s while a ferry linked the nodes

A tester found it, in trying to break the fix of [bug 92](bug-92-last-replica-reaches-no-node.md). It was what remained of that bug.

**How it showed.** Of five nodes, a shard's last replica is cut off from two others, and its two partners crash. The clients are on machines with no node, and reach every survivor.
Those with `FARLINE_ROUTE=shared` waited for over 6 s in six runs of six, and once for 9.2 s. With TLS they did in one run of three. That broke promise 5, and the promise that every route is as good as another. No answer was wrong.

**Cause.** Such a client borrows some node's relay, whose uplinks have no way to the far side of the cut. The client learnt that only after the 3 s that a link may be silent,
and for each member apart. With each new map it drew another relay, which could cost 3 s more.

**Fix.** A client leaves a borrowed relay that says that it is alive, but has brought nothing from an active member for 1 to 1.5 s (`time_borrowed_relay` in `crates/transport/src/endpoint/mod.rs`).
It then goes direct to all members, and borrows no relay for 6 s, whatever maps come. To the protocol that is a failed relay like any other: all that was owed fails, and each queue goes on as a new generation.

**Tests.** `a_borrowed_relay_that_brings_nothing_from_a_peer_is_left_before_its_uplink_breaks_and_so_is_the_next` in `crates/transport/tests/transport/relay.rs`, and the audit's `ferry-on-shared-route`.
In eight runs of that, the longest wait on the shared route was 2.4 to 3.0 s, and never much longer than that of the direct clients.

**Cost.** After any failure of a borrowed relay, its client goes direct for 6 s, where it did for 3 s or until the next map. A member that keeps a relayed request waiting for over a second, as it may under overload,
is reached directly from then on, until that link fails. Clients beside a node are not affected.

**What was tried first.** With a rest of 3 s, two runs of nine had a wait of 4.6 s. That is what it takes if the borrowed relay is on a node that crashes, so that the rest ends with the failover, and the next relay adds its 1.5 s.

**What has not been explained.** In one of the tester's five runs with TLS, on cores that another cluster shared, direct clients waited for 6.2 s too. They waited for 3.2 s at most in 17 runs of the audit's scenario, which has no TLS.

**Checked by a tester who did not write it.** Six runs with a ferry, one with TLS, and four random storms on the shared route all held. The longest wait was 4.7 s, on busy cores.

**Another try.** With TLS on two cores, a direct client waited for 2.7 to 2.9 s in eight runs of `ferry-beside-workers.py --every-packet --control`. The wait of 6.2 s has never
returned, and is no longer listed as a known issue.
