//! The names of a graph that was read from files, as the store keeps them. Once it has the links too, the run needs neither the files nor their machines.

use anyhow::Result;

use super::names::NameList;
use crate::clustering::owners::{Owners, Shape};
use crate::crew::Crew;
use crate::edges::Graph;

const NAMES: &str = "names";
const PARCEL_NAMES: usize = 4096;

/// Keeps the names of the vertices from `first_named` on with their partitions.
pub fn keep(crew: &mut Crew, graph: Graph, first_named: u32, names: &NameList) -> Result<()> {
    let shape = Shape::of(graph, crew);
    let parcels = (0..shape.partitions()).flat_map(|partition| {
        let range = shape.range(partition);
        let end = range.end.min(first_named + names.count() as u32);
        (range.start.max(first_named)..end).step_by(PARCEL_NAMES).map(move |first| {
            let mut parcel = NameList::default();
            (first..end).take(PARCEL_NAMES).for_each(|vertex| parcel.push(names.get(vertex - first_named)));
            (partition as u32, postcard::to_stdvec(&(first, parcel)).expect("it is plain data"))
        })
    });
    Ok(crew.group.exchange(crew.client, parcels, Some(NAMES), |_, _| Ok(()))?)
}

/// Hands over each of this worker's vertices with its name.
pub fn names(crew: &mut Crew, owners: &Owners, mut take: impl FnMut(u32, &[u8]) -> Result<()>) -> Result<()> {
    for &partition in &owners.own {
        let mut kept = crew.group.kept(crew.client, NAMES, partition as u32)?;
        while let Some(parcels) = kept.read(crew.client)? {
            for parcel in parcels {
                let (first, names): (u32, NameList) = postcard::from_bytes(parcel.bytes)?;
                names.iter().zip(first..).try_for_each(|(name, vertex)| take(vertex, name))?;
            }
        }
    }
    Ok(())
}
