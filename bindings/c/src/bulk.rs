//! Loading and exporting whole tables.

use crate::arguments::{array, bytes, given, invalid};
use crate::client::{FarlineClient, enter};
use crate::error::{FarlineError, guard, stopped};
use crate::fields::FarlineFields;
use crate::table::FarlineTable;
use farline::{Fields, Result};
use std::ffi::c_void;

/// Overwrites consecutive records from `first_id` on. Each record changes as one step, but the load as a
/// whole does not: if it fails midway the error is FARLINE_PARTIAL, and loading again does no harm. After
/// FARLINE_UNKNOWN a part may yet happen, until farline_outcome has answered for farline_last_update_id().
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_load(
    client: Option<&FarlineClient>,
    table: Option<&FarlineTable>,
    first_id: u64,
    records: *const c_void,
    records_bytes: usize,
) -> FarlineError {
    guard(|| {
        // SAFETY: by the header's rules it has that many bytes.
        let records = unsafe { bytes("records", records, records_bytes) }?;
        enter(client)?.load(&given("table", table)?.table, first_id, records)
    })
}

/// As farline_load, for `count` records with any ids. Of several with one id, the last is kept.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_load_scattered(
    client: Option<&FarlineClient>,
    table: Option<&FarlineTable>,
    ids: *const u64,
    count: usize,
    records: *const c_void,
    records_bytes: usize,
) -> FarlineError {
    // SAFETY: by the header's rules they are arrays of those lengths.
    guard(|| unsafe {
        load_rows(client, &given("table", table)?.table.all_fields(), (ids, count), (records, records_bytes))
    })
}

/// As farline_load_scattered, with a row of some `fields` for each record. Its other fields stay as they are.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_load_fields(
    client: Option<&FarlineClient>,
    fields: Option<&FarlineFields>,
    ids: *const u64,
    count: usize,
    records: *const c_void,
    records_bytes: usize,
) -> FarlineError {
    // SAFETY: by the header's rules they are arrays of those lengths.
    guard(|| unsafe {
        load_rows(client, &given("fields", fields)?.0, (ids, count), (records, records_bytes))
    })
}

/// # Safety
/// As for [`array()`], for `ids` and for `records`.
unsafe fn load_rows(
    client: Option<&FarlineClient>,
    fields: &Fields,
    (ids, count): (*const u64, usize),
    (records, records_bytes): (*const c_void, usize),
) -> Result<()> {
    // SAFETY: the caller's promise is the one that is needed.
    let (ids, records) = unsafe { (array("ids", ids, count)?, bytes("records", records, records_bytes)?) };
    let row_bytes = fields.row_bytes();
    if count.checked_mul(row_bytes) != Some(records_bytes) {
        return invalid(format!("{count} records of {row_bytes} bytes do not take {records_bytes}"));
    }
    let mut client = enter(client)?;
    let work = client.take_on();
    client.load_fields(work.handover(), fields, ids.iter().copied().zip(records.chunks(row_bytes)))
}

/// Hands `take` the id of each of the table's records that a salvage has given up, in rising order.
#[unsafe(no_mangle)]
pub extern "C" fn farline_lost_ids(
    client: Option<&FarlineClient>,
    table: Option<&FarlineTable>,
    take: Option<extern "C" fn(context: *mut c_void, id: u64)>,
    context: *mut c_void,
) -> FarlineError {
    guard(|| {
        let (take, ids) = (given("take", take)?, enter(client)?.lost_ids(&given("table", table)?.table));
        ids.map(|ids| ids.for_each(|id| take(context, id)))
    })
}

/// Hands `sink` the whole table from one committed state, in order and in pieces, which need not be
/// aligned. Updates go on meanwhile. If `sink` returns anything but 0, the error is FARLINE_STOPPED.
/// `sink` is never handed more records than the handle describes: if the table has grown since that was made,
/// the error is FARLINE_INVALID, and farline_reopen_table gives one that will do.
#[unsafe(no_mangle)]
pub extern "C" fn farline_export(
    client: Option<&FarlineClient>,
    table: Option<&FarlineTable>,
    sink: FarlineSink,
    context: *mut c_void,
) -> FarlineError {
    guard(|| {
        let (mut sink, mut client) = (calling(sink, context)?, enter(client)?);
        let table = &given("table", table)?.table;
        let fields = table.all_fields();
        let export = client.begin_export(&fields, None)?;
        if export.row_count() > table.record_count() {
            let (name, count) = (table.name(), export.row_count());
            return invalid(format!(
                "table {name:?} has grown to {count} records, so reopen it to export them"
            ));
        }
        export.run(|ids, rows| sink(ids[0], rows))
    })
}

/// As farline_export, for the ids from `first_id` to one below `end_id`. `sink` is handed rows of `fields`.
#[unsafe(no_mangle)]
pub extern "C" fn farline_export_fields(
    client: Option<&FarlineClient>,
    fields: Option<&FarlineFields>,
    first_id: u64,
    end_id: u64,
    sink: FarlineSink,
    context: *mut c_void,
) -> FarlineError {
    guard(|| {
        enter(client)?.export_fields(&given("fields", fields)?.0, first_id..end_id, calling(sink, context)?)
    })
}

/// Takes a piece of an export.
pub type FarlineSink = Option<
    extern "C" fn(context: *mut c_void, first_id: u64, records: *const c_void, records_bytes: usize) -> i32,
>;

fn calling(sink: FarlineSink, context: *mut c_void) -> Result<impl FnMut(u64, &[u8]) -> std::io::Result<()>> {
    let sink = given("sink", sink)?;
    Ok(move |first_id, records: &[u8]| {
        match sink(context, first_id, records.as_ptr().cast(), records.len()) {
            0 => Ok(()),
            code => Err(stopped("sink", code)),
        }
    })
}
