//! The algorithm. On the way up each level settles, and its communities, or Leiden's cells of them, become the next level's
//! vertices. On the way down each level takes the labels from above and settles again.
//!
//! | file | role |
//! | --- | --- |
//! | `state`, `stages` | where a run stands, and each step from there |
//! | `moving`, `choosing`, `calls` | sweeps of visits and moves, where a vertex goes, and who is visited next |
//! | `refining`, `grouping`, `contracting` | from one level to the next, and back |
//! | `pieces` | whether a small component needs another level |
//! | `splitting`, `forest`, `connecting` | the last step, which leaves every community connected |
//! | `hierarchy` | the result |
//! | `block` | the pipelined reads and updates of visits |
//! | `atlas` | a small level's labels, all at once, for passes in which nothing moves |
//! | `level` | one level's table, and the check of its totals |
//! | `owners` | a level's partitions, and who has them |
//! | `share`, `dealing`, `bits`, `ladder` | a worker's edges, and how they reach it |
//! | `numbering` | the small hash tables of blocks and visits |

mod atlas;
mod bits;
mod block;
mod calls;
mod choosing;
mod connecting;
mod contracting;
pub mod dealing;
mod forest;
pub mod grouping;
pub mod hierarchy;
pub mod ladder;
pub mod level;
mod moving;
mod numbering;
pub mod owners;
mod pieces;
mod refining;
pub mod share;
mod splitting;
pub mod stages;
pub mod state;
