# Bug 227: a snapshot showed a table half restored

A model that checked recorded loads on 1839ed06 found it. It takes no fault, and is [bug 27](bug-27-table-newer-than-snapshot.md) in two more forms.

**How it showed.** A worker took snapshots during a restore, and read the restored table at them afterwards. It got a mix of the records and zeros, with no error.

**Cause.** `restore --table` ended with a plain rename, which leaves a table's age alone. And after a whole restore, a client that had last heard of the tables in the middle of it still went by the age that they had then.

**Fix.** The restore of one table ends with an event that sets the age, by the same code as a whole restore. Before a read at a snapshot, a client that knows the table only as unfinished asks for the tables again.

**What was rejected.** To give an unfinished table no age at all would have needed no question. But such a client would then find every snapshot too old, and nobody could export what an interrupted restore has left.

**Test.** The two in `crates/cli/tests/checkpoints/restored_snapshots.rs`, which failed without the fix.

**Cost.** A read at a snapshot looks at its table's name. Other reads are as before.
