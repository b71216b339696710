# Bug 7: a plain restore behind a firewall gave up a healthy cluster

Found by the review of 25be620.

**How it showed.** The command ran on a machine whose connections to the nodes were rejected. It cleared the map, and the nodes dropped everything when they next read it.

**Cause.** "Connection refused", as seen from one machine, was taken for proof that a process had ended.

**Fix.** A refusal counts only if at least three nodes answer, and each of them says that it is refused at that address too. Nodes report that in their status.
A firewall that rejects the command and every new node alike, while old members live behind it, still cannot be told from their end.

**Test.** `a_cluster_is_not_taken_for_ended_because_it_refuses_the_machine_of_the_command` in `crates/cli/tests/checkpoints/giving_up.rs`.

**Cost.** If nodes come back at other addresses, a restore takes about a second longer, until they have probed the old ones. One that nobody answers gives up after 30 s. A status has a new field.

**A tester found a sibling.** With `--force`, a command that missed the sequencer cleared the map of a healthy cluster. Healthy nodes never read the store, so none began again, and no new client could connect.
The command now asks the active members first, and refuses if one knows of nothing that holds the cluster up. The test is `a_forced_restore_that_misses_the_sequencer_leaves_the_cluster_its_map`.
