//! The words that programs write in place of a name that is missing.

/// Whether R, pandas, NumPy, Python, a database or a spreadsheet writes this for a missing value.
#[inline]
pub fn is_missing_word(name: &[u8]) -> bool {
    matches!(
        name,
        b"NA" | b"N/A" | b"#N/A" | b"<NA>" | b"NaN" | b"nan" | b"None" | b"NULL" | b"null" | b"\\N"
    )
}

/// The same for Parquet. That has nulls, so only pandas' `astype(str)` leaves such words.
#[inline]
pub fn is_spelt_null(name: &[u8]) -> bool {
    matches!(name, b"nan" | b"None" | b"<NA>")
}
