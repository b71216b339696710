# Bug 209: A matrix that could not fit was not refused

A model that tested 1839ed06 found it.

**How it showed.** A Matrix Market file of four lines had 1.6 billion rows. Its worker ran out of memory five times. So it did for 100 million blank lines, and 50 GB of zeros were hashed before their first line was looked at.

**Cause.** Each row got a name before anybody asked for room. The lines above the first row were kept until the dialect was known.

**Fix.** The names are made only after one worker has created and dropped a table of that size, so that the cluster's own rule decides. The dialect is now known beforehand, and comments are judged as they come.
A run of one part reads each file's first line as it begins to hash it. A part among several does not, because only its workers can tell the others of a refusal.

**Test.** `input_that_asks_for_too_much_is_refused_at_once_in_little_memory`, in `crates/cli/tests/louvain/vertices.rs`.

**Cost.** A matrix takes two more calls. One that fits the cluster but not its workers still ends in five deaths, like any graph that is too large for them.
