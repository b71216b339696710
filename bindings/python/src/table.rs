//! Tables, their fields, and schemas as NumPy spells them.

use crate::error::{InvalidError, exception};
use crate::pickling;
use farline::{FieldSpec, Schema, Type, Untyped};
use pyo3::prelude::*;

/// A field's name, its NumPy type such as `<u8`, whether it is a counter, and whether that is bounded.
pub type Declaration = (String, String, bool, bool);

pub fn kind(name: &str, format: &str) -> PyResult<Type> {
    let number = Type::NUMBERS.into_iter().find(|&kind| self::format(kind) == format);
    number.or_else(|| format.strip_prefix("|S")?.parse().ok().map(Type::Bytes)).ok_or_else(|| {
        InvalidError::new_err(format!(
            "field {name:?} is {format}, but a field holds one little-endian integer, float32, float64, or bytes such as S16"
        ))
    })
}

pub fn schema(declarations: Vec<Declaration>) -> PyResult<Schema> {
    declarations.into_iter().try_fold(Schema::new(), |schema, (name, format, counter, is_bounded)| {
        Ok(schema.with_any(FieldSpec { kind: kind(&name, &format)?, name, counter }, is_bounded))
    })
}

pub fn format(kind: Type) -> String {
    match (kind, kind.bytes()) {
        (Type::Bytes(_), bytes) => format!("|S{bytes}"),
        (_, bytes) => format!("{}{}{bytes}", if bytes == 1 { '|' } else { '<' }, &kind.to_string()[..1]),
    }
}

#[pyclass(frozen, module = "farline._native")]
pub struct Table(pub farline::Table);

#[pymethods]
impl Table {
    #[new]
    fn new(pickled: &str) -> PyResult<Table> {
        pickling::handle(pickled).map(Table)
    }

    fn __getnewargs__(&self) -> (String,) {
        (pickling::json(&self.0),)
    }

    fn name(&self) -> &str {
        self.0.name()
    }

    fn record_count(&self) -> u64 {
        self.0.record_count()
    }

    fn all_fields(&self) -> Fields {
        Fields(self.0.all_fields())
    }

    fn select(&self, names: Vec<String>) -> PyResult<Fields> {
        self.0.select(names).map(Fields).map_err(exception)
    }

    fn field(&self, name: &str) -> PyResult<Field> {
        self.0.field(name).map(Field).map_err(exception)
    }
}

#[pyclass(frozen, module = "farline._native")]
pub struct Field(pub farline::Field<Untyped>);

#[pyclass(frozen, module = "farline._native")]
pub struct Fields(pub farline::Fields);

#[pymethods]
impl Fields {
    fn record_bytes(&self) -> usize {
        self.0.row_bytes()
    }

    /// Each with its offset in a row.
    fn declarations(&self) -> Vec<(Declaration, usize)> {
        let is_bounded = |name: &str| self.0.schema().bounded_fields().any(|(it, _)| it.name == name);
        let declare = |it: &FieldSpec| (it.name.clone(), format(it.kind), it.counter, is_bounded(&it.name));
        self.0.schema().fields().map(|(spec, offset)| (declare(spec), offset)).collect()
    }
}
