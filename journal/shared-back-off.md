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

[docs/transport.md](../docs/transport.md#many-clients-on-one-machine) has the rules. Each line here is one run with 1,500 clients.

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
