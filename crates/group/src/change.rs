//! From one generation to the next: drop the old guard, make a new one, and write down the members.
//!
//! Anybody may do this, and several at once. Each drops the old guard before it tries to open the next generation,
//! and only one opening commits. So once a generation is open, no update of an earlier one can happen (R14).

use farline::{Client, Result, Update};

use crate::generation::{Generation, Layout};
use crate::pages;
use crate::plan::Policy;
use crate::roster::{Phase, Seat};
use crate::tables::{LAYOUT_PAGE, Tables};

const GUARD: &str = "guard-";
const MAIL: &str = "mail-";

/// Drops the guard of `ended`, and any that were made in vain for it or before.
pub fn fence(client: &mut Client, tables: &Tables, ended: u32) -> Result<()> {
    for (name, table) in tables.list(client, &tables.roster.table, GUARD)? {
        if name.split('-').next().and_then(|it| it.parse().ok()).is_some_and(|it: u32| it <= ended) {
            client.drop_table(&table)?;
        }
    }
    Ok(())
}

/// Opens the generation after `ended`, unless another member does so first, or it would have fewer than `needed` members.
pub fn open_next(client: &mut Client, tables: &Tables, ended: u32, needed: u32, nonce: u64) -> Result<()> {
    let Tables { plan, roster, .. } = tables;
    fence(client, tables, ended)?;
    // With the nonce, a member that wakes late cannot bring a guard's name back to life.
    let name = format!("{GUARD}{}-{nonce:016x}", ended + 1);
    let guard = tables.provide(client, &name, &Generation::guard_schema(), Generation::guard_size(plan))?;
    let before = Layout::read(client, tables)?;
    loop {
        let (head, mut members) = roster.read(client, 0..plan.seats())?;
        if ended > 0 && plan.policy != Policy::Replace {
            members.retain(|&seat| before.rank_of(seat).is_some());
        }
        if head.generation != ended || head.phase == Phase::Closed || members.len() < needed as usize {
            return client.drop_table(&guard);
        }
        let layout = Layout {
            generation: ended + 1,
            owners: before.share_out(&members, plan.partitions),
            guard: name.clone(),
            mail: provide_mail(client, tables, &members)?,
            members,
        };
        let mut update = Update::new();
        pages::set_value(&mut update, &tables.board, LAYOUT_PAGE, &layout)?;
        if roster.open_next(client, &head, &update)? {
            return Ok(());
        }
    }
}

/// An earlier generation's mail serves if it is large enough. Each is at least twice the last, so the unused come to little.
fn provide_mail(client: &mut Client, tables: &Tables, members: &[Seat]) -> Result<Option<String>> {
    if members.len() == 1 {
        return Ok(None);
    }
    let needed = (2 * members.len() * Generation::window_pages(&tables.plan)) as u64;
    let held = tables.list(client, &tables.roster.table, MAIL)?;
    let largest = held.iter().map(|(_, table)| table.record_count()).max().unwrap_or(0);
    let pages = if largest >= needed { largest } else { needed.max(2 * largest) };
    let name = format!("{MAIL}{pages}");
    tables.provide(client, &name, &pages::unlocked_schema(), pages).map(|_| Some(name))
}
