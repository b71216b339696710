//! The redo log on one disk, with no threads, clock or real files. `docs/design/redo-log.md` has its rules and its format.

mod files;

pub use files::Files;
