# Bug 449: `leiden --from` could not divide a community, and a new community took a gone one's number

A tester (a model) found both in acc21263. Two cliques with one edge between them stayed one community, at 0.747 against a fresh run's 0.870.

**Causes.** No cell could move to an empty community. And new numbers began above the highest in the last file, which forgets a highest community that has gone.

**Fix.** [Dividing communities](../dividing-communities.md) has the first, and the small components of bug 370.

New numbers now begin above all that are known. If a result lacks the highest number that was given, the hidden file `.NAME.next` beside it has the next, and `--from` reads that.
`--into` also reads the table's field, so it is right even if the file was moved alone. It passes over negative values and the type's greatest, which stand for no community.
`farline.communities` counts the labels in `initial` of vertices that have gone.

The result's own lines cannot carry the number without breaking their readers, and numbers from the clock would not fit a narrow field.

**Left.** A run without `--from` numbers its communities afresh, whatever the table has. That is no bug: only `--from` promises that numbers last, and without it no number is tied to an earlier one.

**Tests.** `leiden_divides_a_community_that_is_still_connected`, `from_a_result_that_does_not_fit_leiden_does_as_well_as_afresh`, `nor_are_they_beside_one_so_large_that_levels_end_by_their_cost`,
`a_new_community_takes_no_number_that_an_older_file_has`, and `a_new_community_takes_no_number_that_the_table_has`.

**Cost.** `--from` with `--into` reads the field of every record once.
