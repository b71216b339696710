# Titles and options choose a graph's columns

## The problem

The readers judged an untitled column, a comment of three words and a first line `0,1` by the values below them. Each rule had a counter-example, and five files
were misread with no word or with only a warning: `,a,b` with vertices for an index, `,nearest,calls`, `# cost user item`, `# tag,2`, and pandas' header `0,1`.
Meanwhile ordinary files drew warnings or refusals (bugs 371 to 373).

## Options

1. **Better judges of values.** Three rounds of these were tried ([graph-files.md](graph-files.md)). For each, two programs write the same bytes and mean different graphs.
2. **One default form, and options for all others.** It is the shortest code, but the layouts of SNAP, KONECT, NetworkX and pandas would need options.
3. **Titles and options choose, and values can only refuse.** This was chosen. A file's own proofs count: titles that name both ends, a comment above `0<tab>1`, and a type.

## What followed

- `--comments` and `--no-comments` are new, so that a line which may be a comment or a row has an option that reads it. `--header` takes `#Drug<tab>Gene` above names for the header (bug 372).
  It does so only where the file was refused before, since it would otherwise skip another line than it used to.
- The option is part of a run's digest. The stored layout keeps its bytes when the option is not given, because an enum's first two variants are encoded as an `Option` is.
- Every headerless first column that counts four rows is refused. The exception for paths and rings has gone, and so has the test that the other columns look alike,
  which had let an index pass before a small set of targets.
- An index with gaps was at first refused only if the two columns after it looked alike, so a filtered frame of users and a few items passed. To refuse every *sample* of distinct sources would refuse most large weighted lists,
  whose first thousand sources differ. So the doubt now lasts through the whole file, and ends at the first source that comes twice, the first weight with a fraction, or the first row with none. A real list ends it after about
  the square root of its vertices. The price is that a weighted tree with no header needs `--columns`, and so does a share that has one edge of each source, as one test's had. An index with repeats (`explode`, or `concat` of filtered frames) has the very bytes of a sorted list, and is read as the manual says.
- A tester (a model) broke the first form of that rule in four ways. A row of two words ended the doubt, which let `e604,user147,164` pass; now words are vertices only if both columns have one of them. A row with no weight ended it,
  though that may be a missing target. NetworkX's attributes did not end it. And the judge of the first thousand rows had been deleted, though it alone catches long frames that were joined, so it is back.
  One flaw is left: a source that repeats only in another worker's turn is not seen, so such a list is refused with two workers and read with one.
- `vertices_1.csv` to `vertices_12.csv` cannot be told from `sales_1.csv` to `sales_12.csv` of a year that began in April. At first every word but `month`, `week` and `day` was
  taken for a count's. Two testers (models) then loaded `sales_N` in the wrong order, so the list of words that prove a count has grown instead.
- Parquet's decimals are read by one type, for graphs, for ids and for fields of integers (bug 373).
- The warnings about an index and about `0,1` have gone. That about skipped comments went too, and came back for those that have a row's shape, such as `#12,2` among numbers.
- The testers also found that any comment had made `0,1` an edge, that `# edge v w` passed for having a weight, and that rows were skipped whose `#` was in a column that is left out, or in a spreadsheet's
  `#N/A`. Those are refused now, and so are `# source target time` and `index,node,value`.

## Left

- Parquet whose vertices are in a range index cannot be read by any option, and a count of edges that is too high names none.

## Cost

These need an option now: `,author,paper` in CSV or Parquet, `,a,b`, a bare CSV that begins `0,1`, `# Zachary karate club` above weighted rows, and a weighted path with no header.
An unfinished run of such a file is refused, and with the option it is another run. Its files are still there, so that costs only time.

## Tests

The five known tests are rows of `what_only_values_could_show_is_refused_and_the_option_that_is_named_reads_it`. So are the three rows that had been weakened to accept a warning.
The drawn test of an index accepts no warning any more.
