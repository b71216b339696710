# Bug 293: `--out` replaced a file that was filtered into the graph

It was a known issue of 49c0676d: `tail -n +2 graph | farline louvain /dev/stdin --out graph` replaced the graph.

**Cause.** The source of a pipe was known only if it had the very same bytes.

**Fix.** Nothing shows where a pipe comes from, so its result replaces only an earlier result, which lists each vertex
once, or a single line of text.

**Test.** `a_graph_from_a_pipe_replaces_no_file_that_may_have_been_filtered_into_it`.

**Cost.** Any other file must be removed first. A list that looks like a result is spared only if most lines in the pipe
are its own.
