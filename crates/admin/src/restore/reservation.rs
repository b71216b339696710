//! Keeps the nodes from removing the checkpoint that a restore has chosen, until the restore ends.

use super::members;
use crate::jobs;
use farline::rpc::{Rpc, draw_random};
use farline::{Client, Error, Result};
use farline_protocol::model::ids::JobId;
use farline_protocol::model::job::{Job, Progress, RESERVATION_LEASE, StateId};
use farline_protocol::timing::{PROBE_INTERVAL, SILENCE_LIMIT};
use farline_protocol::wire::message::{Request, Response};
use std::net::SocketAddr;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread;
use std::time::{Duration, Instant};

const RENEWAL_INTERVAL: Duration = RESERVATION_LEASE.checked_div(8).unwrap();

/// It is empty at first.
#[derive(Default)]
pub struct Reservation(Option<(Terms, Sender<()>)>);

#[derive(Clone)]
struct Terms {
    id: JobId,
    nodes: Vec<SocketAddr>,
}

impl Terms {
    fn requests(&self, state: Option<StateId>) -> impl Iterator<Item = (SocketAddr, Request)> {
        self.nodes.iter().map(move |&node| (node, Request::Job(self.id, Some(Job::Reserve(state)))))
    }
}

impl Reservation {
    /// What `work` reserves is given back at its end. If this process is killed, the lease runs out.
    pub fn during<T>(client: &mut Client, work: impl FnOnce(&mut Client, &mut Reservation) -> T) -> T {
        let mut reservation = Reservation::default();
        let result = work(client, &mut reservation);
        jobs::tell(client, reservation.0.iter().flat_map(|(terms, _)| terms.requests(None)));
        result
    }

    /// Those folders of `state` stay that `nodes` list from now on. Any earlier choice is given back.
    pub fn take(&mut self, client: &mut Client, nodes: &[SocketAddr], state: StateId) -> Result<()> {
        let id = self.0.take().map_or_else(|| JobId(draw_random()), |(terms, _)| terms.id);
        let (terms, cluster) = (Terms { id, nodes: nodes.to_vec() }, client.cluster().to_string());
        let (renewing, is_over) = mpsc::channel();
        let (own, _) = self.0.insert((terms.clone(), renewing));
        thread::Builder::new().name("reservation".into()).spawn(move || {
            while is_over.recv_timeout(RENEWAL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let _ =
                    members::open(&cluster).map(|mut client| client.ask_each(terms.requests(Some(state))));
            }
        })?;
        let (started, is_removing) =
            (Instant::now(), |it: &_| matches!(it, Ok(Response::Job(Progress::Running { .. }))));
        while client.ask_each_within(SILENCE_LIMIT, own.requests(Some(state))).iter().any(is_removing) {
            if started.elapsed() > client.timeout() {
                return Err(Error::Failed(format!(
                    "checkpoint {state} is being removed, so nothing was restored"
                )));
            }
            thread::sleep(PROBE_INTERVAL);
        }
        Ok(())
    }
}
