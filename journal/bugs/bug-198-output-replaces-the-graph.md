# Bug 198: `--out` replaced the graph, or became part of its folder

A model that tested 1839ed06 found it.

**How it showed.** `farline louvain friends.txt --out friends.txt` exited 0, and the edges were gone. With `--out` in the graph's folder, the next run read the result as more edges.

**Cause.** Nothing compared the output with the input.

**Fix.** `crates/graph/src/run/sparing.rs` does, before the part enters its run. It compares devices and inodes, and so sees through any path or link. It covers `--out`, the manifest beside that,
and standard output and error. A graph from a pipe has no inode, so its contents are compared.

Inodes mean nothing between machines. The parts already put a mark beside their outputs, to find two that write one file. Each now looks for those marks beside its graph's files and in their folder too.
A part that is lost cannot look, so the others compare their outputs with its path, and believe a match if the contents are those of its share.

**Tests.** `crates/cli/tests/louvain/sparing.rs`.

**Cost.** A result in the graph's folder needs a name that begins with `_` or `.`. In `zcat g.gz | farline louvain /dev/stdin --out g.gz` nothing shows where the graph has come from, so that is not refused.
