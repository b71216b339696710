# Where the version stamps go

**The problem.** A record of 96 bytes lies in two cache lines. A network card may fetch the lines of one
READ in any order, whatever fences the writer used, and a WRITE can land between them. A reader must tell,
from the bytes alone, whether they are one version of the record.

## What published systems do

*Checked* means that we read the system's source. The rest is *second-hand*: from a summary of the papers,
which were not at hand.

| scheme | used by | when lines are reordered |
| --- | --- | --- |
| a stamp in every line | CHIME (checked: one byte a line, with 4 bits for the node and 4 for the entry); FaRM (second-hand) | right, until a short stamp wraps |
| a checksum | Pilaf, SWARM, FUSEE (second-hand); a build option of Sherman (checked) | right, up to collisions |
| version, data, version, as three READs in turn | Ziegler et al., SIGMOD 2023 (second-hand) | right, at three round trips |
| one version in the header, read with the data and again afterwards | FORD's layout (second-hand) | **wrong** |
| a version at each end | Sherman (checked: `front_version` and `rear_version`); Cell (second-hand) | **wrong** from three lines up |

The verdicts are our own reasoning. The two wrong schemes fail like this:

- *One version.* The card fetches line 1, a writer replaces the whole record, and the card fetches line 0.
  The reader has an old line under the new version, and the second look finds that same version.
- *A version at each end.* The card fetches the middle line, a writer replaces the record, and the card
  fetches both ends. They agree. On exactly two lines this scheme is a stamp in every line, so tests must
  also use records of three lines and more.

The summary says that Sherman's README lists this bug. The version of the README that we found does not.

## What we chose

The whole 64-bit stamp in every line, and two contents of a record never share a stamp (R3).

- One READ is enough, and the check is one comparison a line.
- It has no chance of failure. At 40 million reads a second, a checksum's collisions and a short stamp's
  wrapping both need an argument about odds. A 64-bit stamp does not wrap.
- A checksum would also pass every byte through a hash, on every read.
- It costs 8 bytes a line. A 96-byte record takes two lines anyway, which leaves 32 bytes: two stamps, the
  lock word, and a link to the older version.

The other schemes were not built or timed.

## What it rests on, and what it does not give

- A line must be read and written whole. The agent sees to that (R2); see [fabric.md](fabric.md), which also
  shows torn records getting through when the stamp check is removed.
- Agreeing stamps prove one record whole, and say nothing about a set. Design A fetches the set's stamps and
  lock words a second time. Design B reads every record as of one cut.
