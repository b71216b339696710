//! The client of farline, a remote-memory record store.
//!
//! A program reads any set of records from one committed state, and updates several records on other
//! machines as one atomic step, which is acknowledged once three machines hold it.
//!
//! ```no_run
//! use farline::{Client, Comparison::Equal, Schema, Type, Update};
//!
//! let mut client = Client::from_environment()?;
//! let schema = Schema::new().plain("label", Type::U64).plain("weight", Type::I64).counter("total", Type::I64);
//! let graph = client.create_table("graph", &schema, 1_000_000)?;
//! let (label, weight) = (graph.field::<u64>("label")?, graph.field::<i64>("weight")?);
//! let total = graph.field::<i64>("total")?;
//!
//! // Move vertex 7 to community 42.
//! let vertex = client.read(&graph, &[7])?;
//! let (old, amount) = (vertex.get(0, label), vertex.get(0, weight));
//! let mut update = Update::new();
//! update.require(7, label, Equal, old).set(7, label, 42).add(old, total, -amount).add(42, total, amount);
//! let outcome = client.update(update)?;
//! # Ok::<(), farline::Error>(())
//! ```
//!
//! The blocking calls wait for one operation. For speed, keep thousands in flight with
//! [`Client::submit_read`], [`Client::submit_update`] and [`Client::poll`]. [`Client::submit_read_each`] and
//! [`Client::submit_update_each`] take many at once, which costs less.
//!
//! Status, checkpoints and the rest of administration are in the crate `farline-admin`.

mod arrival;
mod attendance;
mod attendant;
mod bulk;
mod carried;
mod catalog;
mod client;
mod clock;
mod column;
mod connection;
mod driver;
mod each;
mod error;
mod export;
mod fetch;
mod field;
mod fields;
mod forks;
mod guard;
mod heap;
mod history;
mod in_hand;
mod intake;
mod interrupt;
mod knock;
mod late_answers;
mod lookout;
mod lookup;
mod lost;
mod opening;
mod options;
mod overwriting;
mod owner;
mod pieces;
mod process;
mod random;
mod records;
mod reserving;
mod results;
mod route;
#[doc(hidden)]
pub mod rpc;
mod shared;
mod snapshot;
#[doc(hidden)]
pub mod steward;
mod stops;
mod submitted;
mod sync;
mod table;
mod time_left;
mod together;
mod transaction;
mod turn;
mod undecided;
mod update;
mod updates;

pub use carried::Carried;
pub use client::{Client, Counters};
pub use column::Column;
pub use each::Feed;
pub use error::{Error, Result, UpdateId};
pub use export::Export;
pub use farline_protocol::client::CommitStep;
pub use farline_protocol::model::schema::{FieldSpec, Schema, Type};
pub use farline_protocol::model::stages::{Stage, StageMeans, StageTimes};
pub use farline_protocol::model::update::{Comparison, Outcome};
pub use farline_protocol::wire::version::version;
pub use fetch::{Receipt, Receipts};
pub use field::{Bytes, Field, FieldType, Number, Untyped};
pub use fields::Fields;
pub use guard::{Bound, Caller};
pub use in_hand::{Handover, InHand};
pub use options::{CLUSTER_VARIABLE, Options};
pub use owner::{go_together, owner_of};
pub use pieces::{Cut, Pieces};
pub use records::Records;
pub use results::Completion;
pub use route::{ROUTE_VARIABLE, Route};
pub use snapshot::Snapshot;
pub use steward::STEWARD_VARIABLE;
pub use submitted::Submitted;
pub use table::{RecordId, Table};
pub use time_left::{Deadline, InCall};
pub use transaction::Transaction;
pub use undecided::OtherSteps;
pub use update::Update;
pub use updates::Updates;
