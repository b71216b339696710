# Bug 98: a node that can neither take nor open a connection keeps new clients waiting

**It is fixed for a node that runs out of descriptors, as far as its spares go, and the rest with [bug 219](bug-219-half-broken-links.md).** It was named as a limit of [knocks and calls back](bug-new-node-takes-no-new-connections.md), and a developer then reproduced it.

**How it showed.** The audit's `no-descriptors-of-three` lowers one node's limit on open files for 9 s, and starts a client. That waited for 8.9 s. Clients that were connected went on, and no answer was wrong.
With five nodes, in `no-descriptors`, the node was found shut and set aside, and the client waited for 1.9 s.

**Cause.** Every way to a node needs a new connection at that node: a direct link, a bridge, and a call back. And the last three machines stay active, since updates need them all.
The descriptors that a node [keeps from its clients](bug-48-descriptors.md) were only left free, so a lower limit took them away.

**Fix.** A node holds some spare descriptors open, and closes one whenever it cannot otherwise take a caller (`crates/transport/src/reserve.rs`). It opens them again once there is room.
It does the same when the whole machine is out of files, which no test covers.

**Test.** `an_agent_answers_new_callers_though_its_process_can_get_no_descriptor`, beside the fix. In `no-descriptors-of-three` the longest wait is now 0.6 s.

**Cost.** 64 descriptors, or a 32nd of the limit if that is less, which clients could have had. No format changed.

## What is open

A new client still waits if a firewall drops new connections both ways, if the spares have been used up, or if the limit is lowered below their numbers. The audit's `no-connection-either-way-of-three` shows the first.

A store could serve such a client, so this is not excused. A bridge would have to carry it over a link that is open already. A relay's uplink does so for one-sided requests, but not for RPCs. That was not attempted.
To set the node aside would serve the new client's reads, but stop the updates of all clients.
