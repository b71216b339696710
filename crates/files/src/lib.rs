//! What `farline load` and `farline louvain` have in common when they read a user's files.
//!
//! | file | role |
//! | --- | --- |
//! | `parts` | from a folder, such as Spark writes, to its files |
//! | `order`, `calendar` | what the names of those files prove of their order |
//! | `bookkeeping` | what the folder's other entries say of them |
//! | `gzip`, `lines` | from a file's bytes to numbered lines |
//! | `fields` | from a line to its fields |
//! | `numbers` | the ways in which programs spell a number, and whether it is exactly an integer |
//! | `missing` | the words for a name that is missing |
//! | `npy`, `parquet`, `cell` | from a file with typed columns to its values |
//! | `row_names` | the column that pandas and R put before the others, and the index in Parquet's metadata |

mod bookkeeping;
mod calendar;
mod cell;
mod fields;
mod gzip;
mod lines;
mod missing;
mod npy;
mod numbers;
mod order;
mod parquet;
mod parts;
mod row_names;

pub use cell::Cell;
pub use fields::{BadQuote, Row, Separator, Splitter, split_through_quotes};
pub use gzip::{is_gzip, is_named_so as is_named_as_gzip, unpacked};
pub use lines::{LINE_BYTES_MAX, Line, Lines};
pub use missing::{is_missing_word, is_spelt_null};
pub use npy::{NPY_MAGIC, named_npy_fields, npy_cell, read_npy_header};
pub use numbers::{
    DecimalMark, Inexact, MarkEvidence, exact_integer, is_number, may_mark_thousands, parse_word, value_of,
    with_point,
};
pub use order::{Gap, Order};
pub use parquet::{Contents, ParquetColumn, read_parquet};
pub use parts::{parts, parts_in_order};
pub use row_names::{IndexLevel, IndexRange, is_title_of_row_names, pandas_index};

/// The beginning of some text, for a message.
pub fn quote(text: &[u8]) -> String {
    format!("{:?}", String::from_utf8_lossy(text[..text.len().min(60)].trim_ascii()))
}
