//! Loads records through several clients side by side, since one thread cannot keep the nodes busy.

use std::sync::Arc;
use std::sync::mpsc::{self, SyncSender};
use std::thread::{self, Scope, ScopedJoinHandle};

use farline::{Client, Error, Handover, Result, Table};
use indicatif::ProgressBar;

use crate::load_target::Target;

const CLIENTS_MAX: usize = 4;
/// Less is not worth a client of its own.
const SHARE_BYTES_MIN: usize = 1 << 20;
/// The clients take turns with runs of so many ids.
const RUN_RECORDS: u64 = 1024;
/// So no client waits for the others at the end of each piece.
const PIECES_AHEAD: usize = 1;

/// How many clients a load of this table can use.
pub fn useful(table: &Table) -> usize {
    let shares = (table.record_count() as usize).saturating_mul(table.record_bytes()) / SHARE_BYTES_MIN;
    thread::available_parallelism().map_or(1, usize::from).min(shares).clamp(1, CLIENTS_MAX)
}

/// Whole rows, and how many came before them.
type Piece = Arc<(u64, Vec<u8>)>;

/// A thread for each client. All see every piece, and each takes its own ids from it, so those are loaded in order.
pub struct Loaders<'scope> {
    queues: Vec<SyncSender<Piece>>,
    threads: Vec<ScopedJoinHandle<'scope, Result<()>>>,
}

impl<'scope> Loaders<'scope> {
    /// `loaded` counts the rows.
    pub fn start(
        scope: &'scope Scope<'scope, '_>,
        clients: Vec<Client>,
        handover: Handover,
        target: &'scope Target,
        loaded: &'scope ProgressBar,
    ) -> Result<Self> {
        let (count, mut loaders) =
            (clients.len() as u64, Loaders { queues: Vec::new(), threads: Vec::new() });
        for (number, mut client) in (0..).zip(clients) {
            let (queue, pieces) = mpsc::sync_channel(PIECES_AHEAD);
            let mut load = move |piece: Piece| {
                let own = target.rows(piece.0, &piece.1).filter(|(id, _)| id / RUN_RECORDS % count == number);
                let own = Vec::from_iter(own);
                client
                    .load_fields(handover, &target.fields, own.iter().copied())
                    .map(|()| loaded.inc(own.len() as u64))
            };
            let run = move || pieces.into_iter().try_for_each(&mut load);
            loaders.threads.push(thread::Builder::new().name("loader".into()).spawn_scoped(scope, run)?);
            loaders.queues.push(queue);
        }
        Ok(loaders)
    }

    /// Hands over a `piece` that follows so many `earlier` rows, and returns whether all are still loading.
    pub fn take(&self, earlier: u64, piece: Vec<u8>) -> bool {
        let piece = Arc::new((earlier, piece));
        self.queues.iter().all(|queue| queue.send(Arc::clone(&piece)).is_ok())
    }

    /// Waits for all. Of several errors, it gives the one that leaves most in doubt.
    pub fn finish(self) -> Result<()> {
        drop(self.queues);
        let errors =
            self.threads.into_iter().filter_map(|it| it.join().expect("a load does not panic").err());
        let doubt = |error: &Error| (matches!(error, Error::Unknown { .. }), error.may_have_happened());
        errors.max_by_key(doubt).map_or(Ok(()), Err)
    }
}
