# Bug 205: `load` missed lost parts, and empty fields between spaces

The documents of 1839ed06 admitted it, and a model that read them listed it. This entry is about tables.

With `--first-id` or a column of ids, a folder that had lost a part loaded with status 0. With `--first-id`, all later rows
then went to the wrong records. Nothing looked at what the folder showed of the loss. Now a gap in the parts' count or
in their index is refused, and so is a folder that falls short of its own list or of names like `0-of-3`. Spark writes no
part for an empty partition, so its gaps are allowed where a column gives the ids.

pandas with `sep=" "` writes nothing for its index's title, and nothing for a missing value. If a whole column was missing,
the index was loaded as the first field. Such a row is now refused.

`a_folder_that_shows_a_loss_is_refused_unless_every_record_has_its_row` and `a_number_that_may_be_another_is_refused` show
these, and fail with the old command. The cost is that a folder from which a part was removed on purpose must be loaded part by part.

## What is left

A CSV file that has lost whole lines from its end is byte for byte a whole file of fewer rows, which `--first-id` and
`--id-column` allow. The same holds for a folder that has lost its last part and has no list. No reader can tell them apart.

A last value that is cut short, in a file that has a row for every record, still draws only a warning. Such a file too is
byte for byte a whole one with no final line ending, which people do write. Refusing an unended part among ended ones was
tried and taken out: `split` and editors make such folders, and only a cut within the last few bytes would have been caught.
