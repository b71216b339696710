//! A member of a group. In each stage it adds one to counters by keys and by tasks, which must happen once, and checks a
//! sum and an exchange. All the while it has updates in flight that count for its generation, which the fence must end.
//!
//! Faults alone seldom bring such an update to the fence. So a member also sends one for each generation after it has
//! joined the next, has a thread do so, and now and then goes on sending when it has given up its place.

use crate::record::{Event, Recorder};
use crate::store::is_passing;
use farline::{Client, Error, Field, Handover, Options, Result, Schema, Table, Type, Update};
use farline_group::{Group, Operation, Plan, View};
use std::sync::Mutex;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::thread::{Scope, ScopedJoinHandle};
use std::time::Duration;

const NAME: &str = "examined-group";
const TABLE: &str = "examined-work";
const QUEUE: &str = "tasks";
const PARTITIONS: u32 = 8;
const TASKS: u64 = 8;
/// The pieces of work in a stage.
pub const PIECES: u64 = PARTITIONS as u64 + TASKS;
const STAGES: u64 = 4096;
/// A member gives up its place after about one of so many stages.
const STAGES_PER_DESERTION: u32 = 8;

pub fn create(client: &mut Client) -> Result<()> {
    let schema = Schema::new().counter("updates", Type::U64).counter("additions", Type::U64);
    client.create_table(TABLE, &schema, STAGES * PIECES).map(drop)
}

pub fn read_all(client: &mut Client, recorder: &mut Recorder) -> Result<()> {
    let table = client.open_table(TABLE)?;
    let found = client.read_range(&table, 0..table.record_count())?;
    let [updates, additions] = [0, 1].map(|word| (0..found.len()).map(|id| found.words(id)[word]).collect());
    recorder.note(&Event::GroupTotals { updates, additions });
    Ok(())
}

struct Member<'a> {
    recorder: &'a mut Recorder,
    table: Table,
    updates: Field<u64>,
    additions: Field<u64>,
}

/// What a generation leaves behind in a member.
struct Stragglers<'scope> {
    update: Update,
    handover: Handover,
    /// It sends its last update when the sender is dropped.
    thread: (ScopedJoinHandle<'scope, ()>, Sender<()>),
}

/// It runs until it is killed, since the others may be waiting for it at any moment.
pub fn run(recorder: &mut Recorder) -> anyhow::Result<()> {
    // So only the fence keeps the updates of a member that was paused from happening late.
    let options = Options { resend_after_pause: true, ..Options::default() };
    let mut client = Client::connect_with(&std::env::var(farline::CLUSTER_VARIABLE)?, options)?;
    let (table, client) = (client.open_table(TABLE)?, &Mutex::new(client));
    let mut member =
        Member { recorder, updates: table.field("updates")?, additions: table.field("additions")?, table };
    std::thread::scope(|scope| {
        let (mut group, mut stragglers) = (None, None);
        loop {
            match member.attend(scope, client, &mut group, &mut stragglers) {
                Err(Error::GroupChanged { .. } | Error::Partial(_)) => {}
                Err(error) if !is_passing(&error) => return Err(error.into()),
                _ => {}
            }
        }
    })
}

fn in_turn<T>(client: &Mutex<Client>, call: impl FnOnce(&mut Client) -> T) -> T {
    call(&mut client.lock().expect("no thread panics"))
}

fn straggle(client: &Mutex<Client>, update: &Update, end: &Receiver<()>) {
    loop {
        let is_last = end.recv_timeout(Duration::from_millis(50)) != Err(RecvTimeoutError::Timeout);
        if in_turn(client, |client| client.submit_update(0, update.clone())).is_err() || is_last {
            return;
        }
    }
}

impl Member<'_> {
    fn note(&mut self, event: &Event) -> Result<()> {
        self.recorder.note(event);
        self.recorder.flush().map_err(Error::Io)
    }

    fn addition(&self, stage: u64, piece: u64) -> Update {
        let mut update = Update::new();
        update.add(stage * PIECES + piece, self.additions, 1);
        update
    }

    /// It counts for a generation.
    fn tally(&self, view: &View) -> Update {
        Update::new().add(view.generation.into(), self.updates, 1).clone()
    }

    /// Works for the length of one generation.
    fn attend<'scope>(
        &mut self,
        scope: &'scope Scope<'scope, '_>,
        client: &'scope Mutex<Client>,
        place: &mut Option<Group>,
        stragglers: &mut Option<Stragglers<'scope>>,
    ) -> Result<()> {
        let plan = Plan { silence: Duration::from_secs(1), ..Plan::new(PARTITIONS) };
        let group = match place {
            Some(group) => group,
            None => place.insert(in_turn(client, |client| Group::new(client, NAME, &plan))?),
        };
        let view = &in_turn(client, |client| self.join(group, client))?;
        if let Some(Stragglers { update, handover, thread: (thread, end) }) = stragglers.take() {
            drop(end);
            thread.join().expect("no thread panics");
            let _fenced_or_not = in_turn(client, |client| client.submit_part(handover, 0, update));
        }
        let (update, (end, ending)) = (self.tally(view), channel());
        let thread = (scope.spawn(move || straggle(client, &update, &ending)), end);
        *stragglers = Some(Stragglers {
            update: self.tally(view),
            handover: in_turn(client, Client::hand_over),
            thread,
        });

        for stage in view.stage..STAGES {
            in_turn(client, |client| self.work(group, client, view, stage))?;
            if fastrand::u32(..STAGES_PER_DESERTION) == 0 {
                break;
            }
        }
        *place = None;
        (0..8).try_for_each(|_| in_turn(client, |client| self.pester(client, view)))
    }

    fn join(&mut self, group: &mut Group, client: &mut Client) -> Result<View> {
        let view = group.join(client)?.expect("nobody closes the group");
        let earlier = client.read_range(&self.table, 0..view.generation.into())?;
        for index in earlier.len().saturating_sub(8)..earlier.len() {
            self.note(&Event::Fenced {
                generation: index as u64,
                updates: earlier.get(index, self.updates),
            })?;
        }
        Ok(view)
    }

    fn work(&mut self, group: &mut Group, client: &mut Client, view: &View, stage: u64) -> Result<()> {
        for &partition in &view.partitions {
            self.pester(client, view)?;
            group.apply(client, format!("{stage} {partition}"), &self.addition(stage, partition.into()))?;
        }
        while let Some(task) = group.claim(client, QUEUE, TASKS)? {
            self.pester(client, view)?;
            group.finish(client, QUEUE, task, &self.addition(stage, u64::from(PARTITIONS) + task))?;
        }
        group.forget(client, QUEUE)?;
        self.confer(group, client, view, stage)?;
        group.commit(client, stage + 1, &[])?;
        self.note(&Event::Staged(stage + 1))
    }

    /// It leaves the last updates in flight.
    fn pester(&self, client: &mut Client, view: &View) -> Result<()> {
        for _ in 0..12 {
            client.submit_update(0, self.tally(view))?;
            client.poll(Duration::ZERO);
            while client.next_completion().is_some() {}
            std::thread::sleep(Duration::from_millis(4));
        }
        Ok(())
    }

    /// Each partition must count once in a sum, and get two parcels from each, in order.
    fn confer(&mut self, group: &mut Group, client: &mut Client, view: &View, stage: u64) -> Result<()> {
        let own: Vec<_> =
            (0..PARTITIONS).map(|partition| u64::from(view.partitions.contains(&partition))).collect();
        let owners = group.all_reduce(client, &own, Operation::Sum)?;
        let letters = |from: u32| [0, 1].map(|turn| format!("{from} {turn} {stage}").into_bytes());
        let to_all = |letter: Vec<u8>| (0..PARTITIONS).map(move |to| (to, letter.clone()));
        let mut received = Vec::new();
        group.exchange(
            client,
            view.partitions.iter().copied().flat_map(letters).flat_map(to_all),
            None,
            |_, parcel| {
                received.push((parcel.partition, parcel.bytes.to_vec()));
                Ok(())
            },
        )?;
        received.sort_by_key(|(to, letter)| (*to, letter.first().copied()));
        let due = |&to: &u32| (0..PARTITIONS).flat_map(letters).map(move |letter| (to, letter));
        if owners != [1; PARTITIONS as usize]
            || !view.partitions.iter().flat_map(due).eq(received.iter().cloned())
        {
            self.note(&Event::Wrong(format!(
                "stage {stage} has the sum {owners:?} and the parcels {received:?}"
            )))?;
        }
        Ok(())
    }
}
