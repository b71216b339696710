# Bug 204: `load` took rounded integers for exact, and a point between thousands for a decimal one

A model that tested 1839ed06 found it in graphs and in tables. This entry is about tables, and about what both share.
`load` stored 1234570 for the `1.23457e+06` that `%g` makes of 1234567, and 1.2 for a spreadsheet's `1.200` beside `900`.

Text and typed files had different rules for a float that stands for an integer, and that for text knew only how
spreadsheets round. Every point was trusted unless some number had a decimal comma.

Now `exact_integer` in `crates/files/src/numbers.rs` decides for text, NumPy and Parquet. A float must be below the point at
which its type skips integers. Text must have all its digits, unless it is spelled as only R and Java do, which leave out
nothing but zeros. Refusing every number with digits left out was simpler, but R writes 100000 as `1e+05` by default. So
a lone `1e+06` that `%g` has made of 1000003 is still taken, and so is text like `123456790.0` from a 32-bit float.

A point before three digits is refused where the file has semicolons, or where it has trailing zeros that its column's
whole numbers lack, unless another number explains it. The first version judged only by the first 1,000 lines of each
part, and so took `1.250` in one part before `0,5` in the next. `MarkEvidence` now holds a presumed point to all rows.

`a_number_that_may_be_another_is_refused` and `all_parts_are_held_to_one_description` show it, and fail with the old
command. The cost is that a file with semicolons in which every fraction has three decimals is refused, and so is an
integer from 2^53 on that ends in `.0`.
