# Bug 288: the header of NumPy's `savetxt` was passed over

A model that tested 49c0676d found it. Under `# weight,source,target` above rows with spaces, and under `# weight user
friend`, the weights became vertices.

**Cause.** Only the last comment was looked at, by the separator of the rows. Titles that did not settle the columns
were dropped in silence.

**Fix.** The last eight comments are split by every separator. Usual titles are obeyed. Other words that put a weight
first or the ends last are refused, because they may be a sentence.

**Tests.** `a_real_doubt_is_named` and `layouts_that_leave_no_doubt_are_read` in crates/graph, and `numpy_with_titles`
in checks/files.

**Cost.** A sentence such as `# weights are counts` needs `--columns`. `# cost user friend` cannot be told from any
other three words, and is still passed over. NetworkX's `Weight` is now the weight, as a column with that title is.

**The rest.** Three unknown words are now refused if the values allow the last column to be an end (`may_end_in_a_vertex`). `# Zachary karate club` is still read, since its
weights are far smaller than its ids. `test_so_is_one_with_any_titles_in_a_comment` in checks/files failed for 5 of 28 seeds before. A small graph whose whole weights
are as large as its ids now needs `--columns` under such a comment.
