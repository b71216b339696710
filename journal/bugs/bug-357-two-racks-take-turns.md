# Bug 357, open: two racks of two set each other aside for ever

A tester (a model) found it in 0ab900c6. Four machines stand in two racks, with a round trip of 0.2 s or more. A map opens about every second, each
with another member trailing, and no update commits. Three machines over the same link serve each within 1 s. `checks/known/two-racks-of-two.py` shows it.

**Cause.** To each monitor the other rack is late, and its own trailing neighbour is prompt. A member whose responses take over 200 ms ranks below
one that has served no probation (`node/reconfig/selection.rs`). So each rack at once swaps its own machine in, though any three span the link.

**Tries.** Each had one run of 35 s at 0.3 s, side by side on three full cores.

| Build | The longest wait of an update | New maps |
|---|--:|--:|
| As it is | 35 s | 39 |
| A member that has relapsed displaces no stalling one before its probation is over. | 5.2 s | 8 |
| No member's stalls let another displace it early. | 4.5 s | 9 |

Both end the starvation, and neither the changes of map. The second gives up the quick replacement of a member that stalls for seconds. The first is one line,
and is the one to go on with. It was not kept, since it changes the core and had not been through the simulator.
