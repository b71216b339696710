//! Reads, snapshots, and the records that come back.

use crate::arguments::{array, given, invalid, room};
use crate::client::{FarlineClient, enter};
use crate::error::{FarlineError, give, guard};
use crate::table::{FarlineField, FarlineTable};
use farline::{RecordId, Records, Result, Snapshot};
use std::ffi::c_void;
use std::mem::MaybeUninit;

/// Records from one committed state, in the order they were asked for.
pub struct FarlineRecords(pub(crate) Records);

/// One record of one table.
#[repr(C)]
pub struct FarlineRecordId<'a> {
    /// The table.
    pub table: Option<&'a FarlineTable>,
    /// The record's id in it.
    pub id: u64,
}

/// One committed state, which any client of the cluster can read for as long as the nodes keep it. It
/// needs no freeing, and may be sent to another process as it is.
#[repr(C)]
pub struct FarlineSnapshot {
    /// They mean nothing to the caller.
    pub bytes: [u8; 48],
}

impl FarlineSnapshot {
    fn pack(snapshot: Snapshot) -> FarlineSnapshot {
        // The first byte tells it from one that was zeroed and never taken.
        let mut bytes = [0; 48];
        postcard::to_slice(&Some(snapshot), &mut bytes).expect("a snapshot is a few numbers");
        FarlineSnapshot { bytes }
    }

    pub(crate) fn unpack(snapshot: Option<&FarlineSnapshot>) -> Result<Snapshot> {
        match postcard::from_bytes(&given("snapshot", snapshot)?.bytes) {
            Ok(Some(snapshot)) => Ok(snapshot),
            _ => invalid("`snapshot` does not hold a snapshot".into()),
        }
    }
}

/// # Safety
/// As for [`array()`].
pub(crate) unsafe fn record_set<'a>(
    set: *const FarlineRecordId<'a>,
    count: usize,
) -> Result<impl Iterator<Item = RecordId> + 'a> {
    // SAFETY: the caller's promise is the one that is needed.
    let set = unsafe { array("set", set, count) }?;
    if let Some(index) = set.iter().position(|record| record.table.is_none()) {
        return invalid(format!("`set[{index}].table` is a null pointer"));
    }
    Ok(set.iter().filter_map(|record| Some(record.table?.table.record(record.id))))
}

/// Reads records of one table from one committed state.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_read(
    client: Option<&FarlineClient>,
    table: Option<&FarlineTable>,
    ids: *const u64,
    count: usize,
    records: Option<&mut MaybeUninit<Box<FarlineRecords>>>,
) -> FarlineError {
    give("records", records, || {
        // SAFETY: by the header's rules it is an array of that length.
        let ids = unsafe { array("ids", ids, count) }?;
        let table = &given("table", table)?.table;
        Ok(Box::new(FarlineRecords(enter(client)?.read(table, ids)?)))
    })
}

/// Reads records of any tables from one committed state.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_read_set(
    client: Option<&FarlineClient>,
    set: *const FarlineRecordId,
    count: usize,
    records: Option<&mut MaybeUninit<Box<FarlineRecords>>>,
) -> FarlineError {
    give("records", records, || {
        // SAFETY: by the header's rules it is an array of that length.
        let set = unsafe { record_set(set, count) }?;
        Ok(Box::new(FarlineRecords(enter(client)?.read_set(set)?)))
    })
}

/// Reads records of any tables from the state of `snapshot`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_read_at(
    client: Option<&FarlineClient>,
    snapshot: Option<&FarlineSnapshot>,
    set: *const FarlineRecordId,
    count: usize,
    records: Option<&mut MaybeUninit<Box<FarlineRecords>>>,
) -> FarlineError {
    give("records", records, || {
        // SAFETY: by the header's rules it is an array of that length.
        let set = unsafe { record_set(set, count) }?;
        let snapshot = FarlineSnapshot::unpack(snapshot)?;
        Ok(Box::new(FarlineRecords(enter(client)?.read_at(snapshot, set)?)))
    })
}

/// The latest committed state, pinned. It costs about as much as one update.
#[unsafe(no_mangle)]
pub extern "C" fn farline_snapshot(
    client: Option<&FarlineClient>,
    snapshot: Option<&mut MaybeUninit<FarlineSnapshot>>,
) -> FarlineError {
    give("snapshot", snapshot, || Ok(FarlineSnapshot::pack(enter(client)?.snapshot()?)))
}

/// As farline_snapshot, but only `table` is pinned.
#[unsafe(no_mangle)]
pub extern "C" fn farline_snapshot_of(
    client: Option<&FarlineClient>,
    table: Option<&FarlineTable>,
    snapshot: Option<&mut MaybeUninit<FarlineSnapshot>>,
) -> FarlineError {
    give("snapshot", snapshot, || {
        let table = &given("table", table)?.table;
        Ok(FarlineSnapshot::pack(enter(client)?.snapshot_of(table)?))
    })
}

/// The state that the records are from, for further reads. It is free, and short-lived.
#[unsafe(no_mangle)]
pub extern "C" fn farline_records_snapshot(
    records: Option<&FarlineRecords>,
    snapshot: Option<&mut MaybeUninit<FarlineSnapshot>>,
) -> FarlineError {
    give("snapshot", snapshot, || Ok(FarlineSnapshot::pack(given("records", records)?.0.snapshot())))
}

/// How many records there are.
#[unsafe(no_mangle)]
pub extern "C" fn farline_records_count(
    records: Option<&FarlineRecords>,
    count: Option<&mut MaybeUninit<usize>>,
) -> FarlineError {
    give("count", count, || Ok(given("records", records)?.0.len()))
}

/// Copies out one field of the record at `index`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_records_get(
    records: Option<&FarlineRecords>,
    index: usize,
    field: Option<&FarlineField>,
    value: *mut c_void,
    value_bytes: usize,
) -> FarlineError {
    guard(|| {
        let (records, field) = (within(records, index, 1)?, given("field", field)?.field);
        if !records.has_field(index, field) {
            return invalid(format!(
                "record {index} is not in the table of this field, or was read without it"
            ));
        }
        // SAFETY: by the header's rules it has that many bytes.
        unsafe { room("value", value, value_bytes, field.range().len()) }?
            .write_copy_of_slice(records.get(index, field));
        Ok(())
    })
}

/// Copies out `count` whole records from `index` on, one behind the other, as into an array of structs.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_records_bytes(
    records: Option<&FarlineRecords>,
    index: usize,
    count: usize,
    into: *mut c_void,
    into_bytes: usize,
) -> FarlineError {
    guard(|| {
        let records = within(records, index, count)?;
        if let Some(partial) = (index..index + count).find(|&index| !records.is_whole(index)) {
            return invalid(format!("only some fields of record {partial} were read"));
        }
        let wanted = || records.pieces(index..index + count);
        // SAFETY: by the header's rules it has that many bytes.
        unsafe { room("into", into, into_bytes, wanted().map(<[u8]>::len).sum()) }
            .map(|room| copy_out(wanted(), room))
    })
}

pub(crate) fn copy_out<'a>(records: impl Iterator<Item = &'a [u8]>, mut room: &mut [MaybeUninit<u8>]) {
    for record in records {
        room.split_off_mut(..record.len()).expect("the room was measured").write_copy_of_slice(record);
    }
}

/// Frees records.
#[unsafe(no_mangle)]
pub extern "C" fn farline_records_free(records: Option<Box<FarlineRecords>>) {
    drop(records);
}

pub(crate) fn within(records: Option<&FarlineRecords>, index: usize, count: usize) -> Result<&Records> {
    let records = &given("records", records)?.0;
    if index.checked_add(count).is_none_or(|end| end > records.len()) {
        return invalid(format!("{count} from index {index} are out of range: {} were read", records.len()));
    }
    Ok(records)
}
