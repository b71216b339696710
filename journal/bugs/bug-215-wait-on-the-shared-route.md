# Bug 215: an update waited for 6 s through two failovers

The examiner found it, once, on a crowded machine. The wait has been traced, and is open.

**How it showed.** In the second round of `examined-held-faults`, the sequencer is killed, and 1.5 s later another node's port drops all packets. An update on the shared route waited for 6.0 s.

**Wrong guesses.** Six seconds are twice a link's limit of silence, and also the rest after a borrowed relay has failed. The deaf node could have proposed as a rival. None of these showed in the runs that were read.

**What was measured.** That round was repeated, with several gaps and victims, on four cores.

| Clusters on those cores | Rounds | The longest wait |
|---|---|---|
| One, with six more clients on the shared route and no examiner | 6 | 0.8 s |
| Two | 16 | 2.9 s |
| Three | 48 | 4.9 s |

The longest waits fell on all three routes alike, so the route is not the cause. The 6.0 s itself was not reached.

**Cause.** A client was patched to print each slow update's steps. The one of 4.9 s missed a hot lock, and was forwarded after 0.08 s. The first map threw it back at 1.14 s, and it was forwarded at once. The port was shut 0.45 s after that map had opened,
before the combiner had finished it. The second map threw it back at 2.72 s, and its third turn with the combiner took 2.1 s, while single updates took 0.45 to 0.9 s. The monitors, which discount their own waits for a core, took 0.8 and 1.1 s to notice the faults.

So each failover was short, and updates that met no lock ended within 2 s. A contended one needs several commits in a row, begins again with each map, and so waits through both faults and the gap between them.

The simulator agrees. Of 900 runs of these two faults, those with messages of up to 2 ms waited for 1.2 s at most. With 30 ms they waited for up to 4.0 s, with the same three turns, and the last took about twenty round trips. With 42 ms, 6 runs of 80 pass the 5 s. That script is `checks/known/two-failovers-in-a-row.ron`, which is expected to fail.

**What is left.** No fix was made. The combiner's path is a post, a cut, two or three rounds of CASes, a post, the spares' images and another cut, and none of those is a large part. Its work cannot outlive a map, since that frees every lock.

**The scenario does not hold five times running.** With the fixes of bug 219, two runs that shared four cores held, with waits of 2.5 and 3.3 s. Of three that shared them on a busy machine, one held with 4.7 s, and two had waits of 5.8 and 6.3 s.
Both were a direct client's, in other rounds, while single commits took 0.5 to 1.3 s. The first spanned three maps. No run of the older code had that load, so a regression is not ruled out.
