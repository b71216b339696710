# Bug 304: some ordinary graphs are refused

A model that tested the fixes of bugs 285 to 289 found it, by comparing 89 files on two builds. The commonest is a frame with
unusual titles whose index repeats, as after `concat`. Others are a weighted tree as an array, and a comment such as
`# count of calls`. Each refusal names the option that reads the file.

**Fix.** Three words with `of`, `are` or the like among them are a sentence. `layouts_that_leave_no_doubt_are_read` in crates/graph
shows it.

**A try that was undone.** An index was taken to name rows if it rose in runs that neither titled column had a part in. A tester then
saved a frame whose index held each day's users in order, under `,friend,minutes`, and its weights became vertices. So that file has
two sensible readings, and is refused again. `an_untitled_column_that_rises_in_runs_may_be_the_vertices_of_each_day` keeps it so.

A tree with large whole weights stays refused too, since it has the same three columns as an index beside two ends.
