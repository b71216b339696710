# Shared machines, in the simulator

## The problem

On 64 shared machines `moves` made 1.4 M a second while the machines were two thirds idle, because each operation waits for whichever machine is last.
The simulator had one latency for all and at most 24 members. It could not say what a design would gain, and machines are too scarce to ask at every step.

## How late a machine is

We had 42 s of round trips among 64 such machines, each asking all the others every 18 ms: 5 MB.

| Option | Why or why not |
|---|---|
| Pauses of exponential length, with a share and a mean for each machine | Not tried here. It is compact, but in the recording a machine's bad spells last for many sweeps, and they make the tail. |
| Replay every trip | It gives round trips only, and the store's messages go one way, at other moments. |
| **One series for each machine, added to whatever arrives there** | Chosen. It takes 149 KB. In the recording, trips to a machine and from it have the same distribution, as this would have it. |

The series are the trips of the machine with the least mean, less the tenth percentile of each of its sweeps. Its own series is that percentile less 3 ms.
With 3 ms for the rest of a trip, they give these rounds, as p50 / p99 in ms. The next three machines' series do as well.

| Leaving out the last | 0 | 1 | 2 | 4 | 8 | 16 |
|---|--:|--:|--:|--:|--:|--:|
| Recorded | 28 / 99 | 18 / 51 | 14 / 42 | 11 / 37 | 8 / 34 | 6 / 31 |
| Model | 29 / 102 | 20 / 52 | 16 / 43 | 12 / 36 | 9 / 32 | 7 / 30 |

The fleet takes the least round trip that was measured, 2 ms, and lets each machine's queue add the rest. The costs in that queue are those of `tools/wire-limit`: 20,000 requests a second each way, or 225 MB.
Nothing was fitted to the store's own figures.

## Making it small enough

We did not try the full size, which is half a million visits under way and 49 GB of records. Each simulated move stands for eight instead:
the window and the vertices are an eighth, and bytes and records cost eight times as much. The table is smaller still, with 32 records for each visit under way. The popular half of those are single vertices, and the rare vertices share the rest.
A record of zeros is whole, so nothing is loaded. Agents carry a request out at once. A simulated second then takes about 13 s, with no peak in the profile.

The history's check needs a bit for each update, and so cannot take millions. In the ledger each record counts its changes, which orders its states.
A read must find no fewer than had been acknowledged or read when it began, no more than were sent, and as many as other reads of the same cut.

## What it gives

All are 64 machines with 512 workers and a window of 1,024. The simulated rows are seeds 10 to 13, for 12 s each.

| | M moves/s | Read p50 / p99 ms | Move p50 / p99 ms | Changes of map a minute | Bytes a move |
|---|--:|--:|--:|--:|--:|
| Real, at `b1e808a7` | 1.38 | 37 / 224 | 238 / 1,019 | 11 | 1,100 |
| Real, in a run with two kills | 1.73 | 31 / 132 | 186 / 1,149 | | |
| The first run of the model, at `a26eed27` | 1.30 | 46 / 150 | 248 / 1,055 | 11 | |
| With packed bytes, handshakes and etcd, as it is now | 1.51 | 47 / 130 | 214 / 955 | 5 | 943 |

The first model happened to be nearer, and the second is kept because the transport does pack. With nine changes of map in one and four in the other, their difference may be chance.
Single draws range from 1.16 to 2.12 M.

Our first runs were of 2 s, had no change of map, and made us think that the model lacked something. They were only too short.

## What it misses

- The median read is a quarter too slow, and its p99 is at the good end of the real ones.
- Only what arrives is late. A machine's own timers and threads never are, so a node does not notice that it has stood still.
- Thresholds in bytes or in updates see an eighth of the real load.
- Clients and nodes take no processor time, but for 100 ns a record. A design that trades computing for trips will look better than it is.
- A move has no receipt, as the benchmark's has.

## Stalls in scripts

A script's pause is an illness: it counts among the two failures, and three at once excuse every wait. So a stall is a state of its own, which the checks take for health.
In the new range of seeds every node stalls for 5 to 200 ms at a time, the worst for up to a third of the time, and half of the faults are crashes in the middle of others' stalls.
4,600 seeds, with 7,400 crashes beside a stall, broke no promise. The longest wait was 2.9 s. No member lagged by more than one cut in them, since every cut still waited for all.
