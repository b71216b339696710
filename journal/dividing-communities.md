# Letting `leiden` divide a community

## The problem

From an earlier result, `leiden` could only merge and exchange (bug 449). The aim was to come within 0.02 of a fresh run from any earlier result,
while a graph with a tenth of its edges new still moves at most 5% of its old vertices.

## What was tried

1. **A vertex or cell that fits nowhere goes to the community of its own number,** if that is empty. Bug 370 had tried this for both methods and taken it out as too slow for `louvain`. Here only `leiden` does it.
2. **The same, and the [toll](earlier-result.md) is lifted** if more than 15% of the old vertices have moved when the passes end. The passes then begin again.

The first divides two cliques rightly, but was not enough. The toll is charged for every move, also when the vertex has long left its earlier community.
Each cell has the modularity of the first rule and then of the second, from one run with two workers on busy cores. The moved share is that of the second.

| Start | astro-ph | email-enron | soc-slashdot |
| --- | --- | --- | --- |
| Fresh, four to six runs | 0.739 to 0.743 | 0.623 to 0.632 | 0.354 to 0.365 |
| One community | 0.724, 0.742 | 0.611, 0.624 | 0.335, 0.358 |
| Two at random | 0.725, 0.741 | 0.607, 0.624 | 0.333, 0.348 |
| Fifty at random | 0.730, 0.741 | 0.611, 0.629 | 0.329, 0.360 |
| Every vertex alone | 0.732, 0.743 | 0.620, 0.629 | 0.350, 0.354 |
| Eight ranges of ids | 0.727, 0.739 | 0.613, 0.627 | 0.324, 0.352 |
| `louvain` at resolution 0.3 | 0.730, 0.739 | 0.612, 0.629 | 0.334, 0.357 |
| At 0.6 | 0.729, 0.729 | 0.615, 0.624 | 0.320, 0.346 |
| At 2 | 0.730, 0.730 | 0.623, 0.622 | 0.331, 0.363 |
| At 10 | 0.722, 0.743 | 0.613, 0.625 | 0.284, 0.357 |
| `leiden` on half of the edges | 0.740, 0.740 | 0.631, 0.630 | 0.346, 0.352 |
| On nine tenths, two draws | 0.740 and 0.741, with 1.8 and 2.0% moved | 0.627 and 0.625, with 1.5 and 1.3% | 0.345 and 0.352, with 3.7 and 3.9% |

Twelve more starts from `louvain` at resolutions 0.8 to 1.3 kept their toll. They reached 0.345 to 0.360 on soc-slashdot, and 0.614 to 0.630 on email-enron.

So the second rule was chosen. Every run is within 0.015 of the mean of the fresh ones. Against the very best fresh run, the worst is 0.020 below on soc-slashdot and 0.018 on email-enron.
The 15% was the only share tried. It leaves room above the 5%, and has a price: from half of soc-slashdot's edges, 49% move where 35% did.

Two options were not built. To lift the toll by the modularity gained would also count the new vertices' joining. To run afresh beside every run, and take the better, would be a guarantee, at twice the time.

## Small components

The pieces of small components beside a large graph (bug 370) were thought to have the same cause, and do not. They are not too coarse but too fine, because `louvain` ends its levels when they gain too little for their cost.
It now goes on while some light community has only light neighbours. A wider test, for any merger that pays, would hold for most large graphs and cost them further levels.
Ten chains of 40 vertices beside 8.5 million edges became 52 communities, and are now 10.

## What it costs

These are the medians of five runs each, in turn, with two workers on three busy cores, before and after. On these graphs `louvain` runs the same code in both, so its column shows the noise.

| Graph | `louvain` | `leiden` | `leiden --from`, a tenth new |
| --- | --- | --- | --- |
| astro-ph | 0.90, 1.03 s | 1.84, 1.42 s | 1.29, 1.32 s |
| email-enron | 0.86, 0.81 s | 2.86, 2.97 s | 2.07, 2.03 s |
| soc-slashdot | 1.66, 1.69 s | 6.17, 5.59 s | 3.80, 3.85 s |

The mean modularity of fresh runs changed by at most 0.0013. On 9 million generated edges, `louvain` took 3.0 to 3.3 s against 3.1 to 3.5 s, with as many levels.
A run whose toll is lifted takes up to about three times as long as a fresh one.
