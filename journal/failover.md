# Failover: what differs from the first design, and why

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

## Who is dropped

| signal | limit | why |
| --- | --- | --- |
| links refused | 250 ms | Only a dead process refuses. A reset link is reopened well within this. |
| a probe unanswered | 1.5 s | A pause, a cut or a dead machine look the same. It leaves 3.5 s of the promise. |
| probes slower than 150 ms, added up | 1.5 s | A node that answers each probe in a second would never be silent, yet a commit through it takes six. It counts only while most others are prompt. |

Every node probes every other, since a cut between two nodes that both reach the sequencer stops commits just
as well. Time that a node itself lost, by being paused or starved, counts against nobody.

First runs, five nodes under `bench moves` with 2 M records, the sequencer among the two that failed:

| fault | longest stall | three copies again after |
| --- | --- | --- |
| two killed | 0.94 s | 1.6 s |
| two paused for 4 s | 2.1 s | 2.5 s, and both were members again 0.7 s after waking |

## Newcomers seal first

Sealing stops the cluster, and a node that advertises a wrong address can call the members while they cannot
call it. So a claim reaches its newcomers before it touches anybody who serves.

## Not built

The operator's way of going on with a partial replica when a shard's last whole one is lost. The cluster says
which shards and waits for one of their nodes. The way on is `farline restore`.
