# Bug 100: two machines that could open no connection still had healthy members set aside

A tester found it, in trying to break the fixes to [the relays' knocks](bug-new-machines-open-no-connections.md) and to [a client's first complaint](bug-new-first-complaint-names-one.md). Those made it rarer, and did not end it.

**How it showed.** Two machines of five can open no connection, while their open ones work, and a client starts on each. In four runs of five of the audit's `open-no-connections`, a healthy member was set aside, and once two at a time.
With the fault held for 20 s it happened in three runs of five, with 9 to 13 maps, and with 95% of the calls failing in three of four. Without the fault the map did not change.
No answer was wrong, and no healthy member was replaced. The clients on healthy machines waited for 2.2 s at most.

**Cause.** A client on such a machine reaches the members to which it had links already, and those that call its node back. It misses the others, which may be only one. Its node passed that complaint on,
it looked like a single link that is down, and the healthy end gave way. The logs show that this needs no return: a machine that had never stepped aside named one member alone, too.

**Fix.** A node whose clients complain of only some members first calls the others, as *controls* (`crates/transport/src/controls.rs`). Once one answers, it passes the complaint on as before.
If four in a row go unanswered, which takes a second, it names all the active members, and so is the one to step aside (`FailureDetector::unreachable`). A complaint that names them all is passed on at once.
What a node misses with its own probes is not held back either, so no crash or pause is found any later.

**Tests.** The story `a_machine_that_can_open_no_link_steps_aside_itself_though_its_client_misses_only_one_member` in `complaints.rs`, and
`controls_find_that_links_can_be_opened_for_as_long_as_any_member_takes_one` in `crates/transport/tests/transport/bridges.rs`. The audit's scenario held in five runs of five, after it had been broken in two of three.
The simulator's nodes make no controls, and are taken to be able to open links. So for them the rule is as it was, and the simulator does not test this fix.

**Cost.** A complaint of a link that is down reaches the monitors a handshake later, which takes a tick or two of 25 ms, and 250 ms more for each control that goes to a member which does not answer. While complaints last, the node makes one call a second, or four if they fail.
The faulty machine still comes back, since its old links work, and steps aside again if its clients still complain.

**Limits.** A machine on which only some calls fail passes its controls now and then, and is then believed.

**What was not taken.** The relay's knocks could have told the node the same. But they begin only when a client asks its own node for a bridge, which it does last, well after its first complaint.

**Checked by a tester who did not write it.** Six runs with TLS, resets, or a crash or a pause beside the fault set no healthy member aside. Two machines that can still call each other do, which is [bug 134](bug-134-two-machines-behind-one-firewall.md).
