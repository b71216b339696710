//! Waits for the redo logs on behalf of a command that can do without them.

use crate::Status;
use crate::jobs::Progress;
use farline::rpc::Rpc;
use farline::{Client, Error};
use farline_protocol::model::durability::Durability;
use farline_protocol::timing::{DISK_LAG_MAX, POLL_INTERVAL};
use farline_protocol::wire::message::MENDING;

/// Whether the logs may have any state of the cluster, from this history or an earlier one. Only the sequencer can rule that out.
pub fn may_have_saved(client: &mut Client) -> bool {
    client.description().map.keeps_logs() && client.durability().is_none_or(|it| it.has_saved)
}

/// P21: whether the sequencer says that the cluster has come back, and takes no changes yet.
pub(crate) fn is_mending(status: &Status) -> bool {
    status.nodes.first().is_some_and(|it| it.activity.stall.as_deref() == Some(MENDING))
}

/// Waits until a cluster that has come back takes changes. Its sequencer lets them in at the latest when a disk is bad.
pub(crate) fn await_mending(client: &mut Client) {
    while client.description().map.has_come_back()
        && crate::status::survey(client).is_ok_and(|it| is_mending(&it))
    {
        std::thread::sleep(POLL_INTERVAL / 4);
    }
}

/// As [`Client::sync`], but it gives up once `status` would name the disks that are behind, and at once if that does already.
/// It then returns what the logs are waiting for. So it returns nothing if they have all, or there are none.
pub fn sync(client: &mut Client, observe: &mut dyn FnMut(Progress)) -> Option<String> {
    let holdup = |client: &mut Client| {
        let Durability { holdup, troubled_disks, .. } = client.durability()?;
        let disks = troubled_disks.iter().map(|disk| format!("; {disk}"));
        holdup.filter(|_| !troubled_disks.is_empty()).map(|it| it + &String::from_iter(disks))
    };
    holdup(client).or_else(|| {
        observe(Progress { stage: "syncing", done_bytes: 0, total_bytes: 0 });
        let timeout = client.timeout();
        client.set_timeout(2 * DISK_LAG_MAX);
        let synced = client.sync();
        client.set_timeout(timeout);
        match synced {
            Ok(()) => None,
            Err(Error::Invalid(_)) if client.durability().is_none() => None,
            Err(Error::TimedOut(reason)) => Some(reason),
            Err(other) => Some(other.to_string()),
        }
    })
}
