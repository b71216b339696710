# Bug 9: an unmarked folder was removed though it was the last good copy

Found by the review of 25be620.

**How it showed.** A node died between saving and marking, and two other copies were damaged later. The next checkpoint removed the unmarked folder as it began, and the power failed before it ended.

**Cause.** Each node removed all its unmarked folders by itself, though only the other nodes know whether the checkpoint was confirmed.

**Fix.** A node removes by itself only folders that have no manifest. An unmarked folder of a checkpoint that others have marked goes once the counted copies have passed their checksums, or with the checkpoint.
A checkpoint that is known to be marked nowhere goes after its nodes have promised never to mark it. Without that promise, two checkpoints at once could leave one marked on some nodes and removed on others.

**Test.** `a_folder_that_was_never_marked_stays_while_it_is_the_last_good_copy` in `crates/cli/tests/checkpoints/uncounted.rs`.

**Cost.** After a node has missed its mark, the next checkpoint reads the copies of its shards once. A folder may have a new file, `withheld`, which earlier builds ignore.
