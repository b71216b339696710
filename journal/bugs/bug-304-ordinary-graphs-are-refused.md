# Bug 304: some ordinary graphs are refused

A model that tested the fixes of bugs 285 to 289 found it, by comparing 89 files on two builds. The commonest is a frame with
unusual titles whose index repeats, as after `concat`. Others are a weighted tree as an array, and a comment such as
`# count of calls`. Each refusal names the option that reads the file.

**Fix.** An index also names rows if it rises in runs that neither titled column has a part in. The rows of a melted matrix do not,
since its column changes only where they begin again. Three words with `of`, `are` or the like among them are a sentence.

**Tests.** `the_index_of_joined_and_thinned_frames_is_told_from_the_rows_of_a_thinned_matrix` and
`layouts_that_leave_no_doubt_are_read` in crates/graph.

**What is still refused.** A tree with large whole weights has the same three columns as an index beside two ends, so it has two
sensible readings. So has an index that was joined and then shuffled, under titles that do not name the ends.
