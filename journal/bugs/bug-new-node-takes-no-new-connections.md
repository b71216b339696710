# A new client waited for as long as one node took no new connections

A tester found it, with the audit's `host-loses-new-connections`. The cure of [bug 72](bug-72-slow-client-is-believed.md) had brought it about.

**How it showed.** A firewall dropped the SYNs to one node of five, whose open connections went on working. A client that then started on a machine with no node got no answer until the fault ended. Before that cure it had waited for 2.6 s.
If the node was the sequencer, the audit saw nothing, since its recorder was still connecting and did not time that. It does now.

**Cause.** Such a client no longer complains, because bridges were to lead it to any member that the witnesses reach. But the witnesses probe over links that are open already, and a bridge has to open a new one. Nothing tested that a member can still be called.

**Fix.** The client is still not believed. The nodes [find out for themselves](../../docs/design/detection.md):

- A relay that is asked for a bridge also calls that member on its own account, until a handshake succeeds (`crates/transport/src/relay/knocks.rs`). After 1 s in vain its node tells the monitors.
- A member of which two machines say so counts as late, for as long as they do. So it trails if it can be spared, and does not keep coming back.
- One that cannot be spared, as in a cluster of three, calls back those that say so. Their bridges use these connections (`crates/transport/src/call_backs.rs`).

| The audit's scenario | Longest wait |
|---|---|
| `host-loses-new-connections` | 2.1 s, where it was 8.9 s |
| `no-new-connections`, with one or two such nodes of five | 2.3 s |
| `no-new-connections-of-three`, with one or two of three | 2.1 s |

The last two are new. They include the sequencer, a new client beside another node, and an old client that loses its links to those nodes.

**Tests.** The three tests `a_new_client_is_served_while_…` in `crates/cli/tests/failover/links.rs` have real nodes, and need no root. The last two of `crates/transport/tests/transport/bridges.rs` have the knocks and the calls, and the
last two stories of `complaints.rs` have the verdict.

The story of a client that misses two members had come to show nothing of its own. It now goes on with a complaint of both to a member, and requires that this member alone steps aside.
A client beside a member that found its two one after the other could still have the first set aside, [until that was fixed too](bug-new-first-complaint-names-one.md).

**Cost.** The versions of the fabric and of the protocol have both gone up. A bridge costs its node one more handshake. A relay that has been asked in vain goes on calling that member, four times a second at most, until it answers or leaves the map.
A member that two machines cannot call is set aside once a client has asked both for a bridge, even if a third bridge works. A node that calls back holds four idle connections to each of those that ask.

**Limits.** A node that cannot be spared, and can neither take a connection nor open one, still keeps new clients waiting. So does one that has no descriptors left for clients ([bug 48](bug-48-descriptors.md)), since it does take a node's call.
The simulator has neither knocks nor calls back.

**What failed.** With two such nodes of three, a new client beside the third still waited for 9.2 s. Only its own node had been called back, and that was never tried as a bridge. It now is, after all others.

**What was not taken.** A bridge could have complained as a client does. But then a node with two such neighbours would step aside itself, and the member would come back as soon as nobody asked for it.
Monitors could have opened a new link every second, which would cost every healthy cluster those handshakes. Carrying new clients over the links that are open would cure the limit above too, but a bridge would have to share its link.
