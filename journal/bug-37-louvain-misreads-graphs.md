# Bug 37: Louvain misread some graphs, with exit status 0

It was found by the review of 25be620. There were four causes.

With `--separator`, a blank is part of a name, so a comment was too. Such a name is now refused unless it has quotes. The first
fix took a mark between blanks for a comment, and a tester showed that this cut names such as `50 % cotton`.

`#rust` was a vertex after a comma and a comment at the start of a line, so its edges vanished. Such a name now needs quotes. If
it only ever comes first, it is a comment by the format's own rule, and there is a warning.

A file's only row was always an edge, even `source,target`. Now usual column names are a header, and in a part's share other words
are refused until `--header` or `--no-header` settles them.

A Matrix Market file that was cut within its last line still had all its entries. Its last line must now have an ending. An edge
list without one only draws a warning: it has no count, so a cut between lines can never be seen anyway, and many whole lists end
so.

A tester added that only some of KONECT's headers for a bipartite graph were recognised. Now all are refused.

The tests are in `crates/cli/tests/louvain/misreadings.rs`. One sample in `a_matrix_market_file_is_read_as_its_matrix` had no last
ending, and was given one. Some files that used to be read are now refused. Each name is looked at once more, whose cost was not
measured.

The two cases that only draw a warning are still open, and `checks/known/louvain-doubtful-edge-list.py` shows them. Each such file is, byte for byte, also a right file of
another graph, so no reader can tell. They could be refused unless an option allows them. That would also refuse every whole list without a last ending, and every
comment like `#source target`, and was not tried.
