# The fabric: whole lines, disorder, broken queues and damaged frames

All figures are from one 32-core machine on loopback, while other jobs built and tested on it (load
average 6 to 24). The noise is larger than most of the differences, so every run is given.

## Against the ceiling

One serving thread, four endpoints, random 128-byte slots in 1 GiB, in millions of slots a second.
The fabric is `cargo run --release -p farline-fabric --example wire`. The ceiling is `wire-limit`, a
bare TCP server with no keys, checks, locks or disorder, run right afterwards.

| slots a request | `wire-limit` | `mild` | `harsh` (one run) |
| --- | --- | --- | --- |
| 16 | 0.86, 1.05, 0.84 | 0.92, 1.09, 0.78 | 0.28 |
| 128 | 4.6, 5.2, 5.0 | 4.5, 7.1, 5.3 | 1.9 |
| 1,024 | 14.0, 12.4, 10.5 | 12.2, 13.7, 12.7 | 7.4 |

The two cannot be told apart. The size of a request decides the rate, so callers must batch.

The median idle round trip was either 7 to 11 µs or about 70 µs from one run to the next, presumably
by whether both threads shared a core. Through the relay it was 125 to 156 µs in most runs, and 29 and
77 µs in two. So on one machine the relay only costs. It is for real networks, where it has not been
measured yet; its tuning is in `relay/pacing.rs`.

## What each part costs

To get the sockets' noise out, the agent's executor was timed alone on requests of 1,024 slots, with one
part at a time edited out. Nanoseconds a slot, in three alternating runs:

| | 1 GiB | 10,000 slots |
| --- | --- | --- |
| as shipped | 49, 106, 31 | 19, 39, 14 |
| no disorder | 41, 29, 27 | 16, 12, 16 |
| no line locks | 46, 42, 32 | 31, 17, 16 |
| no prefetching | 134, 127, 103 | 24, 45, 21 |

Going by the best runs, prefetching 12 operations ahead is worth a factor of three, the line locks cost
nothing that shows, and disorder costs 2 to 4 ns. A slot takes about 78 ns with the socket, so that is up
to 5% at the largest requests, and less at smaller ones. No writer ran during these measurements.

## Whole lines (R2)

- *A plain copy* is a data race, and it does tear: with R2 out, the tests find torn lines in local
  reads, in READs and under WRITEs.
- *One 64-byte vector move* is not promised to be atomic, and needs AVX-512. Not tried.
- *A lock in each line* takes bytes from every record, and *one for the region* makes all threads queue.
  Not tried.
- *Striped sequence locks* were chosen. Readers store nothing, the table is 256 KiB, and the two lines
  of a slot share a stripe, which is prefetched with them.

## Disorder that is real and cheap

Shuffling alone leaves nanoseconds between two lines, and sleeping between lines would cost more than the
whole READ. So `mild` makes its gaps out of useful work: one READ in 64 leaves a line until the next fence
or the end of the request, and the rest of the request runs in between. At most one request in 128 also
pauses for 10 to 50 µs. With a local thread rewriting 256 slots every millisecond, 255 of 5.2 million
slot reads came back torn.

That was too little for design A, where only another link writes. `bench moves --records 10000` caught 0 torn
reads in 10 s, and about one a second with smaller windows; with the stamp check removed it still passed. An
agent with one thread could never tear at all, since it served nobody else during a pause. So one request in
128 now has a gap in every READ and is *parked* for 50 to 400 µs, while the other links are served. The same
runs then caught 55 to 219 in 3 s, and without the stamp check 3 to 13 got through (one run at each of three
windows). The table above was measured before this change.

A long operation starts at a random line and goes in a random direction. That is every order of up to three
lines; beyond that, only the late lines are scattered freely.

## Holds that last

Up to one request in 64 has WRITEs held back. At first a flush landed them at once. An outside review found that this made the
hold empty: every WRITE of the protocol carries its flush, so of 11,000 holds none outlived its request. They lasted 3 µs where
0.5 ms (`mild`) or 7 ms (`harsh`) was drawn. Our test had only tried a WRITE with no flush behind it.

Now a flush waits until the hold has run out. The odds and the times are as they were. Three ways to wait were weighed:

- *Sleeping* stops the serving thread, and nobody can then see the old contents through it. Not tried.
- *Stopping the link*, as a parked request did, is simple. But an uplink carries all the clients of a machine, which would wait
  for each other's holds and never see each other's old contents. Not tried.
- *Stopping only the queue* was chosen. Its later requests are copied aside, up to 8 MiB for a link. Answers on an uplink are then
  out of order, so the relay numbers its requests. Parked requests now wait in the same way.

Three more things could cut a hold short or skip it, and no longer do: the endpoint's empty flush before a change of route, a
full buffer of held WRITEs, and a WRITE of over 512 KiB. The thread waits with `ppoll`, since `epoll_wait` rounds up to a millisecond.
The counter used to include WRITEs that joined a hold near its end, and now counts one for each hold.

The simulator's agent had the same flaw: it held only WRITEs that nothing followed, and a later flush ended the hold. Its gaps
between lines hid part of that. It now holds flushed WRITEs too, and the fixed seeds must show a flush that waits.

## Broken queues (R1)

The first plan named the queue in the handshake, and closed a link when its successor arrived. Working
through the relay showed three holes in that, and each now has a test.

1. A paused relay can forward an endpoint's old WRITE after that endpoint has given up and gone direct.
   The WRITE arrives on a healthy, shared link. So the queue's id and generation travel with the requests,
   and the agent checks the generation beside the key, under a lock, whenever it touches memory.
2. If a link breaks while a WRITE is answered but held, nothing is outstanding and nobody hears of it.
   The next flush would vouch for a WRITE that was dropped. So the endpoint fails its next requests instead.
3. A change of route leaves held WRITEs on the old one. So the endpoint flushes the old route, and keeps
   new requests back until that is answered. This also lets it change routes under constant load.

An agent remembers the last 65,536 queues, and all that are in use. A late request from one that it has
forgotten is stopped only by its key.

## Damaged frames

An outside review found that without TLS only TCP's 16-bit checksum stood between a flipped bit and a replica. A proxy that flips bits
showed it: a node was handed a call that nobody had made, and a cluster under load failed the outside check.

**Which CRC.** Nanoseconds for one buffer in the cache, the best of seven runs, with AVX-512 found at run time:

| bytes | 12 | 64 | 256 | 1,024 | 16,384 | 262,144 |
| --- | --- | --- | --- | --- | --- | --- |
| `crc32fast`, CRC-32 | 6.5 | 12 | 21 | 50 | 335 | 4,836 |
| `crc-fast`, CRC-32C | 9.4 | 7.3 | 15 | 33 | 316 | 4,740 |

Both reach about 0.02 ns a byte, or 50 GB/s. `crc32fast` was chosen because the build had it already.

**Where it goes.** One CRC behind each frame would leave its length unchecked until that many words had come, so the header has its own.
The two fill one word. They are computed when the frames are sent, after packing, so that an uplink pays once for a whole packed frame. TLS
makes them needless, but they stay there too, so that there is one format. The reply to a hello has none, since other versions must be able to read it.

**Who counts.** Most bytes are answers to clients, which have no metrics. So a caller that finds damage says so in a last frame, and the
agent counts both directions. That frame is lost if the socket is full, and then only the caller's log shows the damage.

## What checksums and lasting holds cost together

A move puts 1,357 bytes on the wire, before and after. At both ends that comes to about 50 ns of CRC by the table above, where a move takes about 6 µs of
processor time. A hold adds about 4 µs to the mean WRITE request at `mild`, by arithmetic: 0.5 ms for one in 128. Neither could be told from the noise
in alternating runs on a busy machine, which do not rule out a cost of some percent or, for the moves, more:

| | before | after |
| --- | --- | --- |
| `bench moves --seconds 8`, million moves a second, at load average 35 to 39 | 2.16, 2.54, 1.45 | 2.64, 1.73, 1.09 |
| the same, moves for each second of processor time, in thousands | 160, 158, 138 | 173, 138, 142 |
| `bench lone`, median and 99th percentile in ms | 0.68 and 1.70, 0.65 and 2.29 | 0.64 and 1.70, 0.72 and 2.44 |
| the example `wire`, million slots a second at 1,024 a request | 14.2, 17.0, 15.4 | 17.5, 12.9, 15.6 |
