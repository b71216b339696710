//! Typed handles on fields.

use farline_protocol::model::history::History;
use farline_protocol::model::schema::Type;
use farline_protocol::model::table::Shape;
use farline_protocol::model::update::{Change, Collation};
use std::marker::PhantomData;

/// One field of one table, whose type has been checked. Get it from [`Table::field`](crate::Table::field).
#[derive(Debug)]
pub struct Field<T> {
    pub(crate) shape: Shape,
    pub(crate) history: History,
    pub(crate) offset: u16,
    pub(crate) bytes: u16,
    pub(crate) counter: bool,
    pub(crate) is_bounded: bool,
    pub(crate) kind: Type,
    pub(crate) seen_as: PhantomData<T>,
}

impl<T> Clone for Field<T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for Field<T> {}

impl<T> PartialEq for Field<T> {
    fn eq(&self, other: &Self) -> bool {
        (self.shape, self.history, self.offset) == (other.shape, other.history, other.offset)
    }
}

impl<T> Field<T> {
    /// The same bytes of the record, seen as nothing more than that.
    pub(crate) fn raw(self) -> Field<Bytes> {
        self.seen_as()
    }

    pub(crate) fn seen_as<Other>(self) -> Field<Other> {
        Field {
            shape: self.shape,
            history: self.history,
            offset: self.offset,
            bytes: self.bytes,
            counter: self.counter,
            is_bounded: self.is_bounded,
            kind: self.kind,
            seen_as: PhantomData,
        }
    }

    /// What it was declared to hold.
    pub fn kind(self) -> Type {
        self.kind
    }

    /// Where it lies in the bytes of a record.
    pub fn range(self) -> std::ops::Range<usize> {
        self.offset.into()..usize::from(self.offset + self.bytes)
    }
}

/// The type of a [`Field`] that was declared as [`Type::Bytes`]. Its values are `&[u8]`.
#[derive(Clone, Copy, Debug)]
pub enum Bytes {}

/// The type of a [`Field`] for programs that learn what it holds only as they run, such as bindings.
///
/// It fits every field. Its values are `&[u8]`, as they lie in a record, and they are compared and
/// [added](crate::Update::add_untyped) as what the field was declared to hold.
#[derive(Clone, Copy, Debug)]
pub enum Untyped {}

mod sealed {
    pub trait Sealed {}
}

/// The Rust types that stand for a field's [`Type`].
pub trait FieldType: sealed::Sealed + Sized {
    /// What is read from and written to such a field.
    type Value<'a>: Copy;
    #[doc(hidden)]
    fn collation(kind: Type) -> Collation;
    #[doc(hidden)]
    fn fits(kind: Type) -> bool;
    #[doc(hidden)]
    fn decode(bytes: &[u8]) -> Self::Value<'_>;
    #[doc(hidden)]
    fn encode<R>(value: Self::Value<'_>, then: impl FnOnce(&[u8]) -> R) -> R;
}

/// The field types that can be added to.
pub trait Number: Copy + for<'a> FieldType<Value<'a> = Self> {
    #[doc(hidden)]
    const ADDITION: Change;
}

macro_rules! numbers {
    ($collation:ident, $addition:ident: $($number:ty = $kind:ident),*) => {$(
        impl sealed::Sealed for $number {}

        impl FieldType for $number {
            type Value<'a> = $number;

            #[inline]
            fn collation(_: Type) -> Collation {
                Collation::$collation
            }

            fn fits(kind: Type) -> bool {
                kind == Type::$kind
            }

            #[inline]
            fn decode(bytes: &[u8]) -> $number {
                <$number>::from_le_bytes(bytes.try_into().expect("the field has this type"))
            }

            #[inline]
            fn encode<R>(value: $number, then: impl FnOnce(&[u8]) -> R) -> R {
                then(&value.to_le_bytes())
            }
        }

        impl Number for $number {
            const ADDITION: Change = Change::$addition;
        }
    )*};
}

numbers!(Unsigned, AddInteger: u8 = U8, u16 = U16, u32 = U32, u64 = U64);
numbers!(Signed, AddInteger: i8 = I8, i16 = I16, i32 = I32, i64 = I64);
numbers!(Float, AddFloat: f32 = F32, f64 = F64);

impl sealed::Sealed for Bytes {}

impl FieldType for Bytes {
    type Value<'a> = &'a [u8];

    fn collation(_: Type) -> Collation {
        Collation::Bytes
    }

    fn fits(kind: Type) -> bool {
        matches!(kind, Type::Bytes(_))
    }

    fn decode(bytes: &[u8]) -> &[u8] {
        bytes
    }

    fn encode<R>(value: &[u8], then: impl FnOnce(&[u8]) -> R) -> R {
        then(value)
    }
}

impl sealed::Sealed for Untyped {}

impl FieldType for Untyped {
    type Value<'a> = &'a [u8];

    #[inline]
    fn collation(kind: Type) -> Collation {
        match kind {
            Type::U8 | Type::U16 | Type::U32 | Type::U64 => Collation::Unsigned,
            Type::I8 | Type::I16 | Type::I32 | Type::I64 => Collation::Signed,
            Type::F32 | Type::F64 => Collation::Float,
            Type::Bytes(_) => Collation::Bytes,
        }
    }

    fn fits(_: Type) -> bool {
        true
    }

    #[inline]
    fn decode(bytes: &[u8]) -> &[u8] {
        bytes
    }

    #[inline]
    fn encode<R>(value: &[u8], then: impl FnOnce(&[u8]) -> R) -> R {
        then(value)
    }
}
