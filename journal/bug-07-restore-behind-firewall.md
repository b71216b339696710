# Bug 7: a plain restore behind a firewall gave up a healthy cluster

Found by the review of 25be620.

**How it showed.** The command ran on a machine whose connections to the nodes were rejected. It cleared the map, and the nodes dropped everything when they next read it.

**Cause.** "Connection refused", as seen from one machine, was taken for proof that a process had ended.

**Fix.** A refusal counts only if at least three nodes answer, and each of them says that it is refused at that address too. Nodes report that in their status.

**Test.** `a_cluster_is_not_taken_for_ended_because_it_refuses_the_machine_of_the_command` in `crates/cli/tests/checkpoints/giving_up.rs`.

**Cost.** If nodes come back at other addresses, a restore takes about a second longer, until they have probed the old ones. One that nobody answers gives up after 30 s. A status has a new field.

**A tester found a sibling.** With `--force`, a command that missed the sequencer cleared the map of a healthy cluster. Healthy nodes never read the store, so none began again, and no new client could connect.
The command now asks the active members first, and refuses if one knows of nothing that holds the cluster up. The test is `a_forced_restore_that_misses_the_sequencer_leaves_the_cluster_its_map`.

**A tester showed that three new nodes were enough to lose everything.** A firewall that rejected them and the command alike passed for the end of every member. Unless some node answers at a
member's address, a restore now clears the map only once it has found a whole checkpoint, which strangers do not have. My first fix left `--force` out of that, as another tester showed. The test is `a_cluster_is_not_taken_for_ended_because_it_refuses_three_strangers`.
If there is no checkpoint, the command now takes 30 s to say so, since nodes may still be starting, and leaves the map.

**Still open.** If those strangers can also read a checkpoint, as on a shared disk, the healthy cluster's map is still cleared. `checks/known/restore-behind-a-firewall.py` shows it. Only the configuration store
passes such a firewall, so the members would have to read it while all is well, and answer a roll call there. That has not been tried yet.
