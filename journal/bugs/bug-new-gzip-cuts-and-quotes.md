# Louvain took some cut gzip files for whole, and kept doubled quotes in names

Found by a tester. These are remainders of bug 37.

**How it showed.** A part's share `1.gz` had no bytes, as after a failed copy. All parts ended with status 0 and no warning, and half the graph was missing. A file that was cut between two gzip members passed too.
And the name `"a""b"` was written out as `a""b`. So it was another vertex than `a"b`, and the same one as an unquoted `a""b`.

**Causes.** Gzip was known only by its first bytes. Each member has its own checksum, and nothing counts the members. The splitter knew that two quotes do not close a field, but left both in the name.

**Fixes.** An empty file whose name ends in `.gz`, `.bgz` or `.gzip` is refused, and any other file with no rows draws a warning. A file whose last member is from `bgzip` is refused unless that is the empty one with which
`bgzip` ends (`crates/graph/src/input/gzip.rs`). Within quotes, two quotes are now one.

**Tests.** Three in `crates/graph/src/input/mod.rs`. One tries every cut of a file of three members.

**Cost.** Names with doubled quotes are written out differently. Files from a `bgzip` so old that it wrote no end marker are refused. The time for reading was not measured.

**What no reader can see.** Gzip files that were joined, and then cut exactly at a joint, are byte for byte a whole gzip file. An empty share with any other name is a whole plain list.
