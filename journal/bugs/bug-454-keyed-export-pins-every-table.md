# A keyed export pinned every table, and used up other programs' snapshots

Found by a tester of the clients, and by one who did a lab's daily work.

**How it showed.** 27 exports of an empty keyed table ended the only snapshot of another table. A load of an unrelated table could end a keyed export.

**Cause.** It needs one state of three tables, and a pin covered one table or all. So it took a program's lasting snapshot of all.

**Fix.** `Pin::Run` covers a run of ids, in the ring that other exports use. A keyed table's are consecutive, since they are created in one cut. If acc21263 created another table between them, that is pinned too.

**Test.** `an_export_and_other_tables_use_up_no_room_of_each_other` in `crates/cli/tests/keyed/wholeness.rs`.

**Cost.** A new kind of pin on the wire.
