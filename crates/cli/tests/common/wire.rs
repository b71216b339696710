//! Reaches a node's memory through its agent, past the client library.

use std::net::SocketAddr;
use std::time::Duration;

use farline_config::ClusterName;
use farline_protocol::model::table::Shape;
use farline_protocol::wire::message::{self, Answer, Condition, Question};
use farline_protocol::wire::version::PROTOCOL;
use farline_transport::{Endpoint, Secret};
use farline_verbs::{Key, Outbox, Request, Tag};

use super::wait_until;

pub struct Wire {
    endpoint: Endpoint,
    outbox: Outbox,
}

impl Wire {
    pub fn to(cluster: &ClusterName) -> Wire {
        let endpoint = Endpoint::new(Secret::from_bytes(cluster.secret().unwrap()).with_protocol(PROTOCOL));
        Wire { endpoint, outbox: Outbox::default() }
    }

    /// Where a table's slots lie, as `node` has it.
    pub fn shape(&mut self, node: SocketAddr, table: &str) -> Shape {
        let Answer::Described(description) = self.ask(node, &Question::Describe(None)) else { panic!() };
        description.tables.iter().find(|entry| entry.spec.name == table).unwrap().shape
    }

    /// What `node` tells the members that probe it.
    pub fn condition(&mut self, node: SocketAddr) -> Condition {
        let Answer::Alive(condition) = self.ask(node, &Question::Probe { applicant: None }) else { panic!() };
        condition
    }

    fn ask(&mut self, node: SocketAddr, question: &Question) -> Answer {
        let peer = self.outbox.peer(node);
        self.outbox.call(peer, Tag(0), &message::encode(question));
        message::decode(&self.answer()).unwrap()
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
