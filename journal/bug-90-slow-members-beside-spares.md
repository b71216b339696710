# Bug 90, still open: with most machines far away, updates wait for over 5 s

The check against the promises found it. Nothing is lost or wrong.

**How it shows.** Three machines of five are 180 ms away. Two step aside, and the third has to stay. The longest wait was over 5 s in five runs of six, and 8.2 s at most. At 25be620 it was 2.9 s, in one run.

**Likely cause.** It came mostly with the fix of [bug 17](bug-17-whole-records-on-spares.md), before which one run of three took that long. While a shard has a spare, each cut takes up to two more round trips, and here all of them cross the slow member.
A contended update needs several cuts. That fix stays, since the old bug lost data.

**What the writers' batches show.** At 180 ms a cut takes 0.72 s, which is four round trips, and a batch takes 1.2 to 2.2 s. Two things then add up.

- Cuts of over 200 ms shrink each writer's share to a sixteenth ([bug 70](bug-70-overload-feeds-on-itself.md)), though it is distance that makes them long. A loader's window stayed at 1.1 MiB, and 2,000 updates queued behind it.
- An update that misses a lock waits for its own batch, then for the holder's, and then for the combiner's. That is six cuts or more.

**What was tried.** Neither change was kept.

| Change | Longest waits, in seconds |
|---|---|
| None | 4.3, 4.8, 6.0 |
| A long cut shrinks the shares only if it had over 1 MiB for each member. | 4.2, 5.5, 6.1, 6.5, 6.9 |
| After a slow trip, an update goes to the combiner at its first miss, however large its batch. | 7.3 |
| Both | 4.7, 4.7, 6.7, 8.0 |

With both, the run that was traced had no queue in the client, and a forwarded update still took 4.4 s. So the cuts themselves must be shorter. A spare could fetch a record as soon as a batch for it is in its inbox,
since one of which it has no image cannot change without its word. That would save one round trip of the four, and has not been tried.

**Test.** The audit's `slow-three` is expected to fail.
