//! Reaches a node's memory through its agent, past the client library.

use std::net::SocketAddr;
use std::time::Duration;

use farline_config::ClusterName;
use farline_protocol::map::{Inventory, Map};
use farline_protocol::model::table::Shape;
use farline_protocol::wire::message::{self, Probe, Request, Response};
use farline_protocol::wire::version::PROTOCOL;
use farline_transport::{Endpoint, Secret};
use farline_verbs::{Fault, Key, Outbox, Tag, WorkRequest};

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
        let mut tables = None;
        wait_until("the node describes its tables", || {
            match self.ask(node, &Request::Describe(None)) {
                Response::Described(description) => tables = Some(description.tables),
                // It is between two maps, or has yet to hear from a member again. A client would ask again too.
                Response::NotNow(reason) | Response::Blocked(reason) => eprintln!("{node} says: {reason}"),
                other => panic!("{other:?}"),
            }
            tables.is_some()
        });
        tables.unwrap().iter().find(|entry| entry.spec.name == table).unwrap().shape
    }

    /// How far `node` is with the replicas that it copies or follows.
    pub fn inventory(&mut self, node: SocketAddr, map: &Map) -> Inventory {
        let probe = Probe {
            map: (map.cluster, map.epoch),
            is_witness: false,
            rank: None,
            has_just_woken: false,
            needs_other_judges: false,
            spread_us: 0,
            floors: None,
            tidings: None,
            obstacle: None,
            stall: None,
            store_trouble: None,
            asks_to_vouch: false,
        };
        let Response::Status(status) = self.ask(node, &Request::Probe(probe)) else { panic!() };
        status.inventory
    }

    fn ask(&mut self, node: SocketAddr, request: &Request) -> Response {
        let peer = self.outbox.peer(node);
        self.outbox.rpc(peer, Tag(0), &message::encode(request));
        message::decode(&self.on_response().unwrap()).unwrap()
    }

    /// Sends one request, and waits for its response.
    pub fn request(&mut self, node: SocketAddr, key: Key, verbs: impl FnOnce(&mut WorkRequest)) -> Vec<u64> {
        self.try_request(node, key, verbs).unwrap()
    }

    /// The same, for a key that a change of map may have revoked.
    pub fn try_request(
        &mut self,
        node: SocketAddr,
        key: Key,
        verbs: impl FnOnce(&mut WorkRequest),
    ) -> Result<Vec<u64>, Fault> {
        let peer = self.outbox.peer(node);
        verbs(&mut self.outbox.request(peer, key, Tag(0)));
        self.on_response()
    }

    fn on_response(&mut self) -> Result<Vec<u64>, Fault> {
        let mut response = None;
        wait_until("the node answers", || {
            let wait = Duration::from_millis(10);
            self.endpoint
                .poll(&mut self.outbox, wait, |_, result| response = Some(result.map(<[u64]>::to_vec)));
            response.is_some()
        });
        response.unwrap()
    }
}
