# Bug 91, still open: a worker waits for 1 s for a paused node that has been set aside

The check against the promises found it, and 25be620 has it too. It is far inside the 5 s.

**How it shows.** A worker on the shared route goes through a node that is then paused. The map changes after 0.2 s, and the worker waits for 1.05 s. On the direct route it waits for 0.4 s at most.

**Likely cause.** It leaves a relay only after 1 s of silence, and cannot hear of the new map before. Nothing has been tried.

**Test.** The audit's `trail-and-return` shows it when one of its workers has picked that node, in about one run of four.
