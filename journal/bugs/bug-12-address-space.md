# Bug 12: under `ulimit -v`, creating a table ended every node

**How it showed.** A table's share fitted every node's `--memory`, so it was admitted. Each node then failed to reserve addresses for the whole table
while it applied the cut, and ended. All other tables were lost. The review of 25be620 found it.

**Cause.** Admission looked only at the share.

**Fix.** Before new tables go in a cut, the sequencer asks every active member to try a reservation of their size, plus its log and 1 GiB
(`crates/protocol/src/node/sequencer/address_space.rs`). If one cannot, the order is refused with an error that names the node and what is short. Trying
is better than stating a limit at the start: it also sees a limit that was lowered later, and a kernel that does not overcommit. The question is
left out while the tables together stay within the same multiple of 16 MiB. A forced restore needs addresses for the old tables and the new at once. The sizing guide now says what a node reserves.

A member that trails or joins later is not asked. If its limit is lower than the others', it ends alone, and says why.

**Test.** `a_table_is_refused_if_members_other_than_the_sequencer_have_no_addresses_for_it` in `crates/cli/tests/memory.rs`. A kernel that does not overcommit was not tried.

**Cost.** One round trip more to create a table that is not small, and a new version of the protocol.
