# One budget for the calls of a machine that waits

**The problem.** While a rack was cut off, each machine's calls grew with the rack (bug 461). Each agent had a back-off of its own, knocks had none, and a probe over a bridge costs up to four calls.

**The rule.** An agent is *missed* after eight tries in a row without an answer. A call to one that is missed needs a turn from one budget for all agents, which falls to ten turns a second.
An answer from a missed agent gives three turns back, so a rack that returns is found in a few round trips. `CallPacer` has the rule, and it replaces the separate budget for trials in a crowd.
A machine has three such shares, so that none starves another: its clients', its relay's with the knocks, and that of its node's trials.

| Option | Result |
| --- | --- |
| Every retry and probe takes a turn. | Rejected by reasoning. A relay's first calls in a new map, and the way round a new fault, would wait behind the calls to a dead rack. |
| Count the calls that are outstanding, as the back-off for one agent does. | Rejected by reasoning. A crowd that is getting through to a live agent would count as missing it. |
| Each agent's own gap gives way to the budget. | Rejected by reasoning. One slow answer would then let two calls go, which lengthens the queue at a slow agent. |
| The chosen rule, and a ferry that keeps its links for sounding. | 79 connections a second on each of 24 machines, from 122. The ferry still made 31, since agents keep only eight offers, and it took a dropped offer for a reason to sound again. That change was taken out. |
| The chosen rule, and no ferry beside a live node of a large cluster. | About 45 over the same seconds, and 30 to 40 once the free tries are used up. But a node that takes no calls is no bridge, and a tester stopped a cluster that way. |
| **The same, but such a ferry goes on sounding the members that it misses, and makes offers if it misses none.** | 42 in one run, and the last worker went on after 2.0 s. |

**Wrong guesses.** We expected the calls to be why service came back late. With a third of them, 36 machines took 5.6 s where they had taken 3.5, in one run each ([bug 516](bugs/bug-516-a-rack-comes-back-in-pieces.md)).
At first a slow answer gave only one turn back. But the first answer after a fault is always slow, since its call has waited for the healing.

**What else a stall multiplies.** A trace of each engine showed that a stuck client opened a link to every member just after the healing, when its own node no longer said that it waited. One client now does that for its machine, and the others ask one member each.
The lines about members and links already have a budget, and etcd has [its own rule](one-request-at-a-time.md).

**What still grows.** The first eight tries for each agent do. So do a monitor's own links, with one call to each lost member in 3 s, or one for each probe if it is refused. They are not held, since it judges the members by them.
Each waiting client still wakes 50 to 130 times a second, which took 1 to 3% of a core.

**Costs.** One member that comes back among many that stay away may be found later, by a tenth of a second or two for each of those. Among over 16 machines, a client whose node takes no calls is no ferry while it misses some member, such as one that has crashed.
If the client that goes round is stopped, another takes over after 0.45 s.
