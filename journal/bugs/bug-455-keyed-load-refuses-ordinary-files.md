# `load` refused ordinary files for a keyed table, and advised an option that it refused too

Found by a tester of the clients, and by one who did a lab's daily work.

**How it showed.** A frame that pandas had filtered was refused with the advice `--id-column ''`. A table whose key and record have over 4,096 bytes together could not load its own export.

**Cause.** The reader was told that the rows are records 0, 1 and so on, of a table that has the key as one more field.

**Fix.** `Ids::Keys` says that a column has the keys. No index and no order of parts is then judged. That column is found as a column of ids is, so it may be an untitled index, or a field as well.

**Test.** `only_the_keys_place_the_rows_and_every_option_that_is_advised_works` and `the_widest_table_loads_its_own_export` in `crates/cli/tests/keyed/loading.rs`.

**Cost.** None.
