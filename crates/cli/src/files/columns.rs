//! Which field each of a file's columns stands for, and how its values become that field's.

use std::ops::Range;

use anyhow::{Result, bail, ensure};
use farline::{FieldSpec, Schema, Type};

use crate::value;

/// The field that a column stands for.
pub struct Column {
    pub name: String,
    pub kind: Type,
    /// Where it lies in a record.
    pub range: Range<usize>,
    /// Whether it has the keys of a keyed table, and those are names. A file may have them as text.
    pub is_name: bool,
}

impl Column {
    pub fn all(schema: &Schema) -> Vec<Column> {
        Column::all_from(schema, 0)
    }

    /// The same for rows that have the fields from `start` on.
    pub fn all_from(schema: &Schema, start: usize) -> Vec<Column> {
        let column = |(FieldSpec { name, kind, .. }, offset): (&FieldSpec, usize)| Column {
            name: name.clone(),
            kind: *kind,
            range: start + offset..start + offset + kind.bytes(),
            is_name: false,
        };
        schema.fields().map(column).collect()
    }

    /// The field of that name, or else the only one that differs from it just in case, or in the blanks around it.
    pub fn find<'a>(schema: &'a Schema, title: &str) -> Option<&'a str> {
        let names = || schema.fields().map(|(field, _)| field.name.as_str());
        let title = value::field_name(schema, title);
        let mut alike = names().filter(|name| name.to_lowercase() == title.to_lowercase());
        names().find(|&name| name == title).or(alike.next().filter(|_| alike.next().is_none()))
    }

    /// `found` is the file's type if a field can have it, and `spelt` is what the file calls it.
    /// Returns that, which may differ from the field's if both are integers.
    pub fn expect(&self, found: Option<Type>, spelt: &str) -> Result<Type> {
        let Column { name, kind, .. } = self;
        match found {
            Some(found) if found == *kind || is_signed(found).and(is_signed(*kind)).is_some() => Ok(found),
            Some(found) => bail!("column {name:?} is {found}, and the table's field is {kind}"),
            None => bail!("column {name:?} is {spelt}, and the table's field is {kind}"),
        }
    }
}

/// Whether a type of integer is signed, or `None` for any other type.
pub fn is_signed(kind: Type) -> Option<bool> {
    match kind {
        Type::U8 | Type::U16 | Type::U32 | Type::U64 => Some(false),
        Type::I8 | Type::I16 | Type::I32 | Type::I64 => Some(true),
        Type::F32 | Type::F64 | Type::Bytes(_) => None,
    }
}

/// The integer in `cell`, or the bits of a float.
#[inline]
pub fn widen(kind: Type, cell: &[u8]) -> i128 {
    let is_negative = is_signed(kind) == Some(true) && cell[cell.len() - 1] >= 0x80;
    let mut wide = [if is_negative { 0xFF } else { 0 }; 16];
    wide[..cell.len()].copy_from_slice(cell);
    i128::from_le_bytes(wide)
}

/// The reverse, for a type of integer.
#[inline]
pub fn narrow(value: i128, kind: Type, cell: &mut [u8]) -> Result<()> {
    cell.copy_from_slice(&value.to_le_bytes()[..cell.len()]);
    let is_signed = is_signed(kind) == Some(true);
    let beyond = value >> (8 * cell.len() - usize::from(is_signed));
    ensure!(beyond == 0 || (is_signed && beyond == -1), "{value} is no {kind}");
    Ok(())
}
