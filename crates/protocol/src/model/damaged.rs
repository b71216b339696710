//! How a checkpoint holds a table that has lost records.
//!
//! A restore brings the lost records back as zeros. So the *copy* has another name, under which no program takes it for whole.

use crate::model::schema::NAME_BYTES_MAX;
use crate::model::table::TableSpec;
use twox_hash::XxHash3_64;

/// How a copy's name begins. Checkpoints hold such names, so this must never change.
pub const PREFIX: &str = "damaged-in-salvage-";

/// Whether the table with this name is a copy.
pub fn is_copy(name: &str) -> bool {
    name.starts_with(PREFIX)
}

/// A copy counts as another table, since a checkpoint that has it does not have the whole one. So does each copy that lacks
/// further records.
pub fn nonce_of_copy(table: &TableSpec, lost_records: u64) -> u64 {
    if is_copy(&table.name) && lost_records == 0 {
        return table.nonce;
    }
    XxHash3_64::oneshot_with_seed(table.nonce, &lost_records.to_le_bytes())
}

/// Turns the table at `index` into its copy, with a name that no other has.
pub fn make_copy(tables: &mut [TableSpec], index: usize, lost_records: u64) {
    tables[index].nonce = nonce_of_copy(&tables[index], lost_records);
    let name = |number| {
        let number = if number == 1 { String::new() } else { format!("{number}-") };
        let name = format!("{PREFIX}{number}{}", tables[index].name);
        name[..name.floor_char_boundary(NAME_BYTES_MAX)].to_owned()
    };
    let free = (1..=tables.len() + 1).map(name).find(|name| tables.iter().all(|it| it.name != *name));
    if let Some(free) = free.filter(|_| !is_copy(&tables[index].name)) {
        tables[index].name = free;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::schema::{Schema, check_name};

    #[test]
    fn copies_of_tables_with_long_names_have_valid_names_that_differ() {
        let name = |last| "é".repeat(NAME_BYTES_MAX / 2 - 1) + last;
        let mut tables = ["a", "b"].map(|last| TableSpec {
            name: name(last),
            schema: Schema::new(),
            record_count: 1,
            nonce: 7,
        });
        let nonce = nonce_of_copy(&tables[0], 0);
        assert_ne!(nonce, 7);
        [0, 1, 1].into_iter().for_each(|index| make_copy(&mut tables, index, 0));
        assert_ne!(tables[0].name, tables[1].name);
        assert!(
            tables
                .iter()
                .all(|it| is_copy(&it.name) && it.nonce == nonce && check_name("", &it.name).is_ok())
        );
    }
}
