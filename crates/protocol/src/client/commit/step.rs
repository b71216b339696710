//! The steps of a commit, by which a fault test chooses the moment to stop a writer.

/// The steps of a commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommitStep {
    /// Take the locks, and read the fields behind them.
    Lock,
    /// Write the changes to this writer's inbox on every replica.
    Post,
    /// Tell the sequencer that the batch is in memory.
    Ready,
    /// Ask whether its cut has closed.
    Wait,
}

impl CommitStep {
    /// All of them, in order.
    pub const ALL: [CommitStep; 4] =
        [CommitStep::Lock, CommitStep::Post, CommitStep::Ready, CommitStep::Wait];
}
