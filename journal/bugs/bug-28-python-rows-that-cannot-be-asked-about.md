# Bug 28: Ctrl-C in `submit_update_each` left rows that could not be asked about

They were marked unknown, had no id, and committed during the next call. It was found by the review of 25be620.

Python raised the interrupt just after the compiled call had returned, so nothing had ended the rows in flight. Now whatever
interrupts an array ends them first, with the new `Client::interrupt`, and only then builds the error. That costs nothing
otherwise.

The test is `test_ctrl_c_after_an_array_is_submitted_leaves_no_row_that_cannot_be_asked_about`.
