//! An earlier result, from which a run starts, and whose numbers its communities keep.
//!
//! The first stage leaves each vertex's earlier *number* in the store, so the run then needs the files no more.
//!
//! | file | role |
//! | --- | --- |
//! | `reading` | from the files to their lines |
//! | `pending` | the lines that some of the files still lack after a power cut |
//! | `matching` | from the names in those to the graph's vertices |
//! | `carrying` | from the numbers to the first labels, and from the last labels to numbers |
//! | `retired` | the numbers that a result no longer has |
//! | `toll` | what a move must gain to be worth the change |

mod carrying;
mod matching;
pub mod pending;
mod reading;
pub mod retired;
mod toll;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::clustering::owners::Owners;
use crate::crew::Crew;
pub use carrying::{count_moved, first_labels, last_numbers};
pub use matching::take_in;
pub use toll::Toll;

const NUMBERS: &str = "earlier";
const PARCEL_VERTICES: usize = 4096;

/// What every worker knows of it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Earlier {
    /// New communities are numbered from here, so none takes the number of one that has gone.
    pub first_free: u64,
    /// The graph's vertices that it has.
    pub found: u64,
}

/// Keeps some vertices' numbers with their partitions. All workers call this together.
fn keep(crew: &mut Crew, owners: &Owners, numbers: impl Iterator<Item = (u32, u64)>) -> Result<()> {
    let mut piles = vec![Vec::new(); owners.shape.partitions()];
    numbers.for_each(|(vertex, number)| piles[owners.shape.locate(vertex).0].push((vertex, number)));
    let parcels = piles.iter().zip(0..).flat_map(|(pile, partition)| {
        let encode = move |parcel| (partition, postcard::to_stdvec(parcel).expect("it is plain data"));
        pile.chunks(PARCEL_VERTICES).map(encode)
    });
    Ok(crew.group.exchange(crew.client, parcels, Some(NUMBERS), |_, _| Ok(()))?)
}

/// Those of this worker's vertices, by row. A new vertex has none.
fn numbers(crew: &mut Crew, owners: &Owners) -> Result<Vec<Option<u64>>> {
    let mut numbers = Vec::new();
    for (&partition, range) in owners.own.iter().zip(owners.ranges()) {
        let first_row = numbers.len();
        numbers.resize(first_row + range.len(), None);
        let mut kept = crew.group.kept(crew.client, NUMBERS, partition as u32)?;
        while let Some(parcels) = kept.read(crew.client)? {
            for parcel in parcels {
                for (vertex, number) in postcard::from_bytes::<Vec<(u32, u64)>>(parcel.bytes)? {
                    numbers[first_row + (vertex - range.start) as usize] = Some(number);
                }
            }
        }
    }
    Ok(numbers)
}
