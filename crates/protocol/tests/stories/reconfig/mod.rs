//! Whom a member drops or takes, and when. The test answers its probes and plays the configuration store.

mod joining;
mod overwork;
mod proposals;
mod slowness;

use crate::{map, member, well};
use farline_protocol::Time;
use farline_protocol::map::{Configuration, Map};
use farline_protocol::model::ids::{Epoch, NodeId};
use farline_protocol::node::{Effect, Node, RpcId, Settings};
use farline_protocol::wire::message::{self, Applicant, Condition, Effort, Request, Response, Standing};
use farline_verbs::outbox::Header;
use farline_verbs::{Memory, Outbox, Peer, Tag};
use std::ops::Range;

const ME: u16 = 9;
const EPOCH: Epoch = Epoch(1);
const END_MS: u64 = 6000;

/// A member's response to a probe.
struct Reply {
    after_ms: u64,
    condition: Condition,
}

#[derive(Debug)]
struct Proposal {
    at_ms: u64,
    /// Those that it asks first to seal: the newcomers, or else the members that it keeps.
    asked: Vec<u16>,
}

/// What goes on besides the members' answers.
#[derive(Default)]
struct Scene<'a> {
    /// A member whose proposal the configuration store shows from the start.
    rival: Option<u16>,
    /// The milliseconds at which other members propose later, and who does.
    later_proposals: &'a [(u64, u16)],
    /// How many members, at the end of the list, have no complete replica yet.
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
fn first_proposal(
    members: &[u16],
    applicants: &[Applicant],
    story: impl Fn(u16, u64, &mut Reply),
) -> Option<Proposal> {
    proposals(members, Scene { applicants, applying_ms: 0..END_MS, ..Scene::default() }, story).next()
}

/// As [`first_proposal`], and those that follow it. Nobody answers a seal.
fn proposals(
    members: &[u16],
    scene: Scene,
    story: impl Fn(u16, u64, &mut Reply),
) -> impl Iterator<Item = Proposal> {
    let Scene { rival, later_proposals, rebuilding, applicants, applying_ms, away_ms, openings } = scene;
    let mut configuration = Configuration { proposed: EPOCH, ..Configuration::default() };
    if let Some(rival) = rival {
        (configuration.proposed, configuration.coordinator) = (EPOCH.next(), member(rival).id);
    }
    configuration.opened = Some(Map::clone(&map(EPOCH.0, members, members.len() as u8 - rebuilding)));
    let (mut node, mut outbox) =
        (Node::new(member(ME), Settings::default(), Memory::default()), Outbox::default());
    let mut replies = Vec::new();
    (0..END_MS).filter(move |now_ms| !away_ms.contains(now_ms)).filter_map(move |now_ms| {
        for applicant in applicants.iter().filter(|_| applying_ms.contains(&now_ms)).cloned().map(Some) {
            node.rpc(RpcId(0), &message::encode(&Request::Probe { applicant }));
        }
        for &(_, coordinator) in later_proposals.iter().filter(|(at_ms, _)| *at_ms == now_ms) {
            (configuration.proposed, configuration.coordinator) =
                (configuration.proposed.next(), member(coordinator).id);
        }
        for (_, members) in openings.iter().filter(|(at_ms, _)| *at_ms == now_ms) {
            configuration.proposed = configuration.proposed.next();
            let opened = map(configuration.proposed.0, members, members.len() as u8);
            configuration.opened = Some(Map::clone(&opened));
            node.rpc(RpcId(0), &message::encode(&Request::Open(opened)));
        }
        node.drive(Time::from_millis(now_ms), &mut outbox).expect("the node goes on");
        let mut asked = Vec::new();
        for (header, body) in outbox.frames().filter(|(header, _)| header.kind == Header::RPC) {
            let number = outbox.address(Peer(header.peer)).port();
            if let Ok(Request::Seal { .. }) = message::decode(body) {
                asked.push(number);
                continue;
            }
            let mut reply = Reply { after_ms: 0, condition: well(number, EPOCH) };
            story(number, now_ms, &mut reply);
            replies.push((now_ms + reply.after_ms, Tag(header.tag), Response::Alive(reply.condition)));
        }
        outbox.clear();
        for (_, tag, response) in replies.extract_if(.., |(due_ms, ..)| *due_ms <= now_ms) {
            node.on_response(tag, Ok(&message::encode(&response)));
        }
        while let Some(effect) = node.next_effect() {
            match effect {
                Effect::SwapConfiguration(swapped) => configuration = *swapped,
                Effect::ReadConfiguration => {}
                _ => continue,
            }
            node.config_store_holds(Some(configuration.clone()));
        }
        (!asked.is_empty()).then_some(Proposal { at_ms: now_ms, asked })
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
        let configuration = Configuration { proposed: epoch, opened, ..Configuration::default() };
        node.drive(Time::from_millis(now_ms), &mut outbox).expect("the node goes on");
        let mut applies = false;
        for (header, body) in outbox.frames() {
            let number = outbox.address(Peer(header.peer)).port();
            let Ok(Request::Probe { applicant }) = message::decode(body) else { continue };
            applies |= number == 1 && applicant.is_some_and(|applicant| applicant.standing == standing);
            replies.push((
                now_ms + delay_ms(number, now_ms),
                Tag(header.tag),
                Condition { effort, ..well(number, epoch) },
            ));
        }
        outbox.clear();
        for (_, tag, condition) in replies.extract_if(.., |(due_ms, ..)| *due_ms <= now_ms) {
            node.on_response(tag, Ok(&message::encode(&Response::Alive(condition))));
        }
        while let Some(effect) = node.next_effect() {
            if let Effect::ReadConfiguration = effect {
                node.config_store_holds(Some(configuration.clone()));
            }
        }
        applies && now_ms >= from_ms
    })
}
