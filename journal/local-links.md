# Reaching the relay through shared memory

**The problem.** A worker reached the relay of its own machine as it would any other: by TCP, with checksums and TLS, and unpacked. [A profile](packing-under-tls.md) had over half of all encryption on that hop,
where no network could see the bytes. On 64 machines the relay took half a core.

| Option | |
| --- | --- |
| Pack that link too | It costs more than the encryption that it spares. |
| TCP without TLS | An address that seems local may be forwarded elsewhere, and the kernel still copies every byte twice. |
| Shared memory alone | The ends would need a way to wake each other and to notice a death, which a socket has already. |
| **A Unix socket for order, waking and the end, and rings in shared memory for writes of 1 KiB or more** | Chosen. A write for which the ring has no room takes the socket, so nobody waits for a ring. |

Anybody on the machine can take a socket's name, and could pass the call on to another machine and read it. So the proofs cover the machine's boot and network namespace.
A sender begins its ring again whenever that is empty, which keeps to memory that is in the cache.

The same change lets a node's own thread write the first four short responses of a turn, which spares each a wait for the agent's thread.

**What it gains by itself.** No figures were kept from when it was built.
