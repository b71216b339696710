# Bug 353: a row of pandas' CSV that began with `# tag` was skipped

A tester (a model) noted it in 0ab900c6. The edge was lost with no warning.

**Cause.** A blank after the mark was taken as proof of a comment, but pandas does not quote such a name.

**Fix.** Below a header, in a file that spaces do not separate, such a line is refused if it has the shape of a row, as `#tag,ann` already was.

**Test.** `a_comment_that_could_be_an_edge_is_refused` in `crates/cli/tests/louvain`.

**Cost and what is left.** A row of names that was commented out below a header is refused. One of numbers is not. With no header, and at the start of a later piece, such a line
is still a comment, as the manual says, since that is how people write comments.

The tester also saw `load` refuse a file of DuckDB's with large `uint32` values in `parquet_version v2`. Arrow refuses such a file too, though Polars reads it, so that was left.
