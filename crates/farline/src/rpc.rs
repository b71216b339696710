//! Requests to the nodes. Tables are managed with these, and `farline-admin` is built on them.
//!
//! They expose the protocol's messages, which change with its version, so they are no part of the stable API.

pub use crate::knock::denials;
pub use crate::random::draw as draw_random;

use crate::{Client, Error, Options, Result, Table};
use farline_config::{ClusterName, ConfigStore};
use farline_protocol::client::Token;
use farline_protocol::wire::message::{ClientMetadata, Command, Rejection, Request, Response};
use std::net::SocketAddr;
use std::time::Duration;

/// How long a node has to answer, when many are asked and some may be down.
const RPC_TIMEOUT: Duration = Duration::from_secs(2);

/// A client that has yet to hear from a node, and so has no [`description`](Rpc::description).
pub fn open(cluster: &str, options: Options) -> Result<Client> {
    Client::new(cluster, options, true)
}

/// The same, even if the configuration store has no map. It can then only ask nodes by their addresses.
pub fn open_without_map(cluster: &str) -> Result<Client> {
    Client::new(cluster, Options::default(), false)
}

/// What a [`Client`] can do beyond a worker's needs.
pub trait Rpc {
    /// Sends a request to a node, or else to the sequencer, and waits for up to the client's timeout.
    fn ask(&mut self, node: Option<SocketAddr>, request: &Request) -> Result<Response>;

    /// Sends a request to each node at once, and does not wait long for those that are silent.
    fn ask_each(
        &mut self,
        requests: impl IntoIterator<Item = (SocketAddr, Request)>,
    ) -> Vec<Result<Response>> {
        self.ask_each_within(RPC_TIMEOUT, requests)
    }

    /// The same, but it waits for no longer than `wait`.
    fn ask_each_within(
        &mut self,
        wait: Duration,
        requests: impl IntoIterator<Item = (SocketAddr, Request)>,
    ) -> Vec<Result<Response>>;

    /// Has the sequencer carry out a command, and returns the tables that there are afterwards.
    fn command(&mut self, command: Command) -> Result<Vec<Table>>;

    /// Waits until the nodes have touched the memory of all tables, or else until the deadline.
    fn await_touched_memory(&mut self);

    /// The map and the tables, as last heard of.
    fn description(&self) -> &ClientMetadata;

    /// The same, for a client that may not have heard yet. It then has only the nodes' addresses.
    fn description_or_addresses(&self) -> Result<&ClientMetadata, &[SocketAddr]>;

    /// The name by which this client has connected.
    fn cluster(&self) -> &ClusterName;

    /// Where the cluster's map is kept.
    fn config_store(&self) -> ConfigStore;

    /// See [`Options::timeout`].
    fn timeout(&self) -> Duration;

    /// See [`Options::is_interrupted`].
    fn is_interrupted(&mut self) -> bool;
}

impl Client {
    pub(crate) fn start_asking(&mut self, node: Option<SocketAddr>, request: &Request) -> Token {
        let mut client = self.begin_call();
        let (token, deadline) = (client.awaited_token(), client.connection.deadline());
        client.connection.driver_at(client.connection.now()).engine.ask(token, deadline, node, request);
        token
    }

    pub(crate) fn tables_in(&mut self, response: Response) -> Result<Vec<Table>> {
        let Response::Described(description) = response else { return Err(Error::unexpected(response)) };
        let history = description.map.history;
        // Only a description is given to a client of another history, and that is how it may first learn of one.
        if self.connection.description.as_ref().is_some_and(|own| own.map.history != history) {
            self.poll(Duration::ZERO);
            if let Some(lost) = self.connection.driver().engine.went_back() {
                return Err(Error::WentBack { lost });
            }
        }
        let tables: Vec<_> = description.tables.into_iter().map(|it| Table(it, history)).collect();
        let known = tables.iter().map(|table| (table.shape().table, table.clone()));
        self.connection.driver().results.known_tables.extend(known);
        Ok(tables)
    }
}

impl Rpc for Client {
    fn ask(&mut self, node: Option<SocketAddr>, request: &Request) -> Result<Response> {
        self.connection.check_time_left()?;
        let token = self.start_asking(node, request);
        self.await_response(token)
    }

    fn ask_each_within(
        &mut self,
        wait: Duration,
        requests: impl IntoIterator<Item = (SocketAddr, Request)>,
    ) -> Vec<Result<Response>> {
        let deadline = self.connection.deadline().min(self.connection.now() + wait);
        let ask = |(address, request)| {
            let token = self.awaited_token();
            self.connection.driver_at(self.connection.now()).engine.ask(
                token,
                deadline,
                Some(address),
                &request,
            );
            token
        };
        let tokens: Vec<_> = requests.into_iter().map(ask).collect();
        tokens.into_iter().map(|token| self.await_response(token)).collect()
    }

    fn command(&mut self, command: Command) -> Result<Vec<Table>> {
        let response = self.ask(None, &Request::Command(command))?;
        // Such a refusal shows the tables, and `WentBack` counts only those that a description has shown.
        if matches!(response, Response::Rejected(Rejection::TableExists(_) | Rejection::TooLarge(_))) {
            self.tables()?;
        }
        self.tables_in(response)
    }

    fn await_touched_memory(&mut self) {
        let (deadline, mut pause) = (self.call_deadline(), Duration::from_millis(1));
        while let left = self.connection.time_until(deadline)
            && !left.is_zero()
            && self.is_touching_memory(left.min(RPC_TIMEOUT))
        {
            self.poll(Duration::ZERO);
            std::thread::sleep(pause);
            pause = (2 * pause).min(Duration::from_millis(100));
        }
    }

    #[inline]
    fn description(&self) -> &ClientMetadata {
        self.connection.description.as_ref().expect("a client is described the cluster as it connects")
    }

    fn description_or_addresses(&self) -> Result<&ClientMetadata, &[SocketAddr]> {
        self.connection.description.as_ref().ok_or(&self.connection.first_addresses)
    }

    fn cluster(&self) -> &ClusterName {
        &self.connection.name
    }

    fn config_store(&self) -> ConfigStore {
        self.connection.name.config_store()
    }

    fn timeout(&self) -> Duration {
        self.connection.options.timeout
    }

    fn is_interrupted(&mut self) -> bool {
        self.connection.is_interrupted()
    }
}
