# Bug 291: `load` went by the order of the rows beside shuffled ids such as `v12`

A model that tested 49c0676d gave these as leads. A shuffled index like `v12`, or a column `node` written as `12.000`,
was passed over. `--id-column ''` took the outer of two indexes, and one that began again within a file.

**Cause.** Only exact integers were compared with the ids. Only the start of a part counted as beginning again.

**Fix.** A value that is no integer is compared by its value and by its digits. A second index must agree with the one
that gives the ids, and a count may not begin again anywhere.

**Tests.** `the_records_ids_in_another_order_are_noticed_in_any_spelling` and
`an_index_gives_no_ids_beside_another_that_differs_or_if_it_begins_again_within_a_file`.

**Cost.** One more hash for each value of such a column. `--first-id 0` still takes a file whose index begins at 10,
because the option says where its first row goes.
