//! A member that does the same stages as the others, and tries the fence harder, since faults seldom bring an update to it.
//!
//! It sends an update for each generation after it has joined the next, and has a thread do so too. Now and then it gives
//! up its place, and goes on sending.

use crate::member::{self, Member, STAGES};
use crate::record::Recorder;
use crate::store::is_passing;
use farline::{Client, Error, Handover, Result, Update};
use farline_group::{Group, View};
use std::sync::Mutex;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::thread::{Scope, ScopedJoinHandle};
use std::time::Duration;

/// It gives up its place once in so many stages. That begins with its first, since on a slow machine it may not live for more.
const STAGES_PER_DESERTION: u32 = 6;

/// What a generation leaves behind.
struct Stragglers<'scope> {
    update: Update,
    handover: Handover,
    /// It sends its last update when the sender is dropped.
    thread: (ScopedJoinHandle<'scope, ()>, Sender<()>),
}

struct Deserter<'scope, 'a> {
    member: Member<'a>,
    client: &'scope Mutex<Client>,
    group: Option<Group>,
    stragglers: Option<Stragglers<'scope>>,
    stages: u32,
}

/// It runs until it is killed.
pub fn run(recorder: &mut Recorder) -> anyhow::Result<()> {
    let (member, client) = Member::connect(recorder)?;
    let client = &Mutex::new(client);
    std::thread::scope(|scope| {
        let mut deserter = Deserter { member, client, group: None, stragglers: None, stages: 0 };
        loop {
            match deserter.attend(scope) {
                // As in `Group::run`.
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

fn straggle(client: &Mutex<Client>, view: &View, update: &Update, end: &Receiver<()>) {
    loop {
        let is_last = end.recv_timeout(Duration::from_millis(50)) != Err(RecvTimeoutError::Timeout);
        if in_turn(client, |client| view.enter(client).submit_update(0, update.clone())).is_err() || is_last {
            return;
        }
    }
}

impl<'scope> Deserter<'scope, '_> {
    /// Works for the length of one generation.
    fn attend(&mut self, scope: &'scope Scope<'scope, '_>) -> Result<()> {
        let (member, client) = (&mut self.member, self.client);
        let group = match &mut self.group {
            Some(group) => group,
            place => place.insert(in_turn(client, member::group)?),
        };
        let view = &in_turn(client, |client| group.join(client))?.expect("nobody closes the group");
        let noted = in_turn(client, |client| member.note_earlier(client, view));
        if let Some(Stragglers { update, handover, thread: (thread, end) }) = self.stragglers.take() {
            drop(end);
            thread.join().expect("no thread panics");
            let _fenced_or_not =
                in_turn(client, |client| view.enter(client).submit_part(handover, 0, update));
        }
        noted?;
        let (update, own, (end, ending)) = (member.tally(view), view.clone(), channel());
        let thread = (scope.spawn(move || straggle(client, &own, &update, &ending)), end);
        self.stragglers = Some(Stragglers {
            update: member.tally(view),
            handover: in_turn(client, Client::hand_over),
            thread,
        });

        for stage in view.stage..STAGES {
            in_turn(client, |client| member.take_stage(group, &mut view.enter(client), view, stage))?;
            self.stages += 1;
            if self.stages % STAGES_PER_DESERTION == 1 {
                break;
            }
        }
        self.group = None;
        (0..8).try_for_each(|_| in_turn(client, |client| member.pester(&mut view.enter(client), view)))
    }
}
