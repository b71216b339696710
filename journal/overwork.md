# Healthy nodes that were dropped under load

> **Superseded** by [trailing.md](trailing.md) and [failure-detector.md](failure-detector.md). A member is now judged against the median machine, and no longer says how busy it is.

**The problem.** The witness ran on ten virtual machines of one core each (067cd9c, seed 32539), and **failed**. Eight live nodes were dropped for
answering probes in 100 to 430 ms. Two went within 0.8 s, two machines were then destroyed, and 13 shards were left with no whole replica.
So load alone had used up the margin of two failures. [The whole run](promises.md#a-check-that-failed) is told elsewhere.

**What was chosen.** A node says how busy it is. One that works flat out, or is at work on saturated cores, may take 400 ms over a probe, and not 100.
**That has been shown only on one machine.** The run on ten was [repeated](promises.md#with-members-that-trail) only under the later design.

## Making it happen

Each of these runs the witness's `calm` scene, in which no node is harmed, with ten network namespaces and 30 workers.

| setting | what it imitates | nodes dropped, before |
| --- | --- | --- |
| a core for every two to five namespaces | small machines | 0, 0, 0 |
| the same on four cores, with twelve spinning processes on each | noisy neighbours | 0 |
| *one core* for all ten | no machine that we know | 0 to 11, in 15 runs |
| *tunnel*: two on a core, and a process in each that spends 30 µs on a packet and 4 ns on a byte | the ten machines, whose network ran on their one core | 7 |

Timing every probe showed who is late first: **the sequencer**. It also runs the combiner, and has the most traffic. On one core half its probes took 87 ms or more,
while nine in ten of the others' took under 55. Dropping it hands the same work to the next node, with a rebuild on top, and that one is dropped in turn.

## What was tried

Nodes dropped in each run, of 40 or 50 s. The *slow tunnel* has a core for each namespace, and costs 100 µs and 20 ns.

| remedy | one core | tunnel | slow tunnel |
| --- | --- | --- | --- |
| none | 4, 8, 6, 4 | 7 | |
| batches of the combiner an eighth as large, for shorter turns | 0, 3, 2, 4 | | |
| excuse a node whose own thread wants a core half of the time | 1, 0, 1, 1 | | |
| the same for its busiest thread (12c80d8) | 1, 0, 0, 1 | 8 | 6 |
| and forgive all lag after one quick probe (2bfff3f) | 2, 0 | 4, 4 | 7, 7 |
| or instead also excuse saturated cores, up to 750 ms | 0, 2 | 0, 0 | 0, 0 |
| the same, up to 400 ms (550eea6) | 2, 2 | 0, 0 | 0, 0 |
| the same, if the node runs for 2% of the time (27a1c4e, nearly) | 2, 0 | 0 | 0 |
| **or for 4.5%, and most cores are loaded** | | **0, 0** | **0** |

- **We nearly stopped at 12c80d8**, which all but cured the only setting that we then had. But that setting was far harsher than the real machines, so we built the tunnel.
  There messages queue before the node hears of them, and its busiest thread wants a core for only 15 to 40% of the time.
- **A quick probe** should tell a queue from a long wire, since a queue drains. The one before a busy sequencer did not, for seconds.
- Going by a node's own thread alone missed members whose agent was the crowded one: they were still dropped over probes of 120 ms.
  After that, the drops on one core that we looked into came after probes of 750 ms or more, mostly after 1.5 s of silence. That cannot be told from a pause.

Before any of this we tried to **drain** a mild laggard, which keeps its copies until they are replaced (2255935). With real pauses of 120 to 200 ms no shard was ever short,
but for one of three large runs. Under starvation the node was drained and then dropped all the same, and the extra change of map made a stall of 5.9 s, against 4.3.
In 16,000 limping seeds, updates that waited over 3 s went from 35 to 62.

We then **kept a mild laggard while lost copies were being restored** (1c981e3), and that was a bug. A reviewer delayed one node by 230 ms and killed another. The laggard slowed
the rebuild that it was kept for, and contended updates waited 4.7 to 5.4 s, against 2.2 and 2.3.

## Not excusing a fault

| a node that is | looks like | and is |
| --- | --- | --- |
| stopped again and again | gaps in its time, during which it wants no core | dropped as before |
| starved by other programs, or by a quota | flat out, but slowed over four times as much as the median member | dropped as before |
| behind a slow network | idle, since every commit waits for it | dropped as before |
| the same, but with much to do, on saturated cores | overworked | **kept, up to 400 ms** |

At first saturated cores were excuse enough. We delayed a node's answers by 380 ms beside a spinning process, saw waits of 3.8 s at most, and were content.
**That was too light a test.** A reviewer kept 256 updates in flight in each worker, not 32, and they waited 13.5 s. What tells the two apart is the node's own work:

| while its probes are late | its busiest thread runs for |
| --- | --: |
| in the tunnels | 3 to 11% of the time |
| behind a delay of 250 or 300 ms, beside a spinning process | 0.2 to 0.4% |
| a member of 16, or of 64, with nothing to do but probe | 0.9%, 3.4% |

We asked for 2%. **A second reviewer broke that too**, with 32 workers: their polling alone kept the delayed node running for 1.8 to 2.8% of the time.
We expected its work at least to *fall* when the fault began (1e6e74b), but it hardly did, since that goes by messages and not by updates.
Now a node must run for 3.5%, and 0.1% more for each member, and most members' cores must be half busy.

The longest waits, in single runs of 15 s beside a spinning process. In the rows marked \*, every core has one.

| workers, workload, delay | before any excuse | saturated is enough | and runs for 2% | and has not fallen off | **as it is** |
| --- | --: | --: | --: | --: | --: |
| 3, `contended`, 250 ms | 2.1 s | **6.3 s** | 2.3 s | | |
| 3, `contended`, 385 ms | 2.3 s | **13.5 s** | 2.8 s | | 2.4 s |
| 3, `moves`, 300 ms, and a node killed | 2.3 s | **6.5 s** | 2.4 s | | 2.4 s |
| 32, `contended`, 200 ms | 2.6 s | | **15.0 s** | 3.3 s | 3.0, 3.3 s |
| the same\* | | | | **12.2, 14.7 s** | 3.5 to 3.8 s |
| 64, `contended`, 300 ms\* | **5.1 to 8.7 s** | | | **17.7 s** | **5.8 to 8.2 s** |

In the last row 179,000 updates are in flight from three cores. The node is dropped after 2.4 to 2.8 s, before and now.

**A higher threshold only moves the edge.** With enough clients, on machines that are all saturated, a slow network will still pass for overload, and cost what the
second column shows. There we chose to pay in time, and not in copies. A sure test would be to hold the load back and see whether the delay goes. We did not build that.

The cost on `moves` (b497d50), timed alternately four times on an idle machine: 2.36 to 3.38 million a second before, and 2.49 to 3.21 after. The ratio of the medians is 0.99.

## The accuser may be the busy one

We had tried the tunnel only with no faults. The independent check added them (b497d50), and in one of its two runs **four healthy nodes were still dropped**.
Each was accused by the sequencer alone, whose own queue had delayed its probes of the others. An overworked node now allows everybody 400 ms,
unless they have gaps. Any one accuser is enough, so the others still find a slow node. In four such runs, that seed among them, no node was then dropped without a fault.

## What is left

- **Overload still costs time.** In the tunnel, a transaction takes about a second. A worker that gives up after 0.7 s then learns of each refusal late, and the witness
  adds those tries up: we traced one wait of 17 s, and it was 17 refusals in a row. So it reports `stalled` and `held_up` in these settings, with no fault of any node. We left it so.
  With faults, patient workers too have waited 7 s.
- With three or four namespaces on a core, probes in the tunnel pass 400 ms. One of two such runs dropped three nodes, and did not recover while the load lasted.
- A network card that is saturated while the cores are idle gives no excuse.
- The simulator has no cores, so its nodes are never overworked. The rule has stories. On real processes, the suite tests what nodes report and that a slow network is not excused,
  but not that an overworked node is kept: only the runs above show that.
- These thresholds only make a needless drop rarer. Since then, [a dropped node's copies still count](inheritance.md), so one costs time and no data.
