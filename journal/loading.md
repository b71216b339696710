# Loading a large table, and the writers' shares

## The problem

Two billion records took 322 s to load on 64 machines, where their links allow about 40. The cores were idle for half of that time, and the map changed 24 times.
On one machine a record costs about 1 CPU-µs in all, so the processor is not the limit.

**None of the changes here has been measured by itself.** They answer waits that only many slow machines cause, and they rest on arithmetic.
With all of them and the rest of the new engine, the slowest part loaded its share of 128 million records in 12.5 to 15.8 s in three runs on a bad draw, and in 6.0 to 10.1 s in four on a better one.
That is 8 to 21 million records a second, where it had been 6.2. The limit is 50 million.

## What was changed

| Change | Why |
| --- | --- |
| The benchmark loads 131,072 records in a call, and not 16,384. | A call ends with nothing in flight. It had twelve updates, of which nine were in flight, so it took two commits for what needs one and a third. |
| A load has from 8 updates to 2 MiB in flight. It adds one after each that took under 400 ms, and takes one away after any other. | A fixed 2 MiB had [made the slowest machine late](two-billion.md). All that is in flight ends up queued before that machine, and with 512 loaders each MiB is 24 MB there. So the wait is the right measure. |
| A load's late posts are not copied to partners, unless a link breaks. | They are late because the links are full, and copies of four members' posts add a third to the bytes. A batch that goes round a slow member also hides it from its writer, until it lags by a second and is set aside. |

A batch counts as part of a load if its updates have 128 KiB of load each. The price is that such a batch waits for a member that stands still, for up to the second after which that is set aside.

Two more things were left alone. A load takes locks on its records, which costs a trip and about a tenth of its bytes, but without them it could land between another update's test and its change.
And every part loads an equal share, though the slowest machines then finish 70 s after the median. Each machine must also take in three times its share, whoever sends that.

## The shares

The cluster takes 96 MiB of load for each member at a time, and each writer may have its *share* of that under way. The first run with stewards made 1.92 million moves a second where it had made 4.40 without,
and a move waited 326 ms in the queue. A steward had the share of one writer among 576, though the 512 workers that had entrusted their updates to it used none.

- The shares now go by the writers that have lately been busy. An eighth of all always count, which bounds what they send if all wake at once.
- A batch that had closed counted with its whole load until it settled. It now counts with the bytes of its posts, which is all that it still takes.
- *Lately* was at first 256 to 512 cuts, or about 10 s. The loaders of a table then kept the shares small for the first 10 s of the moves. It is now 32 to 64.
