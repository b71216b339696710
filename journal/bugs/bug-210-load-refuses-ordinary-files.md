# Bug 210: `load` refused pandas' index in Parquet, and other ordinary files

A model that tested 1839ed06 found it. This entry is about tables.

| What was refused | Cause | Fix |
| --- | --- | --- |
| `--id-column ''` for Parquet, or for a header that is one field short | The title was compared as it was. | An index has one title however it is stored, and a range in the metadata counts as a column. |
| R's CSV with texts of two lines | The lines by which a file is judged were split one by one, which hid the row names and the decimal comma. | `Splitter::rows` joins the lines of an open quote. |
| A folder with a part of no bytes, as Spark writes | Each part had to have a header. | It counts as an empty line does. |
| gzip with zeros after its last member | They were read as another member. | They are passed over, if nothing else follows. |

Three more of the finder's leads were slow or vague refusals. Too many rows are now refused at the first piece that does
not fit. A NumPy header is refused if the parser's work on it, which doubles with each open bracket, passes a bound. And
a tar archive or a binary format inside gzip is named.

The tests are `an_index_is_obeyed_or_refused_however_it_is_stored`,
`texts_of_two_lines_hide_neither_row_names_nor_the_decimal_mark`, `all_parts_are_held_to_one_description`,
`gzip_may_end_in_zeros_and_an_archive_in_it_is_named`, `too_many_rows_are_refused_before_the_rest_is_read` and
`a_deeply_nested_header_is_refused_without_being_parsed`. Each fails with the old command. The only cost is the bound on a
NumPy header, which is 2 MiB if its fields are flat.
