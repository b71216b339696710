# Louvain read a table with an empty field between tabs as another graph

A tester found this sibling of bug 37.

**How it showed.** A row with a source, no target and a weight of 0.25, with tabs between, became an edge to a vertex "0.25". With a column that was always empty, `--columns 1,3` read the fourth. The exit status was 0.

**Cause.** Without `--separator`, any run of spaces and tabs was one separator. Programs that write tables mark an empty field by two tabs in a row.

**Fix.** Two tabs between fields, or one before the first, are refused unless `--separator` says what they mean.

Several spaces stay one separator, since columns that are aligned with spaces are the common case, and the guide says so. A table that marks an empty field by two spaces is still read as such a file.

**Test.** `a_tab_that_could_mark_an_empty_field_is_refused`, in `crates/cli/tests/louvain/misreadings.rs`.

**Cost.** A file that is aligned or indented with tabs now needs `--separator space`.
