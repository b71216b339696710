//! What the rig's client does. A record has a counter in each of its two lines, and an update adds one to both,
//! so one that is lost, repeated or half there shows.

use super::FAILOVER_MS;
use super::rig::Rig;
use crate::member;
use farline_protocol::Time;
use farline_protocol::client::{Done, Failure, Token};
use farline_protocol::model::metadata::Pin;
use farline_protocol::model::schema::{Schema, Type};
use farline_protocol::model::slot;
use farline_protocol::model::table::{Shape, TableSpec};
use farline_protocol::model::update::{Action, Change, Outcome, Span, Step};
use farline_protocol::wire::layout;
use farline_protocol::wire::message::{ClientMetadata, Command, Request, Response};
use farline_protocol::wire::snapshot::Snapshot;

pub const TOKEN: Token = Token { serial: 0, tag: 0 };
/// The words of a record that are counters.
const COUNTERS: [usize; 2] = [0, 11];

fn count(word: impl Fn(usize) -> u64) -> u64 {
    let [first, last] = COUNTERS.map(word);
    assert_eq!(first, last, "the record is torn");
    first
}

/// Tells a story with the pin that an export takes, and again with that of a program's snapshot.
pub fn in_each_ring(story: impl Fn(Pin)) {
    for pin in [Pin::ALL, Pin::ALL.lasting()] {
        eprintln!("with {pin:?}");
        story(pin);
    }
}

impl Rig {
    #[track_caller]
    fn await_done(&mut self) -> Done {
        self.run_until(FAILOVER_MS, |rig| rig.client.has_done());
        self.client.next_done().expect("it is done")
    }

    /// Submits a request to one node, or else to the sequencer.
    pub fn begin_asking(&mut self, node: Option<u16>, request: &Request) {
        self.client.ask(TOKEN, Time::MAX, node.map(|number| member(number).address), request);
    }

    #[track_caller]
    pub fn await_response(&mut self) -> Response {
        match self.await_done() {
            Done::Asked(_, Ok(response)) => *response,
            other => panic!("it ended as {other:?}"),
        }
    }

    #[track_caller]
    pub fn ask(&mut self, node: Option<u16>, request: &Request) -> Response {
        self.begin_asking(node, request);
        self.await_response()
    }

    #[track_caller]
    pub fn command(&mut self, command: Command) -> Response {
        self.ask(None, &Request::Command(command))
    }

    #[track_caller]
    pub fn describe(&mut self) -> ClientMetadata {
        match self.command(Command::Describe) {
            Response::Described(description) => description,
            other => panic!("the response is {other:?}"),
        }
    }

    /// Does what `farline salvage --give-up ... --confirm-ended` does, if `coordinator` waits for somebody.
    pub fn give_up_the_missing(&mut self, coordinator: u16) {
        self.order_a_salvage(coordinator);
    }

    /// The response to the order, or to the question if that has led to no order.
    pub fn order_a_salvage(&mut self, coordinator: u16) -> Response {
        let (node, epoch) = (self.host(coordinator).id, self.map().epoch);
        match self
            .ask(Some(coordinator), &Request::Salvage { node, epoch, given_up: None, spared: Vec::new() })
        {
            Response::Missing { members, .. } => self.ask(
                Some(coordinator),
                &Request::Salvage { node, epoch, given_up: Some(members), spared: Vec::new() },
            ),
            other => other,
        }
    }

    pub fn begin_creating(&mut self, record_count: u64) {
        let schema = Schema::new().counter("first", Type::I64).plain("rest", Type::Bytes(80));
        let (schema, name) = (schema.counter("last", Type::I64), format!("table_{}", self.now_ms));
        let spec = TableSpec { name, schema, record_count, nonce: 0 };
        self.begin_asking(None, &Request::Command(Command::Create(spec)));
    }

    #[track_caller]
    pub fn create(&mut self, record_count: u64) -> Shape {
        self.begin_creating(record_count);
        match self.await_response() {
            Response::Described(description) => description.tables.last().expect("it exists").shape,
            other => panic!("the response is {other:?}"),
        }
    }

    #[track_caller]
    pub fn pin(&mut self, pin: Pin) -> Snapshot {
        match self.command(Command::Pin(pin)) {
            Response::Pinned(snapshot) => snapshot,
            other => panic!("the response is {other:?}"),
        }
    }

    /// Submits one update, which adds one to each of these records.
    pub fn begin_adding(&mut self, shape: Shape, ids: impl IntoIterator<Item = u64>) {
        self.begin_adding_until(shape, ids, Time::MAX);
    }

    pub fn begin_adding_until(&mut self, shape: Shape, ids: impl IntoIterator<Item = u64>, deadline: Time) {
        let action = Action::Counter(Change::AddInteger);
        let step =
            |id, word| Step { place: shape.place(id), operand: 1, span: Span::new(8 * word, 8), action };
        let steps: Vec<_> = ids.into_iter().flat_map(|id| COUNTERS.map(|word| step(id, word))).collect();
        self.client.update(TOKEN, self.client_now()..deadline, &steps);
    }

    #[track_caller]
    pub fn await_commit(&mut self) {
        let done = self.await_done();
        assert!(matches!(done, Done::Update(_, Ok(Outcome::Committed))), "it ended as {done:?}");
    }

    /// Adds one to every record.
    #[track_caller]
    pub fn add(&mut self, shape: Shape) {
        self.begin_adding(shape, 0..shape.record_count);
        self.await_commit();
    }

    #[track_caller]
    pub fn read_at(
        &mut self,
        shape: Shape,
        ids: impl IntoIterator<Item = u64>,
        at: Option<Snapshot>,
    ) -> Result<Vec<u64>, Failure> {
        let places: Vec<_> = ids.into_iter().map(|id| shape.place(id)).collect();
        self.client.read(TOKEN, Time::MAX, &places, at);
        let Done::Read(_, read) = self.await_done() else { panic!("something else has ended") };
        read.map(|read| (0..read.len()).map(|index| count(|word| read.words(index)[word])).collect())
    }

    /// Checks that a read finds this count in every record.
    #[track_caller]
    pub fn assert_reads(&mut self, shape: Shape, expected: u64) {
        let counts = self.read_at(shape, 0..shape.record_count, None);
        assert_eq!(counts, Ok(vec![expected; shape.record_count as usize]));
    }

    /// What every record of a table is in one node's memory, or `None` if they differ or it lacks the table.
    pub fn count_on(&self, number: u16, shape: Shape) -> Option<u64> {
        let registry = self.hosts[&number].memory.registry();
        let region = registry.region(layout::table_region(shape.table))?;
        let of = |id| count(|word| region.load(shape.place(id).offset() + 8 * slot::position(word) as u64));
        Some(of(0)).filter(|&first| (1..shape.record_count).all(|id| of(id) == first))
    }
}
