//! The threads that a host lends to the protocol, which has none of its own.

/// Runs tasks that have nothing to do with each other, on whatever threads the host has.
pub trait ThreadPool: std::fmt::Debug + Send + Sync {
    /// Returns when all have finished.
    fn run(&self, tasks: &mut dyn Iterator<Item = Box<dyn FnOnce() + Send + '_>>);
}
