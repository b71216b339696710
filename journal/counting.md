# Counting the traffic of 256 and 1,000 machines

## The problem

On 256 real machines of two cores, `moves` never began. One change of map took 100 s while etcd was silent, and clients found the sequencer too slow for heartbeats.
256 nodes on one machine show neither, since loopback has no budget. `farline-measure census` gives each simulated machine one, and counts by kind.

## The model, and our wrong guesses

A machine of four cores handles 80,000 messages or 450 MB a second, in and out together. No such limit was measured on two cores, so `--budget 50` is a guess. One core once sent 43 MB/s, which is a fifth.
Founding 256 takes 18 to 20 s in the model, and took 20 s.

For etcd 3.4.23 we measured on one core. A read of 480 KiB takes 2.7 ms on a connection that is kept, and 4.8 ms on new ones. A write takes 13.5 ms.

- We first let etcd drop for nothing a request whose asker had hung up. It was then never silent for over 1.5 s, and the map changed within 3 s. Asked 850 times a second, the real one answered only 100 to 170, grew to 3 GB,
  and spent 0.4 to 0.75 ms on each of the others. The model charges 0.4.
- We first had the clients connect as the fault struck. That delays only the proposal, while no member is sealed, and the map came after 2.9 s on four cores and 5.5 s on two. They now connect once the proposal has been recorded, which is the worst moment.
- New links were free. A heartbeat's detour opens one, so its two further trips are most of what it waits.
- A machine has one queue, first come first served. TCP would let a small message pass a large one. etcd has no elections here, and its swaps wait as long as its reads, though the real one's were quicker.

## The two walls

"Before" and "after" are without and with the back-off that a machine's clients share. It changes nothing here, since it has 16 seats on each machine and there are at most 8 clients.

**etcd falls silent.** `census --members 256 --workers 2 --rough --phases silent-start --patience 110`

| `--budget` | The map changes after: before | after | etcd is silent for up to |
|--:|--:|--:|--:|
| 50 | 8.6 s | 8.5 s | 3.8 s |
| 25 | not in 110 s | not in 110 s | 6 s |
| Real | 100 s | | 6 s |

The guess was that every waiting client and node keeps asking for the map. It is the clients: they made 134,000 of the messages of etcd's busiest machine, and the nodes 1,100 and their lookouts 6,300.
And it is the requests that were given up, more than the answers. Sealed members have no news, so after 1.5 s each client asks etcd, sends a copy every 100 ms, gives up after 1.5 s, and begins again.
Once the cost of turning those away fills a member's queue for longer than a node's longest timeout, 6 s, no swap gets through, and so the members stay sealed. A smaller map alone would not end that.
We tried the budget of 25 after 50 had given 8.6 s. So the model shows the mechanism and its cliff, and does not predict the 100 s.

**The sequencer is too slow.** `census --members 256 --workers 4 --budget 50 --rough --phases moving --patience 7`

| | Longest heartbeat on a link of its own | Longest wait |
|---|--:|--:|
| Before | 863 ms | 6.7 s, and not over |
| After | 867 ms | 6.6 s, and not over |
| Real | 1.3 s | |

A client complains from 700 ms. The guess was the barrier, whose parts look at each other every 20 ms. By itself that takes half of the sequencer's budget on four cores, and harms nothing.
The cause is the number of writers that have anything under way. Each beats ten times a second, polls for its acknowledgement, and asks the witnesses for each read. Under a light load a relay has no reason to gather those, so nearly every frame is a message.
The sequencer's queue grows to 200 to 400 ms, and it is found late. Every writer then joins the next one, with a new link, four questions about clocks and perhaps the map, and that one is late in turn. The map changes every 3 s, with no fault.
On four cores 512 writers are fine. 2,047 waited for 13 s, and on two cores 1,024 for 17 s, in runs before links had handshakes.

**A third, above 666 members.** A witness probes each member once in 1.5 ms times their number, which is then longer than the second after which a member becomes a monitor itself. Nearly all do, probe all the others, and work out a map at every tick.

## The busiest machine

There are ids for only 2,047 writers. So 64 machines have 512, 256 have 2,047, and 1,000 have 2,047 too, which is two each. The column of 256 with two each is there to compare with that.
The machines are calm and have the full budget. Each worker moves twice a second. Cells are thousands of messages, and MB, sent and received. Founding and connecting are counted to their ends, and the other phases for 4 s, in which the budget is 320 thousand.

| Phase | 64 | 256 | 256, two each | 1,000, two each |
|---|--:|--:|--:|--:|
| Founding | 1.2, 7 in 2.4 s | 4.6, 82 in 18 s | the same | 20, 1,194 in 81 s |
| Connecting | 8.1, 95 in 1.4 s | 39, 167 in 3.9 s | 17, 254 in 3.4 s | 96, 159 in 4.2 s |
| Loading 128 KiB on each | 10, 2 | 25, 7 | 25, 7 | 139, 32 |
| Barrier | 49, 3 | 176, 14 | 173, 14 | 277, 76 |
| Moving | 249, 10 | 187, 60, stuck | 316, 22 | 192, 193, stuck |
| The sequencer's machine crashes | 208, 12 | 226, 86, stuck | 252, 40 | 238, 235, stuck |
| Rebuild | 240, 15 | 225, 219, stuck | 291, 67 | 216, 493, stuck |
| One is silent to a fifth | 209, 16 | 294, 234, stuck | 276, 63 | 224, 369, stuck |
| Longest wait: crash; silence | 0.4 s; 0.5 s | over 15 s | 0.8 s; 0.9 s | over 15 s |

The messages hardly grow because they cannot. Cuts follow each other as fast as the sequencer's budget allows, and where it is stuck the role passes from machine to machine. Each stuck phase inherits the backlog of the one before, so those cells show a collapse and not a failover.
At 1,000, the phases from moving on are from a build that probes three times as often, since a thousand monitors take too long to simulate. All runs of 256 and 1,000 had a local cure for `Rpcs::complain`, which was quadratic in the members and changes no message. It has since been cured in the code.
The barrier is the benchmark's at `b1e808a7`.

## What grows faster than the members

The power is that of the busiest machine's bytes, or else frames, from 64 to 256, and from 256 to 1,000 with two writers each. One is linear. A dash is where it is below 1.3.

| Kind | Power | Sent by | Why | The remedy that we would choose |
|---|---|---|---|---|
| A worker reads etcd | 2.3 from 16 to 64, and then etcd is full | `Lookup` in `farline/lookup.rs`, by `Members::ask` | The whole map for each client, from up to five members. | Keep the addresses of a few nodes under a small key. Do not ask at all while any node says that the map is changing, and double the stagger with each copy. |
| Founders read and swap | 2.1 and 1.7; 2.0 | `Bootstrap::enrol` | Each rewrites the list of all. | A key for each founder, which the last one gathers. |
| A node or a lookout reads etcd | 1.3 to 2.8; 2.0 | `ConfigStore::poll`, `node/lookout.rs` | The whole map each time, and each swap writes it twice over. | Read the revision first. Keep the proposal under a key of its own, and the map in the wire's form, which is a fourteenth. |
| `Open` | 2.1; 1.4 | `announce` | The map, of 27 KB at 256, to every member. It grows less once the shards stop at 4,096. | Send the difference. |
| `Join`, `Describe` | 2.1 to 3.6; 1.6 to 2.6 | `client/commit/mod.rs`, `client/rpcs.rs`, answered in `sequencer/commands` | The map from the sequencer to every writer, and tries without end while it is sealed. | Take the map from the local node. Have that join for all its writers in one call, which waits for the map. |
| `Store`, `Apply`, `FetchImages` | 1.4 to 1.6; 1.4 to 1.5 | `Spreading::drive` | Each cut names its writers and goes to every member, twice or three times. | Send `Store` to the witnesses alone in a large cluster, which halves the messages. Then a tree. |
| `Seal` | 1.4 to 2.8; 3.5 | `Proposal::drive` | Each answer has the last cut. | Answer with its number, and fetch the one that is needed. |
| `Probe` | -; 2.0 | `FailureDetector::probe` | The third wall. Its bytes grow in the silence, and we did not find which field's. | Scale the wait for a probe with the round. |

These are linear in the writers, but all meet on one machine, and they are the second wall: ready lines, READs of acknowledgements and of the last cut, `Clock` and `ClockOf`, and the handshakes for those.
The remedy is for the relay to gather whatever goes to a witness, however light its load, so that a machine sends one message where its writers send eight. A sequencer that is late only from its own load should also keep its place.
Those kinds, the combiner's CAS and posts, and `Log` also pass a power of 1.3 where the larger cluster has collapsed and the smaller has not. We take that for an effect of the collapse.

`tests/fleet.rs` compares 16 members with 64, and fails if any other kind reaches a power of 1.5. With seals that were padded by 64 bytes a member, it named those at 1.9.
Probes that were padded by 8 bytes a member passed, and rightly: from 33 members on their rate is fixed. `Seal`, `Describe` and `Probe` grow only at sizes that it does not reach.
