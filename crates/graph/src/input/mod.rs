//! Reads a graph's file rightly, or refuses it with the line at fault and a way out.
//!
//! An edge list does not say how it is laid out, so whatever had to be assumed is put in notes for the user.
//!
//! | file | role |
//! | --- | --- |
//! | `gzip` | the members of a gzipped file |
//! | `lines` | from bytes, perhaps gzipped, to numbered lines |
//! | `fields` | from a line to its fields |
//! | `comments` | the comments that may be rows |
//! | `rows` | an edge list |
//! | `first_row` | whether an edge list begins with an edge, a header or counts |
//! | `matrix_market` | a sparse matrix |
//! | `foreign` | the formats that are recognised only to be refused |

mod aside;
mod comments;
mod fields;
mod first_row;
mod foreign;
mod gzip;
mod lines;
mod matrix_market;
mod rows;

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;

pub use fields::Separator;

use super::edge_list::EdgeList;
use crate::Check;
use aside::ReadAside;
use lines::Lines;

/// What the user has said about an edge list. The rest is found out from the file.
#[derive(Clone, Copy, Debug, Default)]
pub struct Layout {
    /// Whether the first line, comments aside, is to be skipped.
    pub header: Option<bool>,
    /// The only character that separates fields.
    pub separator: Option<Separator>,
    /// The columns to read. Others are then allowed.
    pub columns: Option<Columns>,
}

/// Where an edge's ends and its weight are in a row. As text, `2,3` or `2,3,5`, counted from one.
#[derive(Clone, Copy, Debug)]
pub struct Columns {
    ends: [usize; 2],
    weight: Option<usize>,
}

impl FromStr for Columns {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let index = |word: &str| word.parse::<usize>().ok()?.checked_sub(1);
        let (ends, weight) = match text.split(',').map(index).collect::<Option<Vec<_>>>().as_deref() {
            Some(&[from, to]) => ([from, to], None),
            Some(&[from, to, weight]) => ([from, to], Some(weight)),
            _ => bail!("expected two or three column numbers from 1, such as 1,2,4"),
        };
        ensure!(ends[0] != ends[1] && !ends.map(Some).contains(&weight), "a column is named twice");
        Ok(Self { ends, weight })
    }
}

/// Returns the edges, and notes on how the file was read. `is_share` says that other parts have more of the graph.
pub fn read(
    path: &Path,
    layout: Layout,
    is_share: bool,
    bar: &ProgressBar,
    check: Check,
) -> Result<(EdgeList, Vec<String>)> {
    bar.set_length(path.metadata().with_context(|| format!("cannot open {}", path.display()))?.len());
    let input = BufReader::with_capacity(1 << 16, bar.wrap_read(ReadAside::start(path, check)?));
    // A wait that was given up says nothing about the file.
    parse(input, path, layout, is_share, check).or_else(|error| check().and(Err(error)))
}

fn parse(
    input: impl BufRead,
    path: &Path,
    layout: Layout,
    is_share: bool,
    check: Check,
) -> Result<(EdgeList, Vec<String>)> {
    let mut lines = Lines::new(input, path, layout, check)?;
    while lines.advance()? {
        if matrix_market::is_banner(lines.text()) {
            let is_default = matches!(layout, Layout { header: None, separator: None, columns: None });
            ensure!(
                is_default,
                "{} is a Matrix Market file, which takes no --header, --no-header, --separator or --columns",
                path.display()
            );
            return matrix_market::read(&mut lines);
        }
        // With --header, the user has said what to do with the first row.
        if lines.is_comment() || layout.header != Some(true) {
            foreign::refuse_text(lines.text()).with_context(|| lines.place())?;
        }
        if !lines.is_comment() {
            return rows::read(&mut lines, layout, is_share);
        }
        lines.note_comment();
    }
    lines.refuse_comments_like_rows(&EdgeList::default())?;
    Ok((EdgeList::default(), vec!["warning: it has no edges, so it may be cut short".into()]))
}

fn parse_word<T: FromStr>(word: &[u8]) -> Option<T> {
    str::from_utf8(word).ok()?.parse().ok()
}

fn parse_weight(word: &[u8]) -> Result<f64> {
    parse_word::<f64>(word)
        .filter(|weight| weight.is_finite() && *weight >= 0.0)
        .with_context(|| format!("expected a weight of zero or more, but found {}", quote(word)))
}

fn quote(text: &[u8]) -> String {
    format!("{:?}", String::from_utf8_lossy(text[..text.len().min(60)].trim_ascii()))
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use flate2::GzBuilder;
    use flate2::write::GzEncoder;

    use super::*;

    const TEXT: &[u8] = b"# heading\n% too\n\n18446744073709551615 ann\r\n ann\tbob 2.5 # why\nbob bob\n";

    fn parse(bytes: &[u8]) -> Result<(EdgeList, Vec<String>)> {
        super::parse(bytes, Path::new("graph.txt"), Layout::default(), false, &|| Ok(()))
    }

    #[test]
    fn plain_and_gzipped_lists_are_read_alike() {
        let mut encoder = GzEncoder::new(Vec::new(), flate2::Compression::fast());
        encoder.write_all(TEXT).unwrap();
        let zipped = encoder.finish().unwrap();
        for bytes in [TEXT, &zipped] {
            // The first row is added last.
            assert_eq!(parse(bytes).unwrap().0.edges, [(0, 1, 2.5), (1, 1, 1.0), (2, 0, 1.0)]);
        }
        for length in 2..zipped.len() {
            assert!(parse(&zipped[..length]).is_err(), "a file cut to {length} bytes was accepted");
        }
    }

    fn member(builder: GzBuilder, text: &[u8]) -> Vec<u8> {
        let mut encoder = builder.write(Vec::new(), flate2::Compression::fast());
        encoder.write_all(text).unwrap();
        encoder.finish().unwrap()
    }

    fn parse_share(bytes: &[u8], name: &str) -> Result<(EdgeList, Vec<String>)> {
        super::parse(bytes, Path::new(name), Layout::default(), true, &|| Ok(()))
    }

    #[test]
    fn an_empty_file_is_refused_if_its_name_says_gzip_and_is_noted_otherwise() {
        for name in ["1.gz", "1.txt.GZ", "1.bgz"] {
            assert!(format!("{:#}", parse_share(b"", name).unwrap_err()).contains("cut short"));
        }
        for (bytes, name) in [(Vec::new(), "1.txt"), (member(GzBuilder::new(), b""), "1.gz")] {
            assert!(parse_share(&bytes, name).unwrap().1.concat().contains("warning: it has no edges"));
        }
    }

    #[test]
    fn of_several_gzip_members_only_a_cut_between_two_that_are_not_of_bgzip_passes() {
        let texts = [&b"1 2\n2 3\n"[..], b"3 4\n", b""];
        let joined = texts.map(|text| member(GzBuilder::new(), text));
        let blocks = texts.map(|text| member(GzBuilder::new().extra(*b"BC\x02\0\0\0"), text));
        let ends = |members: &[Vec<u8>]| Vec::from_iter((1..=3).map(|count| members[..count].concat().len()));
        for (members, whole) in [(&joined, &ends(&joined)[..]), (&blocks, &ends(&blocks)[2..])] {
            let bytes = members.concat();
            let passes = |&length: &usize| parse_share(&bytes[..length], "1.gz").is_ok();
            assert_eq!(Vec::from_iter((0..=bytes.len()).filter(passes)), whole);
            assert_eq!(parse_share(&bytes, "1.gz").unwrap().0.edges.len(), 3);
        }
    }

    #[test]
    fn two_quotes_in_a_quoted_name_are_one() {
        let (list, _) = parse(b"x,\"a\"\"b\"\na\"b,a\"\"b\n\"\"\"\"\"\",\"a\"\"b\"\n").unwrap();
        let mut names = Vec::from_iter(list.names().map(|name| str::from_utf8(name).unwrap()));
        names.sort();
        assert_eq!(names, [r#""""#, r#"a""b"#, r#"a"b"#, "x"]);
    }

    #[test]
    fn a_malformed_line_is_named() {
        let too_long = format!("a {}", "b".repeat(lines::LINE_BYTES_MAX as usize));
        for line in ["a", "a b c", "a b -1", "a b nan", "a b inf", "a b 1 2", "a \"b", "\"a\"b c", &too_long]
        {
            let error = parse(format!("# fine\nx y\n{line}\n").as_bytes()).unwrap_err();
            assert_eq!(error.to_string(), "graph.txt, line 3");
        }
    }

    #[test]
    fn what_is_assumed_is_noted() {
        for (text, note) in [
            ("1 2 5\n2 3\n3 4 5\n", "no weight, as on line 2"),
            ("1 2\n2.0 3\n", "\"2.0\" and \"2\" are taken for different vertices"),
            ("1 2\n2 NA\n", "\"NA\" is not"),
        ] {
            let (_, notes) = parse(text.as_bytes()).unwrap();
            assert!(notes.concat().contains(note), "{notes:?}");
        }
    }

    #[test]
    fn other_encodings_are_named() {
        for (bytes, name) in [(&b"\xff\xfe1\0 \x002\0"[..], "UTF-16"), (b"\xfd7zXZ\0", "xz")] {
            assert!(format!("{:#}", parse(bytes).unwrap_err()).contains(name));
        }
    }
}
