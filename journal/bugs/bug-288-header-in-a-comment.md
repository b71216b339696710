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

**What that broke.** A tester (a model) found that be7a6580 refused `# user item weight`, a time stamp, and prose above SNAP's titles, and a whole folder for the one row of its
last part. It also read `# edgeId user_id item_id` with the items as weights, because the first two words passed for the ends.

The values are now asked only if no comment names the ends or the weight, and the three words begin alike, as titles do and sentences do not. They are asked once for all parts that have
the same comments. A third column that is smaller than both others is a weight, as under `# user item rating`. A third title of ids is always refused, even in `# source target id`, whose ids had been read as weights. So `# cost user item`
is misread if the costs are the largest numbers and the items the smallest, as checks/known/titles-pass-for-prose.py shows. The tester's files are in `layouts_that_leave_no_doubt_are_read`,
`a_real_doubt_is_named` and `test_a_small_last_part_does_not_put_the_titles_in_a_comment_in_doubt`. The drawn test is now `test_any_titles_in_a_comment_are_obeyed_or_refused_with_advice`.
