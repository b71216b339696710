# Python's padding of records counted as a pause

A tester found this remainder of [bug 89](bug-89-large-read-counts-as-a-pause.md). Updates in flight ended with `PausedError` while their client loaded 5 million
records of a packed dtype. The error was false, and nothing wrong was stored.

**Cause.** The copy into the table's layout was not marked as the library's own work. Nor was the copy of a strided array, or the making of an array of outcomes.

**Fix.** All three are marked. An array of wide records counts as long from 8 MiB on, however few they are.

**Test.** `test_the_packages_own_copies_of_long_arrays_are_no_pause`.

**Cost.** A few microseconds for each such call, and a lookout thread while a long copy lasts. Nothing else was tried.
