# Bug 219: half-broken links kept operations waiting, or set healthy members aside

A review of the known issues listed these under one number. This file has the parts that concern links.

## One of the last three nodes could make no connection

This was what remained of [bug 98](bug-98-no-connection-either-way.md). A new client waited for as long as the fault lasted, which is 9 s in the audit's `no-connection-either-way-of-three`.

**Cause.** Every way to a node needed a new connection there, though the relays' uplinks to it still worked.

**Fix.** A bridge that cannot open its link hands its caller to the relay, which carries the requests, RPCs and echoes on its uplink. Relays open their uplinks with each map. The scenario's longest wait is now 1.2 s.

A tunnel of bytes on a connection of its own was weighed. It would have needed its own flow control, and a descriptor at the far end.

**Tests.** `new_clients_reach_an_agent_that_makes_no_connection_over_an_uplink_that_is_open` and `a_link_that_shares_an_uplink_breaks_with_it`.

**Cost.** Below 128 nodes, each node has a connection to and from every other even if no client uses its relay. The relays' frames mean more than before. An agent does not learn that a caller who shares an uplink has hung up.

**What no store could serve.** If no link to the node is open at all, it is cut off, and one of only three copies is out of reach.

## Two machines that reached only each other displaced healthy members

This is [bug 134](bug-134-two-machines-behind-one-firewall.md), whose guess at `ends_of_links` was wrong.

**Cause.** The logs show that the two were rightly set aside first. But each answered the other's controls, so both blamed the healthy members for taking no new links. Two machines' word makes a member shut, and a shut member gives way even to one that trails.

**Fix.** A node blames others only while the machines that answer it, with its own, are not outnumbered. The relay's knocks and the node's controls were two copies of one idea, both on real sockets. They are now one state machine in the protocol, `node/knocks.rs`, which the simulator runs too.

The simulator at once found two more ways to the same harm, with a firewall before two machines of five:

- In 10 runs of 24, a faulty machine that trailed had old links to all members but one. That looked like one link that is down, whose other end is set aside too. Such a word now waits for the controls, as a client's complaint does.
- In 9 runs of 24, with the firewall the other way round, a healthy node stepped aside. **This is open.** The guess was that its clients' complaint came before the two were found shut, so a complaint now waits 1 s if several machines fail the controls. At least 8 runs of 24 still failed.
  In the two that were traced, the shut machines were rightly set aside, and a healthy one 0.6 s later. The likely cause is that it cannot open its own links to either, and `ends_of_links` has the end that misses more machines give way. To have a shut end give way first has not been tried.

**Tests.** The simulator's `two_machines_that_can_call_only_each_other_displace_nobody` and `a_machine_that_takes_no_new_links_is_set_aside`. `two_machines_that_take_no_new_links_displace_nobody` is expected to fail. The audit's `open-connections-to-each-other` holds, with no change of map, since the new clients share their own relay's uplinks.

**Cost.** A machine that is cut off from two others steps aside up to 1 s later. Its clients have bridges meanwhile. Controls are twice as many, but a knock no longer sets TLS up.
