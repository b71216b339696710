# A read's second trip

**The problem.** On 64 machines a read took 35 ms: 30 for its first trip, and 6 on average for later ones. A third of reads met a record that was newer than their round's state, and each version on the way back cost a trip.
Every read also waited for the slowest machine that any read of its round needed. The aim was that no read should make a second trip. **That was met for snapshots, and missed for the latest state**,
where one way of doing it was built and was slower.

Unless they say otherwise, figures are from `farline-measure moves --draws 2`, in ms. Two draws tell waits apart, but not rates within about 4%.

## The verb

GATHER is a READ that follows a pointer while a word exceeds a bound, and returns chosen words of the block at which it stops. It knows nothing of records.

| Question | Chosen | Why |
| --- | --- | --- |
| All the versions on the way, or the last | The last | The response keeps a length that the sender knows. By arithmetic, all versions since the last cut that a client knows would add 60% to its bytes. |
| Which stamp is tested | The one in the line of the links | With line 0 new and line 1 old, the old link would pass over the wanted version, and the result would have stamps that agree. A story shows that. |
| Whether what is returned is what was tested | No: the block is READ afresh, in the usual disorder | The client checks the stamps anyway. |
| The horizon | READ behind a fence, and heeded only if a link was followed | Otherwise an old snapshot could not read records that have not changed. So the response counts its hops. |

That fence at first ended the agent's longest gaps, since a request was parked only at its end. It is now parked before a fence that follows a GATHER too.

## What bound to send

A snapshot's state is known. The latest is not, when its round leaves.

| Option | queue + first trip + later trips | read p50 / p99 | M moves/s |
| --- | --- | --- | --: |
| As before, but one more trip takes up to 16 links | 0.1 + 28.3 + 7.5 | 33.2 / 79 | 2.56 |
| Ask the sequencer first, and send its `closed` | 0.4 + 40.8 + 1.6 | 41.4 / 88 | 2.54 |
| **Reads leave their round when they are ready** | 0.1 + 24.9 + 6.1 | 27.5 / 69 | 2.61 |
| that, and ask first | 0.4 + 38.2 + 1.2 | 37.5 / 86 | 2.44 |
| that, and a read may take a later closed cut that all its own replicas have applied | 0.1 + 24.8 + 5.7 | 27.2 / 69 | 2.60 |

Asking first does end second trips, those for lagging replicas too. The question was guessed at 4 ms, and takes 13, though it is marked as pressing. It was then kept for clients most of whose reads need a second trip,
until it had lost with reads of 32 records (36 against 30) and tied with 400 (38 against 38). On 16 real nodes with hiccups it was no quicker either. Commit eb80636d has it, and f85c2453 takes it out.

A later cut helps little, because the cut that a record is too new by has usually been applied nearly everywhere, and has yet to close. Taking it regardless gave 22 ms against 26 on one draw, and on the other a stale read, as it must.
Two options were not built. One waits for that cut to close, so a reader would wait for writers. The other sends the `applied` of the client's own node, and has the sequencer prove afterwards that the next cut did not close without that node.

With steady witnesses, reserved locks and the simulator's corrected cost of headers, the same two draws gave:

| | queue + first trip + later trips | read p50 / p99 | M moves/s |
| --- | --- | --- | --: |
| Reads wait for their round's first trip | 3.5 + 27.6 + 10.3 | 37.1 / 93 | 3.19 |
| **They leave when ready** | 2.6 + 25.0 + 8.0 | 31.3 / 82 | 3.05 |
| that, and ask first | 7.0 + 35.5 + 1.0 | 41.4 / 91 | 3.04 |
| that, and a later closed cut | 2.6 + 24.8 + 7.5 | 30.7 / 83 | 3.09 |
| **that, and second requests leave without waiting for the last members** | 2.6 + 25.4 + 4.9 | 31.3 / 77 | 3.09 |

**What it costs.** Reads are quicker, and moves are not. Four draws at cf8b26db, with early leaving and its early second requests and without:

| | read p50 / p99 | move p50 / p99 | M moves/s | bytes a move |
| --- | --- | --- | --: | --: |
| with | 28.2 / 70 | 82 / 259 | 3.91 | 561 |
| without | 33.9 / 87 | 77 / 206 | 3.88 | 553 |

The window is fixed, so what a read saves, its move mostly waits in the writer. Updates that come in smaller bunches probably make more batches, but that was not traced.

**Real processes.** Sixteen nodes that kept being stopped, on four cores of a crowded machine, gave a median read of 7.4 ms at b1e808a7, 3.6 at 47490b07 and 2.7 at badb8023, which has other changes too. That is one run each,
and earlier runs of one build differed by a factor of two. On 64 machines cf8b26db had reads of 34 / 104 ms at 3.3 M moves a second, where 47490b07 had 35 / 112 at 1.6 M on another draw.

Reads leave once the witnesses and three quarters of the requests have answered, since before that few sets of seven are complete. Their records are copied, and the round keeps its buffer.
The bound on the state is by then a closed cut that will do, even if later answers lower it for the rest.

## The wait before the first trip

On 64 machines a read spent 5 to 6 ms in its queue, because only two short rounds could be on their first trips. Four simulated draws of one second gave:

| | queue | read p50 / p99 | M moves/s | bytes a move |
| --- | --: | --- | --: | --: |
| two, at least 11 ms apart | 3.9 | 31.2 / 73 | 3.90 | 550 |
| two, 6 ms apart | 2.6 | 28.6 / 71 | 3.94 | 558 |
| four, and 16 rounds of any kind | 0.8 | 26.8 / 67 | 4.04 | 552 |
