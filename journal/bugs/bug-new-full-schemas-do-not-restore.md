# Schemas within 1% of the limit were checkpointed, and could not be restored

Found by a tester of the operator's tools. It is a sibling of [the bug with large schemas](bug-new-large-schemas-do-not-restore.md).

**How it showed.** Tables were created until one was refused, and a checkpoint was confirmed. After a power cut every restore failed with "the schemas of all tables together may take 4 MiB".

**Cause.** The limit was measured on the tables' entries in the metadata. A restore gives the tables passing names, which are about 35 bytes longer. It also gives them other ids and cuts,
whose encodings may be longer too, so the real names alone would not have been enough.

**Fix.** The limits on the number of tables and on their schemas count only the specifications, which are exactly what a checkpoint holds (`tables::check_limits`). They take less than the entries did,
so the checkpoints of earlier builds pass too. The room in a frame for the rest of each entry is asserted at compile time.

**Test.** `tables_that_reach_the_limits_to_the_byte_can_be_restored` in `crates/protocol/src/node/sequencer/tables.rs`.

**Cost.** None.

**Other limits.** These were read, and not tried. A restore may still be refused for memory, addresses or table ids, which a new or larger cluster has. A node's list had [a limit of its own](bug-new-many-checkpoints-do-not-list.md).
