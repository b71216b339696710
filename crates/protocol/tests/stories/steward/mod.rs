//! Whom a member drops or takes, and when. The test answers its probes and plays the register.

mod claims;
mod joining;
mod overwork;
mod slowness;

use crate::{map, member, well};
use farline_protocol::Time;
use farline_protocol::map::{Map, Registered};
use farline_protocol::model::ids::{Epoch, NodeId};
use farline_protocol::node::{CallId, Effect, Node, Settings};
use farline_protocol::wire::message::{self, Answer, Applicant, Condition, Effort, Question, Standing};
use farline_verbs::outbox::Header;
use farline_verbs::{Memory, Outbox, Peer, Tag};
use std::ops::Range;

const ME: u16 = 9;
const EPOCH: Epoch = Epoch(1);
const END_MS: u64 = 6000;

/// A member's answer to a probe.
struct Reply {
    after_ms: u64,
    condition: Condition,
}

#[derive(Debug)]
struct Claim {
    at_ms: u64,
    /// Those that it asks first to seal: the newcomers, or else the members that it keeps.
    asked: Vec<u16>,
}

/// What goes on besides the members' answers.
#[derive(Default)]
struct Scene<'a> {
    /// A member whose claim the register shows from the start.
    rival: Option<u16>,
    /// The milliseconds at which other members claim later, and who does.
    later_claims: &'a [(u64, u16)],
    /// How many members, at the end of the list, have no whole replica yet.
    rebuilding: u8,
    applicants: &'a [Applicant],
    applying_ms: Range<u64>,
    /// When this node gets no core.
    away_ms: Range<u64>,
    /// The members of later maps, which open at these milliseconds.
    openings: &'a [(u64, &'a [u16])],
}

fn ids(numbers: &[u16]) -> Vec<NodeId> {
    numbers.iter().map(|&number| member(number).id).collect()
}

fn large_cluster() -> Vec<u16> {
    [ME].into_iter().chain(20..43).collect()
}

/// Every member is well and prompt, unless `story` changes its reply to a probe sent at that millisecond.
fn first_claim(
    members: &[u16],
    applicants: &[Applicant],
    story: impl Fn(u16, u64, &mut Reply),
) -> Option<Claim> {
    claims(members, Scene { applicants, applying_ms: 0..END_MS, ..Scene::default() }, story).next()
}

/// As [`first_claim`], and those that follow it. Nobody answers a seal.
fn claims(
    members: &[u16],
    scene: Scene,
    story: impl Fn(u16, u64, &mut Reply),
) -> impl Iterator<Item = Claim> {
    let Scene { rival, later_claims, rebuilding, applicants, applying_ms, away_ms, openings } = scene;
    let mut registered = Registered { claimed: EPOCH, ..Registered::default() };
    if let Some(rival) = rival {
        (registered.claimed, registered.claimant) = (EPOCH.next(), member(rival).id);
    }
    registered.opened = Some(Map::clone(&map(EPOCH.0, members, members.len() as u8 - rebuilding)));
    let (mut node, mut outbox) =
        (Node::new(member(ME), Settings::default(), Memory::default()), Outbox::default());
    let mut replies = Vec::new();
    (0..END_MS).filter(move |now_ms| !away_ms.contains(now_ms)).filter_map(move |now_ms| {
        for applicant in applicants.iter().filter(|_| applying_ms.contains(&now_ms)).cloned().map(Some) {
            node.call(CallId(0), &message::encode(&Question::Probe { applicant }));
        }
        for &(_, claimant) in later_claims.iter().filter(|(at_ms, _)| *at_ms == now_ms) {
            (registered.claimed, registered.claimant) = (registered.claimed.next(), member(claimant).id);
        }
        for (_, members) in openings.iter().filter(|(at_ms, _)| *at_ms == now_ms) {
            registered.claimed = registered.claimed.next();
            let opened = map(registered.claimed.0, members, members.len() as u8);
            registered.opened = Some(Map::clone(&opened));
            node.call(CallId(0), &message::encode(&Question::Open(opened)));
        }
        node.drive(Time::from_millis(now_ms), &mut outbox).expect("the node goes on");
        let mut asked = Vec::new();
        for (header, body) in outbox.frames().filter(|(header, _)| header.kind == Header::CALL) {
            let number = outbox.address(Peer(header.peer)).port();
            if let Ok(Question::Seal { .. }) = message::decode(body) {
                asked.push(number);
                continue;
            }
            let mut reply = Reply { after_ms: 0, condition: well(number, EPOCH) };
            story(number, now_ms, &mut reply);
            replies.push((now_ms + reply.after_ms, Tag(header.tag), Answer::Alive(reply.condition)));
        }
        outbox.clear();
        for (_, tag, answer) in replies.extract_if(.., |(due_ms, ..)| *due_ms <= now_ms) {
            node.answer(tag, Ok(&message::encode(&answer)));
        }
        while let Some(effect) = node.next_effect() {
            match effect {
                Effect::SwapRegister(swapped) => registered = *swapped,
                Effect::ReadRegister => {}
                _ => continue,
            }
            node.register_holds(Some(registered.clone()));
        }
        (!asked.is_empty()).then_some(Claim { at_ms: now_ms, asked })
    })
}

fn applies_to_busy_members_at_ms(
    effort: Effort,
    members: &[u16],
    standing: Standing,
    from_ms: u64,
    change_ms: u64,
    delay_ms: impl Fn(u16, u64) -> u64,
) -> Option<u64> {
    let (mut node, mut outbox) =
        (Node::new(member(ME), Settings::default(), Memory::default()), Outbox::default());
    let mut replies = Vec::new();
    (0..END_MS).find(|&now_ms| {
        let epoch = if now_ms < change_ms { EPOCH } else { EPOCH.next() };
        let opened = Some(Map::clone(&map(epoch.0, members, members.len() as u8)));
        let registered = Registered { claimed: epoch, opened, ..Registered::default() };
        node.drive(Time::from_millis(now_ms), &mut outbox).expect("the node goes on");
        let mut applies = false;
        for (header, body) in outbox.frames() {
            let number = outbox.address(Peer(header.peer)).port();
            let Ok(Question::Probe { applicant }) = message::decode(body) else { continue };
            applies |= number == 1 && applicant.is_some_and(|applicant| applicant.standing == standing);
            replies.push((
                now_ms + delay_ms(number, now_ms),
                Tag(header.tag),
                Condition { effort, ..well(number, epoch) },
            ));
        }
        outbox.clear();
        for (_, tag, condition) in replies.extract_if(.., |(due_ms, ..)| *due_ms <= now_ms) {
            node.answer(tag, Ok(&message::encode(&Answer::Alive(condition))));
        }
        while let Some(effect) = node.next_effect() {
            if let Effect::ReadRegister = effect {
                node.register_holds(Some(registered.clone()));
            }
        }
        applies && now_ms >= from_ms
    })
}
