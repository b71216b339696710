# Bug 205: Edge lists were misread with status 0, as the manual admitted

A model that reviewed the documents of 1839ed06 listed these.

**How it showed.** An index with no header was read as vertices unless it counted from 0 or 1. An empty field between single spaces made a vertex of the weight.

**Cause.** Both were argued to be beyond any reader. Neither can be read for certain, but both can be refused.

**Fix.** A first column is in doubt if it has another number in each row, and the third looks as much like vertices as the second. That takes 16 rows, or 4 if the numbers have no gaps.
Among rows with weights, a row of two fields is in doubt if single spaces would split it into three. `--columns` and `--separator space` settle them.

**Tests.** `an_index_is_noticed_wherever_it_begins_and_however_it_is_shuffled` and `a_row_that_lacks_a_field_is_no_edge`, in `crates/cli/tests/louvain/vertices.rs`.

**Cost.** A list with no header in which no source repeats, and whose weights are as many and as large as its ids, needs `--columns 1,2,3`. Of over 400 ordinary graphs from NetworkX, cut into up to five files,
seven that 1839ed06 reads were at first refused. Three were paths that lead downwards, and two had first rows that only another file's first row bore out. Those kinds are read again. A star, and weights of three decimals between semicolons, are not.

**What is left.** A plain list that was cut between lines or within its last field, gzip files that were cut at a joint, and pandas' header `0,1` above rows that it fits. Each is, byte for byte, an ordinary whole
list of another graph: a list of the karate club begins with `0,1`. To refuse one is to refuse the other, so the second and the last still draw only a warning.

**Another look at `0,1`.** Of 14 of NetworkX's generators, 11 give a list that begins with that edge. To refuse the line would refuse all of those as CSV, which 1839ed06
reads rightly and as its manual says. The header comes only from a frame with no titles that is saved with `index=False`. It passes only if the graph lacks that edge and the next row
has 0, 1 or 2, and then adds one edge, with a warning. So it was left, and stays a known issue.
