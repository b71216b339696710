# Bug 428: the previous release misread an unfinished run

A tester (a model) found it in acc21263. After the way back, 3f631199 resumed a run and ended with a violation.

**Cause.** What a run stores had changed, and its format was still 2. Which part 3f631199 misreads was not traced.

**Fix.** Runs have format 3, which earlier releases refuse as another release's. A run of format 2 is resumed, and gets format 3 before any work is done on it.
The name of a run without `--run` follows from its settings, so that is always drawn with format 2 in them. Otherwise an older run would not be found.

**Test.** `a_run_of_an_earlier_format_gets_this_one_as_it_is_resumed`.

**Cost.** No earlier release resumes a run that this one has touched.
