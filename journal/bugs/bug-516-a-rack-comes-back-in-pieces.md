# Bug 516: a rack that came back was taken back in pieces

Found in the nodes' logs while bug 461 was being fixed. A quarter of 36 machines was cut off for 12 s, and all shared four cores.

**How it showed.** The workers went on 3.5 to 5.6 s after the healing. There were up to three proposals, and healthy members were set aside.

| Cause | Fix |
| --- | --- |
| The knocks had failed throughout the cut. When most had been answered, the last few members counted as shut, 2 to 3 s after their return. | An active member is not shut within 2.25 s of its silence. |
| A link came back only when TCP next repeated its call, so each monitor heard another part of the rack for a second. | When one absent machine answers, the calls to the others are made afresh. |
| To a monitor in the rack, the coordinator was late for half a second after that. It proposed a map of its own, which undid a second's work. | A monitor to which most were silent leaves a late coordinator to finish. |

**Tests.** Each fails without its fix: `a_member_that_is_back_is_not_set_aside_for_the_knocks_that_failed_in_its_absence`, `the_calls_to_absent_agents_are_made_afresh_when_one_of_them_answers`
and `a_rack_that_comes_back_leaves_the_change_of_map_to_its_coordinator`.

**Cost.** A member that really takes no new links after a silence is set aside up to 2.25 s later.

**What is left.** With the first two fixes, four runs took 3.8 to 5.4 s, and with all three one took 4.0 s. The cores were full, and compilers shared them, so those times show no gain.
The first map is still drawn as soon as one holder of each shard is back, and leaves most of the rack to a second map.
In one run, five members got no tail from the rack for a second, and were left out for that. That was not explained.
