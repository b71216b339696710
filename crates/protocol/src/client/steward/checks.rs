//! A worker may be broken, so a steward checks all that it sends. One bad place would fail the requests of all the others.

use crate::client::context::View;
use crate::model::history::History;
use crate::model::table::{Place, Shape};
use crate::wire::steward::place_from_words;

/// Whether a worker's places belong to the history of this view.
pub fn is_of(view: &View, history: (u64, History)) -> bool {
    history == (view.map().cluster, view.map().history)
}

/// Whether a place is that of one of the table's records. All but those of the last row and of later extents are told with one division.
fn place_test(shape: Shape) -> impl Fn(Place) -> bool + Copy {
    let (slot_bytes, stride) = (shape.slot_bytes(), shape.offset_of(crate::model::ids::ShardId(1), 0));
    let plain_bytes = stride.min((shape.rows() - 1) * slot_bytes);
    move |place| {
        let distance = place.offset.wrapping_sub(u64::from(place.shard.0) * stride);
        let is_plain = distance < plain_bytes
            && distance.is_multiple_of(slot_bytes)
            && u32::from(place.shard.0) >> shape.shard_bits == 0
            && place.record_bytes == shape.record_bytes;
        is_plain || (shape.has(place) && shape.place(shape.id_of(place)) == place)
    }
}

/// Puts the places that these `words` name in `places`, and returns whether each is that of a record in the view.
#[inline]
pub fn take_places(view: &View, words: impl Iterator<Item = [u64; 2]>, places: &mut Vec<Place>) -> bool {
    places.clear();
    places.extend(words.map(place_from_words));
    places.chunk_by(|one, next| one.table == next.table).all(|run| {
        view.metadata
            .table(run[0].table)
            .is_some_and(|entry| run.iter().copied().all(place_test(entry.shape)))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::ids::{ShardId, TableId};
    use std::collections::BTreeSet;

    #[test]
    fn only_the_places_of_records_pass() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..200 {
            let small = Shape::new(TableId(9), random.u16(1..200), random.u8(..3), random.u64(1..40));
            let shape = small.grown_to(random.u64(..100));
            let right = BTreeSet::from_iter((0..shape.record_count).map(|id| shape.place(id)));
            let offsets = (0..shape.reserved_bytes() + 512).step_by(32).chain([u64::MAX - 63, 1 << 63]);
            for (offset, shard) in offsets.flat_map(|offset| (0..5).map(move |it| (offset, ShardId(it)))) {
                let place = Place { offset, shard, ..shape.place(0) };
                assert_eq!(place_test(shape)(place), right.contains(&place), "{shape:?} {place:?}");
                assert!(!place_test(shape)(Place { record_bytes: shape.record_bytes + 8, ..place }));
            }
        }
    }
}
