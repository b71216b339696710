# Bug 116: a salvage said that the cluster was serving, while most updates waited

It was suspected from reading the code, and a script then showed it.

**How it showed.** Six nodes have little room. One crashes, and the spares' logs fill ([bug 69](bug-69-log-fills-in-rebuild.md)). Two more crash, and the three are given up.
The command printed "the cluster is serving again". Of 128 updates that followed, 86 to 115 waited, in four runs of four.

**Cause.** The command asked only whether any node's map had three holders for each shard. A shard is closed all the same while its third holder is a spare that is full. And a node that had yet to hear of the new map would have spoken for the old one.

**Fix.** It goes by the map under which it has just listed the tables, counts closed shards, and gives the reason that a waiting client would.

**Test.** `a_salvage_does_not_say_that_updates_go_on_while_some_shards_have_no_room_for_them` in `cli/tests/failover/salvage.rs`.

**Cost.** The line that says that updates wait has new words. The JSON has the same fields. What is said holds for that map: a log that fills later can still make updates wait.

**Checked by a tester who did not write it.** In six salvages, two of them with closed shards, the message matched what updates then did.

**A second cause.** The list of tables may overtake the first cut of an epoch, so the command also said so while updates waited for a replica to catch up.
It now waits for a cut to close, and says why updates wait if none does in time. The test is `a_salvage_does_not_say_that_updates_go_on_while_a_replica_is_catching_up`.
