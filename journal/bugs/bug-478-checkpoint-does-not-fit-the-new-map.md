# Bug 478: a forced restore gave the logs up for a checkpoint that then did not fit

It was a lead in the journal, which a tester of the operator's tools showed on acc21263.

**How it showed.** Five unequal nodes that were 99% full refused their own checkpoint, in about one try of four.

**Cause.** The command and the leader each drew a placement.

**Fix.** The order says what a shard takes. The leader places by that, and gives nothing up unless every replica has room.

**Test.** `no_log_is_given_up_for_a_restore_that_the_new_map_has_no_room_for` in `stories/cluster/redo/giving_up.rs`.
