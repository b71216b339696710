# Shorter readers, a shorter Python package, and an index that repeats

## The problem

The group library, the Python package and the file readers were each to be shorter than at 3f631199. The last two had grown, with keyed
tables, decimals and `--comments`. The counts are all lines of all files in these folders, with comments and unit tests: `git grep -c '' COMMIT -- FOLDERS`.

| Part | Folders | 3f631199 | Before | After |
|---|---|--:|--:|--:|
| Group library | `crates/group/src` | 4,770 | 4,654, then 4,803 with [cheaper meetings](cheaper-meetings.md) | 4,754 |
| Python package | `bindings/python/python`, `bindings/python/src` | 5,912 | 6,106 | 5,902 |
| File readers | `crates/files/src`, `crates/graph/src/input`, `crates/cli/src/files` | 8,908 | 9,181 | 8,901 |

## What went

A search for repeated lines found almost nothing. The repeats were of logic, in other words.

- **Readers.** Graphs and tables each had their own type for a cell, and a third served both for integers. Parquet's columns were decoded in four places, NumPy's cells in two, and
  rows that go on in the next line were joined in two. Each is now written once, in `crates/files`. That is about 270 of the lines.
- **Groups.** A partition's number is checked in one place, and two wrappers went.
- **Python.** Two compiled helpers became a few lines of Python. Arrays are returned through one type, the exceptions are listed once, what is in flight waits in one way, a table's
  layout is that of all its fields, and `all_reduce` is one call. A member with a mask gives another shape, so `Group::differ` has gone. About 30 lines went only because shorter types let a signature fit one line.

| Cost, in seconds of user time for 4 M rows of three columns, on a busy machine | Before | After |
|---|---|---|
| `load` of Parquet, at first | 1.64, 1.51, 1.58 | 1.70, 1.89, 1.89 |
| The same, once an integer's range is checked by a shift (later, and not in turn) | | 1.46, 1.39, 1.47 |
| Reading edges from Parquet | 0.38, 0.36, 0.24 | 0.38, 0.40, 0.42 |
| Reading edges from NumPy | 0.51, 0.52, 0.61 | 0.30, 0.35, 0.37 |

Not taken: Python's reads could all copy through `Fields::append_rows`, which saves 22 lines but allocates for each run of records. A generated `_native.pyi` would only move lines out of the count.
The tests caught two slips: `FinishedError.result` became `()` for a call that returns nothing, and a masked first id was taken.

## An index that repeats its values

After `explode`, pandas writes `0,50,62`, `0,50,71`, `1,51,55`. With no header, that was read as sources, targets and weights, which is a wrong answer.

| Option | Verdict |
|---|---|
| Refuse all bare lists of three integers. | It is the only complete rule. But KONECT's, NetworkX's and NumPy's ordinary lists would need an option, and they must not. |
| A repeated first value ends the doubt only if it comes with another second value. | Chosen. `explode` repeats the two together. A real list is refused only if each source has a single neighbour. |
| The same for the third column, for a frame whose first column was exploded. | Rejected. Cliques of weight 1 with a heavier bridge would be refused. |

A drawn test then refused such a list under `# user friend calls`, so a comment that names the columns now ends the doubt.

What is left has the very bytes of an ordinary list: filtered frames that were joined, and a frame whose first column was exploded. No reader can tell, for the same reason as with a
first line `0 1`. docs/limits.md now states both as one assumption, which is wider than it was.

## Files as people save them

156 variants of three graphs and a table were tried: other encodings, separators, line endings, titles, and spellings of numbers. None was misread. Four names that differ only in case,
width, a full stop or the form of an accent stay two vertices, each with the warning. The refusals name the line and the cause.

## The scripts of bugs 364 to 380

All seventeen are gone. Those of 377, 378 and 380 ran under Slurm 24.11.5, and that of 379 with etcd 3.5.16 beside 3.4.23, all from Debian 13. Eight needed a changed copy.

| Bugs | Change |
|---|---|
| 365, 367, 368 | `inputs`, and the calls of the view. |
| 369 | The words of the new refusal. |
| 376, 377, 378, 380 | The subnet of `checks/known/start_lab.py`, which has moved. |
| 377, 378 | `restore --checkpoint newest`. |
| 378 | The documented `setsid salloc`. Without that, a hangup still saves nothing. |

The laboratory hides `/dev/shm` from its machines. With the newer etcd kept there, 379's script passed without ever running it.
