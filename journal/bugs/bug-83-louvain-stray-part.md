# Bug 83: a stray process that was refused ended a healthy Louvain run

A process with the run's name and the wrong `--parts` dropped the run's tables. It was found by the review of 25be620.

Any failure but one dropped the tables. Now only a process that has made them, or taken its place in them, does so. The cost is
that when a real part is given the wrong `--parts`, the others wait 30 s for it before they fail.

A tester found a sibling: a part of a failed run that woke late dropped the tables of a new run with the same name. A part now
knows its run by its first table, not by the name, and the workers' tables have a random word in theirs.

The tests are `a_stray_part_that_is_refused_does_no_harm` and
`a_part_of_a_failed_run_that_wakes_late_leaves_a_new_run_of_that_name_alone`.
