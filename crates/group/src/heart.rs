//! A member's own thread, with its own client. It takes a seat, beats, watches, and sees each change of generation through,
//! however long the program computes meanwhile. The program learns of all that as [`News`].

use std::ops::Range;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use farline::{Client, Error, Options, Result};

use crate::change;
use crate::generation::{Generation, Layout};
use crate::patience::Patience;
use crate::plan::Policy;
use crate::roster::{Cause, Head, Loss, Phase, Seat};
use crate::tables::Tables;
use crate::watch::{self, Watch};

/// Whatever fails is tried again, and a thread that waits does not beat.
const TIMEOUT: Duration = Duration::from_secs(6);
const CONNECTING_PAUSE: Duration = Duration::from_millis(500);
/// For how long whoever has claimed a change is left to it.
const CLAIM_PATIENCE: Duration = Duration::from_secs(3);
/// How long a member may take to give up its seat. Otherwise it is found silent.
const LEAVING_TIME: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default)]
pub enum News {
    /// It has no seat yet, or the group is changing.
    #[default]
    Waiting,
    Running(Arc<Generation>, usize),
    /// In this generation.
    Closed(u32),
    /// It may not join, for this reason.
    Refused(String),
    /// The group has ended, or has gone on without it for good.
    Failed(String),
    /// The cluster has gone on without its history.
    WentBack,
}

#[derive(Default)]
struct State {
    news: News,
    last_loss: Option<Loss>,
    /// The program has no more use for this generation, or any before it.
    abandoned: u32,
    is_roused: bool,
    leaving_since: Option<Instant>,
    /// The time in which all the thread's steps have failed, and the last reason.
    trouble: Option<(Range<Instant>, String)>,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    changed: Condvar,
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn tell(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.lock());
        self.changed.notify_all();
    }

    /// Notes how a step that `began` then has ended.
    fn note(&self, began: Instant, error: Option<&Error>) {
        let trouble = &mut self.lock().trouble;
        let since = trouble.take().map_or(began, |(time, _)| time.start);
        *trouble = error.and_then(|error| match error {
            Error::TimedOut(reason) | Error::Unknown { reason, .. } | Error::Connect { reason, .. } => {
                Some((since..Instant::now(), reason.clone()))
            }
            _ => None,
        });
    }

    fn wait(&self, time: Duration, is_over: impl Fn(&State) -> bool) -> MutexGuard<'_, State> {
        let waited = self.changed.wait_timeout_while(self.lock(), time, |state| !is_over(state));
        waited.unwrap_or_else(PoisonError::into_inner).0
    }
}

/// The program's side. Dropping it leaves the group.
pub struct Heart {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
    process: u32,
}

impl Heart {
    pub fn start(cluster: String, tables: Tables, number: Option<u32>, lull: Duration) -> Result<Heart> {
        let shared = Arc::new(Shared::default());
        let seed = getrandom::u64().map_err(|error| std::io::Error::other(error.to_string()))?;
        let theirs = Arc::clone(&shared);
        let thread = std::thread::Builder::new().name("group".into()).spawn(move || {
            let live = std::panic::AssertUnwindSafe(|| match connect(&cluster, &theirs) {
                Ok(client) => Member::new(client, tables, number, lull, &theirs, seed).live(),
                Err(error) => News::Failed(error.to_string()),
            });
            let end = std::panic::catch_unwind(live);
            theirs.tell(|state| {
                state.news = end.unwrap_or(News::Failed("the group's thread has panicked".into()))
            });
        })?;
        Ok(Heart { shared, thread: Some(thread), process: std::process::id() })
    }

    pub fn is_inherited(&self) -> bool {
        self.process != std::process::id()
    }

    pub fn news(&self) -> News {
        self.shared.lock().news.clone()
    }

    pub fn last_loss(&self) -> Option<Loss> {
        self.shared.lock().last_loss
    }

    /// Fails if the thread has got nowhere for `timeout` of the time `since` then. A cluster may serve reads and take no change.
    pub fn check_progress(&self, since: Instant, timeout: Duration) -> Result<()> {
        match &self.shared.lock().trouble {
            Some((time, reason)) if time.end.saturating_duration_since(time.start.max(since)) > timeout => {
                Err(Error::TimedOut(reason.clone()))
            }
            _ => Ok(()),
        }
    }

    /// Has a generation ended, if it has not.
    pub fn abandon(&self, generation: u32) {
        self.shared.tell(|state| (state.abandoned, state.is_roused) = (generation, true));
    }

    /// Waits up to `time` for a generation that has not been abandoned, or for the end.
    pub fn await_news(&self, time: Duration) -> News {
        let is_fresh = |state: &State| match &state.news {
            News::Waiting => false,
            News::Running(generation, _) => generation.layout.generation > state.abandoned,
            _ => true,
        };
        let state = self.shared.wait(time, is_fresh);
        if is_fresh(&state) { state.news.clone() } else { News::Waiting }
    }
}

impl Drop for Heart {
    fn drop(&mut self) {
        // A forked child has no such thread, and the seat is its parent's.
        if self.is_inherited() {
            return std::mem::forget(self.thread.take());
        }
        self.shared.tell(|state| (state.leaving_since, state.is_roused) = (Some(Instant::now()), true));
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

/// The program has reached the cluster, so a failure here is an outage like any later one.
fn connect(cluster: &str, shared: &Arc<Shared>) -> Result<Client> {
    loop {
        let began = Instant::now();
        match try_to_connect(cluster, shared) {
            Err(error @ Error::Connect { .. }) if shared.lock().leaving_since.is_none() => {
                shared.note(began, Some(&error));
                drop(shared.wait(CONNECTING_PAUSE, |state| state.leaving_since.is_some()));
            }
            other => return other,
        }
    }
}

fn try_to_connect(cluster: &str, shared: &Arc<Shared>) -> Result<Client> {
    let shared = Arc::clone(shared);
    let is_over = move || shared.lock().leaving_since.is_some_and(|since| since.elapsed() >= LEAVING_TIME);
    let options = Options {
        resend_after_pause: true,
        timeout_skips_stops: true,
        is_interrupted: Some(Box::new(is_over)),
        ..Options::default()
    };
    let mut client = Client::connect_with(cluster, options)?;
    client.set_timeout(TIMEOUT);
    Ok(client)
}

/// What comes after one step of the thread.
enum Next {
    AtOnce,
    /// Others are at work, which takes a moment.
    Soon,
    AfterABeat,
    End(News),
}

/// The thread's side.
struct Member<'a> {
    client: Client,
    tables: Tables,
    shared: &'a Shared,
    random: fastrand::Rng,
    /// The number that the program has asked for.
    number: Option<u32>,
    /// The seat that it has last tried to take.
    seat: Option<Seat>,
    /// The latest generation that it has been a member of, and its rank there.
    place: Option<(Arc<Generation>, usize)>,
    watch: Watch,
    /// The generation and claims that it last saw in a change, and since when.
    claim_seen: Option<((u32, u32), Instant)>,
    /// How long it has waited for the first generation, less its own stops.
    waited: Duration,
    /// When it last beat in its seat meanwhile.
    beaten: Option<Instant>,
    /// How many seats it has last seen taken meanwhile, and how long it had waited by then.
    last_arrival: (u32, Duration),
    /// After so long with no arrival, the group begins with those who have come.
    lull: Duration,
}

impl<'a> Member<'a> {
    fn new(
        client: Client,
        tables: Tables,
        number: Option<u32>,
        lull: Duration,
        shared: &'a Shared,
        seed: u64,
    ) -> Self {
        let (random, watch, waited) = (fastrand::Rng::with_seed(seed), Watch::default(), Duration::ZERO);
        Member {
            client,
            tables,
            shared,
            random,
            number,
            seat: None,
            place: None,
            watch,
            claim_seen: None,
            waited,
            beaten: None,
            last_arrival: (0, waited),
            lull,
        }
    }

    fn live(mut self) -> News {
        let (beat, mut patience) = (self.tables.plan.beat(), None);
        let end = loop {
            if self.shared.lock().leaving_since.is_some() {
                break News::Failed("this member has left the group".into());
            }
            let began = Instant::now();
            let step = self.step();
            self.shared.note(began, step.as_ref().err());
            let pause = match step {
                Ok(Next::AtOnce) => continue,
                Ok(Next::End(news)) => break news,
                Ok(Next::AfterABeat) => {
                    patience = None;
                    beat
                }
                Err(Error::NoSuchTable(name))
                    if [self.tables.roster.table.name(), self.tables.board.name()].contains(&&*name) =>
                {
                    return News::Failed(format!("group {:?} has been removed", self.tables.name));
                }
                Err(Error::WentBack { .. }) => return News::WentBack,
                Err(
                    error @ (Error::TooLarge(_)
                    | Error::Invalid(_)
                    | Error::Connect { .. }
                    | Error::Lost { .. }),
                ) => {
                    break News::Failed(format!("group {:?} cannot go on: {error}", self.tables.name));
                }
                // A guard has gone, or the cluster does not answer. The program finds the latter by its own calls.
                Ok(Next::Soon) | Err(_) => {
                    let members =
                        self.place.as_ref().map_or(self.tables.plan.min_members as usize, |it| it.0.size());
                    patience.get_or_insert_with(|| Patience::among(members)).pause().min(beat)
                }
            };
            self.client.poll(Duration::ZERO);
            self.shared.wait(pause, |state| state.is_roused).is_roused = false;
            self.waited += began.elapsed().min(2 * beat);
        };
        // Otherwise the others find it silent.
        let _ = self.give_up_seat();
        end
    }

    fn step(&mut self) -> Result<Next> {
        let (head, taken) =
            self.tables.roster.read(&mut self.client, self.seat.iter().map(|seat| seat.number))?;
        let is_current = self.place.as_ref().is_some_and(|it| it.0.layout.generation == head.generation);
        self.shared.tell(|state| {
            state.last_loss = head.last_loss;
            if !is_current || head.phase == Phase::Changing {
                state.news = News::Waiting;
            }
        });
        if head.phase == Phase::Closed {
            return Ok(Next::End(News::Closed(head.generation)));
        }
        let Tables { name, plan, .. } = &self.tables;
        if head.generation == 0 && self.waited >= plan.start_timeout {
            let (seated, needed, timeout) = (head.seated, plan.min_members, plan.start_timeout);
            let reason =
                format!("only {seated} of the {needed} members of group {name:?} came within {timeout:?}");
            return Ok(Next::End(News::Failed(reason)));
        }
        let Some(&seat) = taken.first().filter(|&&seat| Some(seat) == self.seat) else {
            return self.take_seat(&head);
        };
        if head.generation == 0 && self.beaten.is_none_or(|last| last.elapsed() >= plan.beat()) {
            self.beaten = Some(Instant::now());
            self.tables.roster.beat(&mut self.client, seat.number, 1)?;
        }
        if head.phase == Phase::Changing {
            return self.help_change(&head);
        }
        if !is_current {
            return self.enter(&head, seat);
        }
        if self.shared.lock().abandoned >= head.generation {
            return self.change(&head);
        }
        let (generation, rank) = self.place.as_ref().expect("it is current");
        match self.watch.look(&mut self.client, plan, generation, *rank) {
            Ok(lost) if lost.is_empty() => Ok(Next::AfterABeat),
            Ok(lost) => {
                let ended = self.tables.roster.vacate(
                    &mut self.client,
                    head.generation,
                    &lost,
                    Some(Cause::Silent),
                )?;
                Ok(if ended { Next::AtOnce } else { Next::Soon })
            }
            // Usually a change is under way, and the claim is refused. Otherwise an operator has dropped the guard.
            Err(Error::NoSuchTable(_)) => self.change(&head),
            Err(error) => Err(error),
        }
    }

    fn enter(&mut self, head: &Head, seat: Seat) -> Result<Next> {
        let Some(generation) = Generation::find(&mut self.client, &self.tables)? else {
            return self.change(head);
        };
        if generation.layout.generation != head.generation {
            return Ok(Next::AtOnce);
        }
        let Some(rank) = generation.layout.rank_of(seat) else {
            return if self.tables.plan.policy == Policy::Replace {
                self.change(head)
            } else {
                Ok(self.refusal())
            };
        };
        let generation = Arc::new(generation);
        self.place = Some((Arc::clone(&generation), rank));
        self.shared.tell(|state| state.news = News::Running(generation, rank));
        Ok(Next::AtOnce)
    }

    fn refusal(&self) -> Next {
        let name = &self.tables.name;
        Next::End(match self.place {
            Some(_) => {
                News::Failed(format!("this member was silent for so long that group {name:?} left it out"))
            }
            None => News::Refused(format!("group {name:?} has begun, and takes no further member")),
        })
    }

    fn take_seat(&mut self, head: &Head) -> Result<Next> {
        let Tables { name, plan, roster, .. } = &self.tables;
        if let Some(number) = self.number
            && let Some(&holder) = roster.read(&mut self.client, std::iter::once(number))?.1.first()
        {
            // An update of its own that ended as unknown may have landed just now.
            return if Some(holder) == self.seat { Ok(Next::AtOnce) } else { self.challenge(head, holder) };
        }
        if head.generation > 0 && plan.policy != Policy::Replace {
            return Ok(self.refusal());
        }
        let free = match self.number {
            None => roster.find_free(&mut self.client, plan.seats(), &mut self.random)?,
            wanted => wanted,
        };
        let Some(number) = free else {
            return Ok(Next::End(News::Refused(format!(
                "group {name:?} is full, with {} members",
                plan.seats()
            ))));
        };
        let seat = *self.seat.insert(Seat { number, token: self.random.u32(1..) });
        roster.take(&mut self.client, seat).map(|_taken_or_not| Next::AtOnce)
    }

    /// Another process has the number that this one was given. If that has died, the group need not wait out its silence.
    fn challenge(&mut self, head: &Head, holder: Seat) -> Result<Next> {
        let Tables { name, plan, roster, .. } = &self.tables;
        let refusal = Next::End(News::Refused(format!(
            "member {} of group {name:?} is running already",
            holder.number
        )));
        if head.generation == 0 {
            let lives = watch::call_roll(
                &mut self.client,
                roster,
                None,
                &[holder],
                plan.beat(),
                watch::CENSUS_BEATS,
            )?;
            return Ok(if lives { refusal } else { Next::AtOnce });
        }
        if head.phase == Phase::Changing {
            return if self.is_last(head) { Ok(self.refusal()) } else { self.help_change(head) };
        }
        let Some(generation) = Generation::find(&mut self.client, &self.tables)? else {
            return self.change(head);
        };
        let Some(rank) = generation.layout.rank_of(holder) else { return self.change(head) };
        // Where it cannot take that place, it only tells the others. With none at work, the whole group may be suspended.
        let may_replace = self.tables.plan.policy == Policy::Replace;
        let asked = if may_replace { vec![rank] } else { (0..generation.size()).collect() };
        let living = watch::census(&mut self.client, &self.tables.plan, &generation, &asked)?;
        if living.is_empty() && !may_replace {
            return Ok(self.refusal());
        }
        if !living.contains(&rank) {
            let during = generation.layout.generation;
            self.tables.roster.vacate(&mut self.client, during, &[holder], Some(Cause::Restarted))?;
            return Ok(Next::AtOnce);
        }
        Ok(refusal)
    }

    /// Takes the change on if nobody has, or if whoever did seems to be stuck.
    fn help_change(&mut self, head: &Head) -> Result<Next> {
        if head.generation == 0 && head.seated < self.needed(head) {
            return Ok(Next::Soon);
        }
        let seen = (head.generation, head.claims);
        let since = self.claim_seen.filter(|it| it.0 == seen).map_or_else(Instant::now, |it| it.1);
        self.claim_seen = Some((seen, since));
        if head.claims == 0 || self.is_last(head) || since.elapsed() >= CLAIM_PATIENCE {
            self.change(head)
        } else {
            Ok(Next::Soon)
        }
    }

    fn change(&mut self, head: &Head) -> Result<Next> {
        if self.is_last(head) {
            if head.phase == Phase::Running {
                return self.tables.roster.claim(&mut self.client, head).map(|_first_or_not| Next::AtOnce);
            }
            change::fence(&mut self.client, &self.tables, head.generation)?;
            let why = head
                .last_loss
                .map_or("a member has given up".into(), |it| format!("member {} {}", it.member, it.cause));
            return Ok(Next::End(News::Failed(format!("group {:?} has ended: {why}", self.tables.name))));
        }
        if !self.tables.roster.claim(&mut self.client, head)? {
            return Ok(Next::Soon);
        }
        // Nobody could take the place of a member that has died while it waited.
        let Tables { plan, roster, .. } = &self.tables;
        if head.generation == 0 && plan.policy != Policy::Replace {
            let (_, seats) = roster.read(&mut self.client, 0..plan.seats())?;
            let beats = plan.silence.div_duration_f64(plan.beat()) as u32;
            if !watch::call_roll(&mut self.client, roster, self.seat, &seats, plan.beat(), beats)? {
                return Ok(Next::AtOnce);
            }
        }
        let needed = self.needed(head);
        change::open_next(&mut self.client, &self.tables, head.generation, needed, self.random.u64(..))
            .map(|()| Next::AtOnce)
    }

    /// How many members the next generation must have.
    fn needed(&mut self, head: &Head) -> u32 {
        if head.seated != self.last_arrival.0 {
            self.last_arrival = (head.seated, self.waited);
        }
        let is_gathering = head.generation == 0 && self.waited - self.last_arrival.1 < self.lull;
        if is_gathering { self.tables.plan.min_members } else { 1 }
    }

    /// Whether no generation is to follow this one.
    fn is_last(&self, head: &Head) -> bool {
        head.generation > 0 && self.tables.plan.policy == Policy::End
    }

    fn give_up_seat(&mut self) -> Result<()> {
        let roster = &self.tables.roster;
        while let Some(seat) = self.seat {
            let (head, taken) = roster.read(&mut self.client, std::iter::once(seat.number))?;
            // A group that has ended keeps the loss that ended it.
            let has_ended = head.phase == Phase::Changing && self.is_last(&head);
            if taken != [seat] || head.phase == Phase::Closed || has_ended {
                break;
            }
            let cause = Layout::read(&mut self.client, &self.tables)?.rank_of(seat).map(|_| Cause::Left);
            if roster.vacate(&mut self.client, head.generation, &[seat], cause)? {
                break;
            }
        }
        Ok(())
    }
}
