//! Reaches a node's memory through its agent, past the client library.

use std::net::SocketAddr;
use std::time::Duration;

use farline_fabric::{Endpoint, Key, Outbox, Request, Secret, Tag};
use farline_protocol::message::{self, Answer, Question};
use farline_protocol::table::Shape;
use farline_register::ClusterName;

use super::wait_until;

pub struct Wire {
    endpoint: Endpoint,
    outbox: Outbox,
}

impl Wire {
    pub fn to(cluster: &ClusterName) -> Wire {
        let endpoint = Endpoint::new(Secret::from_bytes(cluster.secret().unwrap()));
        Wire { endpoint, outbox: Outbox::default() }
    }

    /// Where a table's slots lie, as `node` has it.
    pub fn shape(&mut self, node: SocketAddr, table: &str) -> Shape {
        let peer = self.outbox.peer(node);
        self.outbox.call(peer, Tag(0), &message::encode(&Question::Describe(None)));
        let Ok(Answer::Described(description)) = message::decode(&self.answer()) else { panic!() };
        description.tables.iter().find(|entry| entry.spec.name == table).unwrap().shape
    }

    /// Sends one request, and waits for its answer.
    pub fn request(&mut self, node: SocketAddr, key: Key, verbs: impl FnOnce(&mut Request)) -> Vec<u64> {
        let peer = self.outbox.peer(node);
        verbs(&mut self.outbox.request(peer, key, Tag(0)));
        self.answer()
    }

    fn answer(&mut self) -> Vec<u64> {
        let mut answer = None;
        wait_until("the node answers", || {
            let wait = Duration::from_millis(10);
            self.endpoint.poll(&mut self.outbox, wait, |_, result| answer = Some(result.unwrap().to_vec()));
            answer.is_some()
        });
        answer.unwrap()
    }
}
