# Bug 202: The parts of one graph were read with different columns

A model that tested 1839ed06 found it.

**How it showed.** pandas' CSV was cut in two. The second half was read with its index as a vertex, and the modularity was 0.99 where 0.70 is right. `--header` dropped an edge of every file that had no header.

**Cause.** Each file's dialect was decided from that file alone.

**Fix.** The workers first take a sample of every file of every part. From those they all pick the same: the longest that has titles, or else the first 1,000 lines of the files together. That gives one `Description`.

- A file with no header is read by it. A row under two titles may no longer have a third field.
- `--header` speaks of the input. Another file's first line is skipped only if it is the same, or if both are counts and it counts its own file.
- A file with other titles is read by those. Every file, of whatever format, leaves an `Outline` of the columns that were read, and any two that disagree end the run.
- Whether a share's first row is an edge is judged by the names in all the shares.

**Tried and dropped.** Describing the input by its first file fails where that has only a header, or where the shares come in another order. Refusing any header that differs would turn away
files that name the same columns in another order, which were read rightly. Letting one part's `--columns` hold for the others would misread their headers.

**Tests.** `crates/cli/tests/louvain/describing.rs`, and `checks/files/test_graphs.py`.

**Cost.** The top of each text is read once more. Files with different separators, or of which some have weights and others none, are refused. All parts need the same `--separator` and `--columns`, as the manual already said.
