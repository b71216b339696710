//! Reading only some fields of a table's records, and ranges of ids.

use crate::arguments::{array, given, room, text};
use crate::client::{FarlineClient, enter};
use crate::error::{FarlineError, give, guard};
use crate::read::{FarlineRecords, FarlineSnapshot, within};
use crate::table::FarlineTable;
use farline::{Fields, Result, Snapshot};
use std::ffi::{c_char, c_void};
use std::mem::MaybeUninit;

/// Some fields of one table, for reads that fetch no others. Their values for one record make a row, which
/// is laid out as a struct with just those members would be. Threads and clients may share the handle.
pub struct FarlineFields(pub(crate) Fields);

fn state(snapshot: Option<&FarlineSnapshot>) -> Result<Option<Snapshot>> {
    snapshot.map(|snapshot| FarlineSnapshot::unpack(Some(snapshot))).transpose()
}

fn read(
    client: Option<&FarlineClient>,
    fields: Option<&FarlineFields>,
    snapshot: Option<&FarlineSnapshot>,
    ids: impl Iterator<Item = u64>,
) -> Result<Box<FarlineRecords>> {
    Ok(Box::new(FarlineRecords(enter(client)?.read_fields(
        &given("fields", fields)?.0,
        state(snapshot)?,
        ids,
    )?)))
}

/// Selects the fields with these names, in this order.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_table_select(
    table: Option<&FarlineTable>,
    names: *const *const c_char,
    count: usize,
    fields: Option<&mut MaybeUninit<Box<FarlineFields>>>,
) -> FarlineError {
    give("fields", fields, || {
        // SAFETY: by the header's rules it is an array of that length.
        let names = unsafe { array("names", names, count) }?.iter().enumerate();
        // SAFETY: by the header's rules each is text.
        let names = names.map(|(index, &name)| unsafe { text(&format!("names[{index}]"), name) });
        Ok(Box::new(FarlineFields(given("table", table)?.table.select(names.collect::<Result<Vec<_>>>()?)?)))
    })
}

/// Selects all the fields, so that a row is the whole record.
#[unsafe(no_mangle)]
pub extern "C" fn farline_table_select_all(
    table: Option<&FarlineTable>,
    fields: Option<&mut MaybeUninit<Box<FarlineFields>>>,
) -> FarlineError {
    give("fields", fields, || Ok(Box::new(FarlineFields(given("table", table)?.table.all_fields()))))
}

/// Frees a selection.
#[unsafe(no_mangle)]
pub extern "C" fn farline_fields_free(fields: Option<Box<FarlineFields>>) {
    drop(fields);
}

/// Reads some fields of records from one committed state: that of the optional `snapshot`, or else the latest.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_read_fields(
    client: Option<&FarlineClient>,
    fields: Option<&FarlineFields>,
    snapshot: Option<&FarlineSnapshot>,
    ids: *const u64,
    count: usize,
    records: Option<&mut MaybeUninit<Box<FarlineRecords>>>,
) -> FarlineError {
    give("records", records, || {
        // SAFETY: by the header's rules it is an array of that length.
        let ids = unsafe { array("ids", ids, count) }?.iter().copied();
        read(client, fields, snapshot, ids)
    })
}

/// As farline_read_fields, for the ids from `first_id` to one below `end_id`.
#[unsafe(no_mangle)]
pub extern "C" fn farline_read_range(
    client: Option<&FarlineClient>,
    fields: Option<&FarlineFields>,
    snapshot: Option<&FarlineSnapshot>,
    first_id: u64,
    end_id: u64,
    records: Option<&mut MaybeUninit<Box<FarlineRecords>>>,
) -> FarlineError {
    give("records", records, || {
        enter(client)?.check_range(given("fields", fields)?.0.table(), &(first_id..end_id))?;
        read(client, fields, snapshot, first_id..end_id)
    })
}

/// Queues what farline_read_fields does. Unless this fails, one completion with `tag` will follow.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_submit_read_fields(
    client: Option<&FarlineClient>,
    tag: u64,
    fields: Option<&FarlineFields>,
    snapshot: Option<&FarlineSnapshot>,
    ids: *const u64,
    count: usize,
) -> FarlineError {
    guard(|| {
        // SAFETY: by the header's rules it is an array of that length.
        let ids = unsafe { array("ids", ids, count) }?.iter().copied();
        enter(client)?.submit_read_fields(tag, &given("fields", fields)?.0, state(snapshot)?, ids)
    })
}

/// Copies out a row of `fields` for each of `count` records from `index` on, as into an array of structs.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_records_rows(
    records: Option<&FarlineRecords>,
    fields: Option<&FarlineFields>,
    index: usize,
    count: usize,
    into: *mut c_void,
    into_bytes: usize,
) -> FarlineError {
    guard(|| {
        let mut rows = Vec::new();
        given("fields", fields)?.0.append_rows(
            within(records, index, count)?,
            index..index + count,
            &mut rows,
        )?;
        // SAFETY: by the header's rules it has that many bytes.
        unsafe { room("into", into, into_bytes, rows.len()) }?.write_copy_of_slice(&rows);
        Ok(())
    })
}
