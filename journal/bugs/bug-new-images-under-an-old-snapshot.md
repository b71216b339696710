# A pinned snapshot was read wrongly from a member that had begun to take images

A tester found it by reading the fix of [bug 69](bug-69-log-fills-in-rebuild.md), which had caused it. It was a wrong answer.

**How it showed.** A member that was lost had to take over, and took some of a spare's images. Its partners came back before it was level, so it replayed their edits instead. When it later served alone, a read at a pinned snapshot gave zeros.

**Cause.** Images pass over versions. Only the map in which the member took over said so, and the member's own report, which later maps go by, did not.

**Fix.** A replica that takes an image vouches for no earlier state, as one that is copied does not (`node/recovery/replay.rs`).

**Test.** The last story of `condensed_logs.rs`.

**Cost.** Such a read now ends as `SnapshotTooOld`, if no other replica is left.
