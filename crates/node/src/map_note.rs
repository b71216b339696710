//! Leaves word of the node's latest map, and of its end, so that the next process at its address can speak for it.

use farline_config::LastWord;
use farline_protocol::map::{Map, Predecessor};
use farline_protocol::model::ids::{Epoch, NodeId};
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};
use std::thread::JoinHandle;

/// A thread writes it, since a failover must not wait for a disk.
pub struct MapNote {
    /// What the last member at this address has left, unless that may be out of date.
    pub found: Option<Predecessor>,
    place: Arc<LastWord>,
    followed: Option<(u64, Epoch)>,
    own: Option<Predecessor>,
    words: Sender<Predecessor>,
    writer: JoinHandle<()>,
}

impl MapNote {
    pub fn start(place: LastWord) -> io::Result<MapNote> {
        let found = place.read::<Predecessor>().filter(|(it, is_last)| *is_last || it.has_ended).unzip().0;
        let ((words, waiting), place) = (channel(), Arc::new(place));
        let writers_place = Arc::clone(&place);
        let writer = std::thread::Builder::new().name("map-note".into()).spawn(move || {
            for word in &waiting {
                warn_of(writers_place.write(|| waiting.try_iter().last().unwrap_or(word)));
            }
        })?;
        Ok(MapNote { found, place, followed: None, own: None, words, writer })
    }

    /// Is called before the node `me` sends anything under this map.
    pub fn follow(&mut self, map: &Map, me: NodeId) {
        let name = (map.cluster, map.epoch);
        if self.followed.replace(name) == Some(name) {
            return;
        }
        let Some(word) = Predecessor::under(map, me) else { return };
        self.own = Some(word);
        self.leave(word);
        if map.leaves_rivals_behind() {
            warn_of(self.place.void());
            // The thread may have been so quick that this map's own note has just been voided.
            self.leave(word);
        }
    }

    /// Notes that the node has stopped serving for good, and waits until that is on the disk.
    pub fn bid_farewell(self) {
        let Some(farewell) = self.own.map(|word| Predecessor { has_ended: true, ..word }) else { return };
        // The thread may be waiting for the disk, or be about to write an earlier word.
        self.leave(farewell);
        warn_of(self.place.write(|| farewell));
        drop(self.words);
        self.writer.join().expect("a panic ends the process");
    }

    fn leave(&self, word: Predecessor) {
        self.words.send(word).expect("its thread runs as long as the node");
    }
}

fn warn_of(noted: io::Result<()>) {
    if let Err(error) = noted {
        tracing::warn!("cannot note the map for the next node at this address: {error}");
    }
}
