//! Tables whose records are found by the user's own key, such as a 64-bit number or a name.
//!
//! ```no_run
//! use farline::{Client, Schema, Type, Update};
//! use farline_keyed::KeyedTable;
//!
//! let mut client = Client::from_environment()?;
//! let schema = Schema::new().counter("degree", Type::U64);
//! let accounts = KeyedTable::open_or_create(&mut client, "accounts", Type::Bytes(16), &schema)?;
//! let ids = accounts.insert(&mut client, &["ann", "bob"], None)?.ids;
//!
//! let degree = accounts.records().field::<u64>("degree")?;
//! let mut edge = Update::new();
//! edge.add(ids[0], degree, 1).add(ids[1], degree, 1);
//! client.update(edge)?;
//! assert_eq!(accounts.find(&mut client, &["bob", "cat"])?, [Some(ids[1]), None]);
//! # Ok::<(), farline::Error>(())
//! ```
//!
//! Its keys are kept by the public client's reads and updates alone. Three rules make it right, whatever becomes of a worker:
//!
//! - At any moment one bucket of the index owns a key, and that bucket alone says whether the key is there.
//! - Every change is one update, on condition that the owning bucket is still as it was read.
//! - An update gives a key an id on condition that the id has never been used, and the id then has that key for ever.

mod catalog;
mod changes;
mod delete;
mod export;
mod ids;
mod insert;
mod keys;
mod layout;
mod lookup;
mod rounds;

pub use catalog::drop_table;
pub use export::Export;
#[doc(hidden)]
pub use farline_protocol::model::keyed::{Makeup, Piece};
pub use insert::Inserted;
pub use keys::{Key, Keys, Packed};
pub use lookup::KeysOfIds;

use farline::{Client, Field, Result, Table, Type};
use std::sync::Arc;

/// So many keys share their round trips. It is also the most ids that a call has set aside and not yet used.
const BATCH_KEYS: usize = 1 << 14;

/// A handle on a keyed table. Any client of the same cluster may use it, and every call goes through the one it is given.
#[derive(Clone, Debug)]
pub struct KeyedTable {
    parts: layout::Parts,
    hints: Arc<ids::Hints>,
}

impl KeyedTable {
    /// Its name when this handle was made.
    pub fn name(&self) -> &str {
        self.parts.head.name()
    }

    /// The type of its keys: an integer, or names of up to so many bytes.
    pub fn key_type(&self) -> Type {
        self.parts.key.kind()
    }

    /// The ordinary table that has its records, for reads, updates and transactions by id.
    pub fn records(&self) -> &Table {
        &self.parts.records
    }

    /// A field that is 1 from the insertion of an id's key until its deletion, for conditions. Do not change it.
    pub fn present(&self) -> Field<u8> {
        self.parts.present
    }

    /// The table of [`present`](Self::present), for reads of it.
    pub fn key_table(&self) -> &Table {
        &self.parts.keys
    }

    /// How many keys it has.
    pub fn count(&self, client: &mut Client) -> Result<u64> {
        Ok(client.read(&self.parts.head, &[0])?.get(0, self.parts.count))
    }

    fn key_bytes(&self) -> usize {
        self.key_type().bytes()
    }
}
