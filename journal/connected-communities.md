# Communities that fall apart

A vertex that moves may be all that held its community together, and a level stops sweeping before the vertices that it left behind
have followed. A search of the output with igraph, which shares no code with the job, counted how many more connected pieces there
were than communities. Runs had 1, 3 and 8 workers, on three cores of a busy machine.

| graph | extra pieces before | after | seconds of the new step | of the whole run |
| --- | --- | --- | --- | --- |
| Slashdot, 504,230 edges | 76, 61, 59 | 0 | 0.11, 0.23, 0.47 | 1.63, 1.66, 2.88 |
| Enron, 183,831 | 12, 10, 17 | 0 | 0.05, 0.11, 0.25 | 0.82, 0.82, 1.45 |
| astro-ph, 121,251 | 7, 12, 11 | 0 | 0.03, 0.11, 0.24 | 0.39, 0.64, 1.14 |
| generated, 7.5 million, 3 workers, twice | not counted | not counted | 0.63, 0.60 | 7.20, 6.08 |

On the generated graph the step reads 4 million records, beside 40 million for the rest. The modularity that was printed differed from
igraph's, for the same labels, by less than 1e-13. It varies more from run to run than the step adds.

## Finding the pieces

The options that were not chosen were reasoned about, and not built.

- **Gathering each community at one worker** is simplest, but the largest holds a third of Slashdot.
- **Passing the lowest label from neighbour to neighbour** reads every link in each round, and takes as many rounds as a community is wide.
- **Chosen:** disjoint sets whose parents are spread over the workers. Three links of each vertex join up nearly all of a community, and only the
  vertices outside that core follow all their links. Pairs sink towards a scrambled order of the vertices, since the plain order would send
  most of them to the first worker. Labels and totals are then written to the store, audited, and read back for the modularity.

## The vertices that are left alone

A split leaves a stranded leaf as a community of one, which is connected but plainly wrong. Another ordinary sweep could break other communities,
so only vertices that are alone may move, and only into a community that keeps its members.

The first attempt made that a condition of the move, on the two totals. It failed at once: a total is a counter, which no condition can test.
A version in a plain field would admit one vertex to a community in each round, and a hub may have thousands. So the owner of the community
admits them instead, in turn, while each still gains.
