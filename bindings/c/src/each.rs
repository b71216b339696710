//! Calls that take many read sets or many updates.

use crate::arguments::{array, bytes, chosen, given, invalid, room, slots};
use crate::client::{FarlineClient, enter};
use crate::error::{FarlineError, guard};
use crate::fetch::{FarlineReceipt, Kept, hand_out};
use crate::pipeline::FarlineCompletion;
use crate::read::copy_out;
use crate::table::{FarlineField, FarlineTable};
use crate::update::{Built, FarlineComparison};
use farline::{Column, Comparison, Completion, Field, RecordId, Result, Table, Untyped, Updates};
use std::ffi::c_void;
use std::mem::MaybeUninit;

/// Many updates that differ only in their ids and values. Each is a row, and is atomic by itself.
///
/// It is built as a FarlineUpdate is, from arrays with an item for each row, which are copied. An array of one
/// id, or of one value, stands for all the rows.
#[derive(Default)]
pub struct FarlineUpdates(Built<Updates<'static>>);

type Rows = Updates<'static>;
type Ids = Column<'static, u64>;
type Values = Column<'static, Untyped>;

fn whole(updates: Option<&FarlineUpdates>, rows: usize) -> Result<&Updates<'static>> {
    let updates = given("updates", updates)?.0.whole()?;
    if updates.rows() != rows {
        return invalid(format!("`rows` is {rows}, and the updates have {}", updates.rows()));
    }
    Ok(updates)
}

/// # Safety
/// As for [`array()`], for `ids` and for `values`.
unsafe fn build(
    updates: Option<&mut FarlineUpdates>,
    (ids, id_count): (*const u64, usize),
    field: Option<&FarlineField>,
    (values, values_bytes): (*const c_void, usize),
    add: impl FnOnce(&mut Rows, Ids, Field<Untyped>, Values) -> Result<()>,
) -> FarlineError {
    guard(|| {
        given("updates", updates)?.0.build(|updates| {
            // SAFETY: the caller's promise is the one that is needed.
            let (ids, values) =
                unsafe { (array("ids", ids, id_count)?, bytes("values", values, values_bytes)?) };
            let (field, values) = (given("field", field)?.field, values.to_vec());
            let ids = if let &[id] = ids { id.into() } else { ids.iter().copied().collect() };
            let column = if values_bytes == field.range().len() { Column::all } else { Column::each };
            add(updates, ids, field, column(values))
        })
    })
}

/// A `change` that cannot fail, as [`build`] takes it.
fn always(
    change: fn(&mut Rows, Ids, Field<Untyped>, Values) -> &mut Rows,
) -> impl FnOnce(&mut Rows, Ids, Field<Untyped>, Values) -> Result<()> {
    move |updates, ids, field, values| {
        change(updates, ids, field, values);
        Ok(())
    }
}

/// Updates that do nothing yet.
#[unsafe(no_mangle)]
pub extern "C" fn farline_updates_new() -> Box<FarlineUpdates> {
    Box::default()
}

/// Makes updates as good as new.
#[unsafe(no_mangle)]
pub extern "C" fn farline_updates_clear(updates: Option<&mut FarlineUpdates>) -> FarlineError {
    guard(|| given("updates", updates).map(|updates| *updates = FarlineUpdates::default()))
}

/// Frees updates. Those that were submitted go on.
#[unsafe(no_mangle)]
pub extern "C" fn farline_updates_free(updates: Option<Box<FarlineUpdates>>) {
    drop(updates);
}

/// Refuses each row unless `field` of its record compares with its value as given.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_updates_require(
    updates: Option<&mut FarlineUpdates>,
    ids: *const u64,
    id_count: usize,
    field: Option<&FarlineField>,
    comparison: FarlineComparison,
    values: *const c_void,
    values_bytes: usize,
) -> FarlineError {
    let require = |updates: &mut Updates<'static>, ids, field, values| {
        chosen("comparison", &Comparison::ALL, comparison)
            .map(|it| _ = updates.require(ids, field, it, values))
    };
    // SAFETY: by the header's rules they are arrays of those lengths.
    unsafe { build(updates, (ids, id_count), field, (values, values_bytes), require) }
}

/// Overwrites `field` of each row's record.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_updates_set(
    updates: Option<&mut FarlineUpdates>,
    ids: *const u64,
    id_count: usize,
    field: Option<&FarlineField>,
    values: *const c_void,
    values_bytes: usize,
) -> FarlineError {
    // SAFETY: by the header's rules they are arrays of those lengths.
    unsafe { build(updates, (ids, id_count), field, (values, values_bytes), always(Updates::set)) }
}

/// Adds to `field` of each row's record. Integers wrap around.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_updates_add(
    updates: Option<&mut FarlineUpdates>,
    ids: *const u64,
    id_count: usize,
    field: Option<&FarlineField>,
    values: *const c_void,
    values_bytes: usize,
) -> FarlineError {
    // SAFETY: by the header's rules they are arrays of those lengths.
    unsafe { build(updates, (ids, id_count), field, (values, values_bytes), always(Updates::add_untyped)) }
}

/// Lowers `field` of each row's record to its value, unless it is less already. Any number is chosen before a NaN.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_updates_min(
    updates: Option<&mut FarlineUpdates>,
    ids: *const u64,
    id_count: usize,
    field: Option<&FarlineField>,
    values: *const c_void,
    values_bytes: usize,
) -> FarlineError {
    // SAFETY: by the header's rules they are arrays of those lengths.
    unsafe { build(updates, (ids, id_count), field, (values, values_bytes), always(Updates::min)) }
}

/// Raises `field` of each row's record to its value, unless it is greater already. Any number is chosen before a NaN.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_updates_max(
    updates: Option<&mut FarlineUpdates>,
    ids: *const u64,
    id_count: usize,
    field: Option<&FarlineField>,
    values: *const c_void,
    values_bytes: usize,
) -> FarlineError {
    // SAFETY: by the header's rules they are arrays of those lengths.
    unsafe { build(updates, (ids, id_count), field, (values, values_bytes), always(Updates::max)) }
}

/// As farline_updates_add, for a bounded counter. `receipt` will have what that held just before, and is to be freed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_updates_fetch_add(
    updates: Option<&mut FarlineUpdates>,
    ids: *const u64,
    id_count: usize,
    field: Option<&FarlineField>,
    values: *const c_void,
    values_bytes: usize,
    receipt: Option<&mut MaybeUninit<Box<FarlineReceipt>>>,
) -> FarlineError {
    let fetch = |updates: &mut Updates<'static>, ids, field, values| {
        hand_out(receipt, || Kept::Column(updates.fetch_add(ids, field, values)))
    };
    // SAFETY: by the header's rules they are arrays of those lengths.
    unsafe { build(updates, (ids, id_count), field, (values, values_bytes), fetch) }
}

/// Lets the last condition or change name any number of records in each row: the first row takes `lengths[0]` of
/// its ids and values, the second the next `lengths[1]`, and so on.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_updates_with_lengths(
    updates: Option<&mut FarlineUpdates>,
    lengths: *const usize,
    rows: usize,
) -> FarlineError {
    // SAFETY: by the header's rules it is an array of that length.
    let lengths = || unsafe { array("lengths", lengths, rows) };
    guard(|| given("updates", updates)?.0.build(|updates| lengths().map(|it| _ = updates.with_lengths(it))))
}

/// Carries out each row as a step of its own, in any order, and waits for all. If this fails, nothing has happened.
/// Otherwise each row has its own error and outcome in `completions`, and its number as the tag. Once one has an
/// error, those that have yet to be sent end with FARLINE_FAILED. farline_last_error() explains the first row that failed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_update_each(
    client: Option<&FarlineClient>,
    updates: Option<&FarlineUpdates>,
    completions: *mut FarlineCompletion,
    rows: usize,
) -> FarlineError {
    guard(|| {
        // SAFETY: by the header's rules it is an array of that length.
        let completions = unsafe { slots("completions", completions, rows) }?;
        let results = enter(client)?.update_each(whole(updates, rows)?)?;
        for (row, result) in results.into_iter().enumerate().rev() {
            completions[row].write(FarlineCompletion::of(Completion::Update { tag: row as u64, result }));
        }
        Ok(())
    })
}

/// Queues a copy of each row. Unless this fails, a completion with its tag will follow as soon as that row is over.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_submit_update_each(
    client: Option<&FarlineClient>,
    tags: *const u64,
    rows: usize,
    updates: Option<&FarlineUpdates>,
) -> FarlineError {
    guard(|| {
        // SAFETY: by the header's rules it is an array of that length.
        let tags = unsafe { array("tags", tags, rows) }?;
        enter(client)?.submit_update_each(tags.iter().copied(), whole(updates, rows)?)
    })
}

fn sets(
    table: &Table,
    mut ids: &[u64],
    lengths: &[usize],
) -> Result<impl Iterator<Item = impl Iterator<Item = RecordId>>> {
    if lengths.iter().try_fold(0, |sum: usize, &length| sum.checked_add(length)) != Some(ids.len()) {
        return invalid(format!("the `lengths` do not add up to the {} `ids`", ids.len()));
    }
    let sets = lengths.iter().filter_map(move |&length| ids.split_off(..length));
    Ok(sets.map(move |set| set.iter().map(move |&id| table.record(id))))
}

/// Reads many sets of one table, each from one committed state. The first has `lengths[0]` of the ids, the second the
/// next `lengths[1]`, and so on. The records are copied to `into` in the order of `ids`, as into an array of structs.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_read_each(
    client: Option<&FarlineClient>,
    table: Option<&FarlineTable>,
    ids: *const u64,
    id_count: usize,
    lengths: *const usize,
    rows: usize,
    into: *mut c_void,
    into_bytes: usize,
) -> FarlineError {
    guard(|| {
        let table = &given("table", table)?.table;
        let wanted = id_count.saturating_mul(table.record_bytes());
        // SAFETY: by the header's rules they are arrays of those lengths.
        let (ids, lengths) = unsafe { (array("ids", ids, id_count)?, array("lengths", lengths, rows)?) };
        let found = enter(client)?.read_each(sets(table, ids, lengths)?)?;
        let records = found.iter().flat_map(|set| set.pieces(0..set.len()));
        // SAFETY: by the header's rules it has that many bytes.
        unsafe { room("into", into, into_bytes, wanted) }.map(|room| copy_out(records, room))
    })
}

/// Queues the sets of farline_read_each. Unless this fails, a completion with its tag will follow as soon as that set is read.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_submit_read_each(
    client: Option<&FarlineClient>,
    tags: *const u64,
    table: Option<&FarlineTable>,
    ids: *const u64,
    id_count: usize,
    lengths: *const usize,
    rows: usize,
) -> FarlineError {
    guard(|| {
        // SAFETY: by the header's rules they are arrays of those lengths.
        let given_arrays = unsafe {
            (array("tags", tags, rows)?, array("ids", ids, id_count)?, array("lengths", lengths, rows)?)
        };
        let ((tags, ids, lengths), table) = (given_arrays, &given("table", table)?.table);
        enter(client)?.submit_read_each(tags.iter().copied().zip(sets(table, ids, lengths)?))
    })
}
