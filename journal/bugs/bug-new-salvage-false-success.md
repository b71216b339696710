# A salvage that had done nothing reported success

A tester saw it in the code, and the test reproduced it.

**How it showed.** After a takeover, the old witnesses were paused, and an operator gave them up. A new node joined while the command waited for their responses. The command succeeded, though the two were still listed and updates still waited.

**Cause.** An order to salvage holds only under the map that the command has read, so any other change voids it. The command took any later map for its own.

**Fix.** It succeeds only if the later map lacks all who were to be given up, or has a new loss. Otherwise it fails, and says that the map has changed (`judge` in `crates/admin/src/salvage.rs`).

**Test.** `a_salvage_does_not_take_a_map_that_another_change_has_opened_for_its_own` in `crates/cli/tests/failover/survivors.rs`.

**Cost.** If a salvage loses nothing, and a node that it gave up joins again before the command looks, the command asks the operator to check although it has worked.
