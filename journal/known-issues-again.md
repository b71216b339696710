# The known issues, measured again

The question was which of them the lagging members and the other changes of 0.2.0 had cured. The runs are of 6e24f6d9, on four cores of a busy host. Figures in brackets are from one run of a7a3bf1d.

| Issue | Test | Result |
|---|---|---|
| [Bug 67](bugs/bug-67-long-replay.md) | `long-replay.py --still-slow --at-once --update` | 11.9 and 8.7 s. It had been 11 to 15 s, and once 26 s. |
| | `slow-for-long-kill-two` | It held, with 2.5 and 3.6 s (4.7). |
| [Bug 74](bugs/bug-74-three-barely-run.md) | `stutter-three` | 9.7 s. It had been 14 to 15 s. |
| [Bug 90](bugs/bug-90-slow-members-beside-spares.md) | `slow-three` | It held, with 3.1, 3.5 and 4.5 s (6.0). |
| | `63043.ron` | 1 of 300 seeds, with 5.2 s. |
| | `two-of-three-turn-slow.ron` | Fixed, and now an ordinary test. |
| [Bug 140](bugs/bug-140-starved-host.md) | `trail-and-return` | It held, with 0.42 s for the other machines' clients. That says little, since we had no host that takes half of the time. |
| A wait after an overload | `backlog-on-one-machine.ron` | 3 of 100 seeds. |
| Overload replaces a node | `overload-replaces-a-member.ron` | 18 of 40 seeds. |
| Three members of etcd | `power-with-etcd-of-three` | 10.6 s. |
| No connection either way | `no-connection-either-way-of-three` | 9.1 s. |
| Two that reach only each other | `open-connections-to-each-other` | Healthy members were set aside, and the longest wait was 1.9 s. |
| One stalled connection | `stalled-connection-of-sequencer` | The map changed in four tries of five. |
| A short pause | `short-pause-in-failover` | It held in its one run. The rule that causes it is unchanged. |

The third crash, the lack of room, the smaller node and both issues of snapshots showed as before. Thousands of clients on two cores or with TLS, and the reboot of the last active machines, were not run again.

So no entry could go. Bug 67 is not of the kind that lagging cures: the slow member has the only replica, and no map opens without it.
The two tests that need gates could not run at all, since the laboratory had gained a second program. That is mended.

## With design E

Most of the long waits are in clusters of three to five machines, where E changes nothing. The simulator's scripts were run again at `b26e2f8c`, and no entry could go.

| Script | Result |
|---|---|
| `slow-member-and-a-crash.ron` | Seed 32 fails. |
| `two-failovers-in-a-row.ron` | Seed 71 fails. |
| `stuck-after-restores.ron` | It is stuck as before. |
| `backlog-on-one-machine.ron` | None of 100 seeds fails, with 4.05 s at worst. But at `f4fb3a5a`, three of 100 new seeds of overload waited for 5 s in a cluster that goes round: 6000101360, 6000101362 and 6000101375. |

The runs of 130 nodes, of 256 simulated machines and of firewalls need quiet cores or a quarter of an hour, and were not repeated.

## Hiccups on one machine

32 nodes share 32 cores of an AMD EPYC that runs nothing else, and are stopped and continued as the [recorded machines](simulated-weather.md) stood still. The load is `bench moves --records 4000000 --workers 8 --window 1024 --rate 150000 --seconds 20`.
Each build ran three times, in turn. Times are in ms, and the share is that of the medians.

| | b1e808a7 | 41ec1e19 | Share | Aim |
|---|---|---|--:|--:|
| Pauses of a quarter of the recorded length: median move | 26.9, 18.6, 17.3 | 11.7, 7.9, 7.0 | 0.42 | 0.6 |
| Its p99 | 83.4, 58.7, 70.8 | 45.4, 25.8, 23.6 | 0.36 | 0.75 |
| Median read | 7.3, 5.1, 4.7 | 4.2, 3.0, 2.8 | 0.59 | 0.7 |
| Pauses of the full length: changes of map | 7, 7, 5 | 1, 1, 3 | | at most 2 |
| Calm: median move | 8.7, 8.5, 6.6 | 8.0, 4.4, 4.2 | 0.52 | 1 |

One run missed the aim for changes of map. The newer build took 22% more CPU time over these runs, whose rate is fixed. We did not look for the cause.

## New seeds

They were spread over all kinds of run. None gave a wrong answer. The aim was 100,000 on the last build, and time ran out.

| Build | Seeds | Failures |
|---|--:|---|
| a7a3bf1d with the fix for two slow members of three | 20,400 | 8071005082, [a slow rebuild](bugs/bug-new-slow-rebuild.md) |
| 712e1c21 | 5,200 | 6022000025, a wait after an overload |
| 461683e6 | 48,150 | 6027002013, a node replaced in an overload; 5029002022 and 5029002054, [`Paused` with no pause](bugs/bug-new-paused-after-a-partition.md) |
