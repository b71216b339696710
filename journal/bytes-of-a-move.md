# The bytes of a move, by kind

**The problem.** A move took about 1,000 bytes on 64 machines, and the floor of the design was put at 600. We took the difference for framing.

Every write of a local cluster was copied to a file for 3 s, before and after packing, with TLS on and all processes on four crowded cores. Each column is one run of `moves`.
The rows under each total count the bytes that are not zero, which is close to what packing leaves.

| Bytes a move | 64 nodes, 8 workers beside one | 64 nodes, 8 workers beside each of 8 | 48 nodes, 8 workers beside each of 3, stewards |
| --- | --: | --: | --: |
| Thousand moves a second; share refused | 98; 7% | 41; 11% | 80; 9% |
| Requests a move | 0.7 | 1.7 | 0.4 |
| **Packed responses** | **360** | **496** | **408** |
| Records, on the first trip | 314 | 425 | 360 |
| Records, on later trips | 19 | 34 | 21 |
| Lock words and reserved fields | 11 | 22 | 14 |
| **Packed requests** | **176** | **221** | **202** |
| Posts | 104 | 163 | 107 |
| Copies of late posts | 3 | 4 | 24 |
| Reads | 24 | 39 | 23 |
| Locks | 23 | 51 | 28 |
| **Writes under 1 KiB, which TLS leaves unpacked** | **4** | **287** | **29** |
| Cuts, probes and acknowledgements between nodes | 15 | 50 | 10 |
| The detector's echoes, which are about 10 MB a second whatever the load | 114 | 400 | 107 |

The rows under a total include the short writes' frames, so in the second column they add up to more than it. TLS adds 22 bytes to a write, which is 2 to 25 a move.

- **With stewards, framing is under a tenth.** A record takes 54 bytes, of which 40 are the benchmark's random checks. No way of writing the same messages can save much more.
- **Without them, short writes can be the largest waste.** That happens where many machines each have little to send.
- **The echoes mislead on one machine.** At 4 million moves a second they would be 3 bytes.
- **TCP's bare acknowledgements are 3% of the uplinks' packets**, and a request's write is answered by one write. We had expected a third of the packets there.
- In a profile of a node with stewards, the relay's thread had a third of the time, mostly in the kernel, and no function of ours had over 2%.

## What was tried

| Change | Result |
| --- | --- |
| **Templates only for records, and for all else only the zero bytes left out** | Chosen. See the next table. |
| Sweep after two round trips, and not six | Not kept. On 32 nodes of a quiet machine a move went from 635 and 638 bytes to 875 and 867, for no more moves, and 10 to 20% more CPU. Those runs had the change above too. |
| Pack short writes under TLS | Not built. It would give up the promise that a lone read's length shows no value, for under 20 bytes with stewards. |
| Remember records at both ends of a link, and send what has changed | Not built. By arithmetic, 64 MB on each machine would save about 17 bytes a move among 2 billion records. |

The last two captures were put through both packers again, and the best of five timings kept.

| Long writes, for each move | Bytes, templates for all | Now | Packing and unpacking, µs | Now |
| --- | --: | --: | --: | --: |
| Without stewards | 690 | 717 | 1.50 | 0.52 |
| With stewards | 595 | 609 | 0.84 | 0.30 |

So it trades 2 to 4% of the bytes for two thirds of packing's CPU. If the tunnel between 64 machines costs 25 ns a byte, that is a small gain there too.
On five nodes of a quiet machine, a relayed move under TLS took 573, 574 and 585 bytes against 571, 566 and 581, and the CPU could not be told apart.

## On 64 machines, the rest was copies

One machine's load on local nodes took 540 bytes a move, so framing could not be the answer. We then captured 0.4 s of one of 64 real machines, in a run with stewards that made 2.14 million moves a second at 977 bytes each.
That machine's own moves were not counted, so each kind is given as its share of the bytes that are not zero, and as that share of 977.

| | Share | Bytes a move |
| --- | --: | --: |
| Records, on the first trip | 45% | 440 |
| **Copies of late posts** | **27%** | **265** |
| Posts | 13% | 130 |
| Later trips of reads, both ways | 6% | 55 |
| Locks, both ways | 5% | 45 |
| Requests for records | 3% | 30 |
| Names of queues, cuts, probes and echoes | under 1% | 10 |

A fifth of the posts were copied, each to five partners. **And 53% of the copies' bytes had been sent on the same link before.** A batch first copies the posts of those that have been late, and then adds the stragglers.
Its second request repeated all that the first had yet to be answered for, in case that was lost. On one machine the first has long been answered by then, so local runs showed 24 bytes of copies.

A request now has only the new copies, and counts only if the partner has confirmed all before them. After a loss they are sent again, once nothing is under way to that partner. By the capture that saves about 140 bytes a move.

The packets there were nearly all the sweeps' and their responses. TCP's bare acknowledgements were 7% of what the machine sent, writes between sweeps about 6%, and it sent 13 of 76,000 packets again.

The next run on 64 machines took 767 bytes a move. It had other changes too, and another draw, and some of its turns sent fewer copies.

## Racing the sweeps and the copies

A patch let the settings change during one run on 64 machines, in turns of 3 s. Each cell has the turns of one setting, in millions of moves a second.

| | A bad draw: 26% stolen, window 1,024, copies still repeated | A better one: 13% stolen, window 2,048 |
| --- | --- | --- |
| 1,200 writes a second | | 5.3, 5.5, 5.9 |
| 2,000 | 2.57, 2.47, 2.22 | 6.2, 6.6, 7.0 |
| **3,500, the default** | 2.02, 2.55, 2.27 | **6.1, 7.2, 8.2, 8.2** |
| 7,000 | 1.94, 1.99, 1.97 | |
| 14,000 | 1.81, 1.88, 1.88 | |
| 2,000, with all machines sweeping at the same moments by their clocks | | 6.2, 5.8, 6.8 |
| Only stragglers are copied | | 5.7, 5.6, 6.6 |
| No post is copied | | 5.4, 4.5, 5.4 |
| Copies go to three partners at first | | 5.9, 6.9, 7.1 |
| Copies wait for the sweep | | 6.2, 6.6, 6.5 |

Every default stays. We had hoped most of sweeping together, which should wake fewer idle cores, and it gave nothing. The copies earn their bytes.

The best budget seems to rise as the machines get quicker, but none above 3,500 was tried on the better draw. There the machines were half idle, a bare trip took 3.9 ms, and a read's first trip 35.
So most of a trip is now the 18 ms between two sweeps. A budget that follows the round trip in both directions is the next thing to try, and only real machines can judge it.
