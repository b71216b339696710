# Bug 201: `load` passed over an index in Parquet's metadata, or one that was written as floats

A model that tested 1839ed06 found it. A reversed frame from pandas loaded as Parquet with status 0, and every record was
wrong. So did a shuffled column `id` that had `3.0` in place of `3`.

Each of the three readers had its own rule for which columns to check, and skipped any value that was no plain integer.
None read pandas' metadata, where an evenly spaced index is kept with no column.

Now `crates/cli/src/files/roles.rs` gives each column its role, from its title and the metadata. A reader only hands over
the values, of whatever type, and `index.rs` judges them with `exact_integer`. The same values can give the ids, so the
`--id-column` that a refusal names does load the file.

Two cases came up on the way:

- Arrow's `write_dataset` copies the range of the whole table into every part. Refusing a range of the wrong length would
  have refused those ordinary folders. So it is refused only if its step is not 1, or if it is asked for the ids.
- In CSV and NumPy, nothing marks an index that has a name. Refusing every unknown first column would have ended
  `--fields`. So such a column is refused only if it holds just the records' ids in another order, which a sum of hashes shows.
  One that holds only some of the ids, under `--first-id`, is still left out as `--fields` asks.

`an_index_is_obeyed_or_refused_however_it_is_stored` and `and_however_it_is_spelled` show it, and fail with the old
command. `checks/files/test_tables.py` has pandas, Arrow, Polars and NumPy write 400 drawn tables. The old command loaded
185 of them wrongly with status 0. The new one passed 2,000 seeds.

A model that tested the fix found two faults of it. `--id-column ''` took an index with a title that began again in each
part, so the parts overwrote each other: the guard had gone by the title, and now goes by the option. And an index of hashes
was refused where two neighbours had only digits, so integers are now free while words outnumber them. The tests are
`an_index_that_begins_again_gives_no_ids_whatever_its_title` and `an_index_of_hashes_says_nothing_though_some_have_only_digits`.

The cost is that a Parquet file whose named index has gaps is now refused with `--fields`, as an untitled one always was.
Four million rows took 2.1 s from Parquet and 3.3 to 3.5 s from CSV in a development build. The old release build took
1.8 to 2.1 s and 2.9 s. Two builds of one profile were not compared.
