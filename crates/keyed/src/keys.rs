//! Keys as callers give them, and as they are stored: integers in little-endian order, and names filled up with zeros.

use farline::{Error, Result, Type};
use foldhash::{HashMap, HashMapExt};
use std::borrow::Cow;

/// An integer or a name.
pub trait Key {
    /// Appends it as a key of type `kind`, or says why it is none.
    fn pack(&self, kind: Type, packed: &mut Vec<u8>) -> Result<()>;
}

/// A slice, an array or a vector of [`Key`]s, or keys that are [`Packed`] already.
pub trait Keys {
    /// All of them as keys of type `kind`, one behind the other.
    fn packed(&self, kind: Type) -> Result<Cow<'_, [u8]>>;
}

/// Keys as they are stored, one behind the other: integers in little-endian order, and names filled up with zeros.
#[derive(Clone, Copy, Debug)]
pub struct Packed<'a>(pub &'a [u8]);

impl Keys for Packed<'_> {
    fn packed(&self, kind: Type) -> Result<Cow<'_, [u8]>> {
        let (given, each) = (self.0.len(), kind.bytes());
        if !given.is_multiple_of(each) {
            return Err(Error::Invalid(format!("{given} bytes are not whole keys, which take {each} each")));
        }
        Ok(self.0.into())
    }
}

impl<K: Key> Keys for [K] {
    fn packed(&self, kind: Type) -> Result<Cow<'_, [u8]>> {
        let mut packed = Vec::with_capacity(self.len() * kind.bytes());
        self.iter().try_for_each(|key| key.pack(kind, &mut packed))?;
        Ok(packed.into())
    }
}

impl<K: Key, const N: usize> Keys for [K; N] {
    fn packed(&self, kind: Type) -> Result<Cow<'_, [u8]>> {
        self[..].packed(kind)
    }
}

impl<K: Key> Keys for Vec<K> {
    fn packed(&self, kind: Type) -> Result<Cow<'_, [u8]>> {
        self[..].packed(kind)
    }
}

impl Key for i128 {
    fn pack(&self, kind: Type, packed: &mut Vec<u8>) -> Result<()> {
        let bits = 8 * kind.bytes();
        let range = match kind {
            Type::U8 | Type::U16 | Type::U32 | Type::U64 => 0..1 << bits,
            Type::I8 | Type::I16 | Type::I32 | Type::I64 => -1 << (bits - 1)..1 << (bits - 1),
            _ => {
                return Err(Error::Invalid(format!(
                    "key {self} is a number, and the table's keys are names"
                )));
            }
        };
        if !range.contains(self) {
            return Err(Error::Invalid(format!("key {self} is out of range: the table's keys are {kind}")));
        }
        packed.extend_from_slice(&self.to_le_bytes()[..kind.bytes()]);
        Ok(())
    }
}

impl Key for [u8] {
    fn pack(&self, kind: Type, packed: &mut Vec<u8>) -> Result<()> {
        let complaint = match kind {
            Type::Bytes(most) if self.len() > most.into() => {
                format!("has {} bytes, and the table's keys have at most {most}", self.len())
            }
            // Binary keys of the full length, such as UUIDs, may end with anything.
            Type::Bytes(most) if self.len() < most.into() && self.ends_with(&[0]) => {
                "ends with a zero byte, so it could not be told from the name without that".into()
            }
            Type::Bytes(most) => {
                packed.extend_from_slice(self);
                packed.resize(packed.len() + usize::from(most) - self.len(), 0);
                return Ok(());
            }
            _ => format!("is a name, and the table's keys are {kind}"),
        };
        Err(Error::Invalid(format!("key {} {complaint}", quoted(self))))
    }
}

macro_rules! keys {
    ($($kind:ty),*: $key:ident => $plain:expr) => {$(
        impl Key for $kind {
            fn pack(&self, kind: Type, packed: &mut Vec<u8>) -> Result<()> {
                let $key = self;
                $plain.pack(kind, packed)
            }
        }
    )*};
}

keys!(u8, u16, u32, u64, i8, i16, i32, i64: key => i128::from(*key));
keys!(str, String: key => key.as_bytes());
keys!(Vec<u8>: key => key[..]);

impl<K: Key + ?Sized> Key for &K {
    fn pack(&self, kind: Type, packed: &mut Vec<u8>) -> Result<()> {
        K::pack(self, kind, packed)
    }
}

fn quoted(name: &[u8]) -> String {
    const SHOWN_BYTES_MAX: usize = 80;
    let more = if name.len() > SHOWN_BYTES_MAX { "..." } else { "" };
    format!("{:?}{more}", String::from_utf8_lossy(&name[..name.len().min(SHOWN_BYTES_MAX)]))
}

/// How an error names a stored key.
pub(crate) fn describe(kind: Type, key: &[u8]) -> String {
    let mut text = String::new();
    match kind {
        Type::Bytes(_) => {
            text = quoted(&key[..key.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)])
        }
        _ => kind.write_text(key, &mut text),
    }
    text
}

/// For each key, the position at which it is first given.
pub(crate) fn first_positions(keys: &[&[u8]]) -> Vec<usize> {
    let mut seen = HashMap::with_capacity(keys.len());
    keys.iter().enumerate().map(|(position, &key)| *seen.entry(key).or_insert(position)).collect()
}
