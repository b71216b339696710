# A name with `\"` before a line break was exported as CSV that `load` refused

Found by a tester of the clients.

**How it showed.** The export of such a key, and pandas' and Arrow's files with one, were refused for a row with too few fields.

**Cause.** A line whose quote is still open is read again with `\"` as a quote, as R writes it. That closed the field, so the row never went on to its next line.

**Fix.** If that reading gives no valid row, the row goes on as RFC 4180 has it. Not to try the escape on an open quote at all was rejected, since R's `"5\""` is such a line.

**Both readings.** If the first line is a valid row with the escape, as `"a\"",5` is, and the next was one as well, one key was loaded as two. The reader now follows the open quote too, and refuses the file
if that ends a row of the same width. To prefer RFC 4180 would need it to read ahead without bound. So such names need Parquet. The test is in `crates/cli/tests/quoted_names.rs`.

**Test.** `a_backslash_before_a_quote_is_an_escape_only_if_that_makes_a_row` in `crates/cli/tests/keyed/loading.rs`.

**Cost.** None.
