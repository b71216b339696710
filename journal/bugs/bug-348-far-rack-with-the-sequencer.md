# Bug 348, open: a far rack with the sequencer changes the map again and again

A tester (a model) found it in 0ab900c6. Two machines of five are 0.45 s from the rest, and have the sequencer, a second witness and the leader
of etcd. A map then opens every 2.5 s with all five active, and evicts every writer. `checks/known/far-rack-with-the-sequencer.py` shows it.

**Cause.** The sequencer finds the third witness late, and proposes to set it aside. The change takes so long that the verdict lapses, after
0.5 s, and the proposal chooses afresh at each step. The third witness wants the right map, but is further from etcd's leader, and its swaps lose.
Neither far machine counts as remote, since each has the other near it.

With two members that are no witnesses in the far rack, and the leader of etcd, one run still waited for 8.0 s. That was not traced.

**The try.** A verdict on an active member lasted for eight usual trips longer (`node/detector/judging.rs`).

| Build | The longest wait of an update in each fault, in seconds | Maps that set nobody aside |
|---|---|--:|
| As it is | 4.3, 21.0, 25.1 | 16 |
| With the try | 2.3, 6.2, 6.7, 7.3, 8.7, 10.3 | 0 |

That ends the circle, and so confirms the cause, but five faults of six still cost over 5 s. It was not kept, since it changes the core and had
not been through the simulator.
