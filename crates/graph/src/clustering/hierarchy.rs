//! The result as it is written out: each vertex's community, and before that, if asked, its groups on the lower levels.

use anyhow::Result;

use super::grouping;
use super::level::{Fetch, Level, Role};
use super::owners::{Owners, Shape};
use crate::crew::Crew;

/// Columns with a row for each of this worker's vertices, from the finest groups to the communities.
///
/// On the way down a vertex may have left the others with which it went up. So a group is those members of a
/// coarse vertex that have ended in one community, and each group lies within one of the next column.
pub fn columns(crew: &mut Crew, levels: &[Shape], has_levels: bool) -> Result<Vec<Vec<u32>>> {
    let owners = Owners::new(levels[0], &crew.holders, crew.rank);
    let result =
        Level::open(crew, Role::Communities, 0, levels[0])?.read(crew, Fetch::LABELS, owners.vertices())?;
    let communities = Vec::from_iter(result.into_iter().map(|entry| entry.label));
    let (mut columns, mut places) = (Vec::new(), Vec::from_iter(owners.vertices()));
    for (depth, pair) in levels.windows(2).enumerate().filter(|_| has_levels) {
        let level = Level::open(crew, Role::Communities, depth, pair[0])?;
        let groups =
            level.read(crew, Fetch::MARKS, places.into_iter())?.iter().map(|entry| entry.group).collect();
        places = grouping::coarse_vertices(crew, &level, groups)?;
        let keys = places.iter().zip(&communities).map(|(&place, &community)| [place, community]);
        let offers = Vec::from_iter(keys.zip(owners.vertices()));
        columns.push(Owners::new(pair[1], &crew.holders, crew.rank).least(crew, &offers)?);
    }
    columns.push(communities);
    Ok(columns)
}
