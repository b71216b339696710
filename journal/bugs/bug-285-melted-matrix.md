# Bug 285: a melted matrix lost its sources, and its weights became vertices

A model that tested 49c0676d found it. Under `,friend,similarity` the untitled index was left out, and the command ended
with status 0. So it did under `user,,calls`, and in Parquet and NumPy.

**Cause.** Only the titles `target` and `value` put an untitled column in doubt. Nothing looked at its values.

**Fix.** Every format hands its first values to `values.rs`. Unless the titles name both ends, an untitled column is
left out only if it names rows, and the other two can be the ends.

**Tests.** `a_real_doubt_is_named` and `layouts_that_leave_no_doubt_are_read` in crates/graph, and
`pandas_with_an_end_for_index` in checks/files.

**Cost.** Under unusual titles, a file needs `--columns` if its index repeats with no pattern, or if only one end has
fractions. An index with another integer in each row, beside two columns of integers, is still left out, because an
ordinary frame looks the same.
