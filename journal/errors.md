# An error says whether anything changed

**The problem.** A load is many updates. `load_scattered` found a bad id only when its turn came, and a table could be
dropped under any load. Both then gave an error for which `may_have_happened()` was false, with a part loaded. A load that
timed out gave `Unknown`, which promises "whole or not at all". A restore could give `TimedOut`, "nothing was changed",
after it had dropped the old tables.

| option | why not |
|---|---|
| Document the exception. | That is what we had. Nobody who matches on the error reads it. |
| Use `Unknown` for all of these. | Its callers ask `outcome`, and rely on whole or not at all. |
| Make a load one step. | A table is far larger than one update may be. |
| **Check first, and have an error of its own for the rest.** | Chosen. |

`load_scattered` now goes through its records twice, so its iterator must be `Clone`. What no check can foresee ends as
`Partial`, once any step may have happened. That is `PartialError` in Python, `FARLINE_PARTIAL` in C, and exit status 4,
which the command gives for `Unknown` too.
