# Bug 78: other clients' long reads used up a pinned snapshot

This is fixed only in part.

**How it showed.** A client pinned a table of 5 MB. Another kept changing and reading all of it, and the snapshot was too old after 9 s, though the history holds 512 MiB.
The review of 25be620 found it.

**Cause.** Every read of over 4 MiB pinned a state of its own. After each pin, every record is saved again, in the one ring, which overwrites its oldest versions.

**Fix.** A read of up to 128 MiB first tries without a pin, and asks for one only if its versions have gone before it is done.

**What remains.** A snapshot is still used up by later pins of its tables: other snapshots, exports, longer reads, and reads and transactions that had to try again. The documents now say so.
A slot has one link for all pinned states, so an early snapshot is reached only through the versions of the later ones. To change that needs a link for each, or a ring that knows
which snapshots are still wanted, and a snapshot holds nothing by design. Neither was tried.

For later *snapshots* the old promise cannot be kept at all. Take many snapshots of a small table, and change all of it after each. The records changed since any of them, each counted once, are one table,
so each would have to last for ever. But each is another state, and none is ever released, so no history of a fixed size holds them. A third ring could still keep the pins that exports, long reads and transactions take by themselves apart.

**Tests.** The story `a_pinned_snapshot_outlasts_the_long_reads_of_others`. `checks/known/snapshot-outlasts-later-ones.py` shows what remains, and is expected to fail.

**Cost.** Under a heavy load, a read of 4 to 128 MiB may be made twice. That was not measured.
