# Bug 35: `load` turned a large CSV value into infinity, and moved rows up past an empty one

`1e39` was loaded into an `f32` as infinity, by `update` too. With `--first-id`, the rows after an empty line went to the wrong
records. It was found by the review of 25be620.

Rust's parser of floats saturates, and the CSV library skips empty lines. Now a number is refused if it would become infinite or
zero, and so is an integer that the float does not hold, written with or without `.0`, unless it is the shortest way to write that
float. A fraction such as 0.1 still becomes the nearest float, as it must. An empty line between two others is refused, with its
number.

The tests are `a_number_that_a_float_cannot_hold_is_refused` and `an_empty_line_moves_no_row`. Some files that used to load are
now refused. The cost of looking at each byte once more was not measured.
