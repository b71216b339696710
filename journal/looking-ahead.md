# Taking the arbiter's work out of the cut

**The problem.** Every move of `bounded` passes [the arbiter](bounded.md), on the thread that makes cuts. On 64 machines at `66a5396a`, it took 36 to 44 ms of each cut, in series with the rest.
`bounded` made 1.5 million moves a second, against 2.7 for `moves`, and each change of map threw all the arbiter's values away.

## First step: prepare a petition while its batch is being posted

A post reaches the sequencer a trip or two before its batch is ready. So the petition is parsed then, its counters are looked up, and the values that are lacking are read.
For that, each value got a *cell* that stays where it is when the table grows. To hear a prepared petition takes no search. B4 had to be widened, since a cell that has been found must outlive a sweep for 32 cuts.

A sequencer that keeps its role also keeps its values, if the new epoch begins with its own last cut (B8).

On 64 machines, with overlapping cuts as well, `bounded` then made 2.2 million against 4.4. **The thread still took 0.87 of a core, and a draft 31 ms**, so commits waited for 172 ms.
The likely reason is that looking ahead only moved the work within one thread, and a thread that is behind does it all in the draft. No profile was taken there.

## Second step: make it cheaper, and share it out

`perf` on nine local nodes, with 200,000 communities, gave the search 120 ns a move and the hearing 44. Over half of the search's samples were on the prefetch instruction itself, which waits for the processor to find the page.
A small C program then fetched random bytes in bursts, on the same virtual machine. These are nanoseconds a fetch, from one run beside other work.

| Table | Small pages, bursts of 32 | Of 128 | Huge pages, bursts of 32 | Of 128 |
| --- | --: | --: | --: | --: |
| 8 MiB | 3.8 | 1.9 | 2.3 | 1.7 |
| 64 MiB, about that of 128 million records | 9.1 | 6.0 | 6.6 | 3.5 |
| 512 MiB, about that of 2 billion | 22.4 | 23.3 | 7.9 | 5.2 |

So three things were built.

- **Huge pages.** The table had 385 segments from the start, none of which ever filled a huge page. Now it begins as one, which splits when it has filled its page. The bursts have 128 keys, and each key is hashed once.
- **A search changes nothing**, so the applier's threads share the checking, parsing and searching. It passes over an entry that has not been used since the last sweep, and the sequencer's thread then marks that one. So it needs no atomic operation.
- **The hearing** is unrolled for one bound and two changes.

| Turned down on paper | Why |
| --- | --- |
| A thread of the arbiter's own | The hearing must be in the cut's order, so each draft would wait for that thread. The simulator would no longer run the code that ships. |
| The value in the table's entry, with no cell | The hearing would search again, and that is the part which a cut waits for. |
| Keeping the values that a load sets, so that none need be read | Each of a load's 2 billion counters would then miss the cache in a full table. |

## Numbers

The three were not timed apart. In a local profile with 40,000 communities, the hearing took about 15 ns a move afterwards.

These are three runs each, old and new in turn, on a quiet machine of 32 cores. Rates are in millions a second.

| | Before | After |
| --- | --- | --- |
| Five nodes, `moves` | 3.42, 3.56, 3.57 | 3.56, 3.62, 3.62 |
| Five nodes, `bounded` | 2.35, 2.58, 2.54 | 2.38, 2.43, 2.41 |
| Sixteen nodes, `bounded`, 64 million records | 1.19, 1.29, 1.29 | 1.25, 1.28, 1.27 |

**So one machine shows no gain, and five nodes lost a little.** There the arbiter is a small part of a thread that mostly applies records. What `bounded` costs more is spread widely, and the largest part is the applier's planning, since guarded additions are not summed.
The likely cause of the loss was that a look, which now goes through more at a time, came before the cut was sent or applied. It now comes after those.
## Fewer requests for values

The same thread sends the requests for values, and could send 8,000 a second, which is more than the cuts take. The rarest of a million communities are still being met after ten seconds, so a short run is learning throughout.
The fleet raced the gap that each request adds before the next round, with `--bounded --go-round --records 2000000000 --scale 32 --window 1024`. Each cell has two seeds.

| Gap, µs | The sequencer's messages for values, a second | A commit, ms | M moves/s |
| --: | --- | --- | --- |
| 125 | 6,382, 6,061 | 64, 72 | 4.22, 3.89 |
| 250 | 4,599, 4,560 | 66, 70 | 4.22, 3.92 |
| **500** | 2,825, 2,775 | 63, 67 | 4.42, 3.99 |

The longer wait is hidden behind the posting, and the fleet does not even count the thread's time that is saved.

## The next limit

In the simulated fleet, which charges no processor time, `bounded` makes 5.9 million and `moves` 8.7 (one draw, `--go-round --scale 32 --window 2048`). The sequencer's machine then sends and receives 215 MB/s, against 160.
That scale overstates each petition's heading. But a move's petition does take about 11 bytes, so that link is the next limit.

On 64 real machines at aa2d1790, a commit of `bounded` took 121 ms against 27 for `moves`, in a run that had three very slow machines and two changes of map. One guess has yet to be tested.
A batch waits for the slowest of its values. A round of requests to 64 members puts the next off by 32 ms, and a request that is late is given up, so its values wait for that next round even if its answer comes just afterwards.
A build in which the late answer still counts, and the repetition goes at once, was to be raced in the fleet. Every draw, old and new, was ended after 100 s without a figure, so it was not taken in.
It must not take a late answer for a value that has meanwhile come, been forgotten and been awaited again.
It was later built and raced, and gained nothing. [The wait for values had another cure](stocktaking.md).
