# Bug 203: Headers, brackets, weights and missing values became vertices

A model that tested 1839ed06 found it.

**How it showed.** Each of these gave another graph, with status 0: `(0,1)`, R's bare `NA` among names, the headers `,,count` and `user,friend,0`, and a lone `Station 7` in a list with tabs.

**Cause.** Any text could be a name, and a list of oddities caught the known exceptions.

**Fix.** `crates/graph/src/input/vertices.rs` says what a bare name is: all of one value, and nothing else. Quotes vouch for one name. The new `--literal-names` vouches for all, since a graph of words may
well have `null`, and a refusal needs a way out. Three more rules go with that.

- A first row is an edge only if one of its words is a vertex elsewhere. A whole number after them no longer excuses it, since that may be a title.
- An index of two levels holds the two ends, and a column that is called like a weight is never an end. If the titles allow two readings, `--columns` is asked for.
- In a list with tabs, a row without one is an edge only if no name has a blank, and it is made of numbers or has a known name.

**Tried and dropped.** Refusing every name with an open bracket would refuse `1)` and titles that were cut short, so the bracket must close in another field of the row. A warning for a bare `NA`, as the finder sketched, leaves
readr's files misread. Refusing it always turns away Namibia, so it is a name among other bare codes in capitals. I first doubted only a first row that ends in `0`, but renaming two of pandas' columns gives `user,friend,2`.
The property test then showed that `w` was still a weight in `w,v,note`.

**Tests.** `crates/cli/tests/louvain/vertices.rs`, and `checks/files/test_graphs.py`.

**Cost.** A list with a bare vertex such as `null` or `nan` needs `--literal-names`. A list of names with whole weights, whose first edge stands alone, needs `--no-header`, as one without weights already did.
