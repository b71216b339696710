//! The column of row names, which pandas and R write unless they are told not to. R's `write.table` gives it no title at
//! all, so that its header is one field short.

/// Whether pandas, Arrow, Dask or readr gives this title to a column that had none.
pub fn is_title_of_row_names(title: &[u8]) -> bool {
    matches!(title, b"" | b"__index_level_0__" | b"__null_dask_index__" | b"...1")
        || title.starts_with(b"Unnamed: 0")
}
