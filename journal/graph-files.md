# Misread graphs, lost output and restarted parts

A review found that `farline louvain` gave wrong answers with exit status 0, emptied its output file when it failed,
and hung when a part was restarted. The tests in `crates/cli/tests/louvain.rs` were written first, and failed as below.

## Reading

Any two words made an edge, so almost any text was a graph. On two triangles and a bridge:

| the file | modularity reported | of those communities on the real graph |
| --- | --- | --- |
| Matrix Market | 0.365 | 0.173 |
| `u, v` lines | 0.735 | −0.235 |
| with a header | 0.477 | 0.357 |

Of 30 malformed or ambiguous files, 20 ran to exit status 0.

- **Always demanding a format option** would never guess, but would break every script that passes a plain list.
- **Sniffing the first lines** cannot see the best evidence, which is whether the first row's words are vertices
  anywhere else, and whether its numbers count the rest.
- **Chosen:** the first row is held back and judged once the rest has been read. What is still in doubt is refused, and an
  option settles it. What was assumed is always printed. The price is that a doubtful first row is refused only after
  the whole file has been read, and that a list of names which begins with an isolated edge needs `--no-header`.

The `csv` crate was not used at first: it takes one delimiter, known beforehand, and has no runs of blanks or trailing comments.
[The second reader](#files-as-other-programs-write-them) does use its parser.

The new checks first made reading about a fifth slower. Looking names up in batches, so that their cache misses
overlap, and a shorter way to the next line won that back. These are seconds of CPU to read a file, as the median of nine
alternating runs in the test profile on a busy machine, where single runs differ by more than the two columns do:

| the file | before | after |
| --- | --- | --- |
| 8 million edges among 500,000 numbers | 1.34 | 1.26 |
| the same with names and weights | 1.49 | 1.45 |
| Slashdot ten times over, 5 million edges | 0.41 | 0.42 |

## Writing

`--out`, `--write-graph` and chaos's `--timeline` were created, and so emptied, before the work. They now share the
draft and rename of `export` (`crates/workers/src/output/mod.rs`). The early check makes a draft and removes it at once,
so that a run that is killed while it works leaves none behind. With a rename, parts that named one file would leave
only the last one's share, so they now find that out at the start.

## Restarted parts

A restarted part went on with its predecessor's heartbeat, so nobody missed the dead one, while it waited at a barrier
that the others had long passed. A part's place can now be taken only once. Having the newcomer end the run would be
simpler, but then a command typed twice would destroy a healthy run. So it only marks the place, and the others give
the holder 3 s instead of 30 s to show that it is alive.

`farline bench` already let a seat be taken only once, but a restarted part waited ten minutes in silence for another
run. It now refuses when a run with its seed goes on while its own seat is silent.

## Files as other programs write them

A later review gave `louvain` and `load` what pandas, R, NetworkX, SciPy and Spark write. The reader guessed a separator anew in each line, and its advice led to
misreadings: `--columns 1,2` joined first names to surnames in a list with tabs, and `--header` made vertices of R's row names.

Now a file's dialect is decided once, from its first 1,000 lines, and a row is parsed with nothing but that. Only doubts that need the whole graph still wait for its end.
Of 165 files that real programs wrote of one small graph, 141 are read rightly and none wrongly. The other 24 are refused: adjacency lists and LGL,
names that hold the separator with no quotes, and pandas' index or numbered titles with nothing to mark them. Of 42 tables, `load` refuses only the two with a shuffled index.
Spark itself was not run. Its folders were imitated, and written with Arrow.

Two things were left as they were. A column that the table lacks is still refused, since ignoring it would drop data in silence, or the ids of `export --surviving`.
Names that differ in case or in how an accent is encoded stay apart, with a warning, since the output must match the user's own spelling.

These are the least seconds of CPU in five to seven alternating runs, for the older reader and then the new one, on 8 million edges among 500,000 vertices. The machine was busy,
so only the two figures of a pair can be compared, and a tenth is noise.

| the new reader | numbers and spaces | numbers and tabs | names and weights in CSV |
| --- | --- | --- | --- |
| every field through the `csv` crate's parser | 1.48, 2.14 | 1.53, 1.59 | 2.48, 3.40 |
| only lines that have quotes | 1.36, 1.71 | 1.34, 1.62 | 1.57, 1.91 |
| and one scan of a row for unusual bytes | 1.98, 2.26 | 1.49, 1.44 | 1.91, 2.62 |
| and short names as one word | 1.92, 1.67 | 1.60, 1.81 | 2.39, 2.19 |

The wrong guess was that parsing cost the rest. A profile showed that the look-up of a name was no longer inlined, and giving its other callers another method did not bring that back.
`load` checks 4 million rows of CSV in 0.90 s against 1.03, since it no longer goes over every byte a second time.
