# Bug 154: some commands reported wrongly in corner cases

A model that tested 1839ed06 collected these from the journal.

**A `drain` that was suspended across a salvage** ended with status 0 if the shards had their replicas again when it woke. It judged only by the shards that were short. It now also compares each table's count of lost records with that at its start, which costs two more surveys. `nor_if_it_sleeps_until_the_shards_have_their_replicas_again` in `crates/cli/tests/checkpoints/draining.rs` shows it.

No fix was tried for [a restore on a third of a core](bug-126-starved-restore.md), or for a client that names a copy of a local cluster's directory.
