# Failover: what differs from the first design, and why

> **Superseded in most parts** by [trailing.md](trailing.md) and [failure-detector.md](failure-detector.md). What it says of etcd's silent members and of clients' relays still holds. Its model was `model/failover.pml`, which is in commit `6db93a7`.

The steps are those of the model in `model/`: claim, seal, settle, open. These are the choices that the
model leaves open or that were changed. `journal/simulator.md` and `journal/chaos.md` list the bugs found since.

## The settled cut's images go out with the next cut

The design sent the images of the old epoch's last cut to the new rebuilding replicas before opening, since
opening acknowledges that cut. Here opening acknowledges nothing: a writer learns what became of its updates
only by joining again, and a join is answered when a cut of the new epoch closes. So those images travel with
that cut's, by the ordinary path, and Settle has no bulk step.

A review found the hole in the first version: a replica that was rebuilt while there were only two machines
did not pass those images on when it later led the shard.

## A replica becomes whole only in a quiet change

It needs the images of every cut up to the last, and after a crash nobody knows whether the last cut's arrived.
Instead of asking, the sequencer lets its last cut close before a planned change, and a replica is promoted
only if the seal shows that it did. A crash during a rebuild therefore starts the streams again. To bound that
loss, one map moves at most 2 GiB to a member merely to even things out.

## The stream is pulled

The rebuilding replica READs the shard from its primary's agent, so the primary's own thread does nothing and
one READ at a time is all the flow control. A slot that arrives torn or stamped too high is passed over: it is
changing, so its image is coming. The stream counts as complete two cuts after its last chunk.

## Images wait for their memory

Fresh memory costs 2.3 s a GiB to touch. The first cut's images land on random slots, so with huge pages they
would touch nearly all of a new shard at once, on the thread that answers probes: 28 s for a node that is given
12 GB, which would then be dropped as dead. Images are acknowledged from a backlog while other threads touch the
memory. This was caught on paper.

Those threads first used `MADV_POPULATE_WRITE`, 4 MiB at a time, and we thought that short enough. An independent check then created a table of 10 million records under load, and saw
waits of 8.8 s with no fault at all. That call holds the process's memory map, and every growth of a heap waits for it. In two samples of three, the agent's thread stood in `mprotect`, `mmap` or `mremap`.
Ordinary page faults do not hold the map, since Linux 6.4. With them no node suspected another in three runs, against 12 to 19 times in each of three before. Loading takes about a tenth longer.
No test in the suite guards this, since it shows only where the first touch is slow.

## Who is dropped

| signal | limit | why |
| --- | --- | --- |
| links refused | 250 ms | Only a dead process refuses. A reset link is reopened well within this. |
| a probe unanswered | 1.5 s | A pause, a cut or a dead machine look the same. It leaves 3.5 s of the promise. |
| probes slower than 100 ms, added up | 1.5 s | A node that answers each probe in a second would never be silent, yet a commit through it takes six. It counts only while most others are prompt, or [the node admits it](slow-members.md). |

A member has 150 ms instead while it is being sent shards or takes a checkpoint, unless it lagged before, and when
there would be too few machines without it. [The simulator](simulator.md#slow-members) chose the 100 ms. In two long runs
on 64 busy machines it dropped nobody, but on ten overloaded ones [it did](overwork.md). One spell of silence adds at most 1 s, so a member that comes back is not then dropped as slow.

An accusation says whether it is of silence or of lag. A node to which many are silent is probably cut off itself, and
goes. A node that finds two slow, while most are prompt, is right, and stays.

Every node probes every other, since a cut between two nodes that both reach the sequencer stops commits just
as well. Time that a node itself lost, by being paused or starved, counts against nobody.

First runs, five nodes under `bench moves` with 2 M records, the sequencer among the two that failed:

| fault | longest stall | three copies again after |
| --- | --- | --- |
| two killed | 0.94 s | 1.6 s |
| two paused for 4 s | 2.1 s | 2.5 s, and both were members again 0.7 s after waking |

## A claim that waits for a slow member is left to wait

A claim was overtaken after 1.2 s, in case its claimant had lost the register. In seed 6050558 a member that had to be kept took
0.8 s for each step, so two others overtook each other in turn, and a read waited over 5 s. A claimant now says in its answers to
probes that it is waiting for so many members. A rival that would keep no fewer leaves it alone for two whole steps. That run now stalls 3.5 s.

## Bad links in a large cluster

If no member suspects, or is suspected by, more than one in twelve, all wait 1.8 s more. That is decided afresh at every
tick, so it ends as soon as others confirm a dead machine. One end of a link that is still stalled then goes in the same
change, if every shard keeps a whole replica. The sequencer's links are like any other.

The first version counted only who was accused. A node that could call nobody was then waited for like a bad link, and
stalled the simulator's large clusters for 3.7 s.

Whoever would drop more members lets the others claim first, by 250 ms for each. Members that a majority accuses no longer
count in that, since nobody could keep them, so two dead machines are dropped as soon as one would be.

## Newcomers seal first

Sealing stops the cluster, and a node that advertises a wrong address can call the members while they cannot
call it. So a claim reaches its newcomers before it touches anybody who serves. It waits 500 ms for them, or
100 ms if updates are waiting and those that have answered make three machines.

Taking newcomers is the sequencer's work, like every change that nothing forces. But it may be out of the register's reach,
so while updates wait for newcomers, the other members take them after their turn, and only a slow one serves probation.
They do not stand in for the other
changes, which need the cuts paused: under such a sequencer, rebuilt replicas stay unconfirmed and a drain waits.

## Nobody waits for a silent member of etcd

The register asked etcd's members in turn, and gave each 1.5 s. The tests killed members, and a dead process refuses at once.
An independent check silenced them instead, as the loss of a machine does, and a failover took 4.7 s. Once, with eight machines
under load, it took 5.2 s and broke the promise.

A shorter timeout would fail on an etcd that is merely slow. Asking all members at once would make every swap five entries in
etcd's log. So the next member is asked after a stagger, 100 ms with five, and the first answer counts. Members are asked again
every 500 ms, because one that has passed a request to a dead leader does not pass it to the new one.

A swap can now lose to its own copy. So a refusal counts only when every other copy is accounted for. If one is not, the swap is
in doubt, and the node reads the register to see whose value it holds. Comparing bytes inside the register would not do, since
two callers may swap in the same ones.

Five nodes and five members of etcd on one machine, silenced by SIGSTOP. The failover is the longest stall of `bench moves` at
2,000 moves a second, in six runs of each build. The rest is the time of `farline get`, twice each, which is 0.008 s when all is well.

| | before | after |
| --- | --- | --- |
| failover: two nodes and the first two members silent, the leader among them | 4.63 to 4.69 s | 1.80 to 1.90 s |
| new client: the first two members silent | 3.0 s | 0.21 s |
| new client: three members killed | 3.1 s | 0.31 s |
| new client: all five silent | 7.6 s | 0.31 s |

The check's own scene, `silence-two` on eight machines, had waited 5,187, 4,794 and 4,734 ms with seeds 21 to 23. It now waits
2,202, 1,852 and 1,825 ms. With only the nodes changed, seeds 21 and 22 waited 3.07 s.

A new client still gives the register 300 ms, since remembered addresses may lead to nodes of a cluster that has been replaced.
A running client that had lost its nodes made the same call inside its poll; both now ask on another thread.

What remains is etcd's own election, which takes 1 to 2 s by default and runs while the nodes are still being suspected. A split
vote adds as much again.

## A machine that comes back brings elections

The witness, on ten machines of one core each in network namespaces, saw a healthy cluster stall for **5.2 s** just after a cut had *healed*.
The machine that came back had a member of etcd 3.4, which had kept raising its term, and now deposed two leaders in turn. Its node applied at the same moment.
The claim went through, all sealed, and 25 ms later there was no leader to record the map. We had taken that window for too short to matter, but the two events have one cause.
Three heals in that run left etcd without a leader for 2 to 5 s. In the other two a claim failed harmlessly, before anybody had sealed.

A sealed member cannot go back, since nobody knows whether the map was recorded. So a node that has missed the register now waits until it has been answered for 4 s,
unless updates need it. A reviewer showed that one which kept missing it would never join, so it waits 10 s at most. The operator's guide and the Slurm script also turn on etcd's `--pre-vote`, which prevents those elections. The tests do not.
If etcd fails for another reason in the middle of a change, the cluster still waits for it.

## A node that is left out keeps its clients

Clients went direct as soon as their machine's node left the map. But such a node has usually only stalled, and on 64 machines
that trades 63 paced links for about 500 unpaced ones, on the machine that was in trouble. Now they keep a relay that they have
heard from within a second. One that was killed or paused fails that test, so it is given up exactly as before.

Five nodes on one machine, two workers beside one of them, and two runs of each build:

| that node is | longest stall before | after | the workers then went, before | after |
| --- | --- | --- | --- | --- |
| killed | 0.43, 0.45 s | 0.46, 0.49 s | direct | direct |
| paused | 1.68, 1.73 s | 1.71, 1.74 s | direct | direct |
| out of its peers' reach | 1.68, 1.68 s | 1.66, 1.70 s | direct | through its relay |

The gain on 64 machines has not been measured.
