# Bug 245: `load --fields w` took the column of another field, `W`

The model that fixed bug 199 found it, in looking for the same mistake elsewhere. In a table with the fields `w` and `W`,
a file that had only `W` was loaded into `w` with status 0. One that had both was refused as having two columns `w`.

Titles were matched against the chosen fields alone, among which case did not matter. Now they are matched against all
the table's fields. `a_field_that_is_left_out_never_stands_in_for_one_that_differs_in_case` shows it, and fails with the
old command. The fix costs nothing.
