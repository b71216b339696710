//! The one client of a cluster whose power has been cut. It is the operator's too.
//!
//! It reads every record once, and then keeps changing some, so that the next power cut has something to lose.

use crate::dice::millis;
use crate::network::Network;
use crate::stage::{Input, ProcessId, Stage};
use farline_protocol::Time;
use farline_protocol::client::{ClientEngine, Done, Token};
use farline_protocol::model::table::Place;
use farline_protocol::model::update::{Action, Change, Span, Step};
use farline_protocol::wire::message::{Command, Request};
use farline_verbs::Outbox;
use std::net::SocketAddr;

const TOKEN: Token = Token { serial: 0, tag: 0 };

#[derive(Debug)]
pub struct Clerk {
    pub id: ProcessId,
    engine: ClientEngine,
    outbox: Outbox,
    /// The records that it is to read, once it has been described the cluster.
    unread: Option<Vec<Place>>,
    /// What it has read of them.
    pub read: Option<Result<Vec<Vec<u64>>, String>>,
    /// Those that it changes.
    pub changed: Vec<Place>,
    pub acknowledged: u64,
    serial: u64,
    next_update: Time,
}

impl Clerk {
    pub fn start(stage: &mut Stage, id: ProcessId, addresses: Vec<SocketAddr>) -> Clerk {
        let mut engine = ClientEngine::new(stage.dice.u64(..));
        engine.introduce(addresses);
        let (outbox, unread, read, changed, acknowledged, serial, next_update) = Default::default();
        Clerk { id, engine, outbox, unread, read, changed, acknowledged, serial, next_update }
    }

    pub fn ask(&mut self, stage: &mut Stage, node: SocketAddr, request: &Request) {
        self.engine.ask(TOKEN, stage.clock(self.id) + millis(500), Some(node), request);
        stage.rouse(self.id);
    }

    pub fn begin_reading(&mut self, stage: &mut Stage, places: Vec<Place>) {
        self.engine.ask(TOKEN, Time::MAX, None, &Request::Command(Command::Describe));
        self.unread = Some(places);
        stage.rouse(self.id);
    }

    pub fn run(&mut self, stage: &mut Stage, network: &mut Network) {
        while let Some(Input::Response(tag, result)) = stage[self.id].inputs.pop_front() {
            self.engine.on_response(tag, result.as_deref().map_err(Clone::clone));
        }
        let now = stage.clock(self.id);
        if let Some(places) = self.unread.take_if(|_| self.engine.description().is_some()) {
            self.engine.read(TOKEN, Time::MAX, &places, None);
        }
        if now >= self.next_update && !self.changed.is_empty() {
            (self.next_update, self.serial) = (now + stage.dice.up_to(millis(60)), self.serial + 1);
            let (span, action) = (Span::new(0, 1), Action::Plain(Change::Set));
            let mut step =
                |_| Step { place: stage.dice.pick(&self.changed), operand: self.serial % 256, span, action };
            let steps = [0, 1, 2].map(&mut step);
            self.engine.update(Token { serial: self.serial, tag: 0 }, now..now + millis(2000), &steps);
        }
        let mut wake = self.engine.drive(now, &mut self.outbox);
        self.engine.steps_begun().for_each(drop);
        while let Some(done) = self.engine.next_done() {
            wake = Time::ZERO;
            match done {
                Done::Read(_, read) => {
                    let records =
                        read.map(|it| (0..it.len()).map(|index| it.words(index).to_vec()).collect());
                    self.read = Some(records.map_err(|failure| format!("{failure:?}")));
                }
                Done::Update(_, result) => self.acknowledged += u64::from(result.is_ok()),
                _ => {}
            }
        }
        network.send(stage, self.id, &mut self.outbox);
        stage.set_alarm(self.id, if self.changed.is_empty() { wake } else { wake.min(self.next_update) });
    }
}
