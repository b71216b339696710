//! Fields' types and values as text. Bytes are written in hexadecimal.

use std::fmt::Display;

use anyhow::{Context, Result, anyhow, ensure};
use farline::{Schema, Type};

/// Evaluates `$numbers` with `$number` as the Rust type of `$kind`, or else `$bytes`.
macro_rules! by_type {
    ($kind:expr, $number:ident => $numbers:expr, $bytes:expr) => {
        by_type!($kind, $number => $numbers, $bytes;
            U8 u8, U16 u16, U32 u32, U64 u64, I8 i8, I16 i16, I32 i32, I64 i64, F32 f32, F64 f64)
    };
    ($kind:expr, $number:ident => $numbers:expr, $bytes:expr; $($name:ident $rust:ty),*) => {
        match $kind {
            $(Type::$name => {
                type $number = $rust;
                $numbers
            })*
            Type::Bytes(_) => $bytes,
        }
    };
}

/// A field's name without the blanks around it, unless a field has them too.
pub fn field_name<'a>(schema: &Schema, text: &'a str) -> &'a str {
    if schema.fields().any(|(field, _)| field.name == text) { text } else { text.trim() }
}

/// `u64`, `f32` and so on, or `bytes16`.
pub fn parse_type(text: &str) -> Result<Type> {
    let length = text.strip_prefix("bytes").and_then(|rest| rest.trim_matches(['(', ')']).parse().ok());
    let kind = length.map(Type::Bytes).or(Type::NUMBERS.into_iter().find(|kind| kind.to_string() == text));
    kind.with_context(|| {
        format!("{text:?} is not a type: there are u8 to u64, i8 to i64, f32, f64 and bytesN")
    })
}

/// Fills `value`, which has the size of `kind`.
#[allow(clippy::unnecessary_cast, reason = "the same code serves every type")]
pub fn parse(kind: Type, text: &str, value: &mut [u8]) -> Result<()> {
    if let Some(bits) = text.strip_prefix("NaN:") {
        return parse_nan(kind, bits, value)
            .with_context(|| format!("{text:?} is not a number of type {kind}"));
    }
    by_type!(
        kind,
        Number => {
            let number: Number = text.parse().map_err(|_| anyhow!("{text:?} is not a number of type {kind}"))?;
            if matches!(kind, Type::F32 | Type::F64) {
                refuse_changed(kind, text, number, (number as f64).abs())?;
            }
            value.copy_from_slice(&number.to_le_bytes());
            Ok(())
        },
        hex::decode_to_slice(text, value)
            .map_err(|_| anyhow!("{text:?} is not {} hexadecimal digits", 2 * kind.bytes()))
    )
}

/// A salvage writes an unusual NaN with its `bits`.
fn parse_nan(kind: Type, bits: &str, value: &mut [u8]) -> Option<()> {
    hex::decode_to_slice(bits, value).ok()?;
    value.reverse();
    let mut text = String::new();
    write(kind, value, &mut text);
    (text == "NaN").then_some(())
}

/// A fraction such as 0.1 has to become the nearest float. But no number may become infinite or zero, and an
/// integer must stay as it is. With `.0` it may also be the shortest way to write the float, as [`write()`] has it.
fn refuse_changed(kind: Type, text: &str, float: impl Display, magnitude: f64) -> Result<()> {
    let unsigned = text.trim_start_matches(['+', '-']);
    let significand = || unsigned.bytes().take_while(|byte| !b"eE".contains(byte));
    let whole = unsigned.split_once('.').filter(|(_, fraction)| fraction.bytes().all(|byte| byte == b'0'));
    let whole = whole.map_or(unsigned, |(whole, _)| whole);
    let is_kept = match magnitude {
        f64::INFINITY => !significand().any(|byte| byte.is_ascii_digit()),
        0.0 => significand().all(|byte| b"0.".contains(&byte)),
        // Every float holds the integers of seven digits.
        1e7.. if whole.bytes().all(|byte| byte.is_ascii_digit()) => {
            let digits = whole.trim_start_matches('0');
            let is_shortest = || digits == float.to_string().trim_start_matches('-');
            digits == format!("{magnitude:.0}") || (unsigned.contains('.') && is_shortest())
        }
        _ => true,
    };
    ensure!(is_kept, "{text:?} does not fit in an {kind}, and would become {float:.0}");
    Ok(())
}

/// Appends what [`parse`] turns into `value` again.
pub fn write(kind: Type, value: &[u8], text: &mut String) {
    kind.write_text(value, text);
}

/// Turns a number into the one whose addition subtracts it. Integers wrap around.
pub fn negate(kind: Type, value: &mut [u8]) {
    let (mut word, bytes) = ([0; 8], value.len().min(8));
    word[..bytes].copy_from_slice(&value[..bytes]);
    let bits = u64::from_le_bytes(word);
    let negated = if matches!(kind, Type::F32 | Type::F64) {
        bits ^ (1 << (8 * bytes - 1))
    } else {
        bits.wrapping_neg()
    };
    value[..bytes].copy_from_slice(&negated.to_le_bytes()[..bytes]);
}
