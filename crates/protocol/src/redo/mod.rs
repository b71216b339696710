//! The redo log on one disk, with no threads, clock or real files. `docs/design/redo-log.md` has its rules and its format.
//!
//! On the node's thread, the `feed` puts chunks, the `catalog` and the `pieces` of bases in a `queue`, and hands that
//! over a `parcel` at a time. On another, the `writer` appends those to the `files`, and deletes what `keeping` allows.
//! The `ledger` says what the chains reach. A `survey` finds the same from the files alone, and `replay` brings it back.
//! The `label` says which disk it is, and has its receipt. A recovery gives each disk `errands`, and goes by their `proof`.

mod catalog;
mod errands;
mod feed;
mod files;
mod format;
mod keeping;
mod label;
mod ledger;
mod parcel;
mod pieces;
mod proof;
mod queue;
mod reader;
mod replay;
mod survey;
mod writer;

pub use catalog::{Catalog, Facts};
pub(crate) use errands::Errand;
pub use feed::Feed;
pub(crate) use feed::bases::Source;
pub use files::Files;
pub use label::{LABEL, Label, Labelled, Labeller, Unlabelled};
pub use parcel::{Parcel, Report, Sizes};
pub use proof::Proof;
pub use replay::{Replayed, replay, replay_catalog};
pub use survey::{Survey, survey};
pub use writer::Writer;
