//! A run's first stage, in which the workers read the files together, and keep the names in the store.

use anyhow::{Result, anyhow, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::description::Description;
use super::doubts::Doubts;
use super::edge_list::{self, Batch};
use super::homes::{Address, Directory, Home};
use super::imprint::Imprint;
use super::names::NameList;
use super::numerals::Numerals;
use super::outline::Outlines;
use super::rows::{Rows, Turns};
use super::sample::Samples;
use super::survey::{NameSet, Survey};
use super::{Layout, Listing, counts, kept, oddities};
use crate::clustering::level::Level;
use crate::clustering::state::State;
use crate::crew::{Crew, Refusal};
use crate::edges::{Edge, Edges, Graph};

/// Fractional weights are scaled to integers that sum to this, which a float still holds exactly.
const SCALED_WEIGHT: f64 = (1u64 << 51) as f64;

/// A part's files, and the ranks that are to read them.
pub struct Task {
    pub part: usize,
    pub listing: Listing,
    pub readers: std::ops::Range<usize>,
}

impl Task {
    fn turns(&self, crew: &Crew) -> Turns {
        Turns { place: crew.rank - self.readers.start, readers: self.readers.len() }
    }
}

/// What this worker has of a task.
struct Reading<'a> {
    task: Option<&'a Task>,
    batches: Vec<Batch>,
    /// These two are the whole part's.
    doubts: Doubts,
    survey: Survey,
}

/// Every worker has as many `rounds`, and one task or none in each. Returns the graph, this worker's edges, and the notes on its tasks for the user.
/// It notes in the `state` whether any name has been respelt.
pub fn take_in(
    crew: &mut Crew,
    parts: usize,
    rounds: &[Option<Task>],
    state: &mut State,
) -> Result<(Graph, Edges, Vec<String>)> {
    let Taken { graph, edges, first_named, names, notes, is_respelt, .. } = take(crew, parts, rounds, 0)?;
    state.is_respelt = Some(is_respelt);
    kept::keep(crew, graph, first_named, &names)?;
    Ok((graph, edges, notes))
}

/// Reads the files again, and returns whether they have the graph that the run has stored. It too notes any respelling.
pub fn is_stored(crew: &mut Crew, parts: usize, rounds: &[Option<Task>], state: &mut State) -> Result<bool> {
    let Taken { graph, edges, first_named, names, are_scaled, is_respelt, .. } =
        take(crew, parts, rounds, state.graph.vertices)?;
    state.is_respelt = Some(is_respelt);
    let (read, stored) =
        (Imprint::of_edges(crew, edges, first_named, &names)?, Imprint::of_stored(crew, state)?);
    Ok(graph.edges == state.graph.edges && read.matches(stored, graph, are_scaled))
}

/// The whole graph, and this worker's share of it.
struct Taken {
    graph: Graph,
    /// Whether the weights are others than the files have.
    are_scaled: bool,
    is_respelt: bool,
    edges: Edges,
    /// The names are those of the vertices from this one on.
    first_named: u32,
    names: NameList,
    notes: Vec<String>,
}

/// The cluster is known to have `room` for so many vertices.
fn take(crew: &mut Crew, parts: usize, rounds: &[Option<Task>], room: u32) -> Result<Taken> {
    let description = describe(crew, rounds)?;
    let mut readings = rounds
        .iter()
        .map(|task| read(crew, task.as_ref(), description.as_ref(), room))
        .collect::<Result<Vec<_>>>()?;
    let outlines =
        readings.iter().map(|it| it.doubts.files.outlines.clone()).fold(Outlines::default(), Outlines::merge);
    crew.reduce(outlines, Outlines::merge)?.refuse_misfits().map_err(Refusal::of)?;
    let elsewhere = (parts > 1).then(|| find_witnesses(crew, &readings)).transpose()?;
    let own_names = readings.iter().flat_map(|it| &it.batches).flat_map(|batch| batch.names.iter());
    let are_literal = rounds.iter().flatten().any(|task| task.listing.files.layout.has_literal_names);
    let numerals = Numerals::of(own_names, are_literal);
    let numerals = crew.reduce(numerals, Numerals::merge)?;
    let are_whole_numbers = numerals.are_whole();
    let mut home = Home::new(parts, are_whole_numbers);
    let batches = register(crew, &mut home, &mut readings)?;
    if let Some(Task { listing: Listing { files, .. }, .. }) = rounds.iter().flatten().next()
        && numerals.are_in_doubt()
    {
        home.refuse_twins(crew, numerals, files.name())?;
    }
    let notes = judge(crew, &home, readings, elsewhere.as_ref(), are_whole_numbers)?;

    let (directory, scale) = (Directory::new(crew, &home)?, agree_on_scale(crew, &batches)?);
    let (first_named, names) = directory.names(crew.rank, home);
    let (mut edges, mut own) = (Edges::default(), Graph { vertices: directory.vertices, ..Graph::default() });
    for (addresses, batch) in batches {
        let vertices = Vec::from_iter(addresses.into_iter().map(|address| directory.vertex(address)));
        for bundle in batch.edges.bundles {
            for edge in bundle.edges() {
                let weight = scale(edge_list::weight(edge));
                edges.push(Edge {
                    from: vertices[edge.from as usize],
                    to: vertices[edge.to as usize],
                    weight,
                });
                own.degree += 2 * weight;
                own.is_weighted |= weight != 1;
            }
        }
    }
    let graph = crew.reduce(Graph { edges: edges.count(), ..own }, |one, other| Graph {
        edges: one.edges + other.edges,
        degree: one.degree + other.degree,
        is_weighted: one.is_weighted || other.is_weighted,
        ..one
    })?;
    let lack = if graph.vertices == 0 { "edges" } else { "edge of any weight" };
    ensure!(graph.degree > 0, Refusal(format!("the graph has no {lack}")));
    let is_respelt = are_whole_numbers && numerals.has_spellings;
    Ok(Taken { graph, are_scaled: scale(1.0) != 1, is_respelt, edges, first_named, names, notes })
}

/// Every worker comes to the same description, from the samples of all the files of all the parts.
fn describe(crew: &mut Crew, rounds: &[Option<Task>]) -> Result<Option<Description>> {
    let tasks = || rounds.iter().flatten();
    let told =
        |layout: &Layout| (layout.separator, layout.columns, layout.comments, layout.has_literal_names);
    let layout = tasks().next().map(|task| task.listing.files.layout).unwrap_or_default();
    let first = crew.reduce(told(&layout), |first, _| first)?;
    let samples = tasks().try_fold(Samples::default(), |samples, task| {
        ensure!(
            told(&task.listing.files.layout) == first,
            "{}: all the parts need the same --separator, --columns, --comments and --literal-names",
            task.listing.files.name().display()
        );
        let more = super::sample(&task.listing, task.turns(crew), &|| Ok(crew.group.check()?))?;
        Ok(samples.merge(more.of_part(task.part)))
    });
    let samples = crew.agree(samples)?;
    let best = crew.reduce(samples, Samples::merge)?.best(layout);
    best.map(|sample| Description::of(&sample, layout).map_err(Refusal::of)).transpose()
}

/// Those names in the parts' first rows which no other row of their own part has, but one of another part.
fn find_witnesses(crew: &mut Crew, readings: &[Reading]) -> Result<NameSet> {
    let union = |mut one: NameSet, mut other: NameSet| {
        one.append(&mut other);
        one
    };
    let asked =
        crew.reduce(readings.iter().flat_map(|it| it.doubts.unknown_witnesses(&it.survey)).collect(), union)?;
    // A reading's last batch has its first rows.
    let batches =
        readings.iter().filter(|_| !asked.is_empty()).flat_map(|it| it.batches.iter().rev().skip(1));
    let found = batches.flat_map(|batch| batch.names.iter()).filter(|name| asked.contains(*name));
    crew.reduce(found.map(<[u8]>::to_vec).collect(), union)
}

fn read<'a>(
    crew: &mut Crew,
    task: Option<&'a Task>,
    description: Option<&Description>,
    room: u32,
) -> Result<Reading<'a>> {
    let rows = task.map_or(Ok(Rows::default()), |task| {
        super::read(&task.listing, description, task.turns(crew), &|| Ok(crew.group.check()?))
    });
    let rows = crew.agree(rows)?;
    // One short line can ask for more vertices than a worker could name.
    if let Some((vertices, place)) = crew.reduce(rows.matrix.clone(), Option::max)?.filter(|it| it.0 > room) {
        let fits = (crew.rank == 0).then(|| Level::lacks_room(crew, vertices)).transpose()?.flatten();
        crew.agree(fits.map_or(Ok(()), |reason| {
            Err(anyhow!(
                "{place}: each of the {vertices} rows is a vertex, and the cluster has no room for so many; number the \
                 vertices from 1 with no gaps, or write an edge list ({reason})"
            ))
        }))?;
    }
    let Rows { list, doubts, .. } = crew.agree(rows.finish())?;
    let doubts = pool(crew, task, doubts)?.fold(Doubts::default(), Doubts::merge);
    let survey = pool(crew, task, Survey::of(&list.batches, &doubts))?.fold(Survey::default(), Survey::merge);
    Ok(Reading { task, batches: list.batches, doubts, survey })
}

/// The values of all the readers of this worker's task.
fn pool<T: Clone + Serialize + DeserializeOwned>(
    crew: &mut Crew,
    task: Option<&Task>,
    value: T,
) -> Result<impl Iterator<Item = T> + use<T>> {
    let message = |rank| task.is_some_and(|task| task.readers.contains(&rank)).then(|| value.clone());
    Ok(crew.exchange((0..crew.size).map(message).collect())?.into_iter().flatten())
}

/// Takes the batches out of the readings, and gives each the addresses of its names in place of those.
fn register(
    crew: &mut Crew,
    home: &mut Home,
    readings: &mut [Reading],
) -> Result<Vec<(Vec<Address>, Batch)>> {
    let mut registered = Vec::new();
    for Reading { task, batches, .. } in readings {
        let count = crew.reduce(batches.len(), usize::max)?;
        // Everybody's first rows come last.
        let padded = (batches.len()..count).map(|_| Batch::default()).chain(batches.drain(..));
        for (index, mut batch) in padded.enumerate() {
            let (part, names) = (task.map_or(0, |task| task.part), std::mem::take(&mut batch.names));
            registered.push((home.register(crew, part, index + 1 == count, names)?, batch));
        }
    }
    Ok(registered)
}

fn judge(
    crew: &mut Crew,
    home: &Home,
    readings: Vec<Reading>,
    elsewhere: Option<&NameSet>,
    are_whole_numbers: bool,
) -> Result<Vec<String>> {
    let name_counts =
        crew.group.all_reduce(crew.client, home.counts.as_flattened(), farline_group::Operation::Sum)?;
    let (mut notes, mut lengths) = (Vec::new(), Vec::new());
    let settled = readings.into_iter().try_for_each(|Reading { task, doubts, mut survey, .. }| {
        let Some(Task { part, listing: Listing { files, .. }, readers }) = task else { return Ok(()) };
        (survey.first_rows.name_count, survey.rest.name_count) =
            (name_counts[2 * part], name_counts[2 * part + 1]);
        if readers.start == crew.rank {
            let first_rows: usize = doubts.files.first_rows.iter().map(|first| first.count).sum();
            lengths.push((doubts.files.promises.clone(), doubts.rows.edges + first_rows as u64));
        }
        let said = doubts.settle(&survey, files.name(), files.layout, elsewhere)?;
        notes.extend(said.iter().map(|note| format!("{}: {note}", files.name().display())));
        Ok(())
    });
    let (promises, edges): (Vec<_>, Vec<_>) = crew.gather(lengths)?.into_iter().flatten().unzip();
    crew.agree(settled.and_then(|()| counts::refuse_shortfall(&promises.concat(), edges.iter().sum())))?;
    if !are_whole_numbers {
        notes.extend(crew.reduce(oddities::OddNames::of(&home.names), oddities::OddNames::merge)?.warnings());
    }
    Ok(notes)
}

/// Modularity does not change when every weight is multiplied alike.
fn agree_on_scale(crew: &mut Crew, batches: &[(Vec<Address>, Batch)]) -> Result<impl Fn(f64) -> u64 + use<>> {
    let combine = |one: (f64, bool), other: (f64, bool)| (one.0 + other.0, one.1 && other.1);
    let weights = batches.iter().flat_map(|(_, batch)| batch.edges()).map(edge_list::weight);
    let own = weights.map(|weight| (weight, weight as u64 as f64 == weight)).fold((0.0, true), combine);
    let (sum, are_whole) = crew.reduce(own, combine)?;
    if !sum.is_finite() {
        crew.agree(Err(anyhow!("the weights are too large to add up")))?
    }
    let as_they_are = sum <= SCALED_WEIGHT && are_whole;
    Ok(
        move |weight: f64| {
            if as_they_are { weight as u64 } else { (weight / sum * SCALED_WEIGHT).round() as u64 }
        },
    )
}
