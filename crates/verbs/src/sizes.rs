//! The sizes at which a cluster begins to work differently, for the protocol and the transport alike.
//!
//! No right answer depends on any of them. docs/design/large-clusters.md says what changes at each.

/// From so many members on, the workers of a machine share the engines in its node. Among fewer, their own messages are large enough (journal/stewards.md).
pub const STEWARDS_MIN: usize = 16;

/// With active members on more machines a cluster is *large*: the sequencer's is short of messages, and is spared all that it can be.
pub const SMALL_MAX: usize = 16;

/// So many nodes can all probe each other, try paths and ask the configuration store as they like. More are a *crowd*.
const UNCROWDED_MAX: usize = 32;

/// From so many active members on, cuts go by a tree. With fewer, the further trip costs more than the messages.
pub const TREE_MIN: usize = 100;

/// From so many members on, every machine is short of packets. Relays then form a grid, cuts are paced, and a machine's writers
/// share their detours. Among fewer, the bytes cost more than the waits (journal/steady-traffic.md).
pub const GRID_MIN: usize = 128;

/// By how many so many nodes are a crowd.
pub const fn crowd(nodes: usize) -> usize {
    nodes.saturating_sub(UNCROWDED_MAX)
}
