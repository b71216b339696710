# Founding, connecting and changes of map among hundreds of machines

## The problem

[The census](counting.md) named the rare traffic that grows faster than the members, and two walls at 256 machines. This is what was built against the rare traffic, and what it gave.
[docs/design/large-clusters.md](../docs/design/large-clusters.md) has the design. Figures are from single runs of `farline-measure census`, for the busiest machine.

## What each change gave

`--members 256 --workers 2 --budget 50 --phases moving,silence,crash`, before and after the first commit. Each change has its own kind of traffic, so each row is its gain alone. The waits are those of all together.

| Change | What | Before | After |
|---|---|--:|--:|
| One founder enrols the others | Founding | 18.1 s | 0.62 s |
| | etcd's traffic in that | 79 MB | 0.4 MB |
| A worker asks its node for the members | etcd's traffic while 512 connect | 31.6 MB | 0.06 MB |
| A read glances at the revision first | The lookouts, in 4 s with one change | 0.55 MB | 0.15 MB |
| The map as a difference | One change | 14.2 MB | 0.7 MB |
| Bundles, and none while sealed | Messages for joins and clocks, in the silence | 3,743 | 1,565 |
| Seals that give a number | One change | 0.03 MB | 0.03 MB |
| All | Longest wait: silence; crash | 1.17 s; 1.86 s | 0.89 s; 1.49 s |

The seals gained nothing in that run, where the coordinator already had every cut. They matter only when cuts go on while the seals are on their way.
With new clients connecting during a change (`--budget 50 --rough --phases silent-start`) the map came after 0.76 s, against 8.5 s. At a budget of 25, a run of the first commit was stopped after eight minutes without a result.

On 36 real processes with a real etcd, twenty clients in a row made etcd send 5 KB in all, and the loss of the sequencer and another node stalled moves for 0.63 s.

## The options

- **A key for each founder**, as the census proposed, would have had `restore` and the directory store learn a second kind of key. Enrolling through a founder keeps the one value, and falls back on the old way.
- **A small key with a few addresses** still has every worker call etcd, on a new connection. A node that answers by itself would let a client follow a cluster that was given up. So the node answers, and confirms with one small read for all who wait.
- **The map in the wire's form in etcd** was not built. In gzip it takes 31 KiB at 256 members, against 27 on the wire, and stays readable.
- **One transaction for the glance and the read** would save a trip when the value has changed. Proxies that tell swaps from reads by their path would take it for a swap.
- **A tree for the first map** was not built. It is sent once: 88 MB at 1,000 members, in 0.26 s.
- **Writers.** Lock words needed no change, since they hold incarnations. But every node reads the heading of every batch, and those lay 384 KiB apart. That is a page of page tables for every few, which by arithmetic is 190 GB for 1,000 simulated nodes. So the headings now lie together.
  A post of over 128 bytes takes one more WRITE for that, whose cost was not measured. Reserving inboxes as ids come into use would save addresses, but a node could then fail in the middle of a cut.

## Wrong guesses

- We expected a difference to be small. A crash at 256 once made it 20 KB. Primaries are chosen greedily, so one change can ripple through many shards, and a new primary now takes one byte.
- The first bundles let clients call directly after 1 s, or when sixteen were unanswered. That sends everybody to a witness just when it is overloaded.
- The changed timing made the saved script 2100229060 wait for 5.1 s. Two witnesses that could not hear each other overtook each other three times. A rival that has overtaken another is now left three trips to the slowest member.

## The storm on 256 real machines

With all that, 256 machines were founded quickly and collapsed in loading. One sequencer after another was flooded and fell silent. Then nearly every member became a monitor, which logged 700,000 broken links, and afterwards the map changed 45 times in 35 s.
Spreading out the proposers' turns by 10 ms each had not helped, since the harm was in their probes. So with over 32 members there are now deputies, and links convict only a few.

`--members 128 --workers 4 --budget 10 --rough --phases moving --patience 10` is far beyond its budget, and stays stuck either way. These changes only keep the detector from adding to that.

| In 10 s | Before | After |
|---|--:|--:|
| Proposals, and maps | 11, 2 | 4, 3 |
| Members suspected | 323 | 9 |
| Handshakes and pings | 32,570 | 17,473 |

It costs time where most machines are lost: the first deputy that is left may begin only after 12 s. And more than a few members that really take no new links are no longer set aside.

## The busiest machine

`--workers 8 --phases moving,crash --patience 5`, with all of this and also with the grid of relays and the tree for cuts. Cells are thousands of messages, and MB. Moving and the crash are counted for 4 s.

| Phase | 64 | 256 | 1,000 |
|---|--:|--:|--:|
| Founding | 0.8, 0.8 in 0.13 s | 3.1, 14 in 0.58 s | 12, 90 in 2.3 s |
| Connecting | 2.1, 0.2 in 0.29 s | 3.0, 0.6 in 0.33 s | 11, 51 in 0.37 s |
| Moving | 144, 5.9 | 47, 9.0 | 109, 52 |
| The sequencer's machine crashes | 149, 7.2 | 51, 13 | no result |
| Longest wait in that | 0.33 s | 0.53 s | no result |

With 8,000 workers moving, the longest wait was 0.67 s. That run takes 18 GB, and was stopped in the crash after thirteen minutes. With two workers on each of 1,000 members, and before the grid and the tree, the crash cost 256 thousand messages and 103 MB, and the longest wait was 2.1 s.

### The whole census, at a7a3bf1d

These figures are simulated, by `farline-measure census --members 64,256,1000` at `a7a3bf1d`. Each machine is calm, and
has eight writers that move twice a second. A cell gives the thousands of messages, and the MB, that the busiest machine
sent and received. Founding and connecting are counted to their ends. The other phases are counted for 4 s, in which a
machine of four cores can take 320 thousand messages.

| Phase | 64 members | 256 | 1,000 |
|---|--:|--:|--:|
| Founding | 0.8, 0.8 | 3.1, 14 | 12, 90 |
| Connecting | 2.1, 0.2 | 3.1, 0.6 | 14, 51 |
| Loading | 8.4, 0.7 | 7.8, 1.1 | 29, 3.5 |
| A barrier | 35, 2.0 | 20, 4.1 | 46, 14 |
| Moving | 144, 5.9 | 48, 9.1 | 100, 50 |
| The sequencer's machine is destroyed | 149, 7.2 | 53, 14 | 123, 101 |
| The rebuild | 150, 7.2 | 55, 15 | 145, 70 |
| One machine is silent to a fifth of the others | 157, 7.6 | 44, 13 | 103, 62 |
| The longest wait in the failover | 0.35 s | 0.54 s | 2.45 s |

The messages grow about as fast as the members at most. The bytes grow faster than that from 256 to 1,000, above all in
connecting. With the [measures for the sequencer's machine](../docs/design/large-clusters.md#the-sequencers-machine-after-a-fault), which that commit lacks, the failover at
1,000 members takes 72 thousand messages and 53 MB, and its longest wait is 1.0 s.
