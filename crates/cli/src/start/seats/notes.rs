//! What one supervisor has to enter in the ledger.
//!
//! A member counts as gone only if no supervisor has found it serving for a while. So one that is itself cut off from a
//! member cannot have that removed.

use std::time::Duration;

use farline_config::{EtcdMember, Finding, Ledger, Roll, Seat, Service};

use super::Own;

/// How long a learner may keep the others waiting.
const LEARNING_MAX: Duration = Duration::from_secs(30);
/// How long a voter may fail to serve before another takes its seat.
pub const ABSENCE_MAX: Duration = Duration::from_secs(60);

/// `findings` has one for each member, or is empty. `silent_for` says how long the ledger has had a member as silent.
pub fn noted(
    roll: &Roll,
    own: &Own,
    findings: &[Finding],
    silent_for: impl Fn(&EtcdMember) -> Duration,
) -> Ledger {
    let note = |(index, member): (usize, &EtcdMember)| {
        let mut seat = roll.seat(member);
        if member.peer == own.peer {
            seat = Seat { machine: Some(own.machine.into()), is_leaving: own.is_leaving, ..seat };
        }
        let limit = if member.is_learner { LEARNING_MAX } else { ABSENCE_MAX };
        seat.service = match (findings.get(index), seat.service) {
            (Some(Finding::Serves), _) => Service::Serving,
            (Some(Finding::Alone), _) => Service::Gone,
            (Some(Finding::Silent), Service::Serving) => Service::Silent(roll.revision),
            (Some(Finding::Silent), _) if silent_for(member) > limit => Service::Gone,
            (_, service) => service,
        };
        (member.id, seat)
    };
    let mut ledger =
        Ledger { seats: roll.members.iter().enumerate().map(note).collect(), ..roll.ledger.clone() };
    ledger.past.endpoints.extend(roll.voters().map(EtcdMember::endpoint));
    if let [only] = Vec::from_iter(roll.voters())[..] {
        ledger.past.first.get_or_insert(only.endpoint());
    }
    ledger
        .past
        .note_removals(roll.ledger.seats.keys().copied(), &Vec::from_iter(ledger.seats.keys().copied()));
    ledger.past.cluster_id = roll.cluster_id;
    ledger.past.has_grown |= roll.voters().count() > 2;
    ledger
}
