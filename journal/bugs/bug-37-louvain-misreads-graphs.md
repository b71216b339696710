# Bug 37: Louvain misread some graphs, with exit status 0

It was found by the review of 25be620. There were four causes.

With `--separator`, a blank is part of a name, so a comment was too. Such a name is now refused unless it has quotes. The first
fix took a mark between blanks for a comment, and a tester showed that this cut names such as `50 % cotton`.

`#rust` was a vertex after a comma and a comment at the start of a line, so its edges vanished. Such a name now needs quotes. If
it only ever comes first, it is a comment by the format's own rule. That at first drew only a warning. Now a comment that has the shape of a row, and no
blank after its mark, is refused (`crates/graph/src/input/comments.rs`). Column names such as `#source target` are let through, and so are, in a graph of
numbers, prose and rows that were taken out, such as `#1 5`. A tester found that `#rust #go` got through, since the second name was taken for a comment of its own. Another found that `#rust #go #note` still did, since all later marks were then taken for names. Each of them is now tried as the start of a comment.

A file's only row was always an edge, even `source,target`. Now usual column names are a header, and in a part's share other words
are refused until `--header` or `--no-header` settles them.

A Matrix Market file that was cut within its last line still had all its entries. Its last line must now have an ending. In an edge
list, a last line without one is refused if it is less full than some other row: if it has fewer fields, or a shorter last one. Refusing every such line would
turn away whole lists that an editor or a `join` has written.

A tester added that only some of KONECT's headers for a bipartite graph were recognised. Now all are refused.

The tests are in `crates/cli/tests/louvain/misreadings.rs`. One sample in `a_matrix_market_file_is_read_as_its_matrix` had no last
ending, and was given one. Some files that used to be read are now refused. Each name is looked at once more, whose cost was not
measured.

What is left cannot be told by any reader, since an edge list has no count: a cut between two lines, or in a last field that was longer than every other and is still as long as
any. Such a file is, byte for byte, an ordinary whole list. The second draws a warning. That is now [a stated limit](../../docs/files.md#limits-of-edge-lists), and a list that gives its count is checked against it. A gzipped list has its length and a checksum, so a cut of it is refused, with [one exception](bug-new-gzip-cuts-and-quotes.md).
