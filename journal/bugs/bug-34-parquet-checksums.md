# Bug 34: `load` ignored the checksums of Parquet pages

A file with one flipped bit was loaded with exit status 0. It was found by the review of 25be620.

The library checks pages only with its feature `crc`, which is now on. The same search found that an 8-bit or 16-bit column, which
Parquet stores in 32 bits, was cut to size unchecked. A value that does not fit is now refused, with its row and column.

The tests are `a_parquet_page_that_fails_its_checksum_is_refused` and
`a_parquet_integer_that_is_wider_than_its_column_is_refused`. The cost, one CRC for each page, was not measured. The library
cannot write checksums, so the files of `export` have none.
