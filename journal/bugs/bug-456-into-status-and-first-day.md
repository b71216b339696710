# Bug 456: `--into` had the wrong status, and `initial` failed on a first day

A tester (a model) found both in acc21263.

**Causes.** `--into` looked at names and numbers only after `--out` had been replaced, and called every error partial. And `communities` gave `--from` an empty file if no vertex had a label.

**Fix.** What does not fit is refused before `--out` is replaced (bug 448), with status 1. The run is kept, so the command finishes at once with a wider table.
`communities` passes on only the labels of vertices with an edge, and with none it runs afresh.

**Tests.** `what_does_not_fit_changes_neither_the_table_nor_the_file`, and `test_initial_may_know_no_vertex_with_an_edge_and_its_numbers_are_not_given_again`.
