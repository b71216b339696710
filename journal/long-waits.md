# The long waits of a large cluster's failover

**The problem.** On [256 machines](two-hundred-fifty-six.md) at full load, three faults kept updates waiting for 12.1 s, and the rate stayed at a quarter. On [64](sixty-four.md), two lost machines cost 2.6 s. The targets were 3 s and 1.5 s.

## What the logs said

- The new sequencer's machine took in 11,000 packets a second, against 6,500 on the other witnesses. It had 5% of its time idle, and made 7 cuts a second.
- The first commits came 0.3 to 1 s after each map, and four maps came about 2.3 s apart. Two of those only called a member lost.
- The five maps for "room for more replicas" came after the run, as its tables were dropped. A lost member stays listed for a shard while another of its replicas trails, and that passed for a want of room.
- On 64 machines the first loss was noticed after 0.95 s. The second came 0.55 s after the first, so the map opened after 1.45 s. The rate was back 0.45 s later, and the slowest updates take 0.5 s with no fault. That is 2.4 of the 2.6 s.
  We left the detector alone, since a live machine stood still for 0.63 s in the same run.

We first blamed the questions to the spares, and then relays that had gone direct. By arithmetic, neither makes so many packets.

## The cause, in the simulated fleet

`farline-measure timeline --members 256 --workers 2 --window 8192 --scale 32 --budget 40 --idle 12 --seconds 18 --cut-off-after 2 --destroy-after 6 --destroy-gap 2000 --step 250` takes 15 to 25 minutes. Each row is one run.

When some locks are held for over 0.7 s, all their losers go to the combiner at once. Its requests and theirs fill the sequencer's machine, cuts fall from 25 a second to 3, and so the next losers follow.

| | Most forwarded in 250 ms | Cuts in the second second after the cut | Longest wait |
|---|--:|--:|--:|
| Before, but writers remember how many they are | 265,000 | 3 | 11.3 s |
| No short cut to the combiner for a writer with few updates | 139,000 | 6 | not run to its end |
| and a bound on the losers of races | 10,000 | 18 | not run to its end |
| and all the changes below | 12,000 | 26 | 5.7 s in the first 14.75 s |

The scale flatters the second row, since a simulated writer has a thirty-second of the updates. The 5.7 s began with the cut, and ended after the first loss. The fleet has no knocks, so it never set that machine aside. After the second loss no wait was over 2.3 s.

- **A writer gives back its own locks when it joins again.** On 64 simulated machines, the locks missed in the first 100 ms after a map fell from 442,000 to 90,000. The longest wait stayed at 1.76 s. That run also halved windows less far, which was not kept.
- **Writers free an earlier combiner's locks, and those of evicted writers.** Only stories show these.
- **The combiner asks each primary again at once.** Its mark needed two whole rounds within one hold.
- **Witnesses are no gateways, the combiner is paced, and questions about clocks back off.** Together they made about 15% more cuts with no fault. None was measured by itself.
- **Members are lost together**, which saves a map.

## What failed

- **Patience of two commits, however long those are,** together with pacing and without the combiner's further tries. Single updates then waited 2.6 s with no fault, and the flood only halved.
- **Keeping a gateway that has found a bridge.** Its relays all go direct just then, and a fifth of them are cut off too, and wait as long again. In the fleet, keeping it took the cut's longest wait from 4.0 s to 2.9, and the two losses then cost 3.9.
  It is not in the store. The real relay put its flag in a field that the fault's code overwrites, which a test with sockets showed and the simulator could not.

## What is left

On 256 real machines with these changes, the same faults cost 6.05 s, so **promise 5 is still missed there**. The rate stayed at about half for 25 s, and the sequencer's machine still reached 9,500 packets a second.
Updates spent 260 ms in their writers' queues on average, and single ones waited 2.6 to 3.9 s with no fault. Neither has been traced. The windows that each map halves are one suspect, and the combiner's pacing another.
