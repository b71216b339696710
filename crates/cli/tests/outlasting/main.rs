//! What `sync` has confirmed outlasts the operator's commands, and whatever `status` advises.

mod advice;
#[path = "../common/mod.rs"]
mod common;
mod copies;
mod endings;
#[path = "../../../config/tests/etcd_server/mod.rs"]
mod etcd_server;
mod founding;
mod orders;
mod room;
