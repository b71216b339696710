# Bug 69, still open: after one crash, a full log makes updates wait for over 5 s

**How it shows.** One node crashes under a steady load. If the log fills before the rebuild is over, updates wait until another shard has been copied, which was 7 to 15 s in a scale model.
The review of 25be620 found it.

**Cause.** The log of every under-replicated shard is kept from the crash on, though a node copies one shard at a time. Since [bug 17](bug-17-whole-records-on-spares.md), a spare's images take from the same budget.

**Why the obvious fix was not made.** It is to keep no log for a shard whose copy has yet to begin. But a member that is `lost` may only be cut off, and its records with that log are then the shard's third copy.
Without the log, two crashes would lose records that a living machine still has. Nor can the images go, since they are the third copy of the updates. Either would cure a wait by risking data.

**A design that would be sound.** It has not been tried.

1. A spare's images are a compacted log: a replica at any cut of the spare's time can take the images that are newer, as it takes copied slots (C6), and replay from there. It then vouches for no older snapshot (C7).
   So `Survey::has_log_for` could go through a spare's stretch whose chunks have been dropped, and the chunks kept only for a `lost` member could go. That alone bounds the log by the number of records that change.
2. A spare that is also the shard's new replica has memory set aside for the whole shard, and is the usual case after a crash. If it kept its images there, they would cost the budget nothing.
   The copy would have to pass over those slots.

Until then, give `--log` room for about 250 bytes for each record of 96 bytes that changes in a node's share of the short shards during a rebuild, besides the edits.
