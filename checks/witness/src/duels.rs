//! Evictions that meet a commit. In a *duel*, a *dawdler* holds the lock of a new *prize* for about as long as it
//! may, so that its batch is now and then in the very cut that evicts it. A rival waits for that lock. Each raises
//! the prize if it is still zero, so exactly one must win.

use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use farline::{Client, CommitStep, Comparison, Options, Outcome, Schema, Table, Type, Update};

use crate::recording::{Event, Recorder};

const FIELD: &str = "prize";
const DUELS: u64 = 256;
const DUELS_AT_ONCE: usize = 32;

pub fn run(cluster: &str, recorder: &Recorder) -> Result<()> {
    let mut client = Client::connect(cluster)?;
    let table = &client.create_table("witness-prizes", &Schema::new().plain(FIELD, Type::U64), DUELS)?;
    let fight_from = |first| -> Result<()> {
        let mut rival = Client::connect(cluster)?;
        for id in (first..DUELS).step_by(DUELS_AT_ONCE) {
            recorder.note(&fight(cluster, &mut rival, table, id)?);
        }
        Ok(())
    };
    thread::scope(|scope| {
        let threads: Vec<_> =
            (0..DUELS_AT_ONCE as u64).map(|first| scope.spawn(move || fight_from(first))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a thread panicked"))
    })?;
    Ok(client.drop_table(table)?)
}

fn fight(cluster: &str, rival: &mut Client, table: &Table, id: u64) -> Result<Event> {
    let (prize, mut update) = (table.field::<u64>(FIELD)?, Update::new());
    update.require(id, prize, Comparison::LessOrEqual, 0).add(id, prize, 1);

    // It dawdles twice, since one long silence would have it evicted before it is ready. Together
    // that makes 800 ms, for which its rival waits at most, and a little more for the rival to be heard.
    let (tell, has_lock) = mpsc::channel();
    let mut delays = vec![(CommitStep::Ready, fastrand::u64(300..800)), (CommitStep::Post, 500)];
    let dawdle = move |step| {
        if let Some((_, milliseconds)) = delays.pop_if(|next| next.0 == step) {
            tell.send(()).ok();
            thread::sleep(Duration::from_millis(milliseconds));
        }
    };
    let (cluster, same) = (cluster.to_owned(), update.clone());
    let dawdler = thread::spawn(move || {
        let options = Options { on_commit_step: Some(Box::new(dawdle)), ..Options::default() };
        Client::connect_with(&cluster, options)?.update(same)
    });
    has_lock.recv().ok();
    let rival_won = rival.update(update)? == Outcome::Committed;
    let dawdler_won = dawdler.join().expect("a dawdler panicked")? == Outcome::Committed;
    Ok(Event::Duel { id, dawdler_won, rival_won, prize: rival.read(table, &[id])?.get(0, prize) })
}
