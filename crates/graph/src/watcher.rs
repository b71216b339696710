//! The watcher: a small process that writes in the store that part 0 has been killed, for runs on other machines to read.
//!
//! From afar, a run that was killed is as silent as one that is suspended, and a broken connection may be the network's
//! doing. The watcher holds a pipe from part 0, which the kernel closes only when that has ended.

use std::io::{self, BufRead, Read, Write};
use std::process::{ChildStdin, ChildStdout, Command, Stdio};

use anyhow::{Context, Result, ensure};
use farline::{Client, Options, Schema, Table, Type, Update};
use farline_workers::Launcher;
use rustix::event::{PollFd, PollFlags, poll};

use crate::tables::ENDING_TIMEOUT;

/// Set for the process that watches, as against the one that only starts it.
const DETACHED_VARIABLE: &str = "FARLINE_WATCHER_IS_DETACHED";

/// Part 0's side. Dropping it sends the watcher away with nothing to report.
pub struct Watcher {
    input: ChildStdin,
    output: ChildStdout,
}

impl Watcher {
    /// The watcher reports in this field of this table, which need not exist yet.
    pub fn start(launcher: &Launcher, cluster: &str, table: &str, field: &str) -> Result<Self> {
        let mut command = Command::new(&launcher.program);
        command.args(&launcher.arguments).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        let mut starter = command.spawn().context("cannot start the run's watcher")?;
        let (mut input, output) = starter.stdin.take().zip(starter.stdout.take()).expect("both are piped");
        ensure!(starter.wait()?.success(), "cannot start the run's watcher");
        input.write_all(format!("{cluster}\0{table}\0{field}\0").as_bytes())?;
        Ok(Self { input, output })
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        if self.input.write_all(&[0]).is_ok() {
            // It writes nothing, so this waits for its end.
            let patience = ENDING_TIMEOUT.try_into().ok();
            let _ = poll(&mut [PollFd::new(&self.output, PollFlags::IN)], patience.as_ref());
        }
    }
}

/// That of an owner's table, and the name of its one field. The name is new each time, so that a watcher which is
/// late cannot report on a later run that has got the same process id.
pub fn new_schema() -> (String, Schema) {
    let field = format!("has_gone_{:016x}", fastrand::u64(..));
    let schema = Schema::new().plain(&field, Type::U8);
    (field, schema)
}

/// Whether the process that made this owner's table is known to have ended.
pub fn has_reported(client: &mut Client, owner: &Table) -> bool {
    client.read(owner, &[0]).is_ok_and(|records| records.bytes(0)[0] != 0)
}

/// The watcher's side.
pub fn run_watcher() -> Result<()> {
    if std::env::var_os(DETACHED_VARIABLE).is_none() {
        // As an orphan in a session of its own, it is spared by whoever kills the run's group or its descendants.
        rustix::process::setsid().context("a watcher is started by `farline louvain`, not by hand")?;
        let mut again = Command::new(std::env::current_exe()?);
        return Ok(again.args(std::env::args_os().skip(1)).env(DETACHED_VARIABLE, "1").spawn().map(drop)?);
    }
    let mut input = io::stdin().lock();
    let mut words = (&mut input).split(0);
    let mut word = || anyhow::Ok(String::from_utf8(words.next().context("the run has ended")??)?);
    let (cluster, table, field) = (word()?, word()?, word()?);
    if input.bytes().next().transpose()?.is_some() {
        return Ok(());
    }
    let options = Options { timeout: ENDING_TIMEOUT, resend_after_pause: true, ..Options::default() };
    let (mut client, mut update) = (Client::connect_with(&cluster, options)?, Update::new());
    update.set(0, client.open_table(&table)?.field::<u8>(&field)?, 1);
    let _unconditional = client.update(update)?;
    Ok(())
}
