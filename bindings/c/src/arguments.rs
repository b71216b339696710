//! Turns what C passes into Rust values, or into an error that names the argument.

use farline::{Error, Result};
use std::ffi::{CStr, c_char, c_void};
use std::mem::MaybeUninit;
use std::time::Duration;

pub(crate) fn invalid<T>(complaint: String) -> Result<T> {
    Err(Error::Invalid(complaint))
}

pub(crate) fn given<T>(name: &str, pointer: Option<T>) -> Result<T> {
    pointer.ok_or_else(|| Error::Invalid(format!("`{name}` is a null pointer")))
}

/// The entry of `choices` that a constant stands for.
pub(crate) fn chosen<T: Copy>(name: &str, choices: &[T], constant: u32) -> Result<T> {
    let unknown = || Error::Invalid(format!("`{name}` is {constant}, which is none of its constants"));
    choices.get(constant as usize).copied().ok_or_else(unknown)
}

/// Any time beyond a century, infinity too, stands for a century.
pub(crate) fn duration(name: &str, seconds: f64) -> Result<Duration> {
    if seconds >= 0.0 {
        Ok(Duration::from_secs_f64(seconds.min(3.2e9)))
    } else {
        invalid(format!("`{name}` is {seconds}, and must be 0 or more"))
    }
}

/// # Safety
/// Unless it is null, `start` points to `count` values that do not change during `'a`.
pub(crate) unsafe fn array<'a, T>(name: &str, start: *const T, count: usize) -> Result<&'a [T]> {
    if count == 0 {
        return Ok(&[]);
    }
    check_array(name, start, count)?;
    // SAFETY: it is not null, aligned and not too long, and the caller vouches for the rest.
    Ok(unsafe { std::slice::from_raw_parts(start, count) })
}

/// # Safety
/// As for [`array()`].
pub(crate) unsafe fn bytes<'a>(name: &str, start: *const c_void, count: usize) -> Result<&'a [u8]> {
    // SAFETY: the caller's promise is the one that is needed.
    unsafe { array(name, start.cast(), count) }
}

/// Room for a result of `wanted` bytes, which must be exactly what the caller has offered.
///
/// # Safety
/// Unless it is null, `start` points to `offered` bytes that nothing else uses during `'a`.
pub(crate) unsafe fn room<'a>(
    name: &str,
    start: *mut c_void,
    offered: usize,
    wanted: usize,
) -> Result<&'a mut [MaybeUninit<u8>]> {
    if offered != wanted {
        return invalid(format!("`{name}` must have {wanted} bytes, not {offered}"));
    }
    // SAFETY: the caller's promise is the one that is needed.
    unsafe { slots(name, start.cast(), offered) }
}

/// Room for `count` results.
///
/// # Safety
/// Unless it is null, `start` points to room for that many, which nothing else uses during `'a`.
pub(crate) unsafe fn slots<'a, T>(
    name: &str,
    start: *mut T,
    count: usize,
) -> Result<&'a mut [MaybeUninit<T>]> {
    if count == 0 {
        return Ok(&mut []);
    }
    check_array(name, start, count)?;
    // SAFETY: it is not null, aligned and not too long, its contents may be anything, and the caller vouches for the rest.
    Ok(unsafe { std::slice::from_raw_parts_mut(start.cast(), count) })
}

/// # Safety
/// Unless it is null, `start` points to bytes that end with a zero and do not change during `'a`.
pub(crate) unsafe fn text<'a>(name: &str, start: *const c_char) -> Result<&'a str> {
    check_array(name, start, 1)?;
    // SAFETY: it is not null, and the caller vouches for the rest.
    unsafe { CStr::from_ptr(start) }.to_str().or_else(|_| invalid(format!("`{name}` is not UTF-8")))
}

fn check_array<T>(name: &str, start: *const T, count: usize) -> Result<()> {
    given(name, (!start.is_null()).then_some(()))?;
    if !start.is_aligned() {
        return invalid(format!("`{name}` is not aligned to {} bytes", align_of::<T>()));
    }
    if count > isize::MAX as usize / size_of::<T>() {
        return invalid(format!("the length of `{name}` is {count}, which no array can have"));
    }
    Ok(())
}
