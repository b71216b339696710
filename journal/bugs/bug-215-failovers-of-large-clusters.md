# Bug 215: failovers of over 5 s on 130 local nodes, and on 256 machines

The review of 1839ed06 listed these as untraced. This file has the two of large clusters.

## 130 nodes on one machine

**How it showed.** `examined-hundred-and-thirty` held twice on eight cores, with waits of 2.7 and 3.2 s. On four cores it failed twice in its first round, and the cluster did not come back: an update waited for 91 s,
and the logs had 13,000 suspicions and 10,000 links that were called down. The review had guessed at the 30 s of a relapse. That played no part, since the scenario lets late members trail.

**Causes.** We profiled the four cores, and put the nodes' logs in one order.

| What was seen | What was changed |
|---|---|
| Once the cores were full, links seemed quiet. Each node then opened standbys, probes over bridges and knocks, each with a TLS handshake. Those took over half of all time, which kept the links quiet. Most of it was arithmetic on P-384, which is the first choice of rustls' provider, though the manual said X25519. | Only X25519 is offered. The accepting threads fell from 35% of the time to 3 to 6%. |
| Each report of a node counted the short shards among 4,096, with a set of names for each. That was 6%. | They are counted once for each map. |
| Each wait of a node passed all its 130 sockets to the kernel, for a sixth to a quarter of the time. | With over 32 peers, the links that owe nothing are looked at every 100 ms. |
| A map that could have waited was proposed 15 ms after the last had opened, so a failover was three maps in a row. | See the next part. |

| Build | Cores | Longest wait | Whole again |
|---|--:|--:|---|
| Before, for release | 4 | 91 s | Never |
| With the first two changes, for tests | 4 | 5.3 s | Each time |
| The same | 3 | 13.2 s | Each time |
| With the third too | 4 | 4.1 s | Each time |

With all four changes, a build for tests **held in only three of five runs** on eight cores, with waits of 2.3 to 3.2 s. Compilers shared those cores, and the host's load was over 100. No answer was wrong or late, and the cluster was whole again each time.

- One update waited for 6.4 s, from before any fault of its round. The nodes took 4.7 s to open one map. Meanwhile the map was put in doubt, though nothing had been done to etcd. Who did that, and why, has not been traced.
- One waited for 6.6 s, through four maps in 4.2 s. Two were for the faults, and each of the others set one more late member aside.

## 256 machines

**How it showed.** `farline-measure timeline --members 256 --workers 2 --window 8192 --scale 32 --idle 12 --cut-off-after 2 --destroy-gap 2000 --step 250` has longest waits of 3.0 and 3.6 s with `--budget 40 --destroy-after 6`.
Real machines of two cores had budgets of 20 to 40. With `--budget 20 --destroy-after 4 --seconds 16` it shows all that they did: waits of 2.1 s with no fault, 7.3 s in the faults, and half the rate afterwards.
We logged where each writer's oldest update was, four times a second.

**Causes.**

- Each map costs such a cluster 1.5 to 3 s, until its writers have joined, locked and committed again. The map that began the rebuild was followed within 2 s by the one that ended it, and hardly anything committed between them.
  So updates waited for 5.6 s, nine seconds after the last fault. A change that can wait was meant to leave time for 16 of the epoch's longest cuts. But the first cuts are empty and quick, and
  until the sequencer had answered a probe under the new map, no change waited at all.
- The longest waits outside a change of map are in the combiner. Its round of CASes ends only when every member has answered, so one machine that is cut off holds up all forwarded updates, for about 2 s.
  An update that loses that time meets the next map, tries its lock again, and goes to the combiner again. The 7.3 s are one such update through three faults.
- The review's guess, that losers go on trying while their writer has its share of the combiner, fits the 2 s after the cut. With no fault, every update older than 1.5 s was with the combiner already.

**A try that was undone.** In 991ee1cd, among over 32 members, a map that could wait came 4 s after the last, and so did the one that begins a rebuild.
In one more run, that map cost 2.6 s, and no other followed it at once. The three faults still cost 7.3 s.
But `no_further_kind_of_traffic_grows_faster_than_the_members` then found a rebuild that had not ended in 5 s, also when only the map that ends it waited. Shards were short of a replica for that much longer, so the rule was taken out.
The runs on 130 nodes that followed that commit had the rule in them.

## The budget

The assertions in `timing.rs` now have a whole sum for each failover that two faults can make. They gained the redone commit, a flooded monitor's further 2 s, the second before a member becomes a monitor, and the wait after an outage of etcd.
One sum did not fit. Over 32 nodes on three or four machines are a crowd, and two silent machines looked like a flood, so the further 2 s came on top of a minority's delay. The further 2 s now apply only from eight machines on.
The sums leave out a third fault, such as a second coordinator's crash or a replay beside a flood, and they allow 0.1 s for the redone work, which holds only without overload.

## Tests

`keys_are_exchanged_by_x25519_in_one_round_trip`, and the story
`two_silent_machines_of_three_are_not_taken_for_a_flood_however_many_nodes_they_have`. Only the scenario and its profile show the two savings of processor time.

**Open.** The 5.6 s of two maps in a row, and the 7.3 s of three faults within 4 s. `no_move_waits_for_5_s_when_256_weak_machines_at_full_load_have_three_faults` is expected to fail. What is left to try is a round of the combiner for each member by itself.
And 130 nodes still need more than three cores: their idle turns, probes and cuts fill those.

**Other leads.** The script of seed 5000000017 stalls for over 5 s among slow machines in 5 of 300 runs, and that of seed 8053000072 has ended an update as `Paused` after a salvage, with no pause. Both did so before these fixes too, and neither has been traced.
