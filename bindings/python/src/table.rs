//! Tables, their fields, and schemas as NumPy spells them.

use crate::error::{InvalidError, exception};
use crate::pickling;
use farline::{FieldSpec, Schema, Type, Untyped};
use pyo3::prelude::*;

/// A field's name, its NumPy type such as `<u8`, and whether it is a counter.
pub type Declaration = (String, String, bool);
/// Those of a table, and the names of the counters that are bounded.
pub type Declarations = (Vec<Declaration>, Vec<String>);

const NUMBERS: [(Type, &str); 10] = [
    (Type::U8, "|u1"),
    (Type::U16, "<u2"),
    (Type::U32, "<u4"),
    (Type::U64, "<u8"),
    (Type::I8, "|i1"),
    (Type::I16, "<i2"),
    (Type::I32, "<i4"),
    (Type::I64, "<i8"),
    (Type::F32, "<f4"),
    (Type::F64, "<f8"),
];

pub fn schema((declarations, bounded): Declarations) -> PyResult<Schema> {
    declarations.into_iter().try_fold(Schema::new(), |schema, (name, format, counter)| {
        let number = NUMBERS.iter().find(|(_, known)| *known == format).map(|&(kind, _)| kind);
        let Some(kind) = number.or_else(|| format.strip_prefix("|S")?.parse().ok().map(Type::Bytes)) else {
            return Err(InvalidError::new_err(format!(
                "field {name:?} is {format}, but a field holds one little-endian integer, float32, \
                 float64, or bytes such as S16"
            )));
        };
        let is_bounded = bounded.contains(&name);
        Ok(schema.with_any(FieldSpec { name, kind, counter }, is_bounded))
    })
}

pub fn format(kind: Type) -> String {
    let number = NUMBERS.iter().find(|(known, _)| *known == kind);
    number.map_or_else(|| format!("|S{}", kind.bytes()), |&(_, format)| format.into())
}

fn declarations(schema: &Schema) -> Vec<(Declaration, usize)> {
    schema
        .fields()
        .map(|(spec, offset)| ((spec.name.clone(), format(spec.kind), spec.counter), offset))
        .collect()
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
        pickling::arguments(&self.0)
    }

    fn name(&self) -> &str {
        self.0.name()
    }

    fn record_count(&self) -> u64 {
        self.0.record_count()
    }

    fn record_bytes(&self) -> usize {
        self.0.record_bytes()
    }

    /// Each with its offset.
    fn declarations(&self) -> Vec<(Declaration, usize)> {
        declarations(self.0.schema())
    }

    fn bounded(&self) -> Vec<&str> {
        self.0.schema().bounded_fields().map(|(spec, _)| spec.name.as_str()).collect()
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
        declarations(self.0.schema())
    }
}
