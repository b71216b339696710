# Bug 78: other clients' long reads used up a pinned snapshot

This is fixed only in part.

**How it showed.** A client pinned a table of 5 MB. Another kept changing and reading all of it, and the snapshot was too old after 9 s, though the history holds 512 MiB.
The review of 25be620 found it.

**Cause.** Every read of over 4 MiB pinned a state of its own. After each pin, every record is saved again, in the one ring, which overwrites its oldest versions.

**Fix.** A read of up to 128 MiB first tries without a pin, and asks for one only if its versions have gone before it is done.

**Test.** The story `a_pinned_snapshot_outlasts_the_long_reads_of_others`.

**Cost.** Under a heavy load, a read of 4 to 128 MiB may be made twice. That was not measured.

## Exports, longer reads and transactions

Those still pinned states of their own in the same ring, and so used up the snapshots of programs that had done nothing to cause it.

**Fix.** The snapshots that programs ask for have a third ring, the *lasting* one, with its own horizon and its own latest pin for each table. A slot of 96 bytes has no bit to spare, so the link into that ring lies behind the table's slots.
The applier writes it before the slot, and a reader fetches it after the slot, in the same request. Each entry of the log names both pins, and is no longer than it was.

**What was not taken.**

- Two rings on one chain. The way to a snapshot's version then leads through an export's, and is lost when that is overwritten.
- Taking an export's pin back when it ends. That saves nothing while the table changes during exports, and a pin that is taken back too soon gives a wrong answer, and not an error.
- Sharing one room between the two rings. Nobody knows whether a snapshot is still wanted, so an export could never take room back from one.

**Tests.** The story `a_snapshot_outlasts_the_pins_of_exports_and_an_export_outlasts_snapshots`, and `a_snapshot_outlasts_any_number_of_exports` in `crates/cli/tests/client`. The simulator takes half of its snapshots in each ring, and the other stories that pin all tables are told once with each. At first they used only the new one, which left that of exports with few tests, as a tester noticed.
The count of slots in `waiting_reads.rs` now leaves out the links.

**Cost.** Where programs take snapshots, a node needs up to `--history` more, and 4 bytes for each slot of the tables that then change. The default `--memory` allows for both, and so is smaller by 512 MiB and a seventeenth of the machine's memory, though still at least three quarters of it.
`--history` may be 112 GiB at most, where it was 128. A read at a snapshot fetches one more word for each record. The protocol has a new version.

## What remains

A snapshot is still used up by later *snapshots* of its tables, and an export that is running by later exports, long reads and transactions.

For snapshots the old promise cannot be kept at all. Take many snapshots of a small table, and change all of it after each. The records changed since any of them, each counted once, are one table,
so each would have to last for ever. But each is another state, and a snapshot is a plain value that may have been sent anywhere, and is never released. So no history of a fixed size holds them.
To keep the oldest instead would only break the same promise for the newest. The same goes for any number of exports that run at once, though there a ring could learn which have ended. That was not built.

`checks/known/snapshot-outlasts-later-ones.py` shows what remains, and is expected to fail.
