# Installing, and starting in two commands

A new user needed Rust on every machine, and eight steps to start five, which left etcd open to the network. Only the chosen options were built, so the others have reasons and no figures.

## The wheel and the versions

Zig links both the command and the extension against glibc 2.17, and comes from pip. A manylinux container would have needed Docker, and a static musl build would have changed the allocator under the nodes. The wheel takes 13 MB.

The protocol's version has changed dozens of times between two releases. A rule that somebody raises the release's number with it would be forgotten, so the version is made of the two numbers that the handshake compares.

## The members of etcd

| option | why, or why not |
| --- | --- |
| The first machine gathers five addresses, and then all start | It needs a protocol of its own, and a destroyed member is never replaced. |
| One member, which the others join as voters | A second that fails on its way in takes the quorum with it. |
| They join as learners, and promote themselves | Chosen. etcd allows one learner at a time, so machines that start together take turns. The same steps replace a member. |

A machine takes another's seat only if the nodes have given that one up too, since it may itself be the one that is cut off.

## The secret

A token in the printed command would be in `ps`, the shell's history and Slurm's logs. So it goes by a shared home, or standard input.
etcd's authority is derived from it, so there is no second thing to copy. etcd's own users and roles would have left the peer port open.

An etcd is founded only with a new secret. Otherwise a first machine that had lost its disk, and was given the same command, would have founded a second etcd at an address that all the others still ask.

## Bringing the records back

| where a stop leaves word | why, or why not |
| --- | --- |
| In each machine's folder | A machine that missed the next start would still have it after a later power cut. |
| In the checkpoint's mark | It is still the newest after a restore, ten minutes of updates and a power cut. |
| In etcd, in the swap that clears the map | Chosen. It counts only while the very next cluster has never had a table or a restore. Its form does not change with the protocol, so the next build can take over. |

**A wrong guess.** A start returned as soon as it saw that founders were missing. But the machine that gives etcd its quorum back enrols before those that were waiting, so the last command said "2 of 5" and returned before the records were back. The count must now stand for 3 s.

## Figures

From `checks/newcomer`: the wheel, the user `nobody`, no Rust on the `PATH`, machines in network namespaces with homes of their own, on four cores of a busy machine. One run.

| | |
| --- | --- |
| `start` on the second to the fifth machine | 1.2, 0.9, 0.9 and 2.1 s |
| `start` on the first | 7.3 s, and 1.2 s with `--address`. We suppose that it waited for a name server, which a machine with one address no longer asks. |
| `louvain` on a file of 390,500 edges | 1.8 s, with all 500 planted communities |
| The same five commands after every process was killed under load, one after another | 28 s, and 2.9 s for the restore |
| Steps of a ledger that came back | 809, which were all that had been acknowledged before the scheduled checkpoint, of 1,266 |
| The first machine destroyed under `moves` | The longest stall was 1.8 s, with no violation. |
| A sixth machine takes its seat in etcd | 64 s. Two more were then destroyed, and the cluster went on. |
| `stop`, a reboot and `start`, with three machines left | All 18,918 steps came back. |

Tried once each, on loopback addresses: six machines joining at once, a drain of the first, an etcd of one's own, and an upgrade from `+15.67` to `+16.69`. etcd 3.4.16 and 3.4.23 were run, and no later one.
