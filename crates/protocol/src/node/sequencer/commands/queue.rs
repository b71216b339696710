//! The commands that wait for a cut, oldest first.

use crate::Time;
use crate::node::context::RpcId;
use crate::wire::message::{Command, Fence};
use std::collections::VecDeque;

/// A command with its caller. An order also has its fence, and the moment at which its ticket runs out.
pub type Waiter = (RpcId, Command, Option<(Fence, Time)>);
pub type Queue = VecDeque<Waiter>;
