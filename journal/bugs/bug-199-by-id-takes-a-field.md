# Bug 199: `load --by-id --fields` took one of the table's fields for the ids

A model that tested 1839ed06 found it. A table had a field `id`, so `export --surviving` called the records' ids `_id`.
`load --by-id --fields label` then exited 0, and put each label into the record that the field `id` named.

Each command worked the title out from the fields that it had chosen, and the load never looked at what the file had.

Now the load finds the column in the file (`find_exported` in `crates/cli/src/files/roles.rs`). It is the first that is
called `id` after any underscores. If that is a field of the table, the load is refused, and `--id-column` settles it.
The export sets its title apart from all the table's fields, chosen or not, so that its files never meet that refusal.

The first try left the export's comparison exact, and its test failed for a table with a field `ID`: titles are matched
without their case when they are loaded. The export now asks the function that the load uses.

`exported_ids_are_found_whichever_fields_are_chosen_and_whatever_they_are_called` shows it, and fails with the old command.

The cost is that `export --surviving --fields label` of a table with a field `id` now writes `_id` where it wrote `id`.
Such a file from the old command needs `--id-column id`, since it looks just like a plain export of that field.
