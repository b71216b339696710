//! A member's way through its group: joining, committing stages, and closing or leaving.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use farline::{Client, Error, Result, Update};

use crate::generation::Generation;
use crate::heart::{Heart, News};
use crate::ledger::Ledger;
use crate::meeting::{Session, call};
use crate::patience::Patience;
use crate::plan::Plan;
use crate::roster::{Loss, Phase};
use crate::tables::{STAGE_PAGE, Tables};
use crate::{CHANGED, pages, watch};

/// The most that [`Group::commit`] keeps with a stage.
pub const STATE_BYTES_MAX: usize = 64 << 10;
/// How often [`Group::run`] starts one stage again for a failure of this member's own.
const RETRIES_MAX: u32 = 3;
/// While a member waits for its thread, it asks the cluster no more often than this.
const JOINING_PAUSE_MIN: Duration = Duration::from_millis(100);

/// What a member is told when it joins. It holds until the group changes.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct View {
    /// Counts the changes of the group, from 1.
    pub generation: u32,
    /// This member's place in `members`.
    pub rank: usize,
    /// The numbers of all the members, in rising order. A member keeps its number until it is lost.
    pub members: Vec<u32>,
    /// The numbers of those that were in this member's last view, and are lost or have left.
    pub lost: Vec<u32>,
    /// The partitions that this member has, in rising order.
    pub partitions: Vec<u32>,
    /// By partition, the rank of the member that has it.
    pub owners: Vec<u32>,
    /// The stage that was last committed, or 0.
    pub stage: u64,
    /// What was committed with it.
    pub state: Vec<u8>,
}

/// One worker's side of a group. Dropping it leaves the group, which the others learn at once.
///
/// Give all its calls the client that does the work, since that is the one that gets fenced. All members must make the
/// *collective* calls in the same order: [`barrier`](Self::barrier), [`all_reduce`](Self::all_reduce), [`gather`](Self::gather),
/// [`exchange`](Self::exchange), [`commit`](Self::commit), [`forget`](Self::forget) and [`close`](Self::close). These wait for as long as the
/// others live. One that fails for any reason ends the generation.
pub struct Group {
    pub(crate) tables: Tables,
    number: Option<u32>,
    /// See [`begin_after`](Self::begin_after).
    pub(crate) lull: Duration,
    heart: Option<Heart>,
    /// `None` until it has joined, and from when it knows that its generation has ended.
    pub(crate) session: Option<Session>,
    /// The last generation that it has tried to join, and the last of which it got a view.
    tried: u32,
    viewed: Option<Arc<Generation>>,
    pub(crate) key_levels: Vec<Ledger>,
    /// How often it has failed by itself in each stage that it has begun with.
    retries: HashMap<u64, u32>,
    stage: u64,
}

impl Group {
    /// [`create`](Self::create) and [`open`](Self::open) in one, for a member with no number of its own.
    pub fn new(client: &mut Client, name: &str, plan: &Plan) -> Result<Group> {
        Group::create(client, name, plan)?;
        Group::open(client, name, None)
    }

    /// Makes a group, unless it is there. Then it must have the same plan.
    pub fn create(client: &mut Client, name: &str, plan: &Plan) -> Result<()> {
        Tables::create(client, name, plan)
    }

    /// Finds a group, or fails with [`Error::NoSuchTable`]. The caller becomes a member only when it joins.
    ///
    /// Members are ranked by their numbers, and one without gets any that is free. A process that comes with
    /// the number of a dead member ends the wait for that within about 3 s. One with a living member's is refused.
    pub fn open(client: &mut Client, name: &str, number: Option<u32>) -> Result<Group> {
        let tables = Tables::open(client, name)?;
        if let Some(number) = number.filter(|&number| number >= tables.plan.seats()) {
            let seats = tables.plan.seats();
            return Err(Error::Invalid(format!(
                "the members of group {name:?} have numbers below {seats}, not {number}"
            )));
        }
        let (key_levels, retries) = Default::default();
        Ok(Group {
            tables,
            number,
            lull: Duration::MAX,
            heart: None,
            session: None,
            tried: 0,
            viewed: None,
            key_levels,
            retries,
            stage: 0,
        })
    }

    /// The names of the cluster's groups, oldest first.
    pub fn names(client: &mut Client) -> Result<Vec<String>> {
        Tables::names(client)
    }

    /// Drops all that the store holds of a group, so that the name can be used afresh. Any members that it still has fail.
    pub fn remove(client: &mut Client, name: &str) -> Result<()> {
        Tables::remove(client, name)
    }

    /// What it was made with.
    pub fn plan(&self) -> &Plan {
        &self.tables.plan
    }

    /// Runs `work` until it has succeeded in all the members of one generation, and then closes the group.
    ///
    /// After each change, `work` is called again with the new view, and should go on from the view's stage. So it is after an update
    /// that timed out or met a pause, up to three times in a stage. Any other error makes this member leave.
    /// The result is `None` if the others have finished without this member.
    pub fn run<T>(
        &mut self,
        client: &mut Client,
        mut work: impl FnMut(&mut Group, &mut Client, &View) -> Result<T>,
    ) -> Result<Option<T>> {
        loop {
            let attempt = self.join(client).and_then(|view| {
                let Some(view) = view else { return Ok(None) };
                let result = work(self, client, &view)?;
                self.close(client).map(|()| Some(result))
            });
            match attempt {
                Err(Error::GroupChanged { .. }) => {}
                Err(Error::Paused | Error::TimedOut(_) | Error::Unknown { .. } | Error::Partial(_))
                    if self.may_retry() => {}
                Err(error) => {
                    self.leave(client);
                    return Err(error);
                }
                done => return done,
            }
        }
    }

    /// Counts a failure of this member's own against the present stage, and says whether [`run`](Self::run) would try again.
    pub fn may_retry(&mut self) -> bool {
        let retries = self.retries.entry(self.stage).or_default();
        *retries += 1;
        self.viewed.is_some() && *retries <= RETRIES_MAX
    }

    /// Waits for the next generation and for all its members, and sets the client's guard. It returns `None` if the group is closed.
    ///
    /// By then, no update of an earlier generation can happen any more, whoever sent it and however it ended.
    pub fn join(&mut self, client: &mut Client) -> Result<Option<View>> {
        loop {
            self.abandon();
            let (generation, rank) = match self.await_generation(client)? {
                Some(place) => place,
                None => {
                    client.clear_guard();
                    return Ok(None);
                }
            };
            self.tried = generation.layout.generation;
            self.session = Some(Session::new(Arc::clone(&generation), rank, &self.tables.plan));
            let entered = self.together(client, |session, client| {
                client.set_guard(generation.count, Generation::id_of(rank))?;
                session.barrier(client, call("join", ()))
            });
            match entered {
                Err(Error::GroupChanged { .. }) => continue,
                other => other?,
            }
            let (stage, state) = self.committed(client)?;
            let layout = &generation.layout;
            let before = self.viewed.replace(Arc::clone(&generation));
            let lost = before
                .iter()
                .flat_map(|it| &it.layout.members)
                .filter(|&&seat| layout.rank_of(seat).is_none());
            self.stage = stage;
            return Ok(Some(View {
                generation: layout.generation,
                rank,
                members: layout.members.iter().map(|seat| seat.number).collect(),
                lost: lost.map(|seat| seat.number).collect(),
                partitions: (0..)
                    .zip(&layout.owners)
                    .filter(|it| *it.1 as usize == rank)
                    .map(|it| it.0)
                    .collect(),
                owners: layout.owners.clone(),
                stage,
                state,
            }));
        }
    }

    fn await_generation(&mut self, client: &mut Client) -> Result<Option<(Arc<Generation>, usize)>> {
        let heart = match self.heart.take() {
            Some(heart) => heart,
            None => Heart::start(client.cluster(), self.tables.clone(), self.number, self.lull)?,
        };
        let heart = self.heart.insert(heart);
        if heart.is_inherited() {
            return Err(Error::Invalid("a forked process cannot use its parent's place in a group".into()));
        }
        let patience = Patience::among(self.tables.plan.min_members as usize);
        loop {
            match heart.await_news(patience.pause().max(JOINING_PAUSE_MIN)) {
                // This ends the wait if the cluster has gone, or the caller has interrupted.
                News::Waiting => match self.tables.roster.head(client) {
                    Ok(_) | Err(Error::NoSuchTable(_) | Error::GroupChanged { .. }) => {}
                    Err(error) => return Err(error),
                },
                News::Running(generation, rank) => return Ok(Some((generation, rank))),
                News::Closed => return Ok(None),
                News::Refused(reason) => return Err(Error::Invalid(reason)),
                News::Failed(reason) => return Err(Error::Failed(reason)),
            }
        }
    }

    /// Fails if the group is known to have changed. It asks nobody, so long work that makes no update may call it often.
    pub fn check(&self) -> Result<()> {
        let Some(heart) = self.heart.as_ref().filter(|_| self.tried > 0) else {
            return Err(Error::Invalid(format!("this process has not joined group {:?}", self.tables.name)));
        };
        match heart.news() {
            News::Running(it, _) if it.layout.generation == self.tried && self.session.is_some() => Ok(()),
            News::Failed(reason) => Err(Error::Failed(reason)),
            _ => Err(CHANGED),
        }
    }

    /// The last loss that this member has heard of.
    pub fn last_loss(&self) -> Option<Loss> {
        self.heart.as_ref()?.last_loss()
    }

    /// The numbers of the members that show life within a few seconds, or `None` if the group has not begun. Anybody may ask.
    pub fn living_members(&self, client: &mut Client) -> Result<Option<Vec<u32>>> {
        let Tables { plan, roster, .. } = &self.tables;
        for _ in 0..RETRIES_MAX {
            match roster.head(client)? {
                head if head.generation == 0 => return Ok(None),
                head if head.phase == Phase::Closed => break,
                _ => {}
            }
            let Some(generation) = Generation::find(client, &self.tables)? else {
                std::thread::sleep(2 * plan.beat());
                continue;
            };
            match watch::census(client, plan, &generation, &Vec::from_iter(0..generation.size())) {
                Err(Error::NoSuchTable(_)) => {}
                ranks => {
                    return Ok(Some(
                        ranks?.iter().map(|&rank| generation.layout.members[rank].number).collect(),
                    ));
                }
            }
        }
        Ok(Some(Vec::new()))
    }

    /// Waits for every member. Updates that are still in flight are not waited for.
    pub fn barrier(&mut self, client: &mut Client) -> Result<()> {
        self.together(client, |session, client| session.barrier(client, call("barrier", ())))
    }

    /// Waits for every member, and records that the work is to go on from `stage`. The first member's `state` is kept with it.
    ///
    /// If it fails, the next view says whether it happened.
    pub fn commit(&mut self, client: &mut Client, stage: u64, state: &[u8]) -> Result<()> {
        check_state(state)?;
        self.together(client, |session, client| session.barrier(client, call("commit", stage)))?;
        self.commit_with_next_call(stage, state)?;
        self.together(client, |session, client| session.barrier(client, call("committed", ())))
    }

    /// As [`commit`](Self::commit), but it waits for nobody, and has happened once the next collective call has returned.
    /// An earlier one must have shown that every member has done the work before `stage`.
    pub fn commit_with_next_call(&mut self, stage: u64, state: &[u8]) -> Result<()> {
        check_state(state)?;
        let board = self.tables.board.clone();
        let session = self.session()?;
        if session.rank == 0 {
            session.pending = Update::new();
            pages::set_value(&mut session.pending, &board, STAGE_PAGE, &(stage, state))?;
        }
        self.stage = stage;
        Ok(())
    }

    /// The stage that was last committed, and its state. Anybody may ask, also once the group is closed.
    pub fn committed(&self, client: &mut Client) -> Result<(u64, Vec<u8>)> {
        Ok(pages::read_value(client, &self.tables.board, STAGE_PAGE)?.unwrap_or_default())
    }

    /// Waits for every member, ends the group, and clears the client's guard.
    ///
    /// Its queues, keys and kept parcels are dropped. Two small tables stay until it is [removed](Self::remove), so
    /// that a member which wakes or starts late does not do the work again.
    pub fn close(&mut self, client: &mut Client) -> Result<()> {
        let (roster, generation) = (self.tables.roster.clone(), self.tried);
        let closed_here = self.together(client, |session, client| {
            session.barrier(client, call("close", ()))?;
            Ok(session.rank == 0 && roster.close(client, generation)?)
        });
        let patience = Patience::among(self.viewed.as_ref().map_or(1, |it| it.size()));
        match closed_here {
            Ok(true) => self.tables.sweep(client)?,
            // The guard goes both when the group is closed and when it changes.
            Ok(false) | Err(Error::GroupChanged { .. }) => loop {
                match (roster.head(client)?, self.check()) {
                    (head, _) if head.phase == Phase::Closed => break,
                    (head, _) if head.generation != generation => return Err(CHANGED),
                    (_, Ok(()) | Err(Error::GroupChanged { .. })) => patience.wait(client),
                    (_, Err(error)) => return Err(error),
                }
            },
            Err(error) => return Err(error),
        }
        self.leave(client);
        Ok(())
    }

    /// Gives up this member's place, which the others learn at once. It also clears the client's guard, which dropping the group does not.
    pub fn leave(&mut self, client: &mut Client) {
        client.clear_guard();
        (self.session, self.heart, self.tried) = (None, None, 0);
    }

    /// The present generation, for a call that is not collective.
    pub(crate) fn session(&mut self) -> Result<&mut Session> {
        self.check()?;
        Ok(self.session.as_mut().expect("it has been checked"))
    }

    /// Carries out a collective call. If that fails, this member is out of step, and the others must not wait for it.
    pub(crate) fn together<T>(
        &mut self,
        client: &mut Client,
        call: impl FnOnce(&mut Session, &mut Client) -> Result<T>,
    ) -> Result<T> {
        self.session().and_then(|session| call(session, client)).inspect_err(|_| self.abandon())
    }

    /// Ends this member's generation, for one that cannot go on with a collective call that it has begun.
    pub fn abandon(&mut self) {
        self.session = None;
        self.heart.iter().filter(|heart| !heart.is_inherited()).for_each(|heart| heart.abandon(self.tried));
    }
}

fn check_state(state: &[u8]) -> Result<()> {
    match state.len() {
        ..=STATE_BYTES_MAX => Ok(()),
        length => {
            Err(Error::Invalid(format!("a stage's state has at most {STATE_BYTES_MAX} bytes, not {length}")))
        }
    }
}

impl std::fmt::Debug for Group {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Group").field("name", &self.tables.name).finish_non_exhaustive()
    }
}
