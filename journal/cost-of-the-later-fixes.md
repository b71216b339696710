# What the fixes since 1839ed06 cost together

This compares 1839ed06 with 75b30510, which has every fix so far that touches a read or a commit. They ran in turn on
one machine of 32 cores, three times each after one run that is not counted. The command was `farline bench WORKLOAD`,
with its default of 10 s on 10 million records.

| Millions of moves a second | 1839ed06 | 75b30510 |
|---|---|---|
| `moves` | 3.08, 3.22, 3.23 | 3.09, 3.32, 3.28 |
| `bounded` | 2.38, 2.45, 2.38 | 2.39, 2.46, 2.51 |

So no cost shows there. These workloads add no floats, whose sums are now [done in software](bugs/bug-239-float-modes.md).
`louvain` has not been timed. Each bug's entry has what its fix costs in other ways.
