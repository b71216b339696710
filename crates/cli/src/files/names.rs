//! The names that are a keyed table's keys, as CSV and Parquet have them: text of any length.

use anyhow::{Context, Result, ensure};
use farline::Type;
use farline_files::{is_missing_word, is_spelt_null, quote};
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
    if !is_quoted {
        ensure!(
            !name.is_empty() && !is_missing_word(name),
            "the key is missing; if {} is a name, put it in quotes",
            quote(name)
        );
        ensure!(
            !matches!(name, [b'b', b'\'', .., b'\'']),
            "{} is how Python prints bytes; decode the keys before you write them, or if that is a name, put it in quotes",
            quote(name)
        );
    }
    put(str::from_utf8(name).context("it is not UTF-8")?.as_bytes(), cell)
}

/// For a string of Parquet. An export has bytes of a fixed length instead.
pub fn check_string(name: &[u8]) -> Result<()> {
    ensure!(
        !is_spelt_null(name),
        "{} seems to stand for a missing key; remove those rows, or if it is a name, write the keys as bytes of their full length",
        quote(name)
    );
    Ok(())
}

/// Appends a name as a field of CSV, in quotes unless it is a number.
pub fn write_text(cell: &[u8], field: &mut String) -> Result<()> {
    match to_text(cell)? {
        number if number.parse().is_ok_and(f64::is_finite) => field.push_str(number),
        name => field.extend(["\"", &name.replace('"', "\"\""), "\""]),
    }
    Ok(())
}

fn to_text(cell: &[u8]) -> Result<&str> {
    let text = str::from_utf8(cell).ok().map(|text| text.trim_end_matches('\0'));
    // A reader takes the line endings of all systems for the same.
    text.filter(|text| !text.contains(['\0', '\r'])).with_context(|| {
        format!(
            "key {:?} is not text that CSV can hold; export to Parquet or NumPy",
            String::from_utf8_lossy(cell)
        )
    })
}
