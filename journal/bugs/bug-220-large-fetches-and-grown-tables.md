# Bug 220: large fetches took over 5 s, and grown tables were rebuilt slowly

Both were known issues: [the fetches](bug-large-fetches.md) from a run on 132 nodes, and [the rebuild](bug-new-slow-rebuild.md) from the simulator.

## Fetches

**Cause.** Each of 8,319 writers had a fixed 4 KiB of the metadata for its rulings, which is 400 values for each commit.

**Fix.** A ruling may take 4 KiB, and a writer may have sixteen. The sequencer rations them: each writer is sure of 4 KiB, and all share
2 MiB more. A ready line says which rulings have been taken, and an event lets those go. Without that, a writer that had finished would
keep its share, and one that waited for room could never make any. A share that each writer works out from the number of writers was
not taken: one fetching client among 512 would get 800 values, and shares that are out of date add up to far more than the room.

**Tests.** `a_large_call_that_fetches_many_counters_ends_within_a_failover` is now an ordinary story, unchanged. The one beside it uses
the shared room up.

**Cost.** The protocol has a new event, and the ready line a new byte. The metadata can be under 3 MiB larger.

## Rebuilds

**Cause.** A copy's READ ended at the end of each extent and of each table, so a table that had doubled seven times took eight trips for
each shard. And where trips are long, a READ was to grow to four times its bytes, but its limit in slots stayed as it was.

**Fix.** One request takes the next slots from as many extents and tables as fit, and both limits grow.

| Seeds of 40 that fail | The script | The same with 1,000 records in a step, not 1 |
|---|--:|--:|
| Before | 23 | 15 |
| With READs across extents | 22 | 0 |
| And with both limits growing | 0 | not run |

**Tests.** The script is now an ordinary test of the simulator, unchanged. The story is
`a_copy_takes_no_trip_for_each_small_table_or_each_time_that_one_has_grown`. The stories that stop a copy half way now limit its bytes,
so that their READs still have at most eight slots.
