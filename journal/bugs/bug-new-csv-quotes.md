# `load` guessed at a CSV field whose quotes were amiss

**How it showed.** `"1"2` was loaded as 12, and a file whose last quote was never closed was taken as whole. A tester found both.

**Cause.** As in [bug 35](bug-35-csv-values-and-rows.md), the CSV library takes any input, and has no strict mode.

**Fix.** The reader that refuses empty lines now follows the quotes too (`cli/src/files/csv.rs`). Only blanks may follow a closing quote, and every quote must close.

**Test.** `a_field_whose_quotes_are_amiss_is_refused`.

**Cost.** A little more work for each byte, which was not measured.
