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
