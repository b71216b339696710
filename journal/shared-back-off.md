# Clients back off together

**The problem.** Five nodes and 1,500 to 2,000 Python clients share four cores. Each client makes one small update and rests for
0.7 s, which leaves a fifth of the time idle. When the sequencer was killed, no update ended for as long as we watched, and the
machine opened 36,000 to 39,000 connections a second.

## The cause

Our first guess was those connections. We counted what the clients send in each second, by purpose, and how often they wake.
With 2,000 clients that had already collapsed:

| Each second | Before | After, in the second of the crash | And two seconds later |
|---|--:|--:|--:|
| Calls | 7,000 to 25,000 | 1,500 | 37 |
| Of those, over bridges | 5,000 to 14,000 | 31 | 0 |
| Requests for the map | 7,000 to 24,000 | 2,900 | 74 |
| Pings | 1,000 to 13,000 | 1,500 | 280 |
| Wakes | 11,000 to 40,000, which was all that the cores allowed | 41,000 | 26,000, as when calm |

Pacing the calls and the requests for the map did not end the stall. The clients then woke 85,000 to 100,000 times a second, and a
profile gave them 73% of the time. A waiting client woke every 20 ms to look at its deadlines, at some 35 µs a time, so waiting cost
more than working. The nodes got so little time that no failover let the clients catch up.

## What was built

[docs/design/transport.md](../docs/design/transport.md#many-clients-on-one-machine) has the rules. Each line here is one run with 1,500 clients.

| | Longest wait | New connections a second, over the first 5 s |
|---|--:|--:|
| Nothing (2,000 clients) | no end | 39,000 |
| Paced calls alone | no end in 10 s | 1,800 |
| Paced calls, and seats for asking for the map | no end in 10 s | 1,400 |
| Seats and longer rests, with calls not paced | 0.8 s | 1,900 |
| All three (2,000 clients) | 1.2 s | 560 |

So the rests are what end this stall. We did not try them without the seats. Paced calls matter where a node stays out of reach, or
calls are dear: 400 clients in four processes made 61,896 calls to a dead agent in 3 s, and now make under 800, of which 400 are
their first. Behind a proxy that takes 40 calls a second, 100 clients were not all served in 60 s, and now are.

| Other cases, one run each | Clients | Longest wait |
|---|--:|--:|
| The sequencer frozen | 2,000 | 1.5 s |
| Two nodes killed, or two frozen | 2,000 | 1.7 s, 2.3 s |
| Through a relay: the sequencer killed, or the relay's node | 2,000 | 1.7 s, 1.5 s |
| Half are readers, and 300 new clients arrive each second | 2,000 | 1.6 s |
| The sequencer's port drops all packets | 1,500 | 1.3 s |
| It drops or refuses only the clients', who go over bridges | 1,500 | 2.3 s, 1.3 s |
| 500 processes | 1,500 | 1.4 s |
| With etcd | 1,500 | 1.8 s |
| With etcd, and three nodes frozen for 4 s | 1,500 | 2.5 s after they woke |

Other work shared the host, and in some runs a wait was over 1 s before the fault.

**What it costs.** When the sequencer was killed under eight busy clients, the longest wait was 0.30 to 0.32 s, beside 0.29 to 0.37 s at b1e808a7. With 64 it was at first
0.38 to 0.41 s, beside 0.33 to 0.34, since a client without a seat that had asked the dead node waited 100 ms to ask the next. It now waits only for its rest, which gives
0.30 to 0.34 s, beside 0.30 to 0.38. Up to 16 waiting clients ask and wake
exactly as before. It leaves a file of 256 KiB for each user in `/dev/shm`.

**What is left.** When 2,000 clients start within 3 s on a busy host, two starts of four still had waits of 2.6 and 4.6 s. At b1e808a7 two of four made no updates at all.
Each new map still costs every writer a join and three questions about clocks. With 1,500 Rust clients on only
two cores, in a test build, waits were 2.3 to 5.4 s, the longest when the relay's node crashed. A sequencer's crash took 8.0 s there before.

## On two and three cores

With 2,000 Rust clients in a test build, `the_node_of_their_relay_crashes` missed the 5 s on three cores, and by far on two. The guess was the direct handshakes of clients that have lost their relay. That was wrong:
most had direct links already, for their RPCs. We logged each request and response of every slow update, with its thread's time on the run queue, and profiled the cores.

- The new map opened 0.3 s after the crash. In one wait of 3.96 s, the thread had been ready to run for 3.69 s. Others had gaps of 3 to 4 s that the kernel did not count so, which we did not explain.
- The cores were full before the fault, and the clients had under a third of the time. Each node has a session of its own, so the kernel's autogroups give it as much weight as all 2,000 clients.
- Three of the nodes' loops took whatever time they could get, since each turn costs as much for one request as for many. The sequencer made some 700 cuts a second, and each read every writer's line.
  The relay polled all its clients, for over half a core. The acceptor polled up to 512 unfinished handshakes, for as much while clients connected.
- A client that waits 0.8 s for a core is evicted, and does its work again. A slow update sent 20 to 25 requests: about 27% heartbeats, 24% locks and posts, 16% polls, 15% questions about clocks, 8% joins and 7% requests for the map.

So the relay and the acceptor now keep idle sockets in an epoll set, and cuts are spaced when there are over 512 writers. Each figure is one run's longest wait in seconds, on two cores, with up to three other runs on other cores.

| | The relay's node crashes | The sequencer crashes | It freezes, and another crashes |
|---|---|---|---|
| Before | 7.3, 8.6, 9.9, 10.0, 10.6 | 13.6 | |
| Idle sockets alone | 7.9 | 6.2 | |
| Spacing alone, by 5, 10, 20 and 40 µs for every writer | 6.1; 4.4; 4.8, 7.6; 4.5 | 3.5 at 10 µs | |
| Both, 10 µs for each writer beyond 512, up to 20 ms | 2.9 | 5.5 | |
| Both, 20 µs beyond 256, up to 20 ms | 4.2 | 2.1 | |
| Both, 80 µs beyond 512, up to 20 ms | 3.0, 3.2 | 3.2 | 7.6 |
| Both, 40 or 80 µs beyond 512, up to 40 ms | 2.1, 4.4, 3.4, 4.3 | 3.5, 4.4 | 2.2, 2.5 |
| Both, 40 µs beyond 512, up to 20 ms. Chosen. | 3.5, 2.5, 3.0 | 1.9, 3.9 | 4.9 |
| The same, once members could lag | 2.9, 6.5, 3.7 | 4.1 | 3.5 |

The runs without idle sockets bore the logging, apart from two, and the first five shared one autogroup with their neighbours. Up to 40 ms may be a little better, but joining and committing take up to three cuts, and are allowed 100 ms.
With the chosen rule, the relay's crash took 1.4 to 4.1 s in six runs on three cores, beside 4.7 to 6.8 s in four before. On four cores the five tests took 1.4 to 2.0 s, beyond the standstill in one of them.

**What it costs.** Nothing changes in the cuts of up to 512 writers. With 1,012 or more, a cut may begin 20 ms later. We did not measure throughput with so many, nor what a client pays at the relay for having been idle, which is three system calls.

**What is left.** Two cores are still full, and the last row has a miss. So had a crash of another node while the clients shared a relay, at 6.6 s. That is a known issue. No one kind of request is the cause any more.
The next step would be a queue for the whole machine, which lets only some hundred clients work at a time, so that none is evicted half-way.

**What it costs.** Three runs of each build in turn, on 32 cores of a busy host, had 1,000 workers offered 20,000 moves a second. With idle sockets and spaced cuts together, the median move took 73, 127 and 216 ms, against 56, 59 and 97 before,
and the rate was 7% lower. The two changes were not timed apart. `moves` and `lone` with the usual workers showed no loss. The spacing should be weighed again for 256 machines, which have 2,047 writers.

**With TLS** it is not enough. 1,000 writers and five nodes on six cores waited 6.99 s in one run of two, and 6.22 s before these changes, mostly after nodes had rejoined. The handshakes are the suspect, and were not profiled.

## When 2,000 connect at once

**The problem.** With 2,000 Python clients that start within 3 s, updates stalled for 4 to 10 s before any fault. Whether they did
depended on how fast the host was in that minute, so the options were compared on three cores, where it nearly always showed.

**Where the time goes.** We counted each second's CPU time, profiled the cores, and traced single clients.

- Once all are connected, 2,850 updates a second take 2.2 cores: 1.3 in the clients, 0.6 in the agents and 0.15 in the nodes' loops. An update
  is nine requests and twelve wakes, and a wake costs 35 µs or more, since each finds its caches cold. No function of ours has over 1%.
- An idle client costs nothing. The 40 watcher threads take 0.06 cores in all, and the lookup threads 0.2 while clients connect.
- Connecting, with a first update, is five handshakes and some twenty requests. At 670 clients a second it fills the rest of four cores.
- Once the cores are full, a client that waits costs more than one that works. It beats, polls and pings, makes a detour on a new link, and is
  evicted, since its rest of 0.7 s and the wait exceed the 0.8 s. The nodes' threads get no more time than any of the 2,000, so members are found
  late, and each new map has all join again. There were four to six maps in 8 s, and 0 to 50 updates a second.

So nothing in particular is too dear. The arrivals push the machine into a state that feeds itself. The table has runs of 8 s on three cores of a busy host.

| | Runs with a wait over 1 s | Longest waits in the others | All had begun after |
|---|--:|---|---|
| Before | 5 of 6 | 0.32 s | 4 s in that one |
| Rests by the number that wait now, not that have lately waited | 1 of 1 | | |
| A new client waits while over 64 are at work | 0 of 1 | 0.12 s | 5 s |
| That, and any operation waits while over 128 are | 0 of 1 | 0.17 s | 5 s |
| 64 new clients at a time | 2 of 2 | | |
| 32 at a time, each for up to 0.25 s | 1 of 1 | | |
| 32 at a time, each for up to 1 s | 1 of 6 | 0.17 to 0.53 s | 4 to 6 s |
| 32, or 6 while over 64 wait | 0 of 4 | 0.17 to 0.41 s | 4 to 6 s |
| 16 at a time, each for up to 1 s. Chosen. | 1 of 6, of 1.2 s | 0.11 to 0.30 s | 4 to 6 s |

The rules that count who is at work did as well, but would hold up a lone new client, or every operation, on a large machine that has time to spare.
On two cores, where the load is more than the cores can do, holding operations back kept 900 to 1,600 updates a second going where there would be none. It would need
a sure sign that the cores are full, and was not built.

**What it costs.** The seventeenth client that connects at one moment waits for one of the others. While the cluster does not serve, that is up to 2.5 s, most of which it would have waited anyway.

## Options that were not built

- **The local node finds out for all.** In the failing case no node is beside the clients, and the local node may be the one that died.
- **Nodes hold each request for the map until there is news.** That bounds the asking, but not the calls or the wakes. Complaints also need one client to go round all members.
- **Each client backs off by itself.** The total still grows with the clients, and a cap that is low enough for 2,000 slows a lone client's failover.
- **Turns alone for the map, with no seats.** No client would ask often enough to complain, to offer a ferry or to go to the configuration store.
- **Failing a call that has no turn.** That would use up a writer's repeats and end its session, so the link is held instead.

## Bugs 70, 104 and 136

We had taken these for the same fault. Only [136](bugs/bug-136-no-way-back-after-a-cut.md) is: the test with a slow proxy stands for it, though
its old gates were not run again. [70](bugs/bug-70-overload-feeds-on-itself.md) and [104](bugs/bug-104-overload-still-replaces-a-member.md) have a few workers with
many operations each, which is below where the seats and rests begin, and the simulator's workers share no back-off. Their scripts failed under 2 of 100
and 22 of 40 seeds at b1e808a7, and under 5 and 15 after this change, which cannot be the reason for the difference.

## The table of paths

The rules for changing a path moved, unchanged, to `crates/transport/src/paths`, which has no sockets or clock. The standby stayed in the link, since the
simulator runs its detector already. The simulator still imitates the rest: to run the table it needs a `Network` of its own, and its fixed seeds will then
take other courses. The two users of controls, and the two pools of connections that the other side has opened, have not been merged.
