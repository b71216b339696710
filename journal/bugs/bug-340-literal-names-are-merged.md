# Bug 340: `--literal-names` merged `1` and `1.0`

A tester (a model) found it in 0ab900c6. Six names became three vertices, with no warning.

**Cause.** The option turned off the refusals, but not the rule that whole numbers are one vertex however they are written.

**Fix.** With the option no name is a number. It can now change the graph, so a run that was begun without it is not resumed with it.

**Tests.** `literal_names_stay_apart_though_they_are_one_number` and `a_run_that_took_its_names_for_numbers_is_resumed_only_so` in `crates/cli/tests/louvain`.
The finder's script passes.
