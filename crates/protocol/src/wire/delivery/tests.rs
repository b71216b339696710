//! Batches are delivered while parcels end in any order, and some are lost.

use super::*;
use crate::map::{Map, Placement};
use crate::model::ids::{Epoch, Incarnation, TableId, WriterId};
use crate::model::table::Shape;
use crate::model::update::{Change, Span};
use crate::wire::inbox::{Changes, Copy, Enclosures};
use crate::wire::layout;
use farline_verbs::outbox::{self, Action};
use farline_verbs::{Key, Outbox, Region, Tag};
use std::collections::BTreeSet;
use std::time::Duration;

const MEMBERS: u16 = 16;
const WRITER: Session = Session { writer_id: WriterId(0), incarnation: Incarnation(1) };
const BATCH: BatchNumber = BatchNumber(1);

fn batch_for_every_member() -> Delivery {
    let holder = |member| Placement {
        holders: [MemberIndex(member)][..].into(),
        since: [Default::default()][..].into(),
        ..Placement::default()
    };
    let map = Map {
        shards: (0..MEMBERS).map(holder).collect(),
        ..Map::first(77, Epoch(2), vec![crate::fingerprint::member(); MEMBERS.into()])
    };
    let (mut changes, mut delivery) = (Changes::default(), Delivery::default());
    changes.clear();
    for id in 0..200 {
        let record = changes.record(Shape::new(TableId(16), 8, MEMBERS.ilog2() as _, 1000).place(id));
        changes.edit(record, Span::new(0, 8), Change::AddInteger, id + 1);
    }
    delivery.posts.encode(&map, WRITER.incarnation, BATCH, &changes, Enclosures::default());
    delivery.begin(Time::ZERO);
    delivery
}

/// Each WRITE's offset and words.
fn writes(fill: &dyn Fn(&mut WorkRequest)) -> Vec<(u64, Vec<u64>)> {
    let mut outbox = Outbox::default();
    let peer = outbox.peer(([127, 0, 0, 1], 1).into());
    fill(&mut outbox.request(peer, Key(1), Tag(0)));
    let verbs = outbox.frames().flat_map(|(_, body)| outbox::parse(body));
    let write = |action| match action {
        Action::Write { items, .. } => Some((items[0], items[1..].to_vec())),
        _ => None,
    };
    verbs.filter_map(|verb| write(verb.unwrap().action)).collect()
}

/// Two members never answer, and one of them is known to be late. Requires that three partners have every post that is
/// unconfirmed when the batch is safe. Returns how many WRITEs were repeated, and how many parcels added to earlier ones.
fn deliver(seed: u64, lost_share: f64) -> (usize, usize) {
    let (mut random, mut delivery) = (fastrand::Rng::with_seed(seed), batch_for_every_member());
    let (partners, silent) = ([1, 2, 3, 4, 5].map(MemberIndex), [10, 11].map(MemberIndex));
    let mut courier = Courier::default();
    (courier.partners, courier.late_max) = (Some(partners), MEMBERS.into());
    courier.leave_behind(0, Time::ZERO, Parcel::post(silent[0]));
    let inboxes = [(); MEMBERS as usize].map(|()| Region::sparse(layout::inboxes_bytes(1)).unwrap());
    let (mut under_way, mut sent, mut repeats, mut sequels) = (Vec::new(), BTreeSet::new(), 0, 0);
    for now in (0..10_000).map(|step| Time::ZERO + Duration::from_millis(step)) {
        delivery.drive(now, &courier, (WRITER, BATCH), |parcel, fill| {
            let writes = writes(fill);
            repeats += writes.iter().filter(|it| !sent.insert((parcel.to, it.0))).count();
            let is_earlier = |(it, _): &(Parcel, _)| it.to == parcel.to && it.copies > 0;
            sequels += usize::from(parcel.copies > 0 && under_way.iter().any(is_earlier));
            under_way.extend((!silent.contains(&parcel.to)).then_some((parcel, writes)));
        });
        let at = random.usize(..under_way.len().max(1));
        // Copies take longer, so that stragglers are added while the first are on their way.
        if under_way.get(at).is_some_and(|it| it.0.copies == 0 || random.u8(..32) == 0) {
            // A queue that does not break is answered in order.
            let oldest = under_way.iter().position(|it| it.0.to == under_way[at].0.to);
            let (parcel, writes) = under_way.remove(oldest.filter(|_| lost_share == 0.0).unwrap_or(at));
            if random.f64() < lost_share {
                delivery.on_break(&courier, parcel, now);
            } else {
                writes.iter().for_each(|(offset, words)| inboxes[parcel.to.index()].write(*offset, words));
                delivery.on_response(&mut courier, 1, parcel);
            }
        }
        if delivery.is_safe() {
            for member in delivery.posts.members().filter(|&it| !delivery.has_reached(it)) {
                let has = |it: &&MemberIndex| {
                    Copy::all(&inboxes[it.index()], WRITER, BATCH).any(|copy| copy.member == member)
                };
                let backers = partners.iter().filter(|&&it| it != member).filter(has).count();
                assert!(backers >= COPIES, "seed {seed}: {member:?} has {backers}");
            }
            return (repeats, sequels);
        }
    }
    panic!("seed {seed}: the batch never became safe");
}

#[test]
fn no_copy_is_sent_twice_unless_one_is_lost() {
    let (repeats, sequels): (Vec<_>, Vec<_>) = (0..20).map(|seed| deliver(seed, 0.0)).unzip();
    assert_eq!(repeats, [0; 20]);
    assert!(sequels.iter().sum::<usize>() > 20, "{sequels:?}");
}

#[test]
fn copies_behind_a_lost_one_back_nothing_until_that_has_been_made_good() {
    assert!((0..200).map(|seed| deliver(seed, 0.2).0).sum::<usize>() > 200);
}
