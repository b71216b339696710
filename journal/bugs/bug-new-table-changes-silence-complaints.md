# A worker never complained of a dead link while tables kept changing

Found by a tester.

**How it showed.** A worker's machine had lost its link to one node of five, and another client dropped a table twice a second. The worker was never served, where it is otherwise served after 1.7 s.

**Cause.** The client forgot for how long each member had been silent whenever it learnt of new tables or a new map, so the 1 s before a complaint never passed. It also forgot that whenever 275 ms passed
between two polls, so a worker that computes between its polls never complained either.

**Fix.** A member that stays active keeps its silence across views, and a request that is still unanswered keeps it across a gap between polls (`client/silences.rs`).
The rule of [bug 72](bug-72-slow-client-is-believed.md) keeps a client from blaming a member for the client's own pause.

**Tests.** The first two stories of `complaints.rs`.

**Cost.** None was seen. A worker that polls seldom, and whose requests to the member fail at once, still does not complain.
