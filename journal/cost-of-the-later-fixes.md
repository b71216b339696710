# What the fixes since 1839ed06 cost together

This compares 1839ed06 with fcb91b52. They ran in turn on one machine of 32 cores, three times each, with five local nodes.
`farline bench` ran for 10 s on 10 million records. `louvain` read and clustered a list of 10 million edges among a million
vertices, with four edges of five inside groups of 100.

| | 1839ed06 | fcb91b52 |
|---|---|---|
| `moves`, millions a second | 2.94, 3.24, 3.27 | 3.00, 3.21, 3.32 |
| `bounded`, millions a second | 2.19, 2.29, 2.41 | 2.15, 2.23, 2.43 |
| `louvain`, seconds | 4.16, 3.90, 3.63 | 4.20, 4.06, 3.69 |

So no cost shows on one calm machine. Two fixes do cost on several:

- [TLS by default](bugs/bug-160-plain-traffic-by-default.md) takes more processor time and more bytes. A local cluster has none.
- [Commits wait for every active member](bugs/bug-191-salvage-gives-up-a-survivors-records.md), so slow machines slow all updates.

The later change by which a refusal needs the members' lease has not been timed. These workloads add no floats, whose sums are
[done in software](bugs/bug-239-float-modes.md). An earlier comparison, with 75b30510, gave 3.08, 3.22 and 3.23 against 3.09, 3.32
and 3.28 for `moves`. Each bug's entry has what its fix costs in other ways.

## The fixes of the long waits

7fffed03 and e279908a ran in turn in the same way. The host was busy, and kept the cores waiting for 43 to 184 s in a run, so only a
large cost could show. None did.

| | 7fffed03 | e279908a |
|---|---|---|
| `moves`, millions a second | 2.42, 1.76, 1.87 | 2.12, 1.79, 2.27 |
| `moves`, bytes on the wire for each | 1,034, 1,042, 1,044 | 1,042, 1,043, 1,041 |
| `bounded`, millions of records read a second | 15.7, 4.5, 9.7 | 14.2, 9.6, 14.6 |
