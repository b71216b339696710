//! Follows the map in the configuration store, and says when a member begins to trail and when that ends.

use crate::machines::opened_map;
use crate::nemesis::Notice;
use crate::now;
use farline_config::ConfigStore;
use farline_protocol::Time;
use farline_protocol::map::Cause;
use farline_protocol::model::ids::NodeId;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::SyncSender;
use std::time::Duration;

const TICK: Duration = Duration::from_millis(10);

/// A time for which one member trailed for one cause.
#[derive(Debug)]
pub struct Spell {
    pub cause: Cause,
    pub time: Range<Time>,
    /// Whether it ended with the member active again.
    pub has_returned: bool,
}

pub fn watch(mut config_store: ConfigStore, notices: SyncSender<Notice>, is_over: &AtomicBool) {
    let mut trailing: BTreeMap<NodeId, (Cause, Time)> = BTreeMap::new();
    while !is_over.load(Ordering::Relaxed) {
        std::thread::sleep(TICK);
        // The nemesis reads the store too, and reports its failures.
        let Ok(map) = opened_map(&mut config_store) else { continue };
        let has_changed = |&node: &NodeId, &mut (cause, _): &mut (Cause, Time)| {
            map.index_of(node).and_then(|member| map.cause(member)) != Some(cause)
        };
        for (node, (cause, since)) in trailing.extract_if(.., has_changed) {
            let has_returned = map.index_of(node).is_some_and(|member| map.is_active(member));
            let _the_run_may_be_over =
                notices.send(Notice::Trailed(Spell { cause, time: since..now(), has_returned }));
        }
        for (index, member) in map.indexes().zip(&map.members) {
            if let Some(cause) = map.cause(index) {
                trailing.entry(member.id).or_insert((cause, now()));
            }
        }
    }
}
