//! Recognises files in other formats, to refuse them by name. Some would otherwise pass for edge lists.

use anyhow::{Result, bail};

pub const CONVERT: &str = "convert it to an edge list or to Matrix Market";

/// Judges a file by its first bytes.
pub fn refuse_binary(start: &[u8]) -> Result<()> {
    let packing = match start {
        [0xff, 0xfe, ..] | [0xfe, 0xff, ..] => {
            bail!("it is in UTF-16; convert it with iconv -f UTF-16 -t UTF-8")
        }
        [b'B', b'Z', b'h', _, b'1', b'A', b'Y', ..] => "bzip2",
        [0xfd, b'7', b'z', b'X', b'Z', ..] => "xz",
        [0x28, 0xb5, 0x2f, 0xfd, ..] => "zstd",
        [b'P', b'K', 3, 4, ..] => "zip",
        _ => return Ok(()),
    };
    bail!("it is packed with {packing}, and only gzip is read; unpack it first")
}

/// Judges a file by a line at its top, or by one that is no edge.
pub fn refuse_text(line: &[u8]) -> Result<()> {
    let line = String::from_utf8_lossy(line).to_lowercase();
    let format = match line.split_whitespace().collect::<Vec<_>>()[..] {
        ["*vertices" | "*network" | "*edges" | "*arcs", ..] => "Pajek",
        ["graph", "["] | ["graph" | "graph["] | ["]"] => "GML",
        ["graph" | "digraph" | "strict", .., "{"] => "DOT",
        ["<?xml" | "<graphml" | "<gexf", ..] => "XML",
        ["p", "edge" | "col" | "sp" | "tw" | "max" | "min", _, _] => "DIMACS",
        ["%", "bip", _]
        | ["%", "bip", "unweighted" | "positive" | "posweighted" | "signed" | "weighted", ..] => bail!(
            "this is a bipartite graph from KONECT, whose two sides use the same numbers; \
             give them different names, and remove this line"
        ),
        _ => return Ok(()),
    };
    bail!("this looks like {format}, which is not read; {CONVERT}")
}
