//! Multi-level Louvain community detection, with every label and total in the store.
//!
//! A run has one *part* on each machine: a parent process ([`run`]) that reads its share of the
//! edges, and its workers ([`run_worker`]). They meet only in the store, so machines need no shared disk.
//!
//! | file | role |
//! | --- | --- |
//! | `part` | the parent: input, workers, progress and output |
//! | `publishing`, `tables`, `watcher` | replacing every part's output or none, and leaving no table behind |
//! | `input`, `edge_list`, `planted` | graphs from a file, and generated ones |
//! | `worker` | the way up through the levels, and back down |
//! | `moving` | sweeps of visits and moves |
//! | `connecting`, `forest` | the last step, which leaves every community connected |
//! | `block` | the pipelined reads and updates of those visits |
//! | `level` | one level's table, and the check of its totals |
//! | `share`, `dealing` | a worker's edges, and how they reach it |
//! | `numbering` | the small hash tables of blocks and visits |
//! | `crew` | the parts and the workers as two groups of `farline-group` |

mod block;
mod connecting;
mod crew;
mod dealing;
mod edge_list;
mod forest;
mod input;
mod level;
mod moving;
mod numbering;
mod part;
mod planted;
mod publishing;
mod share;
mod tables;
mod watcher;
mod worker;

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

pub use input::{Columns, Layout, Separator};
pub use part::run;
pub use planted::Planted;
pub use publishing::InDoubt;
pub use watcher::run_watcher;
pub use worker::run_worker;

/// Asked now and then during long work, which an error ends.
type Check<'a> = &'a dyn Fn() -> anyhow::Result<()>;

/// Where the graph comes from.
#[derive(Clone, Debug)]
pub enum Source {
    /// This part's share of the edges: an edge list or a Matrix Market file, plain or gzipped.
    File(PathBuf, Layout),
    /// Generated. Every part uses the first part's description.
    Planted(Planted),
}

/// What one part of a run is to do.
#[derive(Clone, Debug)]
pub struct Options {
    /// The cluster's name.
    pub cluster: String,
    /// Starts a process that calls [`run_watcher`]. A cluster that ends with the run needs none.
    pub watcher: Option<farline_workers::Launcher>,
    /// The same in all parts of a run and in no other run. It names the tables.
    pub run: String,
    /// The graph.
    pub source: Source,
    /// Where to write this part's share of the "vertex community" lines.
    pub out: Option<PathBuf>,
    /// Worker processes in each part.
    pub workers: usize,
    /// This part's number, from zero.
    pub part: usize,
    /// How many parts there are.
    pub parts: usize,
}

/// The result of a whole run; every part gets the same.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    /// Of the final labels, as read back from the store.
    pub modularity: f64,
    /// From edges parsed to labels final.
    pub seconds: f64,
    /// Committed updates that changed a label.
    pub moves: u64,
    /// Records read from the levels' tables in that time.
    pub reads: u64,
    /// Times that a vertex was considered for a move.
    pub visits: u64,
    /// In the graph.
    pub vertices: u64,
    /// In the graph, repeats included.
    pub edges: u64,
    /// In the result.
    pub communities: u64,
    /// The graph itself counts as one.
    pub levels: usize,
    /// Before `seconds` began: reading or generating the edges, and starting the workers.
    pub input_seconds: f64,
}
