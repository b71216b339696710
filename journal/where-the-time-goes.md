# Where the time goes on 64 machines

## The questions

[The first look](going-round-on-64-machines.md) found that a move takes about 170 ms on a network of 2 ms, on machines that are half idle. It did not measure what they wait for.
Only the full size can show that, since the waits come from the slowest of many machines, and the cost from the number of peers.

1. At the customer's size, how long does each phase take beside the least that the machines could need, how long is its tail, and what do the machines do meanwhile?
2. How much of a trip of 27 ms is the network's own, and how much the relay's pacing? Which part of a cut takes the time?
3. What is the sequencer's machine busy with under `bounded`?
