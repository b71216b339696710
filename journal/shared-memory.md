# Shared memory between a worker and its node

**The problem.** By the relay, each move crosses loopback TCP with about 1,340 unpacked bytes, and is checksummed for that hop too.
By arithmetic from a profile, that is up to 0.65 of a move's 8 µs.

Only the chosen options were built.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Who makes the memory? | The agent, after the handshake, and it seals the size. | The worker: the node would have to vet its file. A file in `/dev/shm` would outlast a kill. |
| What wakes the other end? | A byte on the Unix socket, which also tells of the other's death. | An eventfd, which a worker could make block. A futex, which cannot be waited for beside sockets. |
| Where are frames parsed? | In a copy. | In the ring, where a worker could change them after they were checked. |
| How are words copied? | As the atomic words of a `Region`, with no new unsafe code. | `memcpy`, which would race with the other process. |
| What of tests that cut links? | A node behind a proxy takes no local calls, and the witness's stalls use `FARLINE_SHARED_MEMORY=off`. | Going round their proxies, which would leave their faults without effect. |

## What it gave

The example `wire`, in the test profile on four cores of a crowded machine, in turn. These are median idle round trips through the relay to its own agent,
so both hops change. The direct trip, over TCP in both builds, ranged from 19 to 62 µs meanwhile.

| | µs |
| --- | --- |
| TCP | 174, 153, 156 |
| Shared memory | 98, 39, 111 |

What it saves of a move's processor time has not been measured. A local cluster's workers by the default route belong to no node, and gain nothing.
