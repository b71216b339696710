# Bug 285: a melted matrix lost its sources, and its weights became vertices

A model that tested 49c0676d found it. Under `,friend,similarity` the untitled index was left out, and the command ended
with status 0. So it did under `user,,calls`, and in Parquet and NumPy.

**Cause.** Only the titles `target` and `value` put an untitled column in doubt. Nothing looked at its values.

**Fix.** Every format hands its first values to `values.rs`. Unless the titles name both ends, an untitled column is
left out only if it names rows, and the other two can be the ends.

**Tests.** `a_real_doubt_is_named` and `layouts_that_leave_no_doubt_are_read` in crates/graph, and
`pandas_with_an_end_for_index` in checks/files.

**Cost.** Under unusual titles, a file needs `--columns` if its index repeats with no pattern, or if only one end has
fractions. An index with another integer in each row, beside two columns of integers, is still left out, because an
ordinary frame looks the same.

**The rest.** That admitted case misread any list of nearest neighbours with whole weights. Vertices that all differ had been taken as proof of an index.
Now one rule serves here and for [comments](bug-288-header-in-a-comment.md): the columns that are read as the ends must be of a kind. A plain count beside
columns that are not is judged once the graph's size is known. Refusing it from the first rows would have refused every large `,user,item` that pandas writes by default.
`test_so_is_one_whose_index_holds_vertices_with_one_neighbour_each` in checks/files failed for 36 of 37 seeds before, and
`test_an_index_that_names_rows_needs_no_option_under_any_titles` holds the other side.

It costs `--columns` for a filtered or shuffled frame of two unlike kinds of vertex under unusual titles, and for a sparse one with a plain count. What is left
has the values of an ordinary frame: weights as large as the ids, or a count beside a few hubs. So has any file under titles such as `a,b`, whose values are not looked at.

**What that broke, and what was undone.** A tester (a model) found ordinary frames refused in be7a6580 that 1839ed06 had read rightly: sorted or filtered ones, even with a column
called `weight`, dense ones whose ids happened to be about as high as the count of rows, sparse `user,item`, and trees from child to parent. And any title that ended in `Id` passed
for an end's, so `,managerId,levelId` lost its index of people.

The judgement by the graph's size and the guess about `Id` are gone. A plain count is an index, because every frame has one by default. Any other index that could name rows is refused
only if there is no weight, the columns beside it are not of a kind, and it holds words or shares most of its values with one of them. An index that is left out where the titles leave
a doubt draws a warning, whatever its values.

So most lists of nearest neighbours with whole weights are misread again, now with that warning. Their values are those of a tree or a sparse frame, which are far more usual.
checks/known/vertices-pass-for-a-count.py shows it. The drawn test of such lists is now `test_an_index_of_vertices_with_one_neighbour_each_is_never_left_out_in_silence`, and takes
the warning's advice as it does a refusal's. The tester's frames are in `test_an_ordinary_frame_needs_no_option_whatever_its_shape` in checks/files, and in the tests of crates/graph.
