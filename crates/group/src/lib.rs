//! A group of workers that survives the loss of its members. It is written on farline's public client alone.
//!
//! The work is cut into a fixed number of *partitions*, which the members share. When a member is lost, comes or goes,
//! every call fails with [`Error::GroupChanged`](farline::Error::GroupChanged), and no update from before can happen any
//! more. The members then join again, and go on from the last *stage* that they committed. [`Group::run`] is that loop.
//!
//! ```no_run
//! use farline::{Client, Update};
//! use farline_group::{Group, Plan};
//!
//! let mut client = Client::from_environment()?;
//! let total = client.open_table("graph")?.field::<i64>("total")?;
//! let mut group = Group::new(&mut client, "sums", "10 stages", &Plan::new(64))?;
//! group.run(&mut client, |group, client, view| {
//!     for stage in view.stage..10 {
//!         for &partition in &view.partitions {
//!             let mut update = Update::new();
//!             update.add(partition.into(), total, 1);
//!             group.apply(client, format!("{stage} {partition}"), &update)?;
//!         }
//!         group.commit(client, stage + 1, &[])?;
//!     }
//!     Ok(())
//! })?;
//! # Ok::<(), farline::Error>(())
//! ```
//!
//! | file | role |
//! | --- | --- |
//! | `plan`, `group`, `hold` | what a group is made with, a member's way through it, and its hold on a client |
//! | `stages`, `forgetting` | committing a stage, and dropping what no stage needs any more |
//! | `supervising` | what a program that starts its own workers needs besides |
//! | `meeting`, `heads`, `reduce`, `exchange`, `kept`, `depot` | the calls that all members make together |
//! | `ledger`, `keys`, `queue` | changes that happen once, however often their work is done |
//! | `heart`, `watch`, `change` | the member's thread, which beats, finds losses, and opens the next generation |
//! | `roster`, `generation`, `tables`, `ownership`, `pages` | what the store holds |
//! | `progress` | how a group is getting on, for an operator |
//! | `patience` | how often a member that waits looks |

mod change;
mod depot;
mod exchange;
mod forgetting;
mod generation;
mod group;
mod heads;
mod heart;
mod hold;
mod kept;
mod keys;
mod ledger;
mod meeting;
mod ownership;
mod pages;
mod patience;
mod plan;
mod progress;
mod queue;
mod reduce;
mod roster;
mod stages;
mod supervising;
mod tables;
mod watch;

pub use depot::Depot;
pub use exchange::{Delivery, PARCEL_OVERHEAD_BYTES, Parcel, Parcels};
pub use group::{Group, View};
pub use kept::Kept;
pub use ledger::Applied;
#[doc(hidden)]
pub use ownership::is_unmarked;
pub use plan::{Plan, Policy};
pub use progress::{Progress, State};
pub use reduce::{Operation, Reducible};
pub use roster::{Cause, Loss};
pub use stages::STATE_BYTES_MAX;

const CHANGED: farline::Error = farline::Error::GroupChanged { is_partial: false };
