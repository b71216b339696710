# A drop waited for as long as maps kept coming

Found by the simulator, in 3 of 9,000 new seeds, such as 8,200,005,086 at 9224849.

**How it showed.** Nodes joined one after another, so a map opened every 0.7 s. A `drop_table` waited for over 5 s, while all else was served.

**Cause.** A drop yields for up to 1.5 s to writers that have just joined again, so that a run of drops does not starve them. Every map has the writers join again, and its sequencer began that wait anew.

**Fix.** The first drop of an epoch does not yield (`node/sequencer/drops.rs`). The three seeds then waited for 1.3 s at most.

**Test.** The story `a_drop_does_not_wait_for_writers_that_only_a_new_map_has_made_join_again`.

**Cost.** A writer may have to join twice in quick succession: for a map, and for a drop.
