# Bug 46 again: a second try never served if every founder had enrolled in the first

Found by a tester of the operator's tools.

**How it showed.** The nodes' port was closed in the firewall. All five enrolled and drew a first map, under which nothing served. After the operator had opened the port and restarted them, they waited for ever for the processes of the first try.

**Cause.** Only a live member could know that a map had held nothing, and none was left. To the new processes the store looked as it does after a power cut.

**Fix.** The store says it. A first map is recorded as unused. When a cut has closed, the sequencer swaps that mark away, and it answers no client until it has seen that done, or has a table. Any node that finds all holders
of a shard gone may clear a map that is still marked. Both are swaps of the same value, so only one succeeds, and a cluster that has answered a client on three machines, or had a table, never begins again by this rule.
To remove the mark only with the first table was rejected, since creating that would need the store at any later time.

**Test.** The last two in `crates/protocol/tests/stories/cluster/stillborn.rs`. Two stories in `crates/protocol/tests/stories/node.rs` now give their sequencer the store's value, as every real one has.

**Cost.** The store's value has a new field, so the protocol has a new version. A new cluster serves one swap later, and waits if the store fails just then.

**A kept script has a new first step.** The start takes 25 ms longer in `2100330472.ron`, so the other end of its broken link proposed first, the slow node never became the sequencer, and a change of map that the script awaits did not come.
No promise was broken. The script now first waits for the rest of one probe interval, and the same nodes propose the same epochs as before. Its faults, seed and limits are unchanged.

**Another tester found a third form.** The first try advertised addresses that had no route. Those were silent, and not ended, so the corrected nodes waited for ever. A node that is not in an unused map now also clears it
when a shard's holders have been silent for 5 s. A founder does not, since it would only draw the same map again. The story is `the_nodes_begin_again_if_the_founders_of_a_cluster_that_never_served_are_out_of_reach`.
