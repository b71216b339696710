//! Waits for the redo logs on behalf of a command that can do without them.

use crate::jobs::Progress;
use farline::rpc::Rpc;
use farline::{Client, Error};
use farline_protocol::model::durability::Durability;
use farline_protocol::timing::DISK_LAG_MAX;
use farline_protocol::wire::message::{Request, Response};

/// What the sequencer says of the logs, if it answers and there are any.
pub(crate) fn durability(client: &mut Client) -> Option<Durability> {
    let map = &client.description().map;
    let sequencer = [(map.members[map.sequencer().index()].address, Request::Report)];
    let Ok(Response::Reported(report)) = client.ask_each(sequencer).remove(0) else { return None };
    report.durability.map(|it| *it)
}

/// Whether anything may have become durable. Under a map that makes no cuts the sequencer does not say.
pub(crate) fn may_have_a_state(client: &mut Client) -> bool {
    durability(client).map(|it| it.durable.is_some()).unwrap_or_else(|| {
        let map = client.description().map.clone();
        let reports =
            client.ask_each(map.active().map(|it| (map.members[it.index()].address, Request::Report)));
        reports.iter().any(|it| matches!(it, Ok(Response::Reported(it)) if it.disk.is_some()))
    })
}

/// As [`Client::sync`], but it gives up once `status` would name the disks that are behind, and at once if that does already.
/// It then returns what the logs are waiting for. So it returns nothing if they have all, or there are none.
pub(crate) fn sync(client: &mut Client, observe: &mut dyn FnMut(Progress)) -> Option<String> {
    let holdup = |client: &mut Client| {
        let Durability { holdup, troubled_disks, .. } = durability(client)?;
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
            Err(Error::Invalid(_)) if durability(client).is_none() => None,
            Err(Error::TimedOut(reason)) => Some(reason),
            Err(other) => Some(other.to_string()),
        }
    })
}
