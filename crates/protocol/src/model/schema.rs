//! The fields of a record, and where each lies.

use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fmt::{self, Write};

/// The largest record.
pub const RECORD_BYTES_MAX: usize = 4096;
/// The longest name of a table or field.
pub const NAME_BYTES_MAX: usize = 255;

/// What a field holds. Numbers are little-endian.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Type {
    U8,
    U16,
    U32,
    U64,
    I8,
    I16,
    I32,
    I64,
    F32,
    F64,
    /// So many bytes, which compare as a dictionary orders words.
    Bytes(u16),
}

impl Type {
    /// Every type but bytes.
    pub const NUMBERS: [Type; 10] = {
        use Type::{F32, F64, I8, I16, I32, I64, U8, U16, U32, U64};
        [U8, U16, U32, U64, I8, I16, I32, I64, F32, F64]
    };

    /// The size of a value.
    pub fn bytes(self) -> usize {
        match self {
            Type::U8 | Type::I8 => 1,
            Type::U16 | Type::I16 => 2,
            Type::U32 | Type::I32 | Type::F32 => 4,
            Type::U64 | Type::I64 | Type::F64 => 8,
            Type::Bytes(bytes) => bytes.into(),
        }
    }

    /// Appends a value of this type as text, in the shortest form that is read back as the same. Bytes are in hexadecimal.
    pub fn write_text(self, value: &[u8], text: &mut String) {
        macro_rules! write_as {
            ($($name:ident $number:ty),*) => {
                match self {
                    $(Type::$name => write!(text, "{:?}", <$number>::from_le_bytes(value.try_into().expect("it has this type"))),)*
                    Type::Bytes(_) => value.iter().try_for_each(|byte| write!(text, "{byte:02x}")),
                }
            };
        }
        write_as!(U8 u8, U16 u16, U32 u32, U64 u64, I8 i8, I16 i16, I32 i32, I64 i64, F32 f32, F64 f64)
            .expect("a string takes anything");
    }

    fn alignment(self) -> usize {
        if matches!(self, Type::Bytes(_)) { 1 } else { self.bytes() }
    }
}

impl fmt::Display for Type {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&format!("{self:?}").to_lowercase())
    }
}

/// One field of a schema.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FieldSpec {
    /// Unique within the schema.
    pub name: String,
    /// What it holds.
    pub kind: Type,
    /// Whether it is a counter, and not plain. [`Schema::is_bounded`] tells the two kinds of counter apart.
    pub counter: bool,
}

/// The fields of a table's records, laid out in order as a C compiler would.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    fields: Vec<FieldSpec>,
    /// The names of the counters that are bounded.
    bounded: BTreeSet<String>,
}

impl Schema {
    /// A schema with no field yet.
    pub fn new() -> Schema {
        Schema::default()
    }

    /// Adds a field that the record's lock guards, and that conditions may test.
    #[must_use]
    pub fn plain(self, name: impl Into<String>, kind: Type) -> Schema {
        self.with(FieldSpec { name: name.into(), kind, counter: false })
    }

    /// Adds a number that can be read, added to and overwritten, but not tested by a condition.
    #[must_use]
    pub fn counter(self, name: impl Into<String>, kind: Type) -> Schema {
        self.with(FieldSpec { name: name.into(), kind, counter: true })
    }

    /// Adds a counter that conditions may test, and whose additions may fetch the value before. It needs no lock either,
    /// but every change to it passes one node.
    #[must_use]
    pub fn bounded(self, name: impl Into<String>, kind: Type) -> Schema {
        self.with_any(FieldSpec { name: name.into(), kind, counter: true }, true)
    }

    /// As [`with`](Self::with), but if `is_bounded` the field is a [bounded](Self::bounded) counter.
    #[must_use]
    pub fn with_any(mut self, field: FieldSpec, is_bounded: bool) -> Schema {
        self.bounded.extend(is_bounded.then(|| field.name.clone()));
        self.with(FieldSpec { counter: field.counter || is_bounded, ..field })
    }

    /// Whether it has a bounded counter of this name.
    pub fn is_bounded(&self, name: &str) -> bool {
        self.bounded.contains(name)
    }

    /// Each bounded counter, with its offset in bytes.
    pub fn bounded_fields(&self) -> impl Iterator<Item = (&FieldSpec, usize)> {
        self.fields().filter(|(field, _)| self.is_bounded(&field.name)).take(self.bounded.len())
    }

    /// Adds a plain field or an ordinary counter, for a program that learns which only as it runs.
    #[must_use]
    pub fn with(mut self, field: FieldSpec) -> Schema {
        self.fields.push(field);
        self
    }

    /// The same fields behind one for the record's id, for files that have only some records. No field is aligned to more
    /// than the id is, so a record lies behind it just as it is.
    #[must_use]
    pub fn with_id(&self) -> Schema {
        let mut name = "id".to_owned();
        while self.fields.iter().any(|field| field.name == name) {
            name.insert(0, '_');
        }
        let with_id = Schema { bounded: self.bounded.clone(), ..Schema::new() }.plain(name, Type::U64);
        self.fields.iter().cloned().fold(with_id, Schema::with)
    }

    /// Each field, with its offset in bytes.
    pub fn fields(&self) -> impl Iterator<Item = (&FieldSpec, usize)> {
        self.fields.iter().scan(0, |end: &mut usize, field| {
            let offset = end.next_multiple_of(field.kind.alignment());
            *end = offset + field.kind.bytes();
            Some((field, offset))
        })
    }

    /// The size of a record, padding included.
    pub fn record_bytes(&self) -> usize {
        let alignment = self.fields.iter().map(|field| field.kind.alignment()).max().unwrap_or(1);
        self.fields()
            .last()
            .map_or(0, |(field, offset)| offset + field.kind.bytes())
            .next_multiple_of(alignment)
    }

    /// Says what is wrong with the schema, if anything.
    pub fn check(&self) -> Result<(), String> {
        let bytes = self.record_bytes();
        if !(1..=RECORD_BYTES_MAX).contains(&bytes) {
            return Err(format!("a record of {bytes} bytes: the size must be from 1 to {RECORD_BYTES_MAX}"));
        }
        let mut names = BTreeSet::new();
        for FieldSpec { name, kind, counter } in &self.fields {
            check_name("field", name)?;
            if !names.insert(name) {
                return Err(format!("field {name:?} is declared twice"));
            }
            match kind {
                Type::Bytes(0) => return Err(format!("field {name:?} has no bytes")),
                Type::Bytes(_) if *counter => return Err(format!("counter {name:?} is not a number")),
                _ => {}
            }
        }
        Ok(())
    }
}

/// Says what is wrong with the name of a table or field, if anything.
pub fn check_name(what: &str, name: &str) -> Result<(), String> {
    if name.is_empty() || name.len() > NAME_BYTES_MAX || name.chars().any(char::is_control) {
        // The reason may travel in a message, and the name may be of any length.
        let name = String::from_iter(name.chars().take(NAME_BYTES_MAX + 1));
        return Err(format!("{what} name {name:?} must be 1 to {NAME_BYTES_MAX} bytes of printable text"));
    }
    Ok(())
}
