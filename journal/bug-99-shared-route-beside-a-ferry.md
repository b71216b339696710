# Bug 99, still open: workers on the shared route wait for 6 to 9 s while a ferry links the nodes

A tester found it, in trying to break the fix of [bug 92](bug-92-last-replica-reaches-no-node.md). It is what remains of that bug.

**How it shows.** Of five nodes, a shard's last replica is cut off from two others, and its two partners crash. The clients are on machines with no node, and reach every survivor.
Those with `FARLINE_ROUTE=shared` waited for over 6 s in six runs of six, and once for 9.2 s. With TLS they did in one run of three. That breaks promise 5, and the promise that every route is as good as another. No answer was wrong.

Direct clients waited for 3.5 s at most in the same six runs, and the same crashes with no cut cost 0.7 s. But in one run of five with TLS, on cores that another cluster shared, direct clients waited for 6.2 s too. That has not been explained.

**The likely cause.** This comes from reading the code, and has not been traced. Such a client borrows some node's relay, whose uplinks have no way to the far side of the cut. The client learns that only after the 3 s that a link may be silent,
and for each member apart (`is_beyond_relay` in `crates/transport/src/endpoint/mod.rs`). With each new map it draws another relay (`crates/farline/src/connection.rs`), which may cost 3 s more. The waits do gather near 3, 6 and 9 s.

**Test.** The audit's scenario `ferry-on-shared-route` is expected to fail.

**No fix has been tried**, for lack of time. A client could keep a borrowed relay from map to map while its node is active, and go direct to all members once the relay has failed to reach one.
