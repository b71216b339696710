//! What may follow a row's fields: a comment, or the dictionary of attributes that NetworkX writes.

use anyhow::{Context, Result};
use farline_files::{Separator, is_number, quote};

pub fn is_comment_mark(byte: u8) -> bool {
    matches!(byte, b'#' | b'%')
}

/// A blank line counts as one.
#[inline]
pub fn is_comment(text: &[u8], has_comments: bool) -> bool {
    text.trim_ascii_start().first().is_none_or(|&byte| has_comments && is_comment_mark(byte))
}

/// A row's fields, and its dictionary if it has one.
///
/// Where names may hold blanks, `flat #5` may be one, so there a comment is known only after a number or a quote.
#[inline]
pub fn strip(text: &[u8], separator: Separator, has_comments: bool) -> (&[u8], Option<&[u8]>) {
    let (mut is_quoted, mut seen) = (false, 0);
    for at in memchr::memchr3_iter(b'#', b'%', b'{', text).filter(|&at| at > 0) {
        is_quoted ^= text[seen..at].iter().filter(|&&byte| byte == b'"').count() % 2 == 1;
        seen = at;
        let (before, rest) = (text[..at].trim_ascii_end(), &text[at..]);
        let follows_blank = before.len() < at;
        if is_quoted {
            continue;
        }
        if matches!(rest, [b'{', b'}' | b'\'', ..]) && (follows_blank || text[at - 1] == separator.byte()) {
            return (before.strip_suffix(&[separator.byte()]).unwrap_or(before), Some(rest));
        }
        if follows_blank
            && has_comments
            && is_comment_mark(rest[0])
            && (separator == Separator::Space || ends_a_row(before, rest, separator))
        {
            return (before, None);
        }
    }
    (text, None)
}

/// `50 % cotton` begins with a number too, so a comment after one must begin with `#`.
fn ends_a_row(before: &[u8], comment: &[u8], separator: Separator) -> bool {
    let Some(start) = memchr::memrchr(separator.byte(), before) else { return false };
    before.ends_with(b"\"") || (comment.starts_with(b"# ") && is_number(before[start + 1..].trim_ascii()))
}

/// The value of `weight`, in any case, in a dictionary as Python prints it. NumPy's numbers come as `np.float64(0.5)`.
pub fn weight(dictionary: &[u8]) -> Result<Option<&[u8]>> {
    const KEY: &[u8] = b"'weight':";
    let (mut depth, mut open_quote, mut start, mut weight) = (0, None, 1, None);
    let mut bytes = dictionary.iter().copied().enumerate();
    while let Some((at, byte)) = bytes.next() {
        match (open_quote, byte) {
            (Some(_), b'\\') => _ = bytes.next(),
            (Some(open), _) => open_quote = (byte != open).then_some(open),
            (None, b'\'' | b'"') => open_quote = Some(byte),
            (None, b'{' | b'[' | b'(') => depth += 1,
            (None, b',' | b'}') if depth == 1 => {
                if let Some((key, value)) = dictionary[start..at].trim_ascii().split_at_checked(KEY.len())
                    && (key == KEY || (weight.is_none() && key.eq_ignore_ascii_case(KEY)))
                {
                    weight = Some(value);
                }
                start = at + 1;
                if byte == b'}' {
                    let whole = is_comment(&dictionary[start..], true).then_some(weight.map(bare));
                    return whole
                        .with_context(|| format!("text follows the attributes in {}", quote(dictionary)));
                }
            }
            (None, b'}' | b']' | b')') => depth -= 1,
            _ => {}
        }
    }
    None.with_context(|| {
        format!("the attributes {} have no end, so the file seems cut short", quote(dictionary))
    })
}

/// A value without its type and its quotes.
fn bare(value: &[u8]) -> &[u8] {
    let value = value.trim_ascii();
    let inside = || value.strip_suffix(b")")?.splitn(2, |&byte| byte == b'(').nth(1);
    match inside().unwrap_or(value) {
        [b'\'', text @ .., b'\''] => text,
        text => text,
    }
}
