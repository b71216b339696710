//! A callback that reads, decides, and is run again until what it read still holds.

use crate::arguments::{given, room};
use crate::client::{FarlineClient, enter};
use crate::error::{FARLINE_BUG, FARLINE_OK, FarlineError, guard, report, stopped};
use crate::fetch::{FarlineReceipt, Kept, hand_out};
use crate::read::{FarlineRecordId, record_set};
use crate::table::FarlineField;
use crate::update::{FarlineOutcome, operand};
use farline::{Error, Field, Outcome, Result, Transaction, Untyped};
use std::ffi::c_void;
use std::mem::MaybeUninit;

/// What the body of farline_transact works with, until it returns. Reads show one committed state, with
/// the transaction's own changes on top.
pub struct FarlineTransaction<'a, 'client> {
    transaction: &'a mut Transaction<'client>,
    /// The first call that failed, which ends this run whatever the body makes of it.
    failure: Option<Error>,
}

/// Runs `body`, and commits its changes on condition that every field it read is still the same. Otherwise
/// it runs `body` again, until the deadline.
///
/// Nothing changes if a call on the transaction fails, or if `body` returns anything but 0, which gives
/// FARLINE_STOPPED. `outcome` is optional, and is written even if this fails.
#[unsafe(no_mangle)]
pub extern "C" fn farline_transact(
    client: Option<&FarlineClient>,
    body: Option<extern "C" fn(context: *mut c_void, transaction: &mut FarlineTransaction) -> i32>,
    context: *mut c_void,
    outcome: Option<&mut MaybeUninit<FarlineOutcome>>,
) -> FarlineError {
    let run = || {
        let body = given("body", body)?;
        enter(client)?.transact(|transaction| {
            let mut transaction = FarlineTransaction { transaction, failure: None };
            match (body(context, &mut transaction), transaction.failure) {
                (_, Some(failure)) => Err(failure),
                (0, None) => Ok(Outcome::Committed),
                (code, None) => Err(stopped("body", code).into()),
            }
        })
    };
    guard(|| {
        let result = run();
        outcome.map(|outcome| outcome.write(FarlineOutcome::of(result.as_ref())));
        result.map(drop)
    })
}

fn act<'client>(
    transaction: Option<&mut FarlineTransaction<'_, 'client>>,
    step: impl FnOnce(&mut Transaction<'client>) -> Result<()>,
) -> FarlineError {
    let Some(FarlineTransaction { transaction, failure }) = transaction else {
        return guard(|| given("transaction", None));
    };
    if failure.is_none() {
        let code = guard(|| {
            *failure = step(transaction).err();
            Ok(())
        });
        if code == FARLINE_BUG {
            *failure = Some(Error::Invalid("a call on the transaction met a bug".into()));
            return code;
        }
    }
    failure.as_ref().map_or(FARLINE_OK, report)
}

/// # Safety
/// As for [`operand`].
unsafe fn change<'client, 'value>(
    transaction: Option<&mut FarlineTransaction<'_, 'client>>,
    id: u64,
    field: Option<&FarlineField>,
    (value, value_bytes): (*const c_void, usize),
    how: impl FnOnce(&mut Transaction<'client>, u64, Field<Untyped>, &'value [u8]),
) -> FarlineError {
    // SAFETY: the caller's promise is the one that is needed.
    act(transaction, |lent| unsafe { operand(field, value, value_bytes) }.map(|it| how(lent, id, it.0, it.1)))
}

/// Copies what `get` reads to `value`.
///
/// # Safety
/// As for [`room`].
unsafe fn read(
    transaction: Option<&mut FarlineTransaction>,
    field: Option<&FarlineField>,
    value: *mut c_void,
    value_bytes: usize,
    get: impl for<'a> FnOnce(&'a mut Transaction, Field<Untyped>) -> Result<&'a [u8]>,
) -> FarlineError {
    act(transaction, |transaction| {
        let field = given("field", field)?.field;
        // SAFETY: the caller's promise is the one that is needed.
        let value = unsafe { room("value", value, value_bytes, field.range().len()) }?;
        value.write_copy_of_slice(get(transaction, field)?);
        Ok(())
    })
}

/// Reads a plain or bounded `field` of record `id`. The transaction commits only if it still has this value.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_transaction_get(
    transaction: Option<&mut FarlineTransaction>,
    id: u64,
    field: Option<&FarlineField>,
    value: *mut c_void,
    value_bytes: usize,
) -> FarlineError {
    // SAFETY: by the header's rules it has that many bytes.
    unsafe { read(transaction, field, value, value_bytes, |transaction, field| transaction.get(id, field)) }
}

/// Reads any `field` of record `id`, a counter too. The transaction commits even if it has changed since.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_transaction_get_unchecked(
    transaction: Option<&mut FarlineTransaction>,
    id: u64,
    field: Option<&FarlineField>,
    value: *mut c_void,
    value_bytes: usize,
) -> FarlineError {
    // SAFETY: by the header's rules it has that many bytes.
    unsafe {
        read(transaction, field, value, value_bytes, |transaction, field| {
            transaction.get_unchecked(id, field)
        })
    }
}

/// Fetches records in one round trip, so that reading their fields afterwards takes none.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_transaction_fetch(
    transaction: Option<&mut FarlineTransaction>,
    set: *const FarlineRecordId,
    count: usize,
) -> FarlineError {
    // SAFETY: by the header's rules it is an array of that length.
    act(transaction, |transaction| transaction.fetch(unsafe { record_set(set, count) }?))
}

/// Overwrites `field` of record `id` when the transaction commits.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_transaction_set(
    transaction: Option<&mut FarlineTransaction>,
    id: u64,
    field: Option<&FarlineField>,
    value: *const c_void,
    value_bytes: usize,
) -> FarlineError {
    // SAFETY: by the header's rules it has that many bytes.
    unsafe { change(transaction, id, field, (value, value_bytes), Transaction::set) }
}

/// Adds `value` to `field` of record `id` when the transaction commits.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_transaction_add(
    transaction: Option<&mut FarlineTransaction>,
    id: u64,
    field: Option<&FarlineField>,
    value: *const c_void,
    value_bytes: usize,
) -> FarlineError {
    // SAFETY: by the header's rules it has that many bytes.
    unsafe { change(transaction, id, field, (value, value_bytes), Transaction::add_untyped) }
}

/// Lowers `field` of record `id` to `value` when the transaction commits, unless it is less already. Any number is chosen before a NaN.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_transaction_min(
    transaction: Option<&mut FarlineTransaction>,
    id: u64,
    field: Option<&FarlineField>,
    value: *const c_void,
    value_bytes: usize,
) -> FarlineError {
    // SAFETY: by the header's rules it has that many bytes.
    unsafe { change(transaction, id, field, (value, value_bytes), Transaction::min) }
}

/// Raises `field` of record `id` to `value` when the transaction commits, unless it is greater already. Any number is chosen before a NaN.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_transaction_max(
    transaction: Option<&mut FarlineTransaction>,
    id: u64,
    field: Option<&FarlineField>,
    value: *const c_void,
    value_bytes: usize,
) -> FarlineError {
    // SAFETY: by the header's rules it has that many bytes.
    unsafe { change(transaction, id, field, (value, value_bytes), Transaction::max) }
}

/// As farline_transaction_add, for a bounded counter. `receipt` will have what that held just before, and is to be freed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_transaction_fetch_add(
    transaction: Option<&mut FarlineTransaction>,
    id: u64,
    field: Option<&FarlineField>,
    value: *const c_void,
    value_bytes: usize,
    receipt: Option<&mut MaybeUninit<Box<FarlineReceipt>>>,
) -> FarlineError {
    act(transaction, |transaction| {
        // SAFETY: by the header's rules it has that many bytes.
        let (field, value) = unsafe { operand(field, value, value_bytes) }?;
        hand_out(receipt, || Kept::One(transaction.fetch_add(id, field, value)))
    })
}
