# What the fixes since 1839ed06 cost together

This compares 1839ed06 with be7a6580. They ran in turn on one machine of 32 cores, three times each, with five local nodes.
`farline bench` ran for 10 s on 10 million records. `louvain` read and clustered a list of 10 million edges among a million
vertices, with four edges of five inside groups of 100. The runs are in their order.

| | 1839ed06 | be7a6580 |
|---|---|---|
| `moves`, millions a second | 3.14, 2.96, 3.06 | 2.76, 2.53, 3.28 |
| `bounded`, millions a second | 2.32, 2.25, 2.45 | 2.17, 2.24, 2.25 |
| `louvain`, seconds | 3.61, 4.25, 3.87 | 4.31, 4.32, 4.22 |
| Seconds for which the host kept the cores waiting | 3.3, 7.1, 5.4 | 7.5, 16.4, 1.5 |

So `bounded` is about 4% slower, and `louvain` about a tenth. The two slow runs of `moves` are those in which the host took most, and
the calmest run of all was the quickest. Two fixes cost more on several machines:

- [TLS by default](bugs/bug-160-plain-traffic-by-default.md) takes more processor time and more bytes. A local cluster has none.
- [Commits wait for every active member](bugs/bug-191-salvage-gives-up-a-survivors-records.md), so slow machines slow all updates.

These workloads add no floats, whose sums are
[done in software](bugs/bug-239-float-modes.md). An earlier comparison, with fcb91b52, gave 2.94, 3.24 and 3.27 against
3.00, 3.21 and 3.32 for `moves`, and showed no cost for the other two either. One with 75b30510 gave 3.08, 3.22 and 3.23 against 3.09, 3.32
and 3.28 for `moves`. Each bug's entry has what its fix costs in other ways.

## The fixes of the long waits

7fffed03 and e279908a ran in turn in the same way. The host was busy, and kept the cores waiting for 43 to 184 s in a run, so only a
large cost could show. None did.

| | 7fffed03 | e279908a |
|---|---|---|
| `moves`, millions a second | 2.42, 1.76, 1.87 | 2.12, 1.79, 2.27 |
| `moves`, bytes on the wire for each | 1,034, 1,042, 1,044 | 1,042, 1,043, 1,041 |
| `bounded`, millions of records read a second | 15.7, 4.5, 9.7 | 14.2, 9.6, 14.6 |

## The last changes of the core

Bug 329 has each batch say whether it changes a record, and bugs 332 and 334 touch reads and commits too. 0ab900c6 and c5e1bc49 ran in
turn in the same way, on a calm host. `bounded` may be up to 3% slower.

| | 0ab900c6 | c5e1bc49 |
|---|---|---|
| `moves`, millions a second | 3.25, 3.12, 3.07 | 3.13, 3.26, 3.14 |
| `bounded`, millions a second | 2.25, 2.22, 2.29 | 2.19, 2.18, 2.28 |
