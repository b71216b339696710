//! Tables whose records are found by the user's own key.

use crate::arguments::{array, bytes, chosen, given, invalid, room, slots, text};
use crate::client::{FarlineClient, enter};
use crate::error::{FarlineError, give, guard, stopped};
use crate::table::{FarlineFieldSpec, FarlineTable, FarlineType, boxed, declared, types};
use farline::Result;
use farline_keyed::{KeyedTable, Packed};
use std::ffi::{c_char, c_void};
use std::mem::MaybeUninit;

/// A table that grows by itself, and gives each key an id. Any client of the same cluster may use the handle.
///
/// `keys` are an array of `count` integers of its key type, or of `count` names that are filled up with zeros.
/// `key_bytes` is the size of one.
pub struct FarlineKeyedTable(KeyedTable);

/// The id of a key that is absent. It is out of range in every table.
pub const FARLINE_ABSENT: u64 = 0xFFFF_FFFF_FFFF_FFFF;

impl FarlineKeyedTable {
    /// The size of so many keys.
    fn size(&self, key_bytes: usize, count: usize) -> Result<usize> {
        let own = self.0.key_type().bytes();
        if key_bytes != own {
            return invalid(format!("a key of table {:?} has {own} bytes, not {key_bytes}", self.0.name()));
        }
        Ok(count.saturating_mul(own))
    }
}

fn write_ids(ids: &mut [MaybeUninit<u64>], found: impl IntoIterator<Item = Option<u64>>) {
    ids.iter_mut().zip(found).for_each(|(slot, id)| _ = slot.write(id.unwrap_or(FARLINE_ABSENT)));
}

/// Creates an empty keyed table. `key` is an integer type, or FARLINE_BYTES for names of up to `key_bytes`. With `or_open`,
/// one that exists with this key and schema is opened instead, and many clients may do so at once.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_keyed_create(
    client: Option<&FarlineClient>,
    name: *const c_char,
    key: FarlineType,
    key_bytes: u16,
    schema: *const FarlineFieldSpec,
    field_count: usize,
    or_open: bool,
    table: Option<&mut MaybeUninit<Box<FarlineKeyedTable>>>,
) -> FarlineError {
    give("table", table, || {
        // SAFETY: by the header's rules they are text, and an array of that length whose names are text.
        let (name, schema) =
            unsafe { (text("name", name)?, declared(array("schema", schema, field_count)?)?) };
        let key = chosen("key", &types(key_bytes), key)?;
        if key.bytes() != usize::from(key_bytes) {
            return invalid(format!("a key of {key} does not take {key_bytes} bytes"));
        }
        let make = if or_open { KeyedTable::open_or_create } else { KeyedTable::create };
        Ok(Box::new(FarlineKeyedTable(make(&mut *enter(client)?, name, key, &schema)?)))
    })
}

/// Opens the keyed table called `name`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_keyed_open(
    client: Option<&FarlineClient>,
    name: *const c_char,
    table: Option<&mut MaybeUninit<Box<FarlineKeyedTable>>>,
) -> FarlineError {
    give("table", table, || {
        // SAFETY: by the header's rules it is text.
        let name = unsafe { text("name", name) }?;
        Ok(Box::new(FarlineKeyedTable(KeyedTable::open(&mut *enter(client)?, name)?)))
    })
}

/// A new handle on the table of its records, for reads, updates and transactions by id. To drop or rename that is to drop
/// or rename the whole keyed table.
#[unsafe(no_mangle)]
pub extern "C" fn farline_keyed_records(
    table: Option<&FarlineKeyedTable>,
    records: Option<&mut MaybeUninit<Box<FarlineTable>>>,
) -> FarlineError {
    give("records", records, || boxed(given("table", table)?.0.records().clone()))
}

/// A new handle on the table that has each id's `key`, and a FARLINE_U8 `present` that is 1 until that is deleted. It is for
/// reads and conditions. Do not change it.
#[unsafe(no_mangle)]
pub extern "C" fn farline_keyed_key_table(
    table: Option<&FarlineKeyedTable>,
    keys: Option<&mut MaybeUninit<Box<FarlineTable>>>,
) -> FarlineError {
    give("keys", keys, || boxed(given("table", table)?.0.key_table().clone()))
}

/// Inserts the keys that are absent, each as one step with its record, and gives the `ids` of all. `records` is optional:
/// one for each key, of `record_bytes` each, or else zeros. `is_new` is optional too. After FARLINE_PARTIAL or
/// FARLINE_UNKNOWN some of the keys may be there, and the same call can be made again.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_keyed_insert(
    client: Option<&FarlineClient>,
    table: Option<&FarlineKeyedTable>,
    keys: *const c_void,
    key_bytes: usize,
    count: usize,
    records: *const c_void,
    record_bytes: usize,
    ids: *mut u64,
    is_new: *mut bool,
) -> FarlineError {
    guard(|| {
        let table = given("table", table)?;
        let size = table.size(key_bytes, count)?;
        // SAFETY: by the header's rules these are arrays of that length, which are read before any result is written.
        let inserted = unsafe {
            slots("ids", ids, count)?;
            let records =
                (!records.is_null()).then(|| bytes("records", records, count.saturating_mul(record_bytes)));
            table.0.insert(&mut *enter(client)?, &Packed(bytes("keys", keys, size)?), records.transpose()?)?
        };
        // SAFETY: by the header's rules it has room for that many.
        write_ids(unsafe { slots("ids", ids, count) }?, inserted.ids.into_iter().map(Some));
        if !is_new.is_null() {
            // SAFETY: likewise.
            unsafe { slots("is_new", is_new, count) }?.write_copy_of_slice(&inserted.is_new);
        }
        Ok(())
    })
}

/// Gives the id of each key, or FARLINE_ABSENT.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_keyed_find(
    client: Option<&FarlineClient>,
    table: Option<&FarlineKeyedTable>,
    keys: *const c_void,
    key_bytes: usize,
    count: usize,
    ids: *mut u64,
) -> FarlineError {
    guard(|| {
        let table = given("table", table)?;
        // SAFETY: by the header's rules these are arrays of that length, and the keys are read before any id is written.
        unsafe {
            let found = table
                .0
                .find(&mut *enter(client)?, &Packed(bytes("keys", keys, table.size(key_bytes, count)?)?))?;
            slots("ids", ids, count).map(|ids| write_ids(ids, found))
        }
    })
}

/// Deletes keys, each as one step. `ids` is optional, and gets the id that each had, or FARLINE_ABSENT. No key ever gets that
/// id again.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_keyed_delete(
    client: Option<&FarlineClient>,
    table: Option<&FarlineKeyedTable>,
    keys: *const c_void,
    key_bytes: usize,
    count: usize,
    ids: *mut u64,
) -> FarlineError {
    guard(|| {
        let (table, wanted) = (given("table", table)?, if ids.is_null() { 0 } else { count });
        // SAFETY: by the header's rules these are arrays of that length, and the keys are read before any id is written.
        unsafe {
            slots("ids", ids, wanted)?;
            let deleted = table
                .0
                .delete(&mut *enter(client)?, &Packed(bytes("keys", keys, table.size(key_bytes, count)?)?))?;
            slots("ids", ids, wanted).map(|ids| write_ids(ids, deleted))
        }
    })
}

/// Gives the key that each of the `ids` was given for, even if that has been deleted since.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_keyed_keys(
    client: Option<&FarlineClient>,
    table: Option<&FarlineKeyedTable>,
    ids: *const u64,
    count: usize,
    keys: *mut c_void,
    key_bytes: usize,
) -> FarlineError {
    guard(|| {
        let table = given("table", table)?;
        let size = table.size(key_bytes, count)?;
        // SAFETY: by the header's rules these are arrays of that length, and the ids are read before any key is written.
        unsafe {
            let found = table.0.keys(&mut *enter(client)?, array("ids", ids, count)?)?;
            room("keys", keys, size, size)?.write_copy_of_slice(&found.keys);
        }
        Ok(())
    })
}

/// Says how many keys it has.
#[unsafe(no_mangle)]
pub extern "C" fn farline_keyed_count(
    client: Option<&FarlineClient>,
    table: Option<&FarlineKeyedTable>,
    count: Option<&mut MaybeUninit<u64>>,
) -> FarlineError {
    give("count", count, || given("table", table)?.0.count(&mut *enter(client)?))
}

/// Hands `sink` all the keys with their ids and records, in pieces of `count`, from one committed state. If it returns
/// anything but 0, the export ends with FARLINE_STOPPED.
#[unsafe(no_mangle)]
pub extern "C" fn farline_keyed_export(
    client: Option<&FarlineClient>,
    table: Option<&FarlineKeyedTable>,
    sink: Option<
        extern "C" fn(
            context: *mut c_void,
            keys: *const c_void,
            ids: *const u64,
            records: *const c_void,
            count: usize,
        ) -> i32,
    >,
    context: *mut c_void,
) -> FarlineError {
    guard(|| {
        let (table, sink, client) = (&given("table", table)?.0, given("sink", sink)?, &mut *enter(client)?);
        table.begin_export(client)?.run(
            client,
            &table.records().all_fields(),
            |ids, keys, records| match sink(
                context,
                keys.as_ptr().cast(),
                ids.as_ptr(),
                records.as_ptr().cast(),
                ids.len(),
            ) {
                0 => Ok(()),
                code => Err(stopped("sink", code)),
            },
        )
    })
}

/// Gives a keyed table a `name` that no other table has. Every handle on it keeps working.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_keyed_rename(
    client: Option<&FarlineClient>,
    table: Option<&FarlineKeyedTable>,
    name: *const c_char,
) -> FarlineError {
    guard(|| {
        // SAFETY: by the header's rules it is text.
        let name = unsafe { text("name", name) }?;
        given("table", table)?.0.rename(&mut *enter(client)?, name).map(drop)
    })
}

/// Frees a handle. The table stays.
#[unsafe(no_mangle)]
pub extern "C" fn farline_keyed_free(table: Option<Box<FarlineKeyedTable>>) {
    drop(table);
}
