# Bug 200: `load` took a folder's parts in the wrong order, or took parts that had been replaced

A model that tested 1839ed06 found it in three ways, each with status 0. Polars counts its parts in hexadecimal, and
`0000000a` was read before `00000001`. Parts named after months were read from April on, though their index ran from 0 to
119. And a folder from Delta Lake gave rows that its log had removed.

Any names were sorted by one guess, each part was judged alone, and every name with a `_` was passed over unread.

Three rules replace that:

- **The order is proved, or the load is refused.** `crates/files/src/order.rs` takes names as proof only if they count
  the parts. Otherwise an index must run through each joint. With a column of ids the order matters only if an id is in
  two parts, so just that is refused.
- **An input has one description.** One `Placing` follows each index through all parts and repeated headers. The parts of
  a CSV folder share their separator and decimal mark.
- **What a folder says of its parts must hold** (`crates/files/src/bookkeeping.rs`). A log is refused, also from above a
  partition's folder. The parts are compared with `_metadata`, `_committed_` and `.crc` files. Those of Iceberg, Hudi,
  Databricks and Hadoop were written by hand for the tests, and not by those programs.

The finder's sketch was to sort names of one length byte by byte. That would have kept `apr`, `aug`, `dec`, and Arrow's
random names. A first version let a second number fall back to 1, as in `1-2`, `2-1`. That also sorted `01-02-24` before
`31-01-24`, so now it may fall only to 0, or after a year. `parts` keeps its old order for graphs, because the digest that a
run stores depends on it.

A model that tested the fix found two more kinds of date. `20240131_2300` before `20240201_0100` was refused, though the old
command read it rightly, because only a year that stood alone counted as one. And `12-31` was still loaded after `01-01`.
Days with no year are now refused if their first number skips. The unit tests of `order.rs` failed for both before that.
So is `310124` beside `010224`, while `part-0-4711` before `part-1-815` is taken again. `1-1`, `1-2`, `2-1` stay refused,
since they may be days and months. Any other lone number is taken for a count, so months called `11`, `12` and `01` are still loaded from `01` on.

The tests are in `crates/cli/tests/operating/placing.rs`, and each of these fails with the old command:
`parts_are_loaded_only_in_an_order_that_their_names_or_their_index_prove`,
`an_index_is_followed_from_part_to_part_and_from_header_to_header`, `all_parts_are_held_to_one_description` and
`a_folder_with_a_log_of_its_parts_is_refused`.

The cost is that a folder such as `first.csv`, `second.csv`, which happened to sort rightly, is refused. Where the order is
unknown and a column gives the ids, those are kept in a compressed bitmap. Four million shuffled rows then took 3.3 s
in a development build, and 2.7 s in the old release build.
