//! Which change of etcd's members one machine should make, so that five of the machines that run have a vote.
//!
//! A member joins as a learner, of which etcd allows one at a time. So machines that start together take turns, and one
//! that fails on its way in costs no quorum.

use std::time::Duration;

use farline_config::EtcdMember;

/// With five, etcd outlives any two.
pub const SEATS: usize = 5;
/// How long a learner may keep the others waiting.
const LEARNING_MAX: Duration = Duration::from_secs(30);
/// How long a member's machine may be gone before one without a member takes its seat.
const ABSENCE_MAX: Duration = Duration::from_secs(60);

#[derive(Debug, PartialEq, Eq)]
pub enum Step<'a> {
    /// This machine's member votes, or five others do.
    Rest,
    /// Another machine is on its way in.
    Wait,
    Join,
    Promote(&'a EtcdMember),
    Remove(&'a EtcdMember),
    /// This machine's member has been removed, so its data is of no more use.
    Forget,
}

/// `peer` is this machine's address among the members. `overdue` says for how long one has been a learner, or gone.
pub fn next_step<'a>(
    members: &'a [EtcdMember],
    peer: &str,
    has_member: bool,
    is_broken: bool,
    overdue: impl Fn(&EtcdMember) -> Duration,
) -> Step<'a> {
    let has_room = members.iter().filter(|it| !it.is_learner).count() < SEATS;
    match (members.iter().find(|it| it.peer == peer), members.iter().find(|it| it.is_learner)) {
        // One that has forgotten its votes must come back as another.
        (Some(own), _) if !has_member => Step::Remove(own),
        // Its data goes only once a quorum of the others has agreed to do without it.
        (Some(own), _) if is_broken => Step::Remove(own),
        (Some(own), _) if own.is_learner && has_room => Step::Promote(own),
        (Some(own), _) if own.is_learner => Step::Remove(own),
        (Some(_), _) => Step::Rest,
        (None, _) if has_member => Step::Forget,
        (None, Some(learner)) if overdue(learner) > LEARNING_MAX => Step::Remove(learner),
        (None, Some(_)) => Step::Wait,
        (None, None) if has_room => Step::Join,
        (None, None) => members.iter().find(|it| overdue(it) > ABSENCE_MAX).map_or(Step::Rest, Step::Remove),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A capital letter is a learner.
    fn members(letters: &str) -> Vec<EtcdMember> {
        let member = |it: char| EtcdMember {
            id: it.into(),
            peer: it.to_lowercase().collect(),
            is_learner: it.is_uppercase(),
        };
        letters.chars().map(member).collect()
    }

    #[test]
    fn machines_take_turns_until_five_vote_and_none_votes_without_its_data() {
        let step = |letters, has_member| {
            format!("{:?}", next_step(&members(letters), "x", has_member, false, |_| Duration::ZERO))
        };
        for (letters, has_member, expected) in [
            ("a", false, "Join"),
            ("aB", false, "Wait"),
            ("abcdX", true, "Promote"),
            ("abcdeX", true, "Remove"),
            ("abcdx", true, "Rest"),
            ("abcdx", false, "Remove"),
            ("abcde", true, "Forget"),
            ("abcde", false, "Rest"),
        ] {
            assert!(
                step(letters, has_member).starts_with(expected),
                "{letters}: {}",
                step(letters, has_member)
            );
        }
    }

    #[test]
    fn only_a_machine_that_would_take_its_place_removes_another_member() {
        let overdue = |it: &EtcdMember| if it.peer == "b" { 2 * ABSENCE_MAX } else { Duration::ZERO };
        let (five, learning) = (members("abcde"), members("aB"));
        assert_eq!(next_step(&five, "x", false, false, overdue), Step::Remove(&five[1]));
        assert_eq!(next_step(&learning, "x", false, false, overdue), Step::Remove(&learning[1]));
        assert_eq!(next_step(&five, "a", true, false, overdue), Step::Rest);
    }
}
