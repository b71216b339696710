//! Which community suits a vertex best, and which totals have to be read to know that.

use super::share::Scale;

/// In a large graph most of a vertex's first choices are ties but for this share of the weight, and the smallest community
/// would win them all. Giving them to the largest saves a quarter of the moves and half of the sweeps (journal/two-billion.md).
pub const NEAR_TIE: f64 = 0.002;

/// Where a vertex had best be.
pub struct Choice {
    pub community: u32,
    /// Of its links to that.
    pub weight: u64,
    /// In modularity.
    pub gain: f64,
    /// The least by which its score exceeds any other's, as a weight.
    pub lead: f64,
    /// By how much its weight exceeds what chance would give. It is zero for a vertex that is alone.
    pub score: f64,
}

/// Of the communities in `tally`, each with the weight of the links to it, the one that adds most to the modularity. The vertex's
/// own comes first, and is kept if none is better. If that turns on totals that have not been read, it asks for them instead.
///
/// A community's score is at most the weight to it, so the lighter ones seldom need a total.
///
/// Among those whose totals take less than the share `near_tie` off that, the larger is preferred. No gain below that share counts.
pub fn choose(
    scale: Scale,
    degree: u64,
    tally: &[(u32, u64)],
    near_tie: f64,
    mut total_of: impl FnMut(u32) -> Option<i64>,
) -> Option<Choice> {
    let pull = scale.pull(degree);
    let (&(own, own_weight), others) = tally.split_first().expect("the vertex's own is counted first");
    let others = others.iter().copied();
    let (heaviest, second) = others.clone().fold((own_weight, 0), |(first, second), (_, weight)| {
        (first.max(weight), second.max(first.min(weight)))
    });

    let Some(own_total) = total_of(own) else {
        others.filter(|other| other.1 == heaviest).for_each(|(community, _)| _ = total_of(community));
        return None;
    };
    let staying = own_weight as f64 - pull * (own_total - degree as i64) as f64;
    let (mut best, mut best_rank, mut complete) = ((own, own_weight, staying), staying, true);
    for weights in [heaviest..heaviest + 1, 0..heaviest] {
        for (community, weight) in others.clone().filter(|(_, weight)| weights.contains(weight)) {
            let trifle = near_tie * weight as f64;
            if weight as f64 > best_rank.max(staying + trifle) {
                let Some(total) = total_of(community) else {
                    complete = false;
                    continue;
                };
                let penalty = pull * total as f64;
                let score = weight as f64 - penalty;
                let rank = if penalty < trifle { weight as f64 - trifle + penalty } else { score };
                if rank > best_rank && score > staying + trifle {
                    (best, best_rank) = ((community, weight, score), rank);
                }
            }
        }
        if !complete {
            return None;
        }
        if best_rank >= second.min(heaviest.saturating_sub(1)) as f64 {
            break;
        }
    }
    let lead = best.2 - if best.1 == heaviest { second } else { heaviest } as f64;
    Some(Choice {
        community: best.0,
        weight: best.1,
        gain: scale.reward(best.2 - staying),
        lead,
        score: best.2,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_near_tie_goes_to_the_larger_community_and_is_no_reason_to_leave() {
        // A community's number is its total.
        let chosen = |weights: &[(u32, u64)], near_tie| {
            let scale = Scale { graph_degree: 1e7, resolution: 1.0 };
            choose(scale, 10, weights, near_tie, |community| Some(community.into())).unwrap().community
        };
        let alone = [(10, 0), (20, 1), (1500, 1), (900, 1), (5000, 1)];
        assert_eq!([0.0, NEAR_TIE].map(|near_tie| chosen(&alone, near_tie)), [20, 1500]);
        let settled = [(900, 1), (20, 1), (1500, 1)];
        assert_eq!([0.0, NEAR_TIE].map(|near_tie| chosen(&settled, near_tie)), [20, 900]);
        assert_eq!(chosen(&[(900, 1), (1500, 1), (20, 2)], NEAR_TIE), 20);
    }
}
