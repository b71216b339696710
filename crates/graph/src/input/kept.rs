//! A graph that was read from files, as the store keeps it. From then on the run needs neither the files nor their machines.

use anyhow::Result;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::names::NameList;
use crate::clustering::owners::Shape;
use crate::crew::Crew;
use crate::edges::{Edges, Graph};

const EDGES: &str = "edges";
const NAMES: &str = "names";
const PARCEL_NAMES: usize = 4096;

/// Keeps any edges with this worker's partitions, and the names of the vertices from `first_named` on with theirs.
pub fn keep(crew: &mut Crew, graph: Graph, edges: Edges, first_named: u32, names: &NameList) -> Result<()> {
    send(crew, EDGES, crew.view.partitions.iter().copied().cycle().zip(edges.bundles))?;
    let shape = Shape::of(graph, crew);
    let parcels = (0..shape.partitions()).flat_map(|partition| {
        let range = shape.range(partition);
        let end = range.end.min(first_named + names.count() as u32);
        (range.start.max(first_named)..end).step_by(PARCEL_NAMES).map(move |first| {
            let mut parcel = NameList::default();
            (first..end).take(PARCEL_NAMES).for_each(|vertex| parcel.push(names.get(vertex - first_named)));
            (partition as u32, (first, parcel))
        })
    });
    send(crew, NAMES, parcels)
}

/// Those that are kept with this worker's partitions.
pub fn edges(crew: &mut Crew) -> Result<Edges> {
    let mut bundles = Vec::new();
    receive(crew, EDGES, |bundle| {
        bundles.push(bundle);
        Ok(())
    })?;
    Ok(Edges { bundles })
}

/// Hands over each of this worker's vertices with its name.
pub fn names(crew: &mut Crew, mut take: impl FnMut(u32, &[u8]) -> Result<()>) -> Result<()> {
    receive(crew, NAMES, |(first, names): (u32, NameList)| {
        names.iter().zip(first..).try_for_each(|(name, vertex)| take(vertex, name))
    })
}

fn send(crew: &mut Crew, name: &str, values: impl Iterator<Item = (u32, impl Serialize)>) -> Result<()> {
    let parcels = values.map(|(to, value)| (to, postcard::to_stdvec(&value).expect("it is plain data")));
    Ok(crew.group.exchange(crew.client, parcels, Some(name), |_, _| Ok(()))?)
}

fn receive<T: DeserializeOwned>(
    crew: &mut Crew,
    name: &str,
    mut take: impl FnMut(T) -> Result<()>,
) -> Result<()> {
    for &partition in &crew.view.partitions {
        let mut kept = crew.group.kept(crew.client, name, partition)?;
        while let Some(mut parcels) = kept.read(crew.client)? {
            parcels.try_for_each(|parcel| take(postcard::from_bytes(parcel.bytes)?))?;
        }
    }
    Ok(())
}
