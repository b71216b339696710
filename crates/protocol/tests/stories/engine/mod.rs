//! A client, with the test in the place of the nodes.

mod crowds;
mod deadlines;
mod early_reads;
mod far_reads;
mod lagging_reads;
mod load;
mod reads;
mod rpcs;
mod updates;

use crate::{CLUSTER, SHAPE, map, member, table};
use farline_protocol::Time;
use farline_protocol::client::{ClientEngine, CommitStep, Done, Failure, Token};
use farline_protocol::map::Map;
use farline_protocol::model::ids::{BatchNumber, CutNumber, Epoch, Incarnation, WriterId};
use farline_protocol::model::limits::{FORWARDED_MAX, FORWARDED_STEPS_MAX};
use farline_protocol::model::session_outcome::SessionOutcome;
use farline_protocol::model::slot::{self, Lock, Ring};
use farline_protocol::model::table::Shape;
use farline_protocol::model::update::{self, Change, Comparison, Outcome, Span, Step};
use farline_protocol::wire::layout::{CONTROL, HISTORY, OUTCOMES, control, outcome_offset};
use farline_protocol::wire::listening::{Acknowledgement, Listener};
use farline_protocol::wire::message::{self, ClientMetadata, Command, Request, Response};
use farline_protocol::wire::snapshot::Snapshot;
use farline_verbs::outbox::{self, Action, Header, Verb};
use farline_verbs::{Fault, Outbox, Peer, Tag};
use std::sync::Arc;

pub const TOKEN: Token = Token { serial: 1, tag: 0 };
pub const WRITER_ID: WriterId = WriterId(1);
/// The first writer of the epoch, which is not the client.
pub const FIRST_OF_EPOCH: Incarnation = Incarnation(4);

pub struct Client {
    pub engine: ClientEngine,
    outbox: Outbox,
    pub now: Time,
    /// What has been sent to members that have not run since.
    unserved: Vec<(Header, Vec<u64>)>,
    /// What the nodes say when they are asked for the map.
    map: Arc<Map>,
    /// The node that each request has gone to.
    requested: Vec<u16>,
    /// Whether the table has been dropped.
    dropped: bool,
    /// How many answers have carried a description.
    descriptions_sent: usize,
    /// What it is told of its last session when it joins.
    session_outcome: Option<SessionOutcome>,
}

impl Client {
    pub fn connect(map: Arc<Map>) -> Client {
        Client::connect_with(ClientEngine::new(0), map)
    }

    fn connect_with(engine: ClientEngine, map: Arc<Map>) -> Client {
        let outbox = Outbox::default();
        let mut client = Client {
            engine,
            outbox,
            now: Time::ZERO,
            unserved: Vec::new(),
            map,
            requested: Vec::new(),
            dropped: false,
            descriptions_sent: 0,
            session_outcome: None,
        };
        client.engine.introduce(vec![member(1).address]);
        client.engine.ask(TOKEN, Time::MAX, None, &Request::Command(Command::Describe));
        client.run(10);
        assert!(matches!(client.engine.next_done(), Some(Done::Asked(_, Ok(_)))));
        client
    }

    /// Every request succeeds. The combiner has every lock, and a writer's first batch closes.
    fn run(&mut self, milliseconds: u32) {
        self.run_with(milliseconds, respond_to_verb);
    }

    /// `agent` gives the words that answer each verb.
    pub fn run_with(&mut self, milliseconds: u32, mut agent: impl FnMut(Verb) -> Vec<u64>) {
        (0..milliseconds).for_each(|_| self.step(|_| true, |_, verb| agent(verb)));
    }

    /// One millisecond, in which only some members run.
    pub fn step(&mut self, is_running: impl Fn(u16) -> bool, mut agent: impl FnMut(u16, Verb) -> Vec<u64>) {
        self.now += Time::from_millis(1);
        self.engine.drive(self.now, &mut self.outbox);
        self.unserved.extend(self.outbox.frames().map(|(header, body)| (header, body.to_vec())));
        self.outbox.clear();
        for (header, body) in std::mem::take(&mut self.unserved) {
            let member = self.outbox.address(Peer(header.peer)).port();
            let response = if !is_running(member) {
                self.unserved.push((header, body));
                continue;
            } else if let (Header::RPC, Ok(Request::Listen(listener))) = (header.kind, message::decode(&body))
            {
                let Some(news) = self.news_for(listener, |verb| agent(member, verb)) else {
                    self.unserved.push((header, body));
                    continue;
                };
                message::encode(&Response::Acknowledged(news))
            } else if header.kind == Header::RPC {
                let response = self.respond_to_rpc(message::decode(&body).expect("it is a request"));
                self.descriptions_sent +=
                    usize::from(matches!(response, Response::Described(_) | Response::Joined { .. }));
                message::encode(&response)
            } else {
                self.requested.push(member);
                outbox::parse(&body)
                    .flatten()
                    .flat_map(|verb| as_plain_read(verb, |verb| agent(member, verb)))
                    .collect()
            };
            self.engine.on_response(Tag(header.tag), Ok(&response));
        }
    }

    /// What a member tells a writer that listens is what the `agent` would give one that polls.
    fn news_for(
        &self,
        listener: Listener,
        mut agent: impl FnMut(Verb) -> Vec<u64>,
    ) -> Option<Acknowledgement> {
        let mut read = |region, words, offset| {
            agent(Verb { region, fence: false, action: Action::Read { words, offsets: &[offset] } })
        };
        let settled =
            if self.map.lagging_max() > 0 { read(CONTROL, 1, control::settled(WRITER_ID))[0] } else { 0 };
        let words = read(CONTROL, 3, control::acknowledgement(WRITER_ID));
        let (closed, outcomes_issued, first_outcome) =
            (BatchNumber(words[0]), words[2], listener.outcomes_taken);
        let outcomes =
            (first_outcome..outcomes_issued).flat_map(|at| read(OUTCOMES, 1, outcome_offset(WRITER_ID, at)));
        (closed > listener.closed || outcomes_issued > first_outcome).then(|| Acknowledgement {
            closed,
            settled: BatchNumber(settled),
            last_change: CutNumber(words[1]),
            outcomes_issued,
            first_outcome,
            outcomes: outcomes.collect(),
        })
    }

    /// Nothing is answered for so long, and then the links break.
    pub fn lose_links_after(&mut self, silence: Time) {
        self.fail_after(silence, &Fault::Broken("silent".into()));
    }

    fn fail_after(&mut self, silence: Time, fault: &Fault) {
        self.engine.drive(self.now, &mut self.outbox);
        self.now += silence;
        let listening =
            |it: &mut (Header, Vec<u64>)| matches!(message::decode(&it.1), Ok(Request::Listen(_)));
        let held = self.unserved.extract_if(.., listening).map(|(header, _)| header);
        for header in held.chain(self.outbox.frames().map(|(header, _)| header)) {
            self.engine.on_response(Tag(header.tag), Err(fault.clone()));
        }
        self.outbox.clear();
    }

    /// Every request fails at once, while calls are answered. Gives how long each failure was followed by no request.
    fn pauses_between_failures_ms(&mut self, milliseconds: u32) -> Vec<u32> {
        let (mut failed_ms, mut pauses_ms) = (None, Vec::new());
        for now_ms in 0..milliseconds {
            self.now += Time::from_millis(1);
            self.engine.drive(self.now, &mut self.outbox);
            for (header, body) in self.outbox.frames() {
                if header.kind == Header::RPC {
                    let response = self.respond_to_rpc(message::decode(body).expect("it is a request"));
                    self.engine.on_response(Tag(header.tag), Ok(&message::encode(&response)));
                } else {
                    self.engine.on_response(Tag(header.tag), Err(Fault::Broken("reset".into())));
                    // The session learns of a failure when it is next driven.
                    pauses_ms.extend(failed_ms.replace(now_ms + 1).map(|failed_ms| now_ms - failed_ms));
                }
            }
            self.outbox.clear();
        }
        pauses_ms
    }

    fn respond_to_rpc(&self, request: Request) -> Response {
        let mut table = table();
        Arc::make_mut(&mut table).shape.shard_bits = self.map.shard_bits();
        let (changes, tables) = if self.dropped { (2, Vec::new()) } else { (1, vec![table]) };
        let description = ClientMetadata {
            version: ((self.map.history, self.map.epoch), changes),
            map: Arc::clone(&self.map),
            tables,
            last_table_change: Default::default(),
            rescued: Default::default(),
        };
        match request {
            Request::CommandHolding(command, held) => {
                let response = self.respond_to_rpc(Request::Command(command));
                response.abridged(held).unwrap_or(response)
            }
            Request::Command(Command::Join { .. }) => Response::Joined {
                description,
                writer_id: WRITER_ID,
                incarnation: Incarnation(5),
                oldest_standing: FIRST_OF_EPOCH,
                session_outcome: self.session_outcome.clone(),
                clock_ms: self.now.as_millis() as u64,
            },
            Request::Command(Command::Pin(pin)) => Response::Pinned(Snapshot {
                history: Default::default(),
                cluster: CLUSTER,
                epoch: self.map.epoch,
                cut: CutNumber(1 << 40),
                pinned: Some(pin),
            }),
            Request::Command(Command::PinSlots(_)) => Response::Pinned(Snapshot {
                history: Default::default(),
                cluster: CLUSTER,
                epoch: self.map.epoch,
                cut: CutNumber(1 << 40),
                pinned: None,
            }),
            Request::PassOn { call, .. } => self.respond_to_rpc(call.into()),
            Request::ClockOf(_) => Response::clock(self.now),
            _ => Response::Described(description),
        }
    }

    fn count_tables(&mut self) -> usize {
        self.engine.ask(TOKEN, Time::MAX, None, &Request::Command(Command::Describe));
        self.run(10);
        let Some(Done::Asked(_, Ok(response))) = self.engine.next_done() else { panic!("it is answered") };
        let Response::Described(description) = *response else { panic!("it is answered with {response:?}") };
        description.tables.len()
    }

    /// Submits an update that needs the record's lock.
    fn update(&mut self, steps: usize) {
        let action = update::Action::Plain(Change::Set);
        let step = Step { place: SHAPE.place(0), operand: 1, span: Span::new(0, 8), action };
        self.engine.update(TOKEN, self.now..Time::MAX, &vec![step; steps]);
    }

    fn read_at(&mut self, cluster: u64, epoch: u32) -> Option<Done> {
        self.begin_read_at(cluster, epoch);
        self.run(100);
        self.engine.next_done()
    }

    /// Submits a read of the state of cut 100.
    fn begin_read_at(&mut self, cluster: u64, epoch: u32) {
        let snapshot = Snapshot {
            history: Default::default(),
            cluster,
            epoch: Epoch(epoch),
            cut: CutNumber(100),
            pinned: None,
        };
        self.engine.read(TOKEN, Time::MAX, &[SHAPE.place(0)], Some(snapshot));
    }
}

/// Puts a GATHER to the `agent` as a READ, and follows no pointer. So each version of a chain takes a trip.
fn as_plain_read(verb: Verb, mut agent: impl FnMut(Verb) -> Vec<u64>) -> Vec<u64> {
    let Action::Gather(gather) = verb.action else { return agent(verb) };
    let (words, offsets) = (gather.block_words(), &Vec::from_iter(gather.offsets()));
    let is_wanted = |index: usize| gather.wanted[index % words / 8] >> (index % 8) & 1 == 1;
    let blocks = agent(Verb { action: Action::Read { words, offsets }, ..verb }).into_iter().enumerate();
    blocks.filter_map(|(index, word)| is_wanted(index).then_some(word)).chain([0]).collect()
}

/// A line of zeros with a stamp.
fn stamped(stamp: u64) -> Vec<u64> {
    vec![stamp, 0, 0, 0, 0, 0, 0, 0]
}

fn respond_to_verb(Verb { action, .. }: Verb) -> Vec<u64> {
    match action {
        Action::CompareAndSwap { offsets, .. } => {
            vec![Lock::combiner(Incarnation::combiner(Epoch(1))).0; offsets.len()]
        }
        Action::Read { offsets, .. } if offsets == [control::acknowledgement(WRITER_ID)] => vec![1, 0, 0],
        _ => vec![0; action.response_words()],
    }
}
