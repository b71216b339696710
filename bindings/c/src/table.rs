//! Creating, opening, listing, growing, renaming and dropping tables, and finding their fields.

use crate::arguments::{array, chosen, given, invalid, text};
use crate::client::{FarlineClient, enter};
use crate::error::{FarlineError, c_text, give, guard};
use farline::{Client, Field, FieldSpec, Result, Schema, Table, Type, Untyped};
use std::ffi::{CString, c_char, c_void};
use std::mem::MaybeUninit;

/// A table of fixed-size records with dense ids. Any client of the same cluster may use the handle.
pub struct FarlineTable {
    pub(crate) table: Table,
    name: CString,
    fields: Vec<FarlineField>,
    /// Their names point into `fields`.
    specs: Vec<FarlineFieldSpec>,
}

/// One field of one table. It lasts as long as the table's handle.
pub struct FarlineField {
    pub(crate) field: Field<Untyped>,
    name: CString,
}

/// What a field holds.
pub type FarlineType = u32;
/// uint8_t
pub const FARLINE_U8: FarlineType = 0;
/// uint16_t
pub const FARLINE_U16: FarlineType = 1;
/// uint32_t
pub const FARLINE_U32: FarlineType = 2;
/// uint64_t
pub const FARLINE_U64: FarlineType = 3;
/// int8_t
pub const FARLINE_I8: FarlineType = 4;
/// int16_t
pub const FARLINE_I16: FarlineType = 5;
/// int32_t
pub const FARLINE_I32: FarlineType = 6;
/// int64_t
pub const FARLINE_I64: FarlineType = 7;
/// float
pub const FARLINE_F32: FarlineType = 8;
/// double
pub const FARLINE_F64: FarlineType = 9;
/// So many bytes, which compare as a dictionary orders words.
pub const FARLINE_BYTES: FarlineType = 10;
/// In a schema, a number's type with this added, as in FARLINE_U32 | FARLINE_BOUNDED, makes the field a bounded counter:
/// one that conditions may test, and that additions may fetch.
pub const FARLINE_BOUNDED: FarlineType = 256;

/// One field of a schema. Fields lie in a record as the members of a struct would.
#[repr(C)]
pub struct FarlineFieldSpec {
    /// Unique within the schema.
    pub name: *const c_char,
    /// What it holds.
    pub kind: FarlineType,
    /// Its size. For a number this may be left 0.
    pub bytes: u16,
    /// A counter can be read, added to and overwritten, but not tested by a condition unless it is bounded.
    pub counter: bool,
}

/// What a table is. The pointers last as long as the table's handle.
#[repr(C)]
pub struct FarlineDescription {
    /// Its name.
    pub name: *const c_char,
    /// Ids run from 0 to one below this.
    pub record_count: u64,
    /// The size of a record, padding included.
    pub record_bytes: usize,
    /// The fields of its records.
    pub schema: *const FarlineFieldSpec,
    /// How many there are.
    pub field_count: usize,
}

/// The types in the order of their constants, for a field of so many bytes.
pub(crate) fn types(bytes: u16) -> [Type; 11] {
    std::array::from_fn(|constant| Type::NUMBERS.get(constant).copied().unwrap_or(Type::Bytes(bytes)))
}

pub(crate) fn boxed(table: Table) -> Result<Box<FarlineTable>> {
    let (mut fields, mut specs) = (Vec::new(), Vec::new());
    for (spec, _) in table.schema().fields() {
        let (name, bytes) = (c_text(&spec.name), spec.kind.bytes() as u16);
        let kind = types(bytes).iter().position(|&kind| kind == spec.kind).expect("every type is listed");
        let kind = kind as u32 | if table.schema().is_bounded(&spec.name) { FARLINE_BOUNDED } else { 0 };
        specs.push(FarlineFieldSpec { name: name.as_ptr(), kind, bytes, counter: spec.counter });
        fields.push(FarlineField { field: table.field(&spec.name)?, name });
    }
    Ok(Box::new(FarlineTable { name: c_text(table.name()), table, fields, specs }))
}

/// The names must be text.
pub(crate) unsafe fn declared(specs: &[FarlineFieldSpec]) -> Result<Schema> {
    let mut schema = Schema::new();
    for (index, spec) in specs.iter().enumerate() {
        // SAFETY: by the header's rules it is text.
        let field = unsafe { text(&format!("schema[{index}].name"), spec.name) }?;
        let kind =
            chosen(&format!("schema[{index}].kind"), &types(spec.bytes), spec.kind & !FARLINE_BOUNDED)?;
        if ![0, kind.bytes()].contains(&spec.bytes.into()) {
            return invalid(format!("field {field:?} is {kind}, which does not take {} bytes", spec.bytes));
        }
        schema = schema.with_any(
            FieldSpec { name: field.into(), kind, counter: spec.counter },
            spec.kind & FARLINE_BOUNDED != 0,
        );
    }
    Ok(schema)
}

/// `name` must be text, and `schema` an array of that length whose names are text.
unsafe fn make(
    client: Option<&FarlineClient>,
    name: *const c_char,
    (schema, field_count): (*const FarlineFieldSpec, usize),
    record_count: u64,
    how: fn(&mut Client, &str, &Schema, u64) -> Result<Table>,
) -> Result<Box<FarlineTable>> {
    // SAFETY: the caller's promise is the one that is needed.
    let (name, schema) = unsafe { (text("name", name)?, declared(array("schema", schema, field_count)?)?) };
    boxed(how(&mut *enter(client)?, name, &schema, record_count)?)
}

/// Creates a table of `record_count` records, all zeros.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_create_table(
    client: Option<&FarlineClient>,
    name: *const c_char,
    schema: *const FarlineFieldSpec,
    field_count: usize,
    record_count: u64,
    table: Option<&mut MaybeUninit<Box<FarlineTable>>>,
) -> FarlineError {
    // SAFETY: by the header's rules they are text, and an array of that length whose names are text.
    give("table", table, || unsafe {
        make(client, name, (schema, field_count), record_count, Client::create_table)
    })
}

/// Opens the table called `name`, which must have this schema, or else creates it. Many clients may do so at
/// once. A table with fewer than `record_count` records is grown.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_open_or_create(
    client: Option<&FarlineClient>,
    name: *const c_char,
    schema: *const FarlineFieldSpec,
    field_count: usize,
    record_count: u64,
    table: Option<&mut MaybeUninit<Box<FarlineTable>>>,
) -> FarlineError {
    // SAFETY: by the header's rules they are text, and an array of that length whose names are text.
    give("table", table, || unsafe {
        make(client, name, (schema, field_count), record_count, Client::open_or_create)
    })
}

/// Gives a table `record_count` records in all, unless it has as many. Reads and updates go on meanwhile. The new
/// records are zeros, at earlier snapshots too. Every handle on the table or its fields reaches them.
#[unsafe(no_mangle)]
pub extern "C" fn farline_grow_table(
    client: Option<&FarlineClient>,
    table: Option<&FarlineTable>,
    record_count: u64,
) -> FarlineError {
    guard(|| enter(client)?.grow_table(&given("table", table)?.table, record_count).map(drop))
}

/// Gives a table a `name` that no other has. Every handle on it keeps working.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_rename_table(
    client: Option<&FarlineClient>,
    table: Option<&FarlineTable>,
    name: *const c_char,
) -> FarlineError {
    guard(|| {
        // SAFETY: by the header's rules it is text.
        let name = unsafe { text("name", name) }?;
        enter(client)?.rename_table(&given("table", table)?.table, name).map(drop)
    })
}

/// A new handle, which describes a table with the name and the count of records that it has now.
#[unsafe(no_mangle)]
pub extern "C" fn farline_reopen_table(
    client: Option<&FarlineClient>,
    table: Option<&FarlineTable>,
    reopened: Option<&mut MaybeUninit<Box<FarlineTable>>>,
) -> FarlineError {
    give("reopened", reopened, || boxed(enter(client)?.reopen_table(&given("table", table)?.table)?))
}

/// Opens the table called `name`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_open_table(
    client: Option<&FarlineClient>,
    name: *const c_char,
    table: Option<&mut MaybeUninit<Box<FarlineTable>>>,
) -> FarlineError {
    give("table", table, || {
        // SAFETY: by the header's rules it is text.
        let name = unsafe { text("name", name) }?;
        boxed(enter(client)?.open_table(name)?)
    })
}

/// Hands `take` a new handle on each table, oldest first, which it must free. It may use the client.
#[unsafe(no_mangle)]
pub extern "C" fn farline_tables(
    client: Option<&FarlineClient>,
    take: Option<extern "C" fn(context: *mut c_void, table: Box<FarlineTable>)>,
    context: *mut c_void,
) -> FarlineError {
    guard(|| {
        let (take, tables) = (given("take", take)?, enter(client)?.tables()?);
        tables.into_iter().try_for_each(|table| boxed(table).map(|table| take(context, table)))
    })
}

/// Drops a table and frees its memory on the nodes. The handle is still to be freed.
#[unsafe(no_mangle)]
pub extern "C" fn farline_drop_table(
    client: Option<&FarlineClient>,
    table: Option<&FarlineTable>,
) -> FarlineError {
    guard(|| enter(client)?.drop_table(&given("table", table)?.table))
}

/// Frees a handle and its fields. The table stays.
#[unsafe(no_mangle)]
pub extern "C" fn farline_table_free(table: Option<Box<FarlineTable>>) {
    drop(table);
}

/// Says what a table was when the handle was made.
#[unsafe(no_mangle)]
pub extern "C" fn farline_table_describe(
    table: Option<&FarlineTable>,
    description: Option<&mut MaybeUninit<FarlineDescription>>,
) -> FarlineError {
    give("description", description, || {
        let FarlineTable { table, name, specs, .. } = given("table", table)?;
        Ok(FarlineDescription {
            name: name.as_ptr(),
            record_count: table.record_count(),
            record_bytes: table.record_bytes(),
            schema: specs.as_ptr(),
            field_count: specs.len(),
        })
    })
}

/// The field called `name`, which must have type `kind`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_table_field<'a>(
    table: Option<&'a FarlineTable>,
    name: *const c_char,
    kind: FarlineType,
    field: Option<&mut MaybeUninit<&'a FarlineField>>,
) -> FarlineError {
    give("field", field, || {
        // SAFETY: by the header's rules it is text.
        let name = unsafe { text("name", name) }?;
        let FarlineTable { table, fields, .. } = given("table", table)?;
        let declared = table.field::<Untyped>(name)?.kind();
        let asked = chosen("kind", &types(declared.bytes() as u16), kind & !FARLINE_BOUNDED)?;
        if asked != declared {
            return invalid(format!("field {name:?} of table {:?} is {declared}, not {asked}", table.name()));
        }
        let found = fields.iter().find(|field| field.name.as_bytes() == name.as_bytes());
        Ok(found.expect("the table has this field"))
    })
}
