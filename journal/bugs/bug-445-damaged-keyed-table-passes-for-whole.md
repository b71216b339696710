# A damaged keyed table came back as though whole, and could not be mended

Found by a tester of the clients, and by one who did a lab's daily work.

**How it showed.** After a salvage, `table lost` listed nothing, the report said "0 records are lost", and `export --surviving` was refused. After a checkpoint and a restore the table opened, with keys missing and then doubled.

**Cause.** The commands looked at the head, which has one record and is seldom damaged. A checkpoint renamed only the damaged parts, and those were found by the ends of their names.

**Fix.** A checkpoint renames all four tables. A keyed table with any such name among its four is neither opened nor renamed, which covers the checkpoints of acc21263 too. So is one whose head has come back as zeros.
`table lost`, `table describe`, the report and `export --surviving` go by the keys and the records, and need neither the head nor the index.

**The same mistake elsewhere.** A run's table `job-RUN/run` has another owner than its group, so it kept its name, and `discard` claimed success. `go_together` now counts them as one.

**Test.** `crates/cli/tests/keyed/damage.rs`, with and without the head, for a run, and on a checkpoint that acc21263 wrote.
The script `restored-keyed-table-hides-its-losses.py` gives up unless the report says "0 records", which was part of the bug, so it was run as a copy without that line.

**Cost.** `export --surviving` reads the keys twice, since a file's header needs their number.
