# Bug 370: `louvain` cut small components up

A tester (a model) found it in 3f631199. Beside 213,771 edges, ten chains of 8 vertices became 14 to 18 communities.

**Cause.** A level that gained less than 0.0003 was the last, however small and cheap the next one was.

**Fix.** The least gain of a sweep is in proportion to its level's share of the edges. Below 8.4 million edges, the last level is one on which nothing has merged. Such a level is dropped at once, since it has nothing to hand down.
From that size on, levels still end by what they cost, as the manual says, so a small component can stay in pieces there.

**Tried and taken out.** A vertex that fits nowhere was also let go to an empty community. Together with the fix, and before the last level was dropped, `louvain` took 12 to 17% longer on three real graphs,
and the mean modularity of nine seeds was 0.0002 to 0.0018 lower in all six pairs of graph and method. The commit "Judge a level's gain by the level's size, and let a vertex go alone" has that code.

**Test.** `small_components_beside_a_large_one_are_not_cut_up`.

**Cost.** In nine runs each on 32 quiet cores, in turn with 3f631199, `louvain` took a median of 1.11 s against 0.99 on soc-slashdot, 0.67 against 0.66 on astro-ph, and 0.80 against 0.78 on email-enron.
On 30 million edges it took 4.17 to 4.21 s against 4.13 to 4.27. The mean modularity on email-enron was 0.616 against 0.619, where runs differ by 0.016, and the same on the others.
