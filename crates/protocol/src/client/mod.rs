//! A worker's side of the protocol.
//!
//! A [`ClientEngine`] takes operations, and responses from the fabric, and puts out requests and finished
//! operations. The commit path is all inside `read` and `commit`; `rpcs` keeps the view fresh, and after a salvage
//! `names` completes it. Beside a node, it may leave its work to that node's [`steward`].

mod closed_bound;
mod commit;
mod context;
mod crowd;
mod done;
mod entrusted;
mod entrusting;
mod fetched;
mod first_contact;
mod lateness;
mod names;
mod operation;
mod own_node;
mod parting;
mod pauses;
mod pipe;
mod read;
mod rpcs;
mod selection;
mod silences;
mod standing_in;
pub mod steward;

pub use commit::CommitStep;
pub use done::DoneQueue;
pub use fetched::{Fetched, READ_WORDS_MAX, Run};
pub use operation::{Counters, Done, Failure, ReadOptions, Token};
pub use pauses::stops_that_count;
pub use pipe::{Leave, Pipe};
pub use selection::Selection;

use crate::Time;
use crate::model::bounded::Receipt;
use crate::model::form::{Filled, Rows};
use crate::model::forms::Forms;
use crate::model::lines::Lines;
use crate::model::stages::{Census, Stage, StageTimes};
use crate::model::table::Place;
use crate::model::update::Step;
use crate::timing::EXPIRY_INTERVAL;
use crate::wire::forwarding::Errand;
use crate::wire::message::{self, BOOTSTRAPPED_ANEW, ClientMetadata, Request, Response, WENT_BACK};
use crate::wire::snapshot::Snapshot;
use crate::wire::tags;
use context::{Shared, View, purpose};
use farline_verbs::{BackOff, Fault, Outbox, Tag};
use pauses::Pauses;
use std::net::SocketAddr;
use std::ops::Range;

/// One client's state.
#[derive(Debug)]
pub struct ClientEngine {
    shared: Shared,
    machine: Option<String>,
    view: Option<View>,
    rpcs: rpcs::Rpcs,
    names: names::Names,
    reader: read::Reader,
    writer: commit::Writer,
    entrusted: entrusted::Entrusted,
    /// Whether it is a steward's, and should have a session for its workers.
    offers_session: bool,
    /// A client that only reads has none.
    forms: Option<Box<Forms>>,
    /// Where its operations were when it was last driven.
    census: Census,
    next_expiry: Time,
    pauses: Pauses,
    /// The updates that were handed over before this moment have been ended, or marked as lapsed.
    lapsed_before: Time,
    hidden_pause_found_at: Option<Time>,
    resends_after_pause: bool,
    /// The time that has not counted against deadlines. Each is kept less what this was when it was set.
    excused: Time,
    /// Whether it stays in the history of its view.
    is_bound: bool,
    /// Whether the cluster has left that for another. Nothing is sent from then on.
    parting: parting::Parting,
}

impl ClientEngine {
    /// An engine that knows nothing yet. `seed` makes its random choices.
    pub fn new(seed: u64) -> ClientEngine {
        ClientEngine {
            shared: Shared {
                now: Time::ZERO,
                wake: Time::MAX,
                passed: Time::ZERO,
                random: fastrand::Rng::with_seed(seed),
                serials: tags::Serials::default(),
                done: DoneQueue::default(),
                counters: Counters::default(),
                stage_times: StageTimes::default(),
                is_view_stale: false,
                stuck_until: Time::ZERO,
                calls_directly: false,
                trouble: String::new(),
                obstacle: None,
                rescued: Default::default(),
                seen: Default::default(),
            },
            machine: None,
            view: None,
            rpcs: rpcs::Rpcs::default(),
            names: names::Names::default(),
            reader: read::Reader::default(),
            writer: commit::Writer::default(),
            entrusted: entrusted::Entrusted::default(),
            offers_session: false,
            forms: None,
            census: Census::default(),
            next_expiry: Time::ZERO,
            pauses: Pauses::default(),
            lapsed_before: Time::ZERO,
            hidden_pause_found_at: None,
            resends_after_pause: false,
            excused: Time::ZERO,
            is_bound: false,
            parting: Default::default(),
        }
    }

    /// Names the machine that it runs on, where a member costs next to nothing to ask.
    #[must_use]
    pub fn on_machine(self, machine: String) -> ClientEngine {
        ClientEngine { machine: Some(machine), ..self }
    }

    /// Has it ask for the view together with the other clients [on its machine](Self::on_machine), which must be named first.
    #[must_use]
    pub fn backing_off_with(mut self, back_off: BackOff) -> ClientEngine {
        self.rpcs.crowd = Some(crowd::Crowd::new(back_off, self.machine.clone(), self.shared.random.u16(..)));
        self
    }

    /// With `true`, no update ends as [`Failure::Paused`]. It is sent again instead, however late.
    #[must_use]
    pub fn resending_after_pause(self, resends_after_pause: bool) -> ClientEngine {
        ClientEngine { resends_after_pause, ..self }
    }

    /// For tests of a long life: goes on as though so many serials had been used meanwhile.
    #[doc(hidden)]
    pub fn skip_serials(&mut self, count: u32) {
        self.shared.serials.skip(count);
    }

    /// Tells the engine where nodes may be found.
    pub fn introduce(&mut self, addresses: Vec<SocketAddr>) {
        self.rpcs.introduce(addresses);
    }

    /// Tells an engine with no view yet that this one of those is on its machine, in a large cluster.
    pub fn introduce_own_node(&mut self, address: SocketAddr) {
        self.rpcs.own_address = Some(address);
    }

    /// Tells the engine which cluster the configuration store names. It takes its first view from no other.
    pub fn expect_cluster(&mut self, cluster: u64) {
        self.rpcs.first_contact.expect(cluster);
        self.parting.successor =
            Some(cluster).filter(|&it| self.is_bound && self.rpcs.first_contact.is_foreign(it));
    }

    /// Lets an engine that has neither read nor written take its view from another cluster than it has so far.
    pub fn forget_cluster(&mut self) {
        (self.view, self.shared.seen, self.parting.since) = (None, Default::default(), None);
        self.shared.obstacle = None;
        self.rpcs.first_contact = Default::default();
        self.writer.hidden_pauses = Default::default();
        self.rpcs.take_learnt();
        self.rpcs.restart();
    }

    /// Has it stay in the history of its view, whose tables the caller is about to name. In another history the same
    /// ids may be others'. So all operations then end, and all later ones fail as [`Failure::WentBack`].
    pub fn keep_to_history(&mut self) {
        self.is_bound = true;
    }

    /// P15: once the cluster has gone on in another history, whether that may lack anything that this client has seen.
    #[inline]
    pub fn went_back(&self) -> Option<bool> {
        self.parting.has_lost(self.shared.seen)
    }

    /// Whether it has asked for the view in vain for a while. The nodes that did answer may have been left behind.
    pub fn needs_introduction(&self) -> bool {
        self.rpcs.is_lost()
    }

    /// All the nodes, if it has long been waiting because some of them miss others, which this client may well reach.
    pub fn nodes_that_miss_each_other(&self) -> Option<&[SocketAddr]> {
        let lacks_machines = !self.writer.is_idle() && self.view.as_ref().is_some_and(|it| !it.takes_updates);
        self.rpcs.long_asked(self.shared.now).filter(|_| self.shared.obstacle.is_some() || lacks_machines)
    }

    /// Whether it is beside a live node of a large cluster. That reaches the same members, and is a bridge already if it takes calls.
    pub fn has_own_node(&self) -> bool {
        self.rpcs.has_own_node(self.shared.now)
    }

    /// The cluster, as last described.
    pub fn description(&self) -> Option<&ClientMetadata> {
        self.view.as_ref().map(|view| &view.metadata)
    }

    /// Reads records from one committed state: `at`, or else the latest.
    /// Their places must be in range.
    pub fn read(&mut self, token: Token, deadline: Time, places: &[Place], at: Option<Snapshot>) {
        self.read_with(token, deadline, places, ReadOptions { at, selection: None });
    }

    /// The same, with all the options.
    pub fn read_with(&mut self, token: Token, deadline: Time, places: &[Place], options: ReadOptions) {
        self.shared.stage_times.note_reads(1);
        if options.at.zip(self.view.as_ref()).is_some_and(|(at, view)| !view.had_tables_at(at, places)) {
            return self.shared.done.push_back(Done::Read(token, Err(Failure::SnapshotTooOld)));
        }
        match self.refusal(places.iter().copied()) {
            Some(failure) => self.shared.done.push_back(Done::Read(token, Err(failure))),
            None => {
                let deadline = deadline.saturating_sub(self.excused);
                self.reader.submit(deadline, options, |_| token, &[places.len() as u32], places);
            }
        }
    }

    /// Reads many sets, each from the latest state. They have these `lengths`, and lie one behind the other in `places`.
    #[inline]
    pub fn read_each(
        &mut self,
        token_of: impl Fn(usize) -> Token,
        deadline: Time,
        lengths: &[u32],
        mut places: &[Place],
    ) {
        if self.refusal(places.iter().copied()).is_none() {
            self.shared.stage_times.note_reads(lengths.len());
            let deadline = deadline.saturating_sub(self.excused);
            return self.reader.submit(deadline, ReadOptions::default(), token_of, lengths, places);
        }
        for (row, &length) in lengths.iter().enumerate() {
            let own = places.split_off(..length as usize).expect("every set has its places");
            self.read(token_of(row), deadline, own, None);
        }
    }

    /// Carries out an update as one step. Its places must be in range.
    /// `time` runs from when the caller handed it over to its deadline.
    pub fn update(&mut self, token: Token, time: Range<Time>, steps: &[Step]) {
        self.update_guarded(token, time, steps, None);
    }

    /// The same, but it fails if the table of `guard` is dropped first (R14). Nothing is sent for that, since a drop evicts every writer.
    pub fn update_guarded(&mut self, token: Token, time: Range<Time>, steps: &[Step], guard: Option<Place>) {
        self.update_fetching(token, time, steps, guard, &[]);
    }

    /// The same, with a receipt for each step that fetches.
    pub fn update_fetching(
        &mut self,
        token: Token,
        time: Range<Time>,
        steps: &[Step],
        guard: Option<Place>,
        receipts: &[Receipt],
    ) {
        self.run_errand(Errand::Update, token, time, steps, guard, receipts);
    }

    /// The same, for any errand. The outcome of one that is no update means nothing, and is never unknown.
    pub fn run_errand(
        &mut self,
        errand: Errand,
        token: Token,
        time: Range<Time>,
        steps: &[Step],
        guard: Option<Place>,
        receipts: &[Receipt],
    ) {
        let mut forms = self.forms.take().unwrap_or_default();
        forms.with(steps, |update| self.submit(errand, token, time, Filled { receipts, ..update }, guard));
        self.forms = Some(forms);
    }

    #[inline]
    fn submit(
        &mut self,
        errand: Errand,
        token: Token,
        time: Range<Time>,
        update: Filled,
        guard: Option<Place>,
    ) {
        self.shared.stage_times.note_updates(1);
        let may_be_entrusted = errand == Errand::Update && entrusted::Entrusted::has_time(&time);
        let time = time.start..time.end.saturating_sub(self.excused);
        self.admit((errand, may_be_entrusted), &[token], time, update.as_rows(), guard);
    }

    /// Carries out many updates of one form, each as a step of its own. They have one of the `tokens` each.
    #[inline]
    pub fn update_each(&mut self, tokens: &[Token], time: Range<Time>, rows: Rows, guard: Option<Place>) {
        assert_eq!(tokens.len(), rows.count, "each update has a token");
        if rows.count > 0 {
            self.shared.stage_times.note_updates(rows.count);
            let may_be_entrusted = entrusted::Entrusted::has_time(&time);
            let time = time.start..time.end.saturating_sub(self.excused);
            self.admit((Errand::Update, may_be_entrusted), tokens, time, rows, guard);
        }
    }

    /// Gives the worker's own writer what the steward will not carry out.
    fn take_back(&mut self) {
        for parcel in std::mem::take(&mut self.entrusted.handed_back) {
            if self.hidden_pause_found_at.is_some_and(|found| parcel.time.start < found) {
                self.shared
                    .done
                    .extend(parcel.tokens.iter().map(|&it| Done::Update(it, Err(Failure::Paused))));
            } else {
                self.admit(
                    (Errand::Update, false),
                    &parcel.tokens,
                    parcel.time.clone(),
                    parcel.rows(),
                    parcel.guard,
                );
            }
        }
    }

    /// Gives at least one update to the steward or to the writer, or ends it at once.
    #[inline]
    fn admit(
        &mut self,
        kind @ (errand, may_be_entrusted): (Errand, bool),
        tokens: &[Token],
        time: Range<Time>,
        rows: Rows,
        guard: Option<Place>,
    ) {
        // But for lost records, the first row stands for all.
        let has_losses = self.view.as_ref().is_some_and(|view| view.has_losses);
        let telling = if has_losses { rows.places } else { &rows.places[..rows.form.records()] };
        let has_lapsed = time.start < self.lapsed_before;
        match (
            self.refusal(guard.iter().chain(telling).copied()).or(has_lapsed.then_some(Failure::Paused)),
            tokens,
        ) {
            (None, _) if may_be_entrusted && self.entrusted.takes(tokens, &time, rows, guard) => {}
            (None, _) => self.writer.submit(errand, tokens, time, rows, guard),
            (Some(failure), &[token]) => self.shared.done.push_back(Done::Update(token, Err(failure))),
            (Some(_), _) => self.admit_singly(kind, tokens, time, rows, guard),
        }
    }

    #[cold]
    fn admit_singly(
        &mut self,
        kind: (Errand, bool),
        tokens: &[Token],
        time: Range<Time>,
        rows: Rows,
        guard: Option<Place>,
    ) {
        for (row, &token) in tokens.iter().enumerate() {
            self.admit(kind, &[token], time.clone(), rows.slice(row..row + 1), guard);
        }
    }

    /// Says that an update is likely to follow the reads so far, and to test or change plain fields in these `lines` of a record,
    /// which must be in range. Its lock is then asked for as those reads leave. No outcome depends on it.
    #[inline]
    pub fn reserve(&mut self, place: Place, lines: Lines) {
        let reads = self.shared.stage_times.reads() as u64;
        if lines != Lines::default()
            && Lines::all(place).has_all(lines)
            && !self.entrusted.reserves(self.shared.now, reads, place, lines)
        {
            self.writer.reservations.add(reads, place, lines);
        }
    }

    /// Notes that the client ran at this moment, though the engine was not driven. A pause is a gap between such moments.
    #[inline]
    pub fn attend(&mut self, moment: Time) {
        if !self.resends_after_pause {
            self.pauses.attend(moment);
        }
    }

    /// When it last learnt of a pause that its clock did not show. Nothing that was handed over before may be submitted.
    pub fn hidden_pause_found_at(&self) -> Option<Time> {
        self.hidden_pause_found_at
    }

    /// Moves the deadline of every operation that is under way.
    pub fn postpone_deadlines(&mut self, by: Time) {
        self.excused += by;
    }

    /// By how much deadlines have been postponed in all.
    pub fn excused(&self) -> Time {
        self.excused
    }

    /// Every operation is held against the one view that there is when it is taken. A view in which a table has
    /// gone or records are lost has every waiting operation looked at again.
    #[inline]
    fn refusal(&self, places: impl Iterator<Item = Place>) -> Option<Failure> {
        self.denial().or_else(|| self.view.as_ref()?.unusable(places))
    }

    #[inline]
    fn denial(&self) -> Option<Failure> {
        self.went_back().map(|lost| Failure::WentBack { lost })
    }

    /// Asks one node until it takes the RPC, or with no address the sequencer, until it answers.
    pub fn ask(&mut self, token: Token, deadline: Time, node: Option<SocketAddr>, request: &Request) {
        match self.denial() {
            Some(failure) => self.shared.done.push_back(Done::Asked(token, Err(failure))),
            None => self.rpcs.submit(token, deadline.saturating_sub(self.excused), node, request),
        }
    }

    /// The next operation that is over.
    #[inline]
    pub fn next_done(&mut self) -> Option<Done> {
        self.shared.done.pop_front()
    }

    /// Whether [`next_done`](Self::next_done) has something.
    pub fn has_done(&self) -> bool {
        !self.shared.done.is_empty()
    }

    /// What the engine has seen so far.
    pub fn counters(&self) -> Counters {
        self.shared.counters
    }

    /// Where its operations have spent their time so far.
    pub fn stage_times(&self) -> StageTimes {
        self.shared.stage_times
    }

    /// The steps of commits that have begun since the last call, and whose requests are in the outbox.
    pub fn steps_begun(&mut self) -> impl Iterator<Item = CommitStep> {
        self.writer.steps_begun()
    }

    /// Takes the fabric's response to a request or RPC. [`drive`](Self::drive) must follow.
    pub fn on_response(&mut self, tag: Tag, result: Result<&[u64], Fault>) {
        let label = tags::label(tag);
        if label.purpose == purpose::COMPLAINT {
            return;
        }
        if label.purpose == purpose::PARTING {
            return self.parting.on_response(&mut self.shared, label, result);
        }
        let result = self.rpcs.note_result(&mut self.shared, label, result);
        if label.purpose == purpose::HIDDEN_PAUSE {
            self.writer.hidden_pauses.on_response(self.shared.now, label, result);
            self.rpcs.first_contact.has_read_a_clock |= self.writer.hidden_pauses.has_baseline();
            return;
        }
        if label.purpose == purpose::NAMES {
            return self.names.on_response(&mut self.shared, label, result);
        }
        if let (purpose::DESCRIBE | purpose::ASK | purpose::JOIN, Ok(words)) = (label.purpose, &result)
            && self.must_fetch_names(words)
            // Whoever is asked for the view must not seem silent. It is asked again.
            && label.purpose != purpose::DESCRIBE
        {
            return self.names.hold_back(tag, words);
        }
        // Nothing waits for a member that trails, so its failing to describe the cluster explains no timeout.
        let is_aside = label.purpose == purpose::DESCRIBE
            && self.view.as_ref().is_some_and(|view| self.rpcs.went_to_trailing_member(label, view.map()));
        let trouble_before = is_aside.then(|| self.shared.trouble.clone());
        if let Err(fault) = &result {
            self.shared.trouble = fault.to_string();
            // A node that does not answer when asked for the view is no reason to ask again.
            self.shared.is_view_stale |= label.purpose != purpose::DESCRIBE;
        }
        match label.purpose {
            purpose::DESCRIBE | purpose::ASK => self.rpcs.on_response(&mut self.shared, label, result),
            purpose::ROUND | purpose::PIN | purpose::CLOCK | purpose::VIGIL | purpose::OUTAGE => {
                self.reader.on_response(&mut self.shared, label, result)
            }
            purpose::RECALL => self.entrusted.on_response(&mut self.shared, label, result),
            purpose::JOIN => {
                if let Some(metadata) = self.writer.on_join_response(&mut self.shared, label, result) {
                    self.rpcs.learn(metadata);
                }
            }
            _ => self.writer.on_response(&mut self.shared, label, result),
        }
        if let Some(trouble) = trouble_before {
            self.shared.trouble = trouble;
        }
    }

    /// Whether a response has a description that is of no use yet.
    fn must_fetch_names(&mut self, words: &[u64]) -> bool {
        let mut response = message::decode::<Response>(words).ok();
        let description = response.as_mut().and_then(Response::description_mut);
        description.is_some_and(|it| {
            !self.rpcs.first_contact.is_foreign(it.map.cluster) && self.names.must_fetch(&mut self.shared, it)
        })
    }

    /// Does all that can be done at `now`, and returns when to be driven again at the latest.
    /// The clock must have been read after the last [`on_response`](Self::on_response): see [`crate::timing`].
    pub fn drive(&mut self, now: Time, outbox: &mut Outbox) -> Time {
        assert!(now >= self.shared.now, "the clock has gone back");
        self.attend_throughout(self.rpcs.crowd.as_ref().map_or(Time::ZERO, |it| it.rests_until().min(now)));
        self.attend(now);
        self.shared.stage_times.pass(now - self.shared.now, &self.census);
        self.shared.now = now;
        self.shared.wake = Time::MAX;
        self.names.drive(&mut self.shared, outbox);
        for (tag, result) in self.names.release() {
            self.on_response(tag, result.as_deref().map_err(Fault::clone));
        }
        if let Some(metadata) = self.rpcs.take_learnt() {
            self.adopt(metadata, outbox);
        }
        if let Some(failure) = self.denial() {
            self.rpcs.end_questions(&mut self.shared, &failure);
            self.shared.trouble = WENT_BACK.into();
            self.expire(Time::MAX);
            return Time::MAX;
        }
        match self.writer.hidden_pauses.find(now).filter(|_| !self.resends_after_pause) {
            Some(commit::Finding::Halt) => self.writer.end_session(),
            Some(commit::Finding::Report) => {
                self.hidden_pause_found_at = Some(now);
                self.writer.lapse(&mut self.shared, Time::MAX);
            }
            Some(commit::Finding::Brief(since)) => {
                self.pauses.note_hidden(since, now);
                self.next_expiry = now;
            }
            None => {}
        }
        self.entrusted.send(&mut self.shared, self.view.as_ref(), &self.writer, &self.pauses);
        self.view.iter().for_each(|view| self.entrusted.watch(&mut self.shared, view, outbox));
        self.take_back();
        self.writer.keeps_session = self.offers_session || self.entrusted.expects_some_back();
        if now >= self.next_expiry {
            self.next_expiry = now + EXPIRY_INTERVAL;
            if let Some(obstacle) = &self.shared.obstacle {
                self.shared.trouble.clone_from(obstacle);
            } else if let Some(obstacle) = self.writer.obstacle() {
                self.shared.trouble = obstacle;
            }
            self.expire(now.saturating_sub(self.excused));
            // Every gap outlasts the interval, so this comes before anything is sent after one.
            let lapsed_before = self.pauses.lapsed_before(now);
            if self.lapsed_before < lapsed_before {
                self.lapsed_before = lapsed_before;
                self.writer.lapse(&mut self.shared, lapsed_before);
            }
            self.writer.end_hopeless(&mut self.shared, &self.pauses);
        }
        let shared = &mut self.shared;
        if let Some(view) = &self.view {
            self.reader.drive(shared, view, outbox, self.writer.updates() + self.entrusted.updates());
        }
        self.census = Census::default();
        self.reader.count_stages(&mut self.census);
        let reads_waiting = self.census[Stage::ReadQueue as usize] as u64;
        self.writer.reservations.reads_begun =
            (shared.stage_times.reads() as u64).saturating_sub(reads_waiting);
        self.entrusted.send_reservations(self.writer.reservations.reads_begun);
        if let Some(view) = &self.view {
            self.writer.drive(shared, view, outbox, &self.pauses, &mut self.reader.lateness);
        }
        self.rpcs.drive(shared, self.view.as_ref(), outbox);
        let has_work = !(self.rpcs.is_idle()
            && self.reader.is_idle()
            && self.writer.is_idle()
            && self.entrusted.is_empty());
        if has_work {
            shared.is_due(self.next_expiry);
            self.view.iter().for_each(|view| self.parting.ask(shared, view, self.rpcs.addresses(), outbox));
        }
        self.writer.reservations.drop_due(now);
        self.writer.count_stages(&mut self.census);
        let is_waiting = has_work && shared.done.is_empty();
        self.rpcs.crowd.as_mut().map_or(shared.wake, |crowd| crowd.put_off(shared.wake, is_waiting, now))
    }

    /// While very many clients of its machine wait: for how long nothing but a response should wake it. Otherwise zero.
    pub fn rest(&self) -> Time {
        self.rpcs.crowd.as_ref().map_or(Time::ZERO, crowd::Crowd::rest)
    }

    /// Ends every operation as though its deadline had passed.
    pub fn interrupt(&mut self) {
        let trouble = std::mem::replace(&mut self.shared.trouble, "interrupted".into());
        self.expire(Time::MAX);
        self.shared.trouble = trouble;
    }

    /// Has the updates that ended as unknown settled before any that is submitted from now on. Otherwise one that
    /// waits in the combiner may be overtaken.
    pub fn settle_unknown_updates(&mut self) {
        self.writer.end_session();
        if self.entrusted.has_overdue() {
            self.entrusted.stop_waiting();
        }
    }

    /// How many updates wait for a closed shard.
    pub fn parked_updates(&self) -> usize {
        self.writer.parked_updates()
    }

    /// Whether it has updates that wait for a session.
    pub fn is_settling(&self) -> bool {
        self.writer.needs_session() || self.entrusted.has_overdue()
    }

    fn expire(&mut self, passed: Time) {
        self.shared.passed = passed;
        self.rpcs.expire(&mut self.shared);
        self.reader.expire(&mut self.shared);
        self.entrusted.expire(&mut self.shared, |_, deadline| deadline <= passed);
        self.take_back();
        self.writer.expire(&mut self.shared);
    }

    fn adopt(&mut self, metadata: ClientMetadata, outbox: &mut Outbox) {
        let old = self.view.as_ref().map(|view| &view.metadata);
        if old.is_some_and(|old| old.map.cluster != metadata.map.cluster) {
            self.shared.obstacle = Some(BOOTSTRAPPED_ANEW.into());
            return;
        }
        if old.is_some_and(|old| old.version >= metadata.version) {
            return;
        }
        let is_other_history = old.is_some_and(|old| old.map.history != metadata.map.history);
        if is_other_history && self.is_bound {
            return self.parting.note_other_history();
        }
        self.shared.see(metadata.last_table_change);
        self.parting.note_view(&metadata);
        self.rpcs.first_contact.expect(metadata.map.cluster);
        self.rpcs.first_contact.is_over = true;
        self.rpcs.crowd.iter_mut().for_each(|crowd| crowd.leave(old, self.shared.now));
        if is_other_history || old.is_some_and(|old| old.map.epoch < metadata.map.epoch) {
            (self.shared.calls_directly, self.shared.stuck_until) = (false, Time::ZERO);
            self.rpcs.restart();
            self.reader.restart();
            self.writer.restart(metadata.map.epoch);
        }
        let dropped =
            old.is_some_and(|old| old.tables.iter().any(|entry| metadata.table(entry.shape.table).is_none()));
        self.rpcs.follow(old.map(|old| &*old.map), &metadata.map);
        let peers = metadata.map.members.iter().map(|member| outbox.peer(member.address)).collect();
        let ClientMetadata { map, tables, .. } = &metadata;
        let has_losses = tables.iter().any(|entry| metadata.losses().affect(entry.shape));
        let local_member =
            map.active().find(|member| Some(&map.members[member.index()].machine) == self.machine.as_ref());
        let local_node = local_member.map(|member| outbox.direct_peer(map.members[member.index()].address));
        let (takes_updates, has_closed_shards) = (map.takes_updates(), map.has_closed_shards());
        let (laggards_max, lagging_max, is_large) = (map.laggards_max(), map.lagging_max(), map.is_large());
        self.rpcs.own_address = local_member.filter(|_| is_large).map(|it| map.members[it.index()].address);
        let view = self.view.insert(View {
            is_large,
            laggards_max,
            lagging_max,
            metadata,
            peers,
            local_node,
            local_member,
            takes_updates,
            has_closed_shards,
            has_losses,
        });
        if dropped || has_losses {
            self.reader.fail_unusable(&mut self.shared, view);
        }
    }
}
