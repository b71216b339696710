//! The thread that writes the redo log. It may wait for its disk for any time, and the node never waits for it.

mod directory;
mod held;
mod last_used;
mod shelf;

pub use directory::RedoDirectory;
pub use held::HeldFiles;
pub use last_used::{forget_last_redo, note_use};
pub use shelf::UnusedLog;

use anyhow::{Context, Result};
use farline_protocol::redo::{Feed, Parcel, Report, Writer};
use farline_transport::Waker;
use std::path::Path;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::Instant;

/// Where a redo log is kept within a data directory.
pub const REDO_FOLDER: &str = "redo";

/// The feed bounds what its parcels take, and there is a report only when something has changed.
pub struct RedoLog {
    parcels: Sender<Parcel>,
    reports: Receiver<Report>,
}

impl RedoLog {
    /// Fails if the directory cannot be opened, or another node has it. A disk that is only full does not stop it.
    pub fn start(path: &Path, data: Option<&Path>, writer: Writer, waker: Waker) -> Result<RedoLog> {
        let directory = RedoDirectory::take(path, data)
            .with_context(|| format!("cannot use {} for the redo log", path.display()))?;
        let ((parcels, queue), (news, reports)) = (channel(), channel());
        let tell = move |report| news.send(report).into_iter().for_each(|()| waker.wake());
        std::thread::Builder::new()
            .name("redo".into())
            .spawn(move || write(writer, directory, &queue, tell))?;
        Ok(RedoLog { parcels, reports })
    }

    /// Gives the node what the disk has to say. The node must be driven afterwards.
    pub fn deliver(&self, feed: &mut Feed) {
        self.reports.try_iter().for_each(|report| feed.hear(report));
    }

    /// Takes what the node has for the disk.
    pub fn collect(&self, feed: &mut Feed) {
        while let Some(parcel) = feed.next_parcel() {
            self.parcels.send(parcel).expect("the writer runs as long as the node");
        }
    }

    /// Has the disk sync all that the node has applied, and waits for that after doing what is to be done `meanwhile`.
    pub fn finish(&self, feed: &mut Feed, meanwhile: impl FnOnce()) {
        feed.flush();
        self.collect(feed);
        meanwhile();
        while feed.awaits_disk() {
            feed.hear(self.reports.recv().expect("the writer runs as long as the node"));
        }
    }
}

fn write(mut writer: Writer, mut directory: RedoDirectory, queue: &Receiver<Parcel>, tell: impl Fn(Report)) {
    let (origin, mut told) = (Instant::now(), Report::default());
    loop {
        let wake = writer.step(origin.elapsed(), &mut directory);
        let report = writer.report();
        if report != told {
            told = report.clone();
            tell(report);
        }
        match queue.recv_timeout(wake.saturating_sub(origin.elapsed())) {
            Ok(parcel) => [parcel].into_iter().chain(queue.try_iter()).for_each(|it| writer.take(it)),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
    }
}
