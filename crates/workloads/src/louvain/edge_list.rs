//! Reads an edge list, and agrees with the other parts on vertex numbers and a unit of weight.
//!
//! A line is `vertex vertex [weight]`, and a vertex is any word. `#` and `%` start a comment.
//! Edges have no direction, and a repeated edge adds its weight.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use flate2::bufread::MultiGzDecoder;
use foldhash::HashMap;
use indicatif::ProgressBar;
use smallvec::SmallVec;
use twox_hash::XxHash3_64;

use super::group::{Check, Group};
use super::share::Edge;

const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];
const LINE_BYTES_MAX: u64 = 1 << 20;
/// Fractional weights are scaled to integers that sum to this, which a float still holds exactly.
const SCALED_WEIGHT: f64 = (1u64 << 51) as f64;

/// A vertex as the file spells it.
pub type Name = SmallVec<[u8; 16]>;

/// One file's edges, with its vertices numbered as they first appear.
#[derive(Debug, Default)]
pub struct EdgeList {
    numbers: HashMap<Name, u32>,
    edges: Vec<(u32, u32, f64)>,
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
    pub fn read(path: &Path, bar: &ProgressBar, check: Check) -> Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        bar.set_length(file.metadata()?.len());
        Self::parse(BufReader::with_capacity(1 << 16, bar.wrap_read(file)), path, check)
    }

    fn parse(mut input: impl BufRead, path: &Path, check: Check) -> Result<Self> {
        let start = input.fill_buf().with_context(|| format!("cannot read {}", path.display()))?;
        let mut input: Box<dyn BufRead> = match start.starts_with(&GZIP_MAGIC) {
            true => Box::new(BufReader::new(MultiGzDecoder::new(input))),
            false => Box::new(input),
        };
        let (mut list, mut line) = (Self::default(), Vec::new());
        for number in 1u64.. {
            let place = || format!("{}, line {number}", path.display());
            line.clear();
            let mut limited = std::io::Read::take(&mut input, LINE_BYTES_MAX);
            if limited.read_until(b'\n', &mut line).with_context(place)? == 0 {
                break;
            }
            list.add_line(&line).with_context(place)?;
            if number.is_multiple_of(4096) {
                check()?;
            }
        }
        Ok(list)
    }

    fn add_line(&mut self, line: &[u8]) -> Result<()> {
        ensure!((line.len() as u64) < LINE_BYTES_MAX, "the line is too long");
        let words = line.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty());
        let mut words = words.take_while(|word| !matches!(word[0], b'#' | b'%')).fuse();
        let (from, to, weight) = match [words.next(), words.next(), words.next(), words.next()] {
            [None, ..] => return Ok(()),
            [Some(from), Some(to), weight, None] => (from, to, weight.map_or(Ok(1.0), parse_weight)?),
            _ => bail!("expected two vertices and perhaps a weight, but found {}", quote(line)),
        };
        let edge = (number(&mut self.numbers, from)?, number(&mut self.numbers, to)?, weight);
        self.edges.push(edge);
        Ok(())
    }

    /// A name's hash picks the part that numbers it, so no part holds all the names.
    pub fn agree(self, parts: &mut Group) -> Result<Numbered> {
        let scale = self.agree_on_scale(parts)?;
        let (mut asked, mut askers) = (vec![Vec::new(); parts.size], vec![Vec::new(); parts.size]);
        let mut global = vec![0; self.numbers.len()];
        for (name, local) in self.numbers {
            let home = home(&name, parts.size);
            asked[home].push(name);
            askers[home].push(local);
        }

        // Names come in a hash map's order, so their numbers owe nothing to the file's.
        let mut numbers = HashMap::default();
        let answer = |names: Vec<Name>| names.iter().map(|name| number(&mut numbers, name)).collect();
        let answers: Vec<Vec<u32>> = parts.exchange(asked)?.into_iter().map(answer).collect::<Result<_>>()?;
        let counts = parts.meet(numbers.len() as u64)?;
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

        let mut names = vec![Name::new(); numbers.len()];
        numbers.into_iter().for_each(|(name, number)| names[number as usize] = name);
        let edges = self.edges.into_iter().map(|(from, to, weight)| Edge {
            from: global[from as usize],
            to: global[to as usize],
            weight: scale(weight).round() as u64,
        });
        Ok(Numbered { vertices, edges: edges.collect(), names, first_named: first_of(parts.rank) })
    }

    /// Modularity does not change when every weight is multiplied alike.
    fn agree_on_scale(&self, parts: &mut Group) -> Result<impl Fn(f64) -> f64 + use<>> {
        let weights = || self.edges.iter().map(|&(_, _, weight)| weight);
        let shares = parts.gather((weights().sum::<f64>(), weights().all(|weight| weight.fract() == 0.0)))?;
        let sum: f64 = shares.iter().map(|&(sum, _)| sum).sum();
        ensure!(sum.is_finite(), "the weights are too large to add up");
        let as_they_are = sum <= SCALED_WEIGHT && shares.iter().all(|&(_, whole)| whole);
        Ok(move |weight| if as_they_are { weight } else { weight / sum * SCALED_WEIGHT })
    }
}

fn number(numbers: &mut HashMap<Name, u32>, name: &[u8]) -> Result<u32> {
    if let Some(&known) = numbers.get(name) {
        return Ok(known);
    }
    let next = u32::try_from(numbers.len()).context("the graph has too many vertices")?;
    numbers.insert(Name::from_slice(name), next);
    Ok(next)
}

fn parse_weight(word: &[u8]) -> Result<f64> {
    let weight = str::from_utf8(word).ok().and_then(|text| text.parse::<f64>().ok());
    weight
        .filter(|weight| weight.is_finite() && *weight >= 0.0)
        .with_context(|| format!("expected a weight of zero or more, but found {}", quote(word)))
}

fn quote(text: &[u8]) -> String {
    format!("{:?}", String::from_utf8_lossy(text[..text.len().min(60)].trim_ascii()))
}

/// The part that numbers a vertex. Parts may be different builds, so the hash is one with a specified output.
fn home(name: &[u8], parts: usize) -> usize {
    (XxHash3_64::oneshot(name) % parts as u64) as usize
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use flate2::write::GzEncoder;

    use super::*;

    const TEXT: &[u8] = b"# heading\n% too\n\n18446744073709551615 ann\r\n ann\tbob 2.5 # why\nbob bob";

    fn parse(bytes: &[u8]) -> Result<EdgeList> {
        EdgeList::parse(bytes, Path::new("graph.txt"), &|| Ok(()))
    }

    #[test]
    fn plain_and_gzipped_lists_are_read_alike() {
        let mut encoder = GzEncoder::new(Vec::new(), flate2::Compression::fast());
        encoder.write_all(TEXT).unwrap();
        let zipped = encoder.finish().unwrap();
        for bytes in [TEXT, &zipped] {
            assert_eq!(parse(bytes).unwrap().edges, [(0, 1, 1.0), (1, 2, 2.5), (2, 2, 1.0)]);
        }
        assert!(parse(&zipped[..zipped.len() - 10]).is_err(), "a file cut short was accepted");
    }

    #[test]
    fn a_malformed_line_is_named() {
        let too_long = format!("a {}", "b".repeat(LINE_BYTES_MAX as usize));
        for line in ["a", "a b c", "a b -1", "a b nan", "a b inf", "a b 1 2", &too_long] {
            let error = parse(format!("# fine\nx y\n{line}\n").as_bytes()).unwrap_err();
            assert_eq!(error.to_string(), "graph.txt, line 3");
        }
    }

    /// The values come from xxHash's own library, in C.
    #[test]
    fn a_name_has_the_same_home_in_every_build() {
        assert_eq!(["7", "a-vertex-with-a-long-name"].map(|name| home(name.as_bytes(), 1000)), [674, 547]);
    }
}
