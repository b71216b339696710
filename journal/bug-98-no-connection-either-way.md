# Bug 98: a node that can neither take nor open a connection keeps new clients waiting

It is open, and no fix has been tried. It was named as a limit of [knocks and calls back](bug-new-node-takes-no-new-connections.md), and a developer has since reproduced it.

**How it shows.** The audit's `no-descriptors-of-three` lowers one node's limit on open files for 9 s, and starts a client. That waits for 8.9 s. Clients that were connected go on, and no answer is wrong.
With five nodes, in `no-descriptors`, the node is found shut and set aside, and the client waits for 1.9 s.

**Cause.** Every way to a node needs a new connection at that node: a direct link, a bridge, and a call back. And the last three machines stay active, since updates need them all.

**What a fix needs.** A bridge would have to carry a new client over a link that is open already. A relay's uplink does so for one-sided requests, but not for RPCs.
To set the node aside would serve the new client's reads, but stop the updates of all clients.
