//! The processes of a run, and how it outlives them.
//!
//! | file | role |
//! | --- | --- |
//! | `part`, `supervising` | the parent: it takes a place in the run, keeps its workers running, and clears up |
//! | `charter`, `entering` | the table that says what a run is, and how a part begins or resumes one |
//! | `worker`, `gathering` | a worker's way through the stages and the changes of its group |
//! | `rereading` | whether a resumed run has the graph that its files would now give |
//! | `output`, `handing`, `manifest` | writing the communities, handing them on, and saying which files hold them |
//! | `sparing` | keeping the output off the graph's files |
//! | `progress` | how far a run has come |

pub mod charter;
mod entering;
mod gathering;
mod handing;
pub mod manifest;
mod output;
pub mod part;
pub mod progress;
mod rereading;
mod sparing;
mod supervising;
pub mod worker;
