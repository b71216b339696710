//! A part's edges, and how the parts agree on vertex numbers and a unit of weight.
//!
//! Edges have no direction, and a repeated edge adds its weight.

use anyhow::{Context, Result, ensure};
use farline_files::whole_number;
use smallvec::SmallVec;
use twox_hash::XxHash3_64;

use crate::crew::Crew;
use crate::input::counts::{self, Promise};
use crate::input::names::Names;
use crate::share::Edge;

/// Fractional weights are scaled to integers that sum to this, which a float still holds exactly.
const SCALED_WEIGHT: f64 = (1u64 << 51) as f64;

/// A vertex as the file spells it.
pub type Name = SmallVec<[u8; 16]>;

/// One file's edges, with its vertices numbered as they first appear.
#[derive(Debug, Default)]
pub struct EdgeList {
    pub numbers: Names,
    pub edges: Vec<(u32, u32, f64)>,
    /// What the files say of their own length.
    pub promises: Vec<Promise>,
}

/// One part's edges, in the numbers of the whole graph.
pub struct Numbered {
    pub vertices: u32,
    pub edges: Vec<Edge>,
    /// The vertices that this part answers for in the output: consecutive, from `first_named`.
    pub names: Vec<Name>,
    pub first_named: u32,
}

impl EdgeList {
    pub fn has(&self, name: &[u8]) -> bool {
        self.find(name).is_some()
    }

    pub fn find(&self, name: &[u8]) -> Option<u32> {
        self.numbers.find(name)
    }

    /// If so in every part, `2`, `2.0` and `2e+00` are one vertex: pandas, R and NumPy write ids as their columns' types have it.
    pub fn are_names_whole_numbers(&self) -> bool {
        self.names().all(|name| is_integer(name) || float_as_integer(name).is_some())
    }

    pub fn names(&self) -> impl Iterator<Item = &[u8]> {
        self.numbers.iter().map(|(name, _)| name)
    }

    /// A name's hash picks the part that numbers it, so no part holds all the names.
    pub fn agree(mut self, parts: &mut Crew) -> Result<Numbered> {
        let scale = self.agree_on_scale(parts)?;
        let shares =
            parts.gather((self.promises.clone(), self.edges.len() as u64, self.are_names_whole_numbers()))?;
        let promises = Vec::from_iter(shares.iter().flat_map(|share| share.0.clone()));
        counts::refuse_shortfall(&promises, shares.iter().map(|share| share.1).sum())?;
        let are_numbers = shares.iter().all(|share| share.2);
        let (mut asked, mut askers) = (vec![Vec::new(); parts.size], vec![Vec::new(); parts.size]);
        let mut global = vec![0; self.numbers.count()];
        for (name, local) in std::mem::take(&mut self.numbers).iter() {
            let name = are_numbers.then(|| float_as_integer(name)).flatten().unwrap_or_else(|| name.into());
            let home = home(&name, parts.size);
            asked[home].push(name);
            askers[home].push(local);
        }

        // Names come in a hash map's order, so their numbers owe nothing to the file's.
        let mut numbers = Names::default();
        let answer = |names: Vec<Name>| names.iter().map(|name| numbers.number(name)).collect();
        let answers: Vec<Vec<u32>> = parts.exchange(asked)?.into_iter().map(answer).collect::<Result<_>>()?;
        let counts = parts.gather(numbers.count() as u64)?;
        let vertices =
            u32::try_from(counts.iter().sum::<u64>()).context("the graph has too many vertices")?;
        ensure!(vertices > 0, "the graph has no edges");
        let first_of = |part: usize| counts[..part].iter().sum::<u64>() as u32;
        for (home, answers) in parts.exchange(answers)?.into_iter().enumerate() {
            let first = first_of(home);
            askers[home]
                .iter()
                .zip(answers)
                .for_each(|(&local, number)| global[local as usize] = first + number);
        }

        let mut names = vec![Name::new(); numbers.count()];
        numbers.iter().for_each(|(name, number)| names[number as usize] = name.into());
        drop(numbers);
        let edges = self.edges.into_iter().map(|(from, to, weight)| Edge {
            from: global[from as usize],
            to: global[to as usize],
            weight: scale(weight).round() as u64,
        });
        Ok(Numbered { vertices, edges: edges.collect(), names, first_named: first_of(parts.rank) })
    }

    /// Modularity does not change when every weight is multiplied alike.
    fn agree_on_scale(&self, parts: &mut Crew) -> Result<impl Fn(f64) -> f64 + use<>> {
        let weights = || self.edges.iter().map(|&(_, _, weight)| weight);
        let shares = parts.gather((weights().sum::<f64>(), weights().all(|weight| weight.fract() == 0.0)))?;
        let sum: f64 = shares.iter().map(|&(sum, _)| sum).sum();
        ensure!(sum.is_finite(), "the weights are too large to add up");
        let as_they_are = sum <= SCALED_WEIGHT && shares.iter().all(|&(_, whole)| whole);
        Ok(move |weight| if as_they_are { weight } else { weight / sum * SCALED_WEIGHT })
    }
}

/// With a leading zero it is a code, and not the same as the number.
fn is_integer(name: &[u8]) -> bool {
    let digits = name.strip_prefix(b"-").unwrap_or(name);
    digits.iter().all(u8::is_ascii_digit) && !matches!(digits, [] | [b'0', _, ..])
}

/// With neither a point nor a sign in its exponent, as in `12e3`, it is more likely hexadecimal.
fn float_as_integer(name: &[u8]) -> Option<Name> {
    let is_float = name.iter().any(|byte| b".+".contains(byte));
    is_float.then(|| whole_number(name))?.map(|digits| Name::from_slice(digits.as_bytes()))
}

/// The part that numbers a vertex. Parts may be different builds, so the hash is one with a specified output.
fn home(name: &[u8], parts: usize) -> usize {
    (XxHash3_64::oneshot(name) % parts as u64) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The values come from xxHash's own library, in C.
    #[test]
    fn a_name_has_the_same_home_in_every_build() {
        assert_eq!(["7", "a-vertex-with-a-long-name"].map(|name| home(name.as_bytes(), 1000)), [674, 547]);
    }
}
