//! Building an update, carrying it out, and its outcome.

use crate::arguments::{bytes, chosen, given, invalid};
use crate::client::{FarlineClient, enter};
use crate::error::{FarlineError, guard};
use crate::fetch::{FarlineReceipt, Kept, hand_out};
use crate::table::{FarlineField, FarlineTable};
use farline::{Comparison, Error, Field, Outcome, Result, Untyped, Update};
use std::ffi::c_void;
use std::mem::MaybeUninit;

/// Conditions and changes on any records of any tables, to be carried out as one step. Every condition
/// sees the state before the update.
///
/// If a call that builds it fails, carrying it out fails too, so that a part is never taken for the
/// whole. Some mistakes, such as an id out of range, are reported only then.
#[derive(Default)]
pub struct FarlineUpdate(Built<Update>);

/// What several calls build, with the first mistake in any of them.
#[derive(Default)]
pub(crate) struct Built<T> {
    value: T,
    mistake: Option<String>,
}

impl<T> Built<T> {
    pub(crate) fn build(&mut self, step: impl FnOnce(&mut T) -> Result<()>) -> Result<()> {
        step(&mut self.value).inspect_err(|error| _ = self.mistake.get_or_insert_with(|| error.to_string()))
    }

    /// It fails if a part is missing.
    pub(crate) fn whole(&self) -> Result<&T> {
        self.mistake.as_ref().map_or(Ok(&self.value), |it| invalid(format!("in building the update: {it}")))
    }
}

/// What a condition requires of a field, against a given value.
pub type FarlineComparison = u32;
/// field == value
pub const FARLINE_EQUAL: FarlineComparison = 0;
/// field != value
pub const FARLINE_UNEQUAL: FarlineComparison = 1;
/// field < value
pub const FARLINE_LESS: FarlineComparison = 2;
/// field <= value
pub const FARLINE_LESS_OR_EQUAL: FarlineComparison = 3;
/// field > value
pub const FARLINE_GREATER: FarlineComparison = 4;
/// field >= value
pub const FARLINE_GREATER_OR_EQUAL: FarlineComparison = 5;

/// How an update ended. If neither flag is set, it did not happen, or the error is FARLINE_UNKNOWN.
#[repr(C)]
#[derive(Default)]
pub struct FarlineOutcome {
    /// All of it happened, and is in memory on three machines.
    pub committed: bool,
    /// None of it happened, because a condition did not hold.
    pub refused: bool,
    /// That condition, counting from 0 in the order they were given.
    pub condition: usize,
    /// With FARLINE_UNKNOWN: what to ask farline_outcome about later.
    pub update_id: u64,
}

impl FarlineOutcome {
    pub(crate) fn of(result: Result<&Outcome, &Error>) -> FarlineOutcome {
        let nothing = FarlineOutcome::default();
        match result {
            Ok(Outcome::Committed) => FarlineOutcome { committed: true, ..nothing },
            Ok(&Outcome::Refused { condition }) => FarlineOutcome { refused: true, condition, ..nothing },
            Err(&Error::Unknown { update: Some(id), .. }) => {
                FarlineOutcome { update_id: id.into(), ..nothing }
            }
            Err(_) => nothing,
        }
    }
}

impl FarlineUpdate {
    /// A copy for the client, unless a part is missing.
    pub(crate) fn whole(update: Option<&FarlineUpdate>) -> Result<Update> {
        given("update", update)?.0.whole().cloned()
    }
}

/// A field, and a value of its size.
///
/// # Safety
/// As for [`bytes`].
pub(crate) unsafe fn operand<'a>(
    field: Option<&FarlineField>,
    value: *const c_void,
    value_bytes: usize,
) -> Result<(Field<Untyped>, &'a [u8])> {
    let field = given("field", field)?.field;
    if value_bytes != field.range().len() {
        let (kind, wanted) = (field.kind(), field.range().len());
        return invalid(format!(
            "the field is {kind}, so its value must have {wanted} bytes, not {value_bytes}"
        ));
    }
    // SAFETY: the caller's promise is the one that is needed.
    Ok((field, unsafe { bytes("value", value, value_bytes) }?))
}

fn build(
    update: Option<&mut FarlineUpdate>,
    step: impl FnOnce(&mut Update) -> Result<&mut Update>,
) -> FarlineError {
    guard(|| given("update", update)?.0.build(|update| step(update).map(drop)))
}

/// # Safety
/// As for [`operand`].
unsafe fn change<'value>(
    update: Option<&mut FarlineUpdate>,
    id: u64,
    field: Option<&FarlineField>,
    (value, value_bytes): (*const c_void, usize),
    how: impl for<'a> FnOnce(&'a mut Update, u64, Field<Untyped>, &'value [u8]) -> &'a mut Update,
) -> FarlineError {
    build(update, |update| {
        // SAFETY: the caller's promise is the one that is needed.
        unsafe { operand(field, value, value_bytes) }.map(|it| how(update, id, it.0, it.1))
    })
}

/// An update that does nothing yet.
#[unsafe(no_mangle)]
pub extern "C" fn farline_update_new() -> Box<FarlineUpdate> {
    Box::default()
}

/// Makes an update as good as new.
#[unsafe(no_mangle)]
pub extern "C" fn farline_update_clear(update: Option<&mut FarlineUpdate>) -> FarlineError {
    guard(|| given("update", update).map(|update| *update = FarlineUpdate::default()))
}

/// Frees an update. One that was submitted goes on.
#[unsafe(no_mangle)]
pub extern "C" fn farline_update_free(update: Option<Box<FarlineUpdate>>) {
    drop(update);
}

/// Refuses the update unless `field` of record `id` compares with `value` as given.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_update_require(
    update: Option<&mut FarlineUpdate>,
    id: u64,
    field: Option<&FarlineField>,
    comparison: FarlineComparison,
    value: *const c_void,
    value_bytes: usize,
) -> FarlineError {
    build(update, |update| {
        // SAFETY: by the header's rules it has that many bytes.
        let (field, value) = unsafe { operand(field, value, value_bytes) }?;
        Ok(update.require(id, field, chosen("comparison", &Comparison::ALL, comparison)?, value))
    })
}

/// Overwrites `field` of record `id`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_update_set(
    update: Option<&mut FarlineUpdate>,
    id: u64,
    field: Option<&FarlineField>,
    value: *const c_void,
    value_bytes: usize,
) -> FarlineError {
    // SAFETY: by the header's rules it has that many bytes.
    unsafe { change(update, id, field, (value, value_bytes), Update::set) }
}

/// Adds `value` to `field` of record `id`. Integers wrap around.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_update_add(
    update: Option<&mut FarlineUpdate>,
    id: u64,
    field: Option<&FarlineField>,
    value: *const c_void,
    value_bytes: usize,
) -> FarlineError {
    // SAFETY: by the header's rules it has that many bytes.
    unsafe { change(update, id, field, (value, value_bytes), Update::add_untyped) }
}

/// Lowers `field` of record `id` to `value`, unless it is less already. Any number is chosen before a NaN.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_update_min(
    update: Option<&mut FarlineUpdate>,
    id: u64,
    field: Option<&FarlineField>,
    value: *const c_void,
    value_bytes: usize,
) -> FarlineError {
    // SAFETY: by the header's rules it has that many bytes.
    unsafe { change(update, id, field, (value, value_bytes), Update::min) }
}

/// Raises `field` of record `id` to `value`, unless it is greater already. Any number is chosen before a NaN.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_update_max(
    update: Option<&mut FarlineUpdate>,
    id: u64,
    field: Option<&FarlineField>,
    value: *const c_void,
    value_bytes: usize,
) -> FarlineError {
    // SAFETY: by the header's rules it has that many bytes.
    unsafe { change(update, id, field, (value, value_bytes), Update::max) }
}

/// As farline_update_add, for a bounded counter. `receipt` will have what that held just before, and is to be freed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_update_fetch_add(
    update: Option<&mut FarlineUpdate>,
    id: u64,
    field: Option<&FarlineField>,
    value: *const c_void,
    value_bytes: usize,
    receipt: Option<&mut MaybeUninit<Box<FarlineReceipt>>>,
) -> FarlineError {
    build(update, |update| {
        // SAFETY: by the header's rules it has that many bytes.
        let (field, value) = unsafe { operand(field, value, value_bytes) }?;
        hand_out(receipt, || Kept::One(update.fetch_add(id, field, value))).map(|()| update)
    })
}

/// Overwrites the whole of record `id`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_update_set_record(
    update: Option<&mut FarlineUpdate>,
    table: Option<&FarlineTable>,
    id: u64,
    record: *const c_void,
    record_bytes: usize,
) -> FarlineError {
    build(update, |update| {
        // SAFETY: by the header's rules it has that many bytes.
        let record = unsafe { bytes("record", record, record_bytes) }?;
        Ok(update.set_record(&given("table", table)?.table, id, record))
    })
}

/// Carries out an update as one step, and waits. A refusal is no error. `outcome` is written even if this fails.
#[unsafe(no_mangle)]
pub extern "C" fn farline_update(
    client: Option<&FarlineClient>,
    update: Option<&FarlineUpdate>,
    outcome: Option<&mut MaybeUninit<FarlineOutcome>>,
) -> FarlineError {
    guard(|| {
        let outcome = given("outcome", outcome)?;
        let result = FarlineUpdate::whole(update).and_then(|update| enter(client)?.update(update));
        outcome.write(FarlineOutcome::of(result.as_ref()));
        result.map(drop)
    })
}

/// What became of an update that ended with FARLINE_UNKNOWN. Each update's outcome is given once.
#[unsafe(no_mangle)]
pub extern "C" fn farline_outcome(
    client: Option<&FarlineClient>,
    update_id: u64,
    outcome: Option<&mut MaybeUninit<FarlineOutcome>>,
) -> FarlineError {
    guard(|| {
        let (outcome, found) = (given("outcome", outcome)?, enter(client)?.outcome(update_id.into())?);
        outcome.write(found.map_or_else(FarlineOutcome::default, |found| FarlineOutcome::of(Ok(&found))));
        Ok(())
    })
}
