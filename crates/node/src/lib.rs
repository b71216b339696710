//! The process around an agent: it gives the protocol's node a clock, sockets, threads and a configuration store.

pub mod machine;

mod attestation;
mod budget;
mod checkpoint_store;
mod config_client;
mod control_groups;
mod directions;
mod fail_stop;
mod folder_lock;
mod host;
mod log_queue;
mod lookout;
mod map_note;
mod medium;
mod metrics;
mod packets;
mod predecessor;
mod prefaulter;
mod redo;
mod reserve;
mod termination;
mod thread_pool;
mod trailing_log;
mod whereabouts;

pub use budget::Budget;
pub use checkpoint_store::{Scheduling, confirmed_checkpoints, is_directory, remove_checkpoints};
pub use folder_lock::FolderLock;
pub use host::{Options, run};
pub use log_queue::LogQueue;
pub use medium::Medium;
pub use predecessor::listen;
pub use redo::{HeldFiles, REDO_FOLDER, RedoDirectory, UnusedLog, forget_last_redo};
pub use termination::Termination;
