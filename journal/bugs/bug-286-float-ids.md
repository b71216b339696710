# Bug 286: `5,0` and `5.000` were other vertices than `5`

A model that tested 49c0676d found it. A column of floats with a decimal comma, or with three decimals, split every
vertex in two.

**Cause.** The test for a whole number knew no comma, and took a mark that may set off thousands for the sign of a word.

**Fix.** `numerals.rs` decides once for the whole graph what each mark means. If that stays in doubt, two names that may
be one number are refused. That also covers `1,005` beside `1005`.

**Tests.** `one_number_is_one_vertex_however_it_is_written_or_else_is_refused`, and `pandas_with_floats_for_ids` in
checks/files.

**Cost.** One more exchange, only for a graph whose marks are in doubt. Ids from `0.000` on are now written as integers.
