# Bug 340: `--literal-names` merged `1` and `1.0`

A tester (a model) found it in 0ab900c6. Six names became three vertices, with no warning.

**Cause.** The option turned off the refusals, but not the rule that whole numbers are one vertex however they are written.

**Fix.** With the option no name is a number. It can now change the graph, so a run that was begun without it is not resumed with it.

**Tests.** `literal_names_stay_apart_though_they_are_one_number` and `a_run_that_took_its_names_for_numbers_is_resumed_only_so` in `crates/cli/tests/louvain`.
The finder's script passes.

**What the fix missed.** A tester (a model) began such a run under 0ab900c6 and resumed it under be7a6580, which kept the merged vertices. The number of the reader's rules had not been
raised, so the files were not read again. It is now 2. `a_run_whose_literal_names_were_merged_under_earlier_rules_is_not_resumed` resumes a checkpoint of 0ab900c6.
