//! The sequencer makes cuts out of the writers' ready lines, one at a time and with no timer.
//!
//! This file sends cuts and closes them. `draft` decides what goes in one. A cut travels as a call, which
//! a member answers when it has applied it: two messages, where a WRITE each way would take four.

mod draft;
mod evictions;
mod tables;

use super::applier::Applier;
use super::combiner::Combiner;
use crate::Time;
use crate::model::activity::Testimony;
use crate::model::ids::{CutNumber, Incarnation, MemberIndex, Seat};
use crate::model::ledger::{Cut, Event, Keep, Ledger};
use crate::model::limits::COMBINER_SEAT;
use crate::node::context::{CallId, Role, Shared, purpose};
use crate::timing::{CUT_TIME_MAX, RETRY_INTERVAL};
use crate::wire::inbox::Stay;
use crate::wire::layout::{self, VERDICTS, VERDICTS_BYTES, board};
use crate::wire::message::{self, Answer, Description, Order, Question};
use crate::wire::snapshot::Snapshot;
use crate::wire::tags::{self, Label};
use evictions::Evictions;
use farline_verbs::rules::Rule;
use farline_verbs::{Memory, Outbox, Region};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

/// The most orders that wait for a cut. After a change of map every writer joins at once, and there is room for
/// as many others.
const ORDERS_MAX: usize = 2 * crate::model::limits::SEATS;

/// What to tell a caller when the cut closes.
#[derive(Debug)]
enum Owed {
    Description,
    Snapshot(Keep),
    Seat { stay: Stay, previous: Option<Incarnation> },
}

#[derive(Debug)]
struct OpenCut {
    cut: Cut,
    serial: u32,
    made: Time,
    message: Vec<u64>,
    owed: Vec<(CallId, Owed)>,
    /// The members to which it has yet to be sent, and when.
    unsent: Vec<(MemberIndex, Time)>,
    /// How many of the other members have yet to say that they have applied it.
    unapplied: usize,
}

/// What the sequencer has seen of one writer.
#[derive(Debug)]
struct Watched {
    incarnation: Incarnation,
    /// The incarnation before, until the writer shows that it has been told what became of that.
    previous: Option<Incarnation>,
    pulse: u64,
    /// When the pulse last changed, by `Sequencer::running`.
    heard: Duration,
    verdicts_issued: u64,
    testimony: Testimony,
}

#[derive(Debug)]
pub struct Sequencer {
    /// With the open cut in it.
    ledger: Ledger,
    board: Arc<Region>,
    inboxes: Arc<Region>,
    verdicts: Arc<Region>,
    combiner: Combiner,
    open: Option<OpenCut>,
    /// The last cut that counts as applied on this node.
    pub applied_here: CutNumber,
    orders: VecDeque<(CallId, Order)>,
    writers: BTreeMap<Seat, Watched>,
    evictions: Evictions,
    /// When a writer last came back for a new seat, and so began its updates again.
    pub last_rejoin: Option<Time>,
    /// R8: the writers whose locks stand. One leaves only when the cut that evicts it has closed.
    standing: BTreeSet<Incarnation>,
    /// A clock that runs only while cuts advance.
    running: Duration,
    last_closed_at: Time,
    paused: bool,
    /// Whether the last cut dropped a table.
    has_just_dropped: bool,
    first_of_epoch: Incarnation,
}

impl Sequencer {
    pub fn new(
        shared: &Shared,
        role: &Role,
        applier: &Applier,
        memory: &Memory,
    ) -> std::io::Result<Sequencer> {
        let verdicts = Arc::new(Region::sparse(VERDICTS_BYTES)?);
        memory.register(VERDICTS, Arc::clone(&verdicts));
        applier.board.store(board::CLOSED, applier.ledger.cut.0);
        Ok(Sequencer {
            ledger: applier.ledger.clone(),
            board: Arc::clone(&applier.board),
            inboxes: Arc::clone(&applier.inboxes),
            verdicts,
            combiner: Combiner::new(role.map.epoch),
            open: None,
            applied_here: applier.ledger.cut,
            orders: VecDeque::new(),
            writers: BTreeMap::new(),
            evictions: Evictions::default(),
            last_rejoin: None,
            standing: BTreeSet::new(),
            running: Duration::ZERO,
            last_closed_at: shared.now,
            paused: false,
            has_just_dropped: false,
            first_of_epoch: applier.ledger.next_incarnation,
        })
    }

    /// `None` means that the answer comes later.
    pub fn order(&mut self, call: CallId, order: Order) -> Option<Answer> {
        if self.orders.len() >= ORDERS_MAX {
            return Some(Answer::Busy(format!("the sequencer has {ORDERS_MAX} orders waiting already")));
        }
        self.orders.push_back((call, order));
        None
    }

    pub fn drop_abandoned(&mut self, shared: &mut Shared, is_abandoned: impl Fn(CallId) -> bool) {
        self.orders.retain(|&(call, _)| {
            let is_dropped = is_abandoned(call);
            if is_dropped {
                shared.answer(call, &Answer::NotNow("the caller has gone".into()));
            }
            !is_dropped
        });
    }

    pub fn writer_count(&self) -> u64 {
        self.writers.len() as u64
    }

    /// Stops or resumes the making of cuts, and returns whether none is open.
    pub fn set_paused(&mut self, paused: bool) -> bool {
        self.paused = paused;
        self.open.is_none()
    }

    /// Ends with the epoch, and returns the last cut that closed.
    pub fn resign(mut self, shared: &mut Shared) -> CutNumber {
        self.evictions.log();
        let waiting = self.open.into_iter().flat_map(|open| open.owed).map(|(call, _)| call);
        for call in waiting.chain(self.orders.into_iter().map(|(call, _)| call)) {
            shared.answer(call, &Answer::NotNow("the map is changing".into()));
        }
        CutNumber(self.board.load(board::CLOSED))
    }

    pub fn answer(&mut self, shared: &Shared, label: Label, words: Option<&[u64]>) {
        if label.purpose != purpose::CUT {
            self.combiner.answer(shared, label, words);
        } else if let Some(open) = self.open.as_mut().filter(|open| open.serial == label.serial) {
            match words.map(message::decode) {
                Some(Ok(Answer::Done)) => open.unapplied -= 1,
                _ => open.unsent.push((MemberIndex(label.part as u16), shared.now + RETRY_INTERVAL)),
            }
        }
    }

    pub fn drive(&mut self, shared: &mut Shared, role: &Role, applier: &mut Applier, outbox: &mut Outbox) {
        // R5: a cut closes only when every node has applied it.
        let may_close = |open: &mut OpenCut| {
            self.applied_here == open.cut.number
                && if Rule::R5.holds() { open.unapplied == 0 } else { open.unsent.is_empty() }
        };
        if let Some(open) = self.open.take_if(may_close) {
            self.close(shared, role, open);
        }
        if self.open.is_none() && !self.paused {
            self.open = self.draft(shared, role);
            if let Some(open) = &self.open {
                // This node has the most to do, so it should not also wait for its own agent.
                applier.take_cut(role, open.cut.clone());
                shared.wake = shared.now;
            }
        }
        if let Some(OpenCut { serial, message, unsent, .. }) = &mut self.open {
            for (member, _) in unsent.extract_if(.., |&mut (_, moment)| shared.is_due(moment)) {
                outbox.priority_call(
                    role.peer(member),
                    tags::tag(purpose::CUT, *serial, member.index()),
                    message,
                );
            }
        }
        self.evictions.log_if_due(shared.now);
        self.combiner.drive(shared, role, outbox, &self.ledger, &self.standing, self.running);
        if self.open.is_none() && !self.paused && self.combiner.has_ready_batch() {
            shared.wake = shared.now;
        }
    }

    fn close(&mut self, shared: &mut Shared, role: &Role, OpenCut { cut, owed, made, .. }: OpenCut) {
        shared.totals.cuts.note(shared.now - made);
        self.running += (shared.now - self.last_closed_at).min(CUT_TIME_MAX);
        self.last_closed_at = shared.now;
        // Before any receipt, so that a read that follows an acknowledgement sees the update.
        self.board.store(board::CLOSED, cut.number.0);
        self.issue_receipts(&cut);
        self.combiner.cut_closed(self.ledger.seats[&COMBINER_SEAT].1.last_batch);
        if cut.events.iter().any(|event| matches!(event, Event::Join(..) | Event::Evict(_))) {
            self.standing = self.writers.values().map(|watched| watched.incarnation).collect();
        }
        for (call, owed) in owed {
            let description = || Description::new(&role.map, &self.ledger);
            let answer = match owed {
                Owed::Description => Answer::Described(description()),
                Owed::Snapshot(keep) => Answer::Kept(Snapshot::new(&role.map, cut.number, Some(keep))),
                Owed::Seat { stay: Stay { seat, incarnation }, previous } => {
                    let account = previous.and_then(|previous| self.ledger.departed.account(previous));
                    Answer::Joined {
                        description: description(),
                        seat,
                        incarnation,
                        first_of_epoch: self.first_of_epoch,
                        account,
                    }
                }
            };
            shared.answer(call, &answer);
        }
    }

    fn issue_receipts(&mut self, cut: &Cut) {
        let mut seats: Vec<Seat> = cut.advances.iter().map(|advance| advance.seat).collect();
        for event in &cut.events {
            match *event {
                Event::Join(seat, _) => seats.push(seat),
                Event::Decided(seat, writer, ref verdicts) => {
                    let Some(watched) =
                        self.writers.get_mut(&seat).filter(|watched| watched.incarnation == writer)
                    else {
                        continue;
                    };
                    for verdict in verdicts {
                        self.verdicts
                            .store(layout::verdict_offset(seat, watched.verdicts_issued), verdict.to_word());
                        watched.verdicts_issued += 1;
                    }
                    seats.push(seat);
                }
                _ => {}
            }
        }
        // The seat's last holder can no longer read these: its key is revoked everywhere by now.
        for (seat, watched) in seats.into_iter().filter_map(|seat| Some((seat, self.writers.get(&seat)?))) {
            self.board.write_words(
                board::receipt(seat),
                &board::receipt_words(self.ledger.seats[&seat].1.last_batch, watched.verdicts_issued),
            );
        }
    }

    fn open(&mut self, shared: &mut Shared, role: &Role, cut: Cut, owed: Vec<(CallId, Owed)>) -> OpenCut {
        self.ledger.cut = cut.number;
        let (epoch, cluster) = (role.map.epoch, role.map.cluster);
        let message = message::encode(&Question::Apply { cut: cut.clone(), epoch, cluster });
        let others = role.map.indexes().filter(|&member| member != role.me);
        let unsent: Vec<_> = others.map(|member| (member, shared.now)).collect();
        OpenCut {
            serial: shared.serials.take(purpose::CUT),
            made: shared.now,
            message,
            cut,
            owed,
            unapplied: unsent.len(),
            unsent,
        }
    }
}
