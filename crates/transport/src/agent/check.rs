//! Checks a whole request before any of it touches memory.

use crate::frame::Stride;
use farline_verbs::outbox::{self, Action};
use farline_verbs::{BODY_WORDS_MAX, Fault, Region, RegionId, Registry};
use std::sync::Arc;

/// Shorter records are best packed several at a time.
const STRIDE_WORDS_MIN: usize = 5;

/// A region as it was when a request was checked. The request keeps to it, so its bounds still
/// hold if the node registers another region in its place during a gap.
#[derive(Clone, Debug)]
pub struct Target {
    pub id: RegionId,
    pub region: Arc<Region>,
    pub has_doorbell: bool,
}

/// Returns the length of the response and the stride of the verb with the most records, and adds a target for each run of verbs on one region. The region
/// to which a verb's pointers lead counts as that of a verb behind it.
pub fn check(
    body: &[u64],
    registry: &Registry,
    targets: &mut Vec<Target>,
) -> Result<(usize, Option<Stride>), Fault> {
    let (mut response_words, mut most) = (0usize, None);
    for (index, verb) in outbox::parse(body).enumerate() {
        let verb = verb?;
        let id = verb.region;
        let invalid = |why: String| Fault::Invalid(format!("verb {} on region {}: {why}", index + 1, id.0));
        let mut aim_at = |id: RegionId| {
            if targets.last().is_none_or(|target| target.id != id) {
                targets.push(Target {
                    id,
                    region: registry.region(id)?.clone(),
                    has_doorbell: registry.has_doorbell(id),
                });
            }
            Some(targets[targets.len() - 1].region.bytes())
        };
        let region_bytes = aim_at(id).ok_or_else(|| invalid("there is no such region".into()))?;
        aim_at(verb.onward_region()).ok_or_else(|| invalid("its pointers lead to no region".into()))?;
        match verb.action {
            Action::Read { words, offsets } => check_offsets(offsets.iter().copied(), words, region_bytes),
            Action::Write { words, items } => {
                check_offsets(items.iter().copied().step_by(words + 1), words, region_bytes)
            }
            Action::CompareAndSwap { offsets, .. } => check_offsets(offsets.iter().copied(), 1, region_bytes),
            Action::Gather(gather) => {
                check_offsets(gather.highest_offset().into_iter(), gather.block_words(), region_bytes)
            }
        }
        .map_err(invalid)?;
        let (words, count) = match verb.action {
            Action::Read { words, offsets } => (words, offsets.len()),
            Action::Gather(gather) => (gather.wanted_words(), gather.count()),
            Action::Write { .. } | Action::CompareAndSwap { .. } => (0, 0),
        };
        if words >= STRIDE_WORDS_MIN && most.is_none_or(|(_, _, most)| most < count) {
            most = Some((response_words, words, count));
        }
        response_words = response_words.saturating_add(verb.action.response_words());
        if response_words > BODY_WORDS_MAX {
            return Err(invalid(format!(
                "the response reaches {response_words} words, and the most is {BODY_WORDS_MAX}"
            )));
        }
    }
    let stride = most.map(|(start, words, count)| Stride {
        start,
        words,
        rest: response_words - start - words * count,
    });
    Ok((response_words, stride))
}

fn check_offsets(offsets: impl Iterator<Item = u64>, words: usize, region_bytes: u64) -> Result<(), String> {
    let bytes = 8 * words as u64;
    for offset in offsets {
        if !offset.is_multiple_of(8) {
            return Err(format!("offset {offset} is not a multiple of 8"));
        }
        if offset.saturating_add(bytes) > region_bytes {
            return Err(format!("{bytes} bytes at offset {offset} reach outside its {region_bytes} bytes"));
        }
    }
    Ok(())
}
