# Bug 353: a row of pandas' CSV that began with `# tag` was skipped

A tester (a model) noted it in 0ab900c6. The edge was lost with no warning.

**Cause.** A blank after the mark was taken as proof of a comment, but pandas does not quote such a name.

**Fix.** Below a header, in a file that spaces do not separate, such a line is refused if it has the shape of a row, as `#tag,ann` already was.

**Test.** `a_comment_that_could_be_an_edge_is_refused` in `crates/cli/tests/louvain`.

**Cost and what is left.** A row of names that was commented out below a header is refused. One of numbers is not. With no header, and at the start of a later piece, such a line
is still a comment, as the manual says, since that is how people write comments.

**What the fix broke.** A tester (a model) found ordinary comments refused in be7a6580: `# added later, by hand`, `# exported January 5, 2024`, `# total,80` and `## 1,2,3`.
Now only a line that joins two words, with no blank after a separator, is refused. The others are comments, with a warning. So the row `# tag,2` is lost again, though not in
silence, and checks/known/row-passes-for-a-comment.py shows that. `what_is_left_out_on_trust_is_named_in_a_warning` in crates/graph has the tester's lines.

The first tester also saw `load` refuse a file of DuckDB's with large `uint32` values in `parquet_version v2`. Arrow refuses such a file too, though Polars reads it, so that was left.
