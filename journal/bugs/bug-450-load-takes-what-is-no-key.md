# `load` took missing values, Python's `b'...'`, or a field for keys

Found by a tester of the clients, and by one who did a lab's daily work.

**How it showed.** `\N`, `NULL`, `nan` and `b'ann'` became new keys. In a file with the columns `_key` and `key`, a field's values became the keys of a table that lacks that field.

**Cause.** The reader of names knew only `NA` and the empty field. The title of the keys was chosen by the table's fields alone.

**Fix.** The words are those that `louvain` refuses, in text and in Parquet's strings. `b'...'` needs quotes too. A second column that could be an export's keys is refused until `--key-column` chooses.
The library that writes CSV left `NaN` and `nan` without quotes, as numbers, so `export` now quotes names itself.

**Test.** `a_missing_value_is_no_name` and `only_the_keys_place_the_rows_and_every_option_that_is_advised_works` in `crates/cli/tests/keyed/loading.rs`.

**Cost.** A key that really is such a word needs quotes, also in an export by acc21263 if it is `NaN` or `nan`.
