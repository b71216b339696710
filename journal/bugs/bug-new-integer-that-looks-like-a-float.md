# `load` took the integer 123456790 for an `f32`, and stored 123456792

A tester found it. The guide says that an integer which a float cannot hold is refused. `update` took it too.

**Cause.** The fix of [bug 35](bug-35-csv-values-and-rows.md) let an integer through if it had the digits of the shortest way to write a float.

**Fix.** That now holds only for a number with `.0`, and the guide says so. The message gives the float's exact digits.

**Test.** `an_integer_is_refused_even_if_it_has_the_digits_with_which_a_float_is_printed`. An older test required `123456790` to be taken, and has lost that one case.

**Cost.** Arrow's CSV writer leaves the `.0` off, so its files are refused if they have such an `f32`. Its Parquet files are not affected.

**What was not taken.** `123456790.0` cannot be refused as well: `export`, Polars, DuckDB, and pandas with the printing of NumPy 2.2, all write 123456792 so.
