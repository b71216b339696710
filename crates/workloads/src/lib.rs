//! Programs that use the store as a user would: through the public client API alone, from
//! several worker processes.

pub mod bench;
pub mod interruption;
pub mod louvain;
pub mod workers;
