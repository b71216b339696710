# Two machines that could open no connection had healthy members set aside

A tester found it. The cure for [a node that takes no new connections](bug-new-node-takes-no-new-connections.md) had brought it about.

**How it showed.** Two machines of five could open no connection. Their old ones worked, and they took new ones. The map changed 26 times in 20 s. In the audit's new scenario
`open-no-connections`, healthy members were set aside 12 times in two such faults of 12 s, and there were 28 maps. Nothing was lost or wrong.

**Cause.** A relay took a knock that failed for the fault of the member that it had called. Two machines had to agree, and two with the same fault agreed about every member.

**Fix.** While a knock goes unanswered, the relay knocks at the other members in turn, as *controls* (`crates/transport/src/relay/knocks.rs`). It blames the member only once controls have been answered
for 0.7 s, and takes the blame back when none has been for 3 s. Its node reports both whom it cannot call and whom it blames. Only blame sets a member aside.
A monitor calls back whoever cannot call it, as before. That is needed where two of three nodes are shut, since the third then has no control.

**Tests.** `a_bridge_blames_an_agent_for_taking_no_new_links_only_while_another_takes_them` in `crates/transport/tests/transport/bridges.rs`, the story
`two_machines_that_can_open_no_link_have_nobody_set_aside_and_are_called_back` in `complaints.rs`, and the audit's scenario.
That also needed [a fix to the clients' complaints](bug-new-first-complaint-names-one.md). With both it had 5 maps, and no healthy member was set aside.
But that was luck: for a tester it failed in four runs of five. What remained was [bug 100](bug-100-complaints-after-a-return.md).

**Cost.** The protocol's version has gone up. A relay that knocks in vain makes four more calls a second. A shut member is found 0.3 s later for each control that goes to another such member first.

**Limits.** Two machines that can call each other, but no third, pass each other's controls. To them it is just as if all the others took no new connections, and they still blame those. In one run of that, two healthy members were set aside once each, and the longest wait was 2 s.

**What was not taken.** A relay could have knocked at every member, and been believed if most answered. In a cluster of 64 that is 4,000 handshakes in the middle of a failover, and it would leave three shut members of five active.
