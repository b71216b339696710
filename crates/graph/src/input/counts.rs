//! The counts of edges that a list gives of itself, by which one that was cut short is known.

use anyhow::{Result, bail};
use farline_files::{Row, parse_word};
use serde::{Deserialize, Serialize};

/// A count, and the edges between it and the next, or the end of its file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Promise {
    pub place: String,
    pub count: u64,
    pub found: u64,
}

/// The count in SNAP's `# Nodes: 5 Edges: 7`, in `# 5 vertices, 7 edges`, or in KONECT's `% 7 5 5`, which follows a
/// line such as `% sym unweighted`.
pub fn in_comment(text: &[u8], previous: &[u8]) -> Option<u64> {
    let words = |text: &[u8]| -> Vec<String> {
        let text = String::from_utf8_lossy(text).to_lowercase();
        let words = text.split(|letter: char| letter.is_whitespace() || "#%:=;()".contains(letter));
        words
            .map(|word| word.trim_end_matches('.').replace(',', ""))
            .filter(|word| !word.is_empty())
            .collect()
    };
    let own = words(text);
    let number = |at: usize| own.get(at)?.parse::<u64>().ok();
    if text.starts_with(b"%") && words(previous).first().is_some_and(|word| word == "sym" || word == "asym") {
        return number(0).filter(|_| (0..own.len()).all(|at| number(at).is_some()));
    }
    let edges = own.iter().position(|word| word == "edges")?;
    let vertices = own.iter().position(|word| word == "nodes" || word == "vertices");
    let before = |at: usize| number(at.checked_sub(1)?);
    match vertices {
        Some(vertices) if before(vertices.min(edges)).is_some() => before(edges),
        Some(_) => number(edges + 1),
        None => {
            number(edges + 1).filter(|_| edges + 2 == own.len() && (edges == 0 || own[edges - 1] == "of"))
        }
    }
}

/// The count in a skipped line of `vertices edges`, or of `rows columns entries`.
pub fn in_header(row: &Row) -> Option<u64> {
    match row.filled().map(parse_word).collect::<Option<Vec<u64>>>()?[..] {
        [0, ..] => None,
        [rows, columns, entries] if rows == columns => Some(entries),
        [_, edges] | [_, edges, _] => Some(edges),
        _ => None,
    }
}

/// Refuses a graph that has fewer edges than all its files promise.
///
/// A list that was split keeps its count in the first share, or has it copied to each. So a count that occurs twice is
/// taken for one, unless some file has just that many edges.
pub fn refuse_shortfall(promises: &[Promise], edges: u64) -> Result<()> {
    let Some(short) = promises.iter().find(|promise| promise.found < promise.count) else { return Ok(()) };
    let is_met = |count| promises.iter().any(|promise| promise.count == count && promise.found == count);
    let is_copy =
        |at: usize, count| promises[..at].iter().any(|earlier| earlier.count == count) && !is_met(count);
    let counts = promises.iter().map(|promise| promise.count).enumerate();
    if counts.filter(|&(at, count)| !is_copy(at, count)).map(|(_, count)| u128::from(count)).sum::<u128>()
        > edges.into()
    {
        bail!(
            "{}: {} edges are promised, but {} follow and the graph has {edges}, so it seems cut short; if you have \
             removed edges yourself, remove this line too",
            short.place,
            short.count,
            short.found
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_count_is_found_in_the_usual_comments_and_not_in_prose() {
        let count = |text: &str| in_comment(text.as_bytes(), b"% sym unweighted");
        for text in [
            "# Nodes: 5 Edges: 7",
            "# 5 vertices, 7 edges.",
            "#7 edges 5 nodes",
            "# Number of edges = 7",
            "% 7 5 5",
        ] {
            assert_eq!(count(text), Some(7), "{text}");
        }
        for text in
            ["# removed 7 edges", "# edges 7 and 8 are odd", "# the edges of 2020", "% 7 days", "# 7 5 5"]
        {
            assert_eq!(count(text), None, "{text}");
        }
    }

    #[test]
    fn shares_are_judged_together() {
        let passes = |shares: &[(u64, u64)], edges| {
            let promise = |&(count, found): &(u64, u64)| Promise { place: String::new(), count, found };
            refuse_shortfall(&Vec::from_iter(shares.iter().map(promise)), edges).is_ok()
        };
        assert!(passes(&[(10, 4)], 10) && passes(&[(10, 4), (10, 6)], 10) && passes(&[(10, 20)], 20));
        assert!(
            !passes(&[(10, 4)], 9) && !passes(&[(10, 10), (10, 6)], 16) && !passes(&[(5, 4), (6, 6)], 10)
        );
    }
}
