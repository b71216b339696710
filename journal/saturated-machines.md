# A machine that cannot take its messages

## The problem

On two draws of 64 machines, one machine halved the rate of all, for 15 s and for five minutes ([sixty-four.md](sixty-four.md)). It had lost 40 to 70% of its time to its host.
Its counters show that it was short of packets and not of bytes. It handled 7,800 packets a second each way with 7 MB/s out, while the others handled 8,700 with 63.
Every relay offers it 55 writes a second whatever it can take, so its queue grows until the writers' windows are full. Reads and cuts go round it, and posts cannot.

We had first called it steadily 176 ms late. That was one sample of a gauge.

**Nothing that we tried cured it, so none of this is in the store.**

## What was tried

On real machines the settings took turns every 3 s within one run, so that all met the same weather. The figures are millions of moves a second, with a window of 2,048. One turn differs from the next by about 5%.

| `3f3af941`: a peer that is late with one write gets the next when it has answered | First run | Second run |
|---|--:|--:|
| Never held, 3,500 writes a second | 5.30 | 6.75 |
| Held from 7 ms late | 5.01 | 6.91 |
| From 25 ms | 4.84 | 6.57 |
| From 45 ms | | 6.94 |
| 2,500 writes a second, never held | 4.93 | |
| 5,000, held from 12 ms | 4.79 | |
| 7,000, held from 3 ms | 4.70 | |

Neither draw had a saturated machine. In the second we took 62% of one machine's cores away for a minute, and that did not saturate it. So these runs show only that holding gains nothing otherwise, and that 3,500 writes are about right.

The simulated fleet can starve one machine: `farline-measure timeline --members 32 --workers 4 --window 4096 --scale 64 --seconds 16 --seed 1 --starved PERCENT`. These are single runs.

| | Not starved | 35% of its budget | 27% |
|---|--:|--:|--:|
| As it is | 5.31 | 3.41 | 1.73 |
| `00d3eb80`: held from 45 ms | 5.16 | 3.26 | 1.91 |
| `b986c345`: writes are spaced by half of the queue that stands at the peer | 5.21 | 3.42 | 2.71 |
| `c9332a14`: an account that does not fade sets it aside, for 30 s | the same | the same | the same |

- The 2.71 is partly luck, since there the roles left that machine early. On 64 members for 4 s, the same spacing made 4.84 against 5.68 with nobody starved, and 1.90 against 1.85 at 27%.
- The account never reached its limit before the ordinary one did. The simulated machine is also slow to apply, which the real ones were not, so the test may be unfair to it.
- While the starved machine trailed, the rate came back to between 3.5 and 5.5. Each of its returns cost several seconds.

## What is left to try

Updates that need the slow machine could go in batches of their own, which become ready out of order. One member of 64 holds a part of 13% of the moves. That needs a mask beside every batch number, in ready lines, cuts and acknowledgements.
