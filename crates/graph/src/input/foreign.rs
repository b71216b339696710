//! Recognises files in other formats, to refuse them by name. Some would otherwise pass for edge lists.

use anyhow::{Result, bail, ensure};
use farline_files::Line;

pub const CONVERT: &str = "convert it to an edge list or to Matrix Market";

/// Judges a file by a line at its top, or by one that is no edge.
pub fn refuse_text(line: &[u8]) -> Result<()> {
    let line = String::from_utf8_lossy(line).to_lowercase();
    let format = match line.split_whitespace().collect::<Vec<_>>()[..] {
        ["*vertices" | "*network" | "*edges" | "*arcs", ..] => "Pajek",
        ["graph", "["] | ["graph" | "graph["] | ["]"] => "GML",
        ["graph" | "digraph" | "strict", .., "{"] => "DOT",
        ["<?xml" | "<graphml" | "<gexf", ..] => "XML",
        ["p", "edge" | "col" | "sp" | "tw" | "max" | "min", _, _] => "DIMACS",
        ["#", "gmt", _, _, _, _, _] => "an adjacency list from NetworkX",
        ["%", "bip", _]
        | ["%", "bip", "unweighted" | "positive" | "posweighted" | "signed" | "weighted", ..] => bail!(
            "this is a bipartite graph from KONECT, whose two sides use the same numbers; \
             give them different names, and remove this line"
        ),
        _ => return Ok(()),
    };
    bail!("this looks like {format}, which is not read; {CONVERT}")
}

/// In LGL, each `# vertex` is followed by its neighbours, which with their weights would pass for edges.
pub fn refuse_lgl(lines: &[Line]) -> Result<()> {
    let words =
        |line: &Line| Vec::from_iter(String::from_utf8_lossy(line.text).split(' ').map(str::to_owned));
    let (heads, rows): (Vec<_>, Vec<_>) = lines.iter().map(words).partition(|words| words[0] == "#");
    let is_lgl = lines[0].text.starts_with(b"# ")
        && heads.len() > 1
        && heads.iter().all(|head| head.len() == 2)
        && rows.iter().all(|row| row.len() <= 2)
        && heads.iter().any(|head| rows.iter().any(|row| row[0] == head[1]));
    ensure!(
        !is_lgl,
        "this looks like LGL, which is not read; {CONVERT}, or if it is one, remove its comments"
    );
    Ok(())
}
