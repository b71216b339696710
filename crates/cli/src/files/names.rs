//! The names that are a keyed table's keys, as CSV and Parquet have them: text of any length.

use anyhow::{Context, Result, ensure};
use farline::Type;
use farline_keyed::Key;

pub fn put(name: &[u8], cell: &mut [u8]) -> Result<()> {
    let mut packed = Vec::new();
    name.pack(Type::Bytes(cell.len() as u16), &mut packed)?;
    cell.copy_from_slice(&packed);
    Ok(())
}

/// Without quotes, the blanks around a field of CSV are padding.
pub fn from_text(field: &[u8], is_quoted: bool, cell: &mut [u8]) -> Result<()> {
    let name = if is_quoted { field } else { field.trim_ascii() };
    ensure!(
        is_quoted || !matches!(name, b"" | b"NA"),
        "the key is missing; if that is a name, put it in quotes"
    );
    put(str::from_utf8(name).context("it is not UTF-8")?.as_bytes(), cell)
}

pub fn to_text(cell: &[u8]) -> Result<&str> {
    let text = str::from_utf8(cell).ok().map(|text| text.trim_end_matches('\0'));
    // A reader takes the line endings of all systems for the same.
    text.filter(|text| !text.contains(['\0', '\r'])).with_context(|| {
        format!(
            "key {:?} is not text that CSV can hold; export to Parquet or NumPy",
            String::from_utf8_lossy(cell)
        )
    })
}
