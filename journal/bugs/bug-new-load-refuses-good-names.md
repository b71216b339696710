# `farline load` refused good files for their fields' names

A tester found both cases. In those, nothing was changed or misread. The new test then found a sibling: `farline update` cut the blanks too, so in a table with fields `w` and ` w`, it wrote to the first when told to write to the second.

**How it showed.** A `.npy` file from NumPy with a field `größe` had "no whole header". And farline's own CSV export did not load if a field's name began or ended with a blank.

**Cause.** NumPy writes such a header in Latin-1, and the library reads every header as UTF-8. The CSV reader cut the blanks from every name.

**Fix.** Headers of the first two versions are converted before the library reads them. A name in a CSV file or in an update keeps its blanks if a field has exactly that name.

**Tests.** `a_name_that_numpy_writes_in_latin_1_is_found` and `names_with_blanks_around_them_come_back_from_every_format` in `crates/cli/tests/operating/files.rs`.

**Cost.** A program that wrote UTF-8 into a header of those versions, against the format, now has its file refused for the name. NumPy misreads such a name too.

**Checked by a tester who did not write it,** in 357 checks on 40 names. A first field that begins with U+FEFF did not come back from CSV, since readers drop that mark. The export now writes it twice (`a_first_name_that_begins_like_a_byte_order_mark_comes_back_from_csv`).
A second tester found that the check of quotes took that mark for text, and so refused a quoted first name that ends in a comma. It now skips the mark, and that test has such a name.
Two things are left to the grammar of `farline update`: `0.a+=5` adds to `a`, and does not set `a+`, and a name with blanks must be written with no further ones.
