# Bug 461: waiting clients flooded the agents, and refusals passed for damage

Found in runs on 64 machines, and traced by a tester on one.

**How it showed.** While a rack was cut off, each machine opened 1,600 connections a second, and service came back over 5 s after the rack did. The nodes logged thousands of damaged records.

**Cause.** Every waiting client's ferry called every agent twice a second. Agents then had too many handshakes, dropped the nodes' with the clients', and said so in the clear to callers that had begun TLS.

**Fix.** One client of a machine makes offers, with at most 50 calls a second. Among over 20 agents it calls each more seldom, and its offers last longer to match.
A full agent turns a client away before a node, logs why, and sends nothing in the clear after its challenge. The claim to be a node is not yet proved then, so it spares only half of the places.

| 24 machines with 4 clients each, on six full cores | Soundings and other links | Offers | All connections | The last client went on after |
|---|--:|--:|--:|--:|
| Before, in three runs | 44 to 64 | 30 to 52 | 160 to 190 | 3.9 to 6.4 s |
| After, in one | 14 | 17 | 125 | 2.5 s |

The counts are for one machine and second. On 36 machines the cores were so full that few soundings ended, and the runs showed no clear gain: 97 to 113 before, and 105 after.

**Test.** `the_calls_of_a_machines_ferries_grow_neither_with_their_number_nor_with_the_agents`, and `a_full_agent_turns_a_client_away_before_a_node_and_says_nothing_in_the_clear_after_its_challenge`.
A knock now counts its frames, so that a refusal without TLS is no damage either. That has no test.

**Cost.** By the budget, a ferry's first offers take about 1.3 s on 64 machines, and 9 s on 256. A client takes over from another on its machine up to 0.4 s later.

**The second fix.** Calls to members that did not answer were still paced for each member, and every client that was stuck went round them all.
Now [all those calls come out of one budget](../one-budget-for-waiting.md), one client goes round for its machine, and a client beside a live node of a large cluster is a ferry only if it reaches every member.
Once the first tries are over, each of 24 machines opens 30 to 40 connections a second in place of 122, and each of 36 opens 25 to 40 in place of 100.
Service came back no sooner for that alone. [Bug 516](bug-516-a-rack-comes-back-in-pieces.md) has the reasons.

**On 64 machines of 8 cores,** with the defaults and 6.4 million visits a second offered, 16 were cut off for 12 s. After the first 3 s, one of the others opened about 20 connections a second, and one in the rack about 90.
The rack's workers went on 0.6 to 1.6 s after the healing. The longest wait elsewhere was 2.4 s, and so it was when the sequencer's machine and etcd's leader were lost later.
But no shard had all its copies in that rack, so the others did not have to wait. That is one run, and its waits come from samples of each worker, 0.3 s apart.
In the half second after the healing, that machine of the rack opened 765 connections, since its workers had left their node ([bug 462](bug-462-a-slow-machine-holds-writers-up.md)).
The tester's case on 24 machines ended with 48 a second, and the last worker went on after 3.7 s. One run before the fix had 122 and 19.8 s.

**Its tests.** `the_calls_to_a_lost_rack_do_not_grow_with_it_and_all_are_served_when_it_is_back` counted 8,495 calls without the budget, and allows 1,428.
`one_client_goes_round_a_large_cluster_for_its_machine` and `beside_a_bridge_it_makes_offers_only_if_it_reaches_every_agent` fail without their rules too.

**What a tester then broke.** All three came from the second fix.

| How it showed | Cause | Fix | Now |
| --- | --- | --- | --- |
| After an outage, a client that reached one node of 17 waited for up to 19 s. | A search tried all its bridges before it tried one again, and the budget made that round long. | A neighbour that answers again, or has just served as a bridge, has another turn in every search, before those that are doubted. `a_neighbour_that_answers_again_is_the_next_bridge_though_it_has_had_its_turn` tests that. | 1.6 to 3.1 s in eight tries |
| Two halves of 18 nodes waited for good, though a client reached both. Its node took no calls. | At first no client beside a live node was a ferry. | It is one if it reaches every member. | 3.1 s twice, and 7.2 s beside another test. The release took 2.3 s. |
| A worker that had run out of descriptors kept its machine's others waiting for 6 to 12 s. | It held the one seat for going round. | The others each still ask one member. | 2.5 to 2.9 s |

If that node did take calls, the same split cost 3.5 to 5.5 s, where the release took 1.8 to 3.0. With the ferry back it took 2.2 and 3.8 s, on full cores.
To make a node's own trials free again among up to 32 members gave 2.6 and 5.1 s, and after a rack 56 connections a second and 7.4 s, so that was not kept. The split may still be slower than in the release.
