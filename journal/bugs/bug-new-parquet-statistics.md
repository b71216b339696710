# `export` wrote an invalid Parquet file for a field of over 64 bytes

A tester found that pyarrow aborted or hung on it, and that Polars refused it. The library cuts a column's least and greatest
value to 64 bytes, which is invalid where the length is fixed. They are now kept whole, which makes such a file a little larger.

The test is `the_statistics_of_a_parquet_column_of_bytes_are_whole_values`.
