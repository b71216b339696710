//! Fetch-and-add, and the receipts on which it leaves the values before.

use crate::arguments::{given, invalid, room};
use crate::client::{FarlineClient, enter};
use crate::error::{FarlineError, give, guard};
use crate::table::FarlineField;
use crate::update::operand;
use farline::{Receipt, Receipts, Result, Untyped, Update};
use std::ffi::c_void;
use std::mem::MaybeUninit;

/// Where a fetch-and-add leaves what its counter held just before. It is blank until the update is reported as
/// committed, and again whenever that is submitted anew.
pub struct FarlineReceipt(pub(crate) Kept);

pub(crate) enum Kept {
    One(Receipt<Untyped>),
    Column(Receipts<Untyped>),
}

/// Where a call is to leave a new receipt.
pub(crate) fn hand_out(
    receipt: Option<&mut MaybeUninit<Box<FarlineReceipt>>>,
    make: impl FnOnce() -> Kept,
) -> Result<()> {
    given("receipt", receipt).map(|receipt| _ = receipt.write(Box::new(FarlineReceipt(make()))))
}

/// Returns whether there was a value to copy.
fn copy_value(receipt: &Receipt<Untyped>, room: &mut [MaybeUninit<u8>]) -> bool {
    receipt
        .bytes()
        .map(|bytes| room.iter_mut().zip(bytes).for_each(|(to, byte)| _ = to.write(byte)))
        .is_some()
}

/// Adds `value` to a bounded counter of record `id`, and waits. `before` gets what that held just before, in as many
/// bytes. To learn it even after FARLINE_UNKNOWN, use farline_update_fetch_add.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_fetch_add(
    client: Option<&FarlineClient>,
    id: u64,
    field: Option<&FarlineField>,
    value: *const c_void,
    value_bytes: usize,
    before: *mut c_void,
) -> FarlineError {
    guard(|| {
        let mut update = Update::new();
        // SAFETY: by the header's rules it has that many bytes.
        let receipt = unsafe { operand(field, value, value_bytes) }
            .map(|(field, value)| update.fetch_add(id, field, value))?;
        // SAFETY: so has this, and `value` is no longer in use.
        let room = unsafe { room("before", before, value_bytes, value_bytes) }?;
        enter(client)?.update(update).map(|_| _ = copy_value(&receipt, room))
    })
}

/// Says whether the update has committed, and if so copies what it fetched to `value`. `item` is 0, or for
/// FarlineUpdates the position in the fetch's arrays, which is usually the row.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_receipt_get(
    receipt: Option<&FarlineReceipt>,
    item: usize,
    value: *mut c_void,
    value_bytes: usize,
    committed: Option<&mut MaybeUninit<bool>>,
) -> FarlineError {
    give("committed", committed, || {
        let found = match &given("receipt", receipt)?.0 {
            Kept::One(only) => (item == 0).then(|| only.clone()),
            Kept::Column(column) => column.of(item),
        };
        let Some(found) = found else {
            return invalid(format!("no item {item} of this receipt has been submitted"));
        };
        // SAFETY: by the header's rules it has that many bytes.
        unsafe { room("value", value, value_bytes, found.value_bytes()) }.map(|room| copy_value(&found, room))
    })
}

/// Frees a receipt. Its update goes on.
#[unsafe(no_mangle)]
pub extern "C" fn farline_receipt_free(receipt: Option<Box<FarlineReceipt>>) {
    drop(receipt);
}
