# Bug 83: a stray process that was refused ended a healthy Louvain run

A process with the run's name and the wrong `--parts` dropped the run's tables. It was found by the review of 25be620.

Any failure but one dropped the tables. Now only a process that has made them, or taken its place in them, does so. The cost is
that when a real part is given the wrong `--parts`, the others wait 30 s for it before they fail.

The test is `a_stray_part_that_is_refused_does_no_harm`.
