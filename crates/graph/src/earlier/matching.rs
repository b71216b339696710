//! Finds the graph's vertices in an earlier result. A name's hash picks the worker at which the two meet.

use anyhow::{Result, anyhow, bail, ensure};
use farline_files::quote;
use serde::Serialize;
use serde::de::DeserializeOwned;
use twox_hash::XxHash3_64;

use super::reading::{self, Rows, shortenings};
use super::{Earlier, keep};
use crate::clustering::owners::Owners;
use crate::crew::{Crew, Refusal};
use crate::input::{Listing, NameList, Names, kept};

/// A result is of another graph if it has in common with this one less than one in so many names of the smaller of the two.
const FOUND_MIN_ONE_IN: u64 = 10;
/// A worker sends so many names at a time.
const BATCH_NAMES: usize = 1 << 20;

/// The graph's vertices whose names meet at this worker.
#[derive(Default)]
struct Register {
    names: Names,
    vertices: Vec<u32>,
}

/// What some lines say of those.
struct Findings {
    numbers: Vec<Option<u64>>,
    /// A vertex that is in two communities.
    conflict: Option<String>,
}

/// Reads this worker's `listings`, if any worker has some, and keeps the numbers. The graph's names must be in the store.
pub fn take_in(crew: &mut Crew, owners: &Owners, listings: &[Listing]) -> Result<Option<Earlier>> {
    let own = listings.first().map(|it| it.files.name().display().to_string());
    let Some(file) = crew.reduce(own, Option::or)? else { return Ok(None) };
    let rows = reading::read(crew, listings)?;
    let lines = crew.sum(rows.numbers.len() as u64)?;
    ensure!(lines > 0, Refusal(format!("{file} is empty, so --from has nothing to start from")));
    let highest = crew.reduce(rows.numbers.iter().copied().max().unwrap_or(0), u64::max)?;
    let (register, vertices) = (Register::fill(crew, owners)?, u64::from(owners.shape.vertices));

    // Numbers that every line has are levels, unless the graph shows that they are the ends of its names.
    let most_levels = rows.heads.iter().map(|head| shortenings(head).count() - 1).min();
    let mut most_found = 0;
    for levels in (0..=crew.reduce(most_levels.unwrap_or(usize::MAX), usize::min)?).rev() {
        let Findings { numbers, conflict } = register.look_up(crew, &rows, levels)?;
        let found = crew.sum(numbers.iter().flatten().count() as u64)?;
        most_found = found.max(most_found);
        if found * FOUND_MIN_ONE_IN >= lines.min(vertices) {
            crew.agree(conflict.map_or(Ok(()), |conflict| {
                Err(anyhow!(
                    "{file}: {conflict}, so --from has not been given one result; of a run in parts, give only the files \
                     that its manifest names"
                ))
            }))?;
            let known = register.vertices.iter().zip(numbers).filter_map(|(&it, number)| Some((it, number?)));
            keep(crew, owners, known)?;
            return Ok(Some(Earlier { first_free: highest + 1, found }));
        }
    }
    bail!(Refusal(format!(
        "{file} seems to be of another graph, since its {lines} lines name only {most_found} of these {vertices} \
         vertices; give --from an earlier --out of this graph, or leave it out"
    )))
}

impl Register {
    fn fill(crew: &mut Crew, owners: &Owners) -> Result<Self> {
        let (mut names, mut vertices, mut register) = (NameList::default(), Vec::new(), Self::default());
        kept::names(crew, owners, |vertex, name| {
            names.push(name);
            vertices.push(vertex);
            Ok(())
        })?;
        meet(crew, names.iter(), &vertices, |names, vertices| {
            register.vertices.extend(vertices);
            register.names.number_all(names).map(drop)
        })?;
        Ok(register)
    }

    /// Takes so many words before each number for `levels`.
    fn look_up(&self, crew: &mut Crew, rows: &Rows, levels: usize) -> Result<Findings> {
        let (mut all, mut conflict) = (vec![None; self.vertices.len()], None);
        let names = rows.heads.iter().map(|head| shortenings(head).nth(levels).expect("every line has them"));
        meet(crew, names, &rows.numbers, |names, numbers| {
            for (name, number) in names.iter().zip(numbers) {
                let other = self.names.find(name).and_then(|place| all[place as usize].replace(number));
                if let Some(other) = other.filter(|&other| other != number && conflict.is_none()) {
                    conflict = Some(format!("the vertex {} is in both {other} and {number}", quote(name)));
                }
            }
            Ok(())
        })?;
        Ok(Findings { numbers: all, conflict })
    }
}

/// Sends each name, with its value, to the worker that its hash picks.
fn meet<'a, T: Copy + Serialize + DeserializeOwned>(
    crew: &mut Crew,
    names: impl Iterator<Item = &'a [u8]>,
    values: &[T],
    mut receive: impl FnMut(NameList, Vec<T>) -> Result<()>,
) -> Result<()> {
    let mut pairs = names.zip(values);
    for _ in 0..crew.reduce(values.len().div_ceil(BATCH_NAMES), usize::max)? {
        let mut messages = vec![(NameList::default(), Vec::new()); crew.size];
        for (name, &value) in pairs.by_ref().take(BATCH_NAMES) {
            let (names, values) = &mut messages[(XxHash3_64::oneshot(name) % crew.size as u64) as usize];
            names.push(name);
            values.push(value);
        }
        crew.exchange(messages)?.into_iter().try_for_each(|(names, values)| receive(names, values))?;
    }
    Ok(())
}
