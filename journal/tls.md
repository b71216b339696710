# TLS

**The problem.** The handshake proves the secret, and then frames travel in the clear. The test
`the_network_reads_a_plain_link_and_not_one_under_tls` finds a written value in captured bytes. The users have no
root and no certificate authority, and their clusters may last for one Slurm job.

## Where the keys come from

| option | verdict |
| --- | --- |
| Certificate files for each machine | Somebody must issue them for addresses that are known only once the job starts. Used for etcd, which knows no other way. |
| One key pair, derived from the secret | Nothing to manage. But all agents look alike, so the network could lead the writes for three replicas to one node. |
| **A key pair for each agent's address, derived from the secret** | Chosen. Nothing to manage, and a redirected link fails. A node must be reached at the address that it advertises, as it is anyway. |

Only the last was built, so there are no figures for the others. It trusts every holder of the secret alike, as
the rest of farline does.

## When it starts

Behind the existing handshake, not in its place. That costs a round trip for each new link. In return a stranger
never makes an agent sign anything, and ends that disagree about TLS can say so in words. Starting late has a known
trap: bytes that were slipped in behind the challenge would be taken for protected frames. The endpoint refuses them.

## Cost

[Bug 160](bugs/bug-160-plain-traffic-by-default.md) made TLS the default between machines, and has the current figures.

Release build, loopback, 2027-01-04. Three runs of each, alternating. The machine's 32 cores were shared, at a load
of 45 to 75, so rates swing by a factor of two and processor time is the figure to trust.

`farline bench moves --records 1000000 --workers 4 --seconds 4`, on five nodes:

| | off | on |
| --- | --- | --- |
| thousand moves a second | 581, 308, 258 | 238, 408, 348 |
| cores used | 6.1, 3.6, 2.7 | 3.2, 4.9, 4.5 |
| processor time for a move and its reads, µs | 10.5, 11.7, 10.4 | 13.5, 12.0, 12.9 |
| bytes on the wire for the same | 1,281, 1,273, 1,254 | 1,268, 1,276, 1,276 |

`cargo run --release -p farline-fabric --example wire mild [tls]`, with one serving thread:

| | off | on |
| --- | --- | --- |
| idle round trip, µs | 7.6, 7.6, 10.8 | 12.5, 12.8, 9.5 |
| million slots a second, 16 a request | 0.98, 0.82, 0.92 | 0.74, 0.82, 0.76 |
| 128 a request | 6.65, 4.93, 5.26 | 3.76, 4.26, 4.04 |
| 1,024 a request | 7.72, 9.75, 14.68 | 9.43, 7.56, 9.60 |

So TLS takes about a quarter more processor time for a move (medians of 10.5 and 12.9 µs), and no more bytes
that can be told from the noise. Not measured: separate machines, relayed load, and TLS to etcd.

## Found on the way

An agent let 512 strangers shake hands at once, whatever its limit on descriptors. Under a low limit they could
have taken them all, and left the node none for its peers or the register. They now get a quarter at most.
