//! One generation of a group: its members, who has which partition, and its tables.

use std::collections::HashMap;

use farline::{Client, Field, RecordId, Result, Schema, Table, Type};
use serde::{Deserialize, Serialize};

use crate::pages::{self, PAGE_BYTES};
use crate::plan::Plan;
use crate::roster::Seat;
use crate::tables::{LAYOUT_PAGE, Tables};

/// The guard table's records. The first two are the barrier's, which uses them in turn.
pub const VISITOR: u64 = 2;
const FIRST_MEMBER: u64 = 3;

/// What the board says of the latest generation.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Layout {
    pub generation: u32,
    /// By rank, which is the order of their numbers.
    pub members: Vec<Seat>,
    /// The rank of each partition's member.
    pub owners: Vec<u32>,
    pub guard: String,
    /// A member that is alone needs none.
    pub mail: Option<String>,
}

impl Layout {
    pub fn read(client: &mut Client, tables: &Tables) -> Result<Layout> {
        Ok(pages::read_value(client, &tables.board, LAYOUT_PAGE)?.unwrap_or_default())
    }

    pub fn rank_of(&self, seat: Seat) -> Option<usize> {
        let rank = self.members.binary_search_by_key(&seat.number, |member| member.number).ok()?;
        (self.members[rank] == seat).then_some(rank)
    }

    /// Shares the partitions evenly among `members`, and moves as few as that allows.
    pub fn share_out(&self, members: &[Seat], partitions: u32) -> Vec<u32> {
        let ranks: HashMap<Seat, usize> = members.iter().copied().zip(0..).collect();
        let former =
            |partition: usize| ranks.get(&self.members[*self.owners.get(partition)? as usize]).copied();
        let mut owners = Vec::from_iter((0..partitions as usize).map(former));
        let mut counts = vec![0; members.len()];
        owners.iter().flatten().for_each(|&rank| counts[rank] += 1);

        let mut richest = Vec::from_iter(0..members.len());
        // Neighbouring ranks tend to share a machine, so those that inherit one more are far apart.
        let apart =
            |rank: usize| if self.owners.is_empty() { 0 } else { members[rank].number.reverse_bits() };
        richest.sort_by_key(|&rank| (std::cmp::Reverse(counts[rank]), apart(rank)));
        let mut room = vec![owners.len() / members.len(); members.len()];
        richest[..owners.len() % members.len()].iter().for_each(|&rank| room[rank] += 1);

        for owner in &mut owners {
            *owner = owner.filter(|&rank| room[rank] > 0).inspect(|&rank| room[rank] -= 1);
        }
        // In turn, so that neighbouring partitions of a lost member go to different ones.
        let mut heirs =
            Vec::from_iter((0..members.len()).flat_map(|rank| (0..room[rank]).map(move |turn| (turn, rank))));
        heirs.sort_unstable();
        let mut heirs = heirs.into_iter().map(|(_, rank)| rank);
        owners
            .into_iter()
            .map(|owner| owner.or_else(|| heirs.next()).expect("there is room for all") as u32)
            .collect()
    }
}

/// A generation whose tables have been found.
#[derive(Debug)]
pub struct Generation {
    pub layout: Layout,
    pub guard: Table,
    /// In a member's record, its signs of life. In the barrier's, the arrivals.
    pub count: Field<u64>,
    /// In a member's record, how many meetings it has come to.
    pub calls: Field<u64>,
    pub words: Field<u64>,
    pub mail: Option<Table>,
}

impl Generation {
    pub fn guard_schema() -> Schema {
        Schema::new().counter("count", Type::U64).counter("calls", Type::U64).counter("words", Type::U64)
    }

    pub fn guard_size(plan: &Plan) -> u64 {
        FIRST_MEMBER + u64::from(plan.seats())
    }

    /// A window has a page more than the plan's, for its index.
    pub fn window_pages(plan: &Plan) -> usize {
        plan.window_bytes.div_ceil(PAGE_BYTES) + 1
    }

    /// The latest, unless it has ended.
    pub fn find(client: &mut Client, tables: &Tables) -> Result<Option<Generation>> {
        let layout = Layout::read(client, tables)?;
        let own = tables.list(client, &tables.roster.table, "")?;
        let find = |name: &str| own.iter().find(|it| it.0 == name).map(|it| it.1.clone());
        let mail = layout.mail.as_deref().map(find);
        let Some(guard) = find(&layout.guard).filter(|_| !matches!(mail, Some(None))) else {
            return Ok(None);
        };
        let (count, calls, words) = (guard.field("count")?, guard.field("calls")?, guard.field("words")?);
        Ok(Some(Generation { layout, guard, count, calls, words, mail: mail.flatten() }))
    }

    pub fn size(&self) -> usize {
        self.layout.members.len()
    }

    pub fn id_of(rank: usize) -> u64 {
        FIRST_MEMBER + rank as u64
    }

    pub fn record_of(&self, rank: usize) -> RecordId {
        self.guard.record(Self::id_of(rank))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn next(before: &Layout, numbers: impl Iterator<Item = u32>, partitions: u32) -> Layout {
        let members = Vec::from_iter(numbers.map(|number| Seat { number, token: 1 }));
        Layout { owners: before.share_out(&members, partitions), members, ..Layout::default() }
    }

    fn holders(layout: &Layout) -> Vec<u32> {
        layout.owners.iter().map(|&rank| layout.members[rank as usize].number).collect()
    }

    #[test]
    fn members_of_the_first_generation_have_the_partitions_of_their_ranks() {
        assert_eq!(next(&Layout::default(), 0..5, 5).owners, [0, 1, 2, 3, 4]);
        assert_eq!(next(&Layout::default(), 0..5, 3).owners, [0, 1, 2]);
    }

    #[test]
    fn only_a_lost_machines_partitions_move_and_each_to_another_member() {
        let whole = next(&Layout::default(), 0..512, 4096);
        let reduced = next(&whole, 8..512, 4096);
        let moves = |from: &Layout, to: &Layout| {
            Vec::from_iter(holders(from).into_iter().zip(holders(to)).filter(|(from, to)| from != to))
        };
        let lost = moves(&whole, &reduced);
        assert!(lost.len() == 64 && lost.iter().all(|&(from, _)| from < 8));
        assert_eq!(std::collections::BTreeSet::from_iter(lost.iter().map(|&(_, to)| to)).len(), 64);

        let after_two = next(&reduced, (8..512).filter(|number| number / 8 != 30), 4096);
        let mut by_machine = [0; 64];
        holders(&after_two).into_iter().for_each(|number| by_machine[number as usize / 8] += 1);
        assert!(by_machine.iter().all(|count| [0, 66, 67].contains(count)), "{by_machine:?}");

        let mended = next(&reduced, 8..520, 4096);
        let gained = moves(&reduced, &mended);
        assert!(gained.len() == 64 && gained.iter().all(|&(_, to)| to >= 512));
        assert!((0..512).all(|rank| mended.owners.iter().filter(|&&owner| owner == rank).count() == 8));
    }
}
