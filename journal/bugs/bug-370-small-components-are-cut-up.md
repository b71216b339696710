# Bug 370: `louvain` cut small components up

A tester (a model) found it in 3f631199. Beside 213,771 edges, ten chains of 8 vertices became 14 to 18 communities.

**Cause.** A level that gained less than 0.0003 was the last, however small and cheap the next one was.

**Fix.** The least gain of a sweep is in proportion to its level's share of the edges. Below 8.4 million edges, the last level is one on which nothing has merged. Such a level is dropped at once, since it has nothing to hand down.
From that size on, levels still end by what they cost, as the manual says, so a small component can stay in pieces there.

**Tried and taken out.** A vertex that fits nowhere was also let go to an empty community. Together with the fix, and before the last level was dropped, `louvain` took 12 to 17% longer on three real graphs,
and the mean modularity of nine seeds was 0.0002 to 0.0018 lower in all six pairs of graph and method. The commit before this one has that code.

**Test.** `small_components_beside_a_large_one_are_not_cut_up`.
