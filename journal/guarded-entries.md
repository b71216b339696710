# Guarded entries

On 64 machines a move waits about 27 ms for its lock, and only then is posted. If its entries were applied unless its cut named it, the post could travel with the lock,
with no hint from the caller. [Bounded counters](bounded.md) use such entries. **Locks do not, and that has not been raced.** With locks reserved beside the read, a move on 64 simulated machines waits 8 ms of its 85 for them, which bounds the gain.

[`model/guarded`](../model/guarded/README.md) checks five rules, with nine mutants. Commit `275a7825` has a writer, a sequencer and an applier for updates that the writer names. The simulator's first 200 seeds pass with it. No other test has been run.

## What writing them showed

- An update that its writer names must free no lock, since the applier ignores a lock's serial. One that the sequencer refuses must free its locks. So there are two kinds of name.
- The names cannot be events, since the configuration store may leave a cut's events out.
- A ready line may come by a detour, and overwrite later names with earlier ones. So every batch has names, under a checksum.
- Guarded additions cannot be summed, and each entry grows by one or two bytes.
- By arithmetic, 6 million moves a second, of which 5% fail, put 45,000 names in a tail of 150 ms. D1's bound has room for about half. So that commit guards only first tries, which may not be enough.
- A batch could also go on without a slow holder. But one member of 64 holds a part of 13% of the moves, which are too many to name. The cut could name the member instead, if each entry listed its update's shards. That is not built.
