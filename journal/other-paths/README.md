# Paths that were not taken

These patches are not in the product, and may need work before they apply.

- `sweeps-and-copies.patch` lets the relay's budget and the partners' copies change during a run, and records what is sent. [The defaults won](../bytes-of-a-move.md).
- `steady-witnesses.patch` takes the two further witnesses from the steadiest members. [It gained 1%](../pacing-by-laggards.md#not-built).
- `crowd-gives-way.patch` has idle clients give way to starved ones after a failover. [No gain has been shown](../failures-at-peak.md).
- `arbiter-probe.patch` has the sequencer log each second what its petitions wait for, and where its time goes. [It found the wait for values](../stocktaking.md).
- `slowest-moves.patch` logs what moves wait for, and lets the pacing of sweeps, locks and cuts change during a run. [Two settings won](../the-slowest-moves.md).
- `kept-tallies.patch` has a visit of `louvain` that waits for totals keep its sums. [It gained nothing](../cheaper-meetings.md).
- `last-level-for-one.patch` gives the last few vertices of a large graph to one worker, and uses samples in fresh runs too. [It was slower](../cheaper-meetings.md).
- `one-write-a-poll.patch` has a poll receive before it sends, behind a switch that the patch lacks. [It gained nothing](../where-the-cycles-go.md).
- `tail-races.patch` draws a dozen settings anew in each turn of a run, and fits each turn's waits to them. It has the trials in the simulated fleet too. [Three changes were kept](../the-tail-at-a-fixed-rate.md).
