# The bytes and the CPU of a read, and reading some fields

**The problem.** A move put 1,100 bytes between 64 machines, most of them in its seven reads, and the aim was 700. Rounds cost 0.57 µs a move, and the agent's verbs 0.59.
A program that needed one field paid for the whole slot.

The runs used five nodes and two workers on four cores of a crowded machine. CPU for a move varied by 1 µs between runs of one build, so only the bytes are exact.

| Change | What it gave |
| --- | --- |
| A first trip is a [GATHER](one-trip-reads.md) without lock words, links or padding, and with offsets of 32 bits | 1,344 to 1,209 bytes a move. Where frames are packed, 798 to 753, in a run that also asked for the state first. No change in CPU that could be told. |
| The replica on the client's own machine comes before the primary | By arithmetic 3% fewer records cross the network on 64 machines, and half as many on five. It was not measured. |
| Only some fields | One word of a 96-byte record takes 20 bytes there and back, where it took 136. Exporting 4 M of them takes 0.37 s, and whole records 0.76. |

Links can be left out because a second trip starts from the slot again, and the agent follows them. A request for one or two slots is still a plain READ, whose heading is shorter.

**What is left.** A packed record of the benchmark takes 60 bytes, its two stamps 6 and its offset 4. With refused moves that is about 520 bytes a move before any heading, so reads alone cannot bring a move to 700.
On 64 machines cf8b26db still sent 1,050, against 1,060 before. It had also begun to reserve locks beside its reads.

## What gave nothing

| Tried | Result |
| --- | --- |
| A busy client holds its reads for up to 5 ms, for larger rounds | 8.0 µs a move against 7.7 without, in six runs each, and the median read went from 4.5 to 5.2 ms. |
| The agent prefetches a burst ahead, in bursts of 8 or 128, or first lines before second | Its share of the CPU stayed within 0.4 points. About half of it is the wait in the prefetch instruction itself, which points to misses in the TLB. |
| It prefetches one slot at a time, twelve ahead | Prefetching alone took 14% of all CPU, against under 5. |
| One call into the engine for many read sets | Not built. Once the client took its lock and clock only once for a column, the engine's call was 0.1% of the profile. |

**The 4% that calm `moves` lost when any replica became readable.** Profiles of b1e808a7 and 47490b07 put it in the applier's lanes with their history (13.4% of the CPU, then 13.8 and 14.6),
where three replicas now save each version, and in the reader (1.0, then 1.8). There was one usable profile of the older build. A replica cannot know whether it will be read, so the saving stays.

## Some fields

A read may carry a *selection* of one table's words. Each line that has one is fetched with its stamp, and since every change stamps all lines, those that were fetched are checked as a whole slot is.
The buffer holds the selected words side by side, and asking for any other is an error. Zeros in their usual places would have been simpler, and would have passed for values.
Reads share a round only if their selections are equal, which keeps the removal of repeats as it was.

A range of ids is still listed id by id. Its slots are runs in each shard, so its offsets could be left out, which would save 4 bytes of 20 at best. The profile of such an export is flat, and that was not built.
