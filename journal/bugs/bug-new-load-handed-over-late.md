# A stop while a load checked its records was not counted, and connecting could take twice its timeout

Both were found by a tester, by reading.

**How they showed.** `load` and `load_scattered` go through their records up to three times before they send any, which takes seconds for a large load. A process that was stopped then, for however long, went on
to overwrite the records when it woke. And `connect` waited a whole timeout for the nodes, after it had waited up to a whole timeout for the configuration store to name them.

**Causes.** The load counted as handed over only after its checks. Each of the two waits had a deadline of its own.

**Fixes.** A load is handed over as the call begins. Its checks were already marked as the library's own work, which is no pause. That mark now goes by the most records that an iterator may have, not the fewest,
so that one of unknown length is covered too. The wait for the nodes gets what is left of the timeout.

**Tests.** `a_stop_while_a_load_checks_its_records_ends_it` and `the_waits_for_the_map_and_for_the_nodes_share_one_timeout`, in `crates/cli/tests/client`.

**Cost.** An iterator that blocks for over 1.1 s while it is being checked now ends the load as `Paused`, as it already did while it was being sent.

## The same in Python and in the command

A later tester found the first of these.

**How they showed.** A Python load of six million records was stopped for 4 s while it converted its arguments. On waking it overwrote a newer update, and returned normally. `farline load` did the same if it was stopped while it checked its file.

**Cause.** Both counted as handed over only after that work.

**Fixes.** A thread that needs no GIL watches for stops from the start of a Python load until that has the client (`bindings/python/src/preparation.rs`). The command hands its load over before the check.

**Tests.** `test_a_stop_while_a_load_converts_its_arguments_ends_it` in Python, and `a_load_that_is_paused_while_it_checks_its_file_goes_no_further` in `crates/cli/tests/operating`.

A further tester found two gaps in that. The watch began only after the check of the first id, whose first run imports a module. And a stop of under 1.1 s in the conversion, or in a wait for the client, did not add up with the next.
Both are closed, and `a_stop_before_a_call_had_its_turn_adds_up_with_the_next` in `farline/src/handover.rs` shows the second.

**Cost.** Each Python load starts a thread. A `farline load` that is suspended for over 1.1 s during its check must be run again.

The last tester found that stops of 0.1 to 0.25 s beside a pause did not count there, though they do once a call has its turn. After stops of 0.9 s and eight times 0.2 s, a load or `update_each` overwrote a newer update.
The wait had a rule of its own, and now uses the client's too. The test is `test_short_stops_beside_a_pause_end_a_load_that_converts_its_arguments` in Python. The cost is that such calls end as `Paused`.

A tester who attacked that found a sibling. A single `update` that waited for its turn counted from its first *pause*, so shorter stops before that were lost, and it wrote 2.5 s after the first of them.
The wait now finds its first stop by the engine's own rule, and looks every 10 ms, so that it sees the same gaps. The test is `short_gaps_just_before_a_pause_in_the_queue_are_its_first_stop` in `farline/src/handover.rs`.
The cost is those further looks.

Testers found two more of the kind.

- Short stops in a load's conversion did not add up with a pause just after its turn, since only pauses were carried over. Now each recent stop is. The test is `so_do_short_ones_with_a_pause_but_not_with_another_short_one` in the same file.
- An `update_each` of one row, which was stopped for 0.9 s in its wait for the client, committed 5 s later. Its rows were dated from their submission. Those of its first window now count from the stop, and the later ones go by the rule for loads.
  The test is `test_a_short_pause_ends_an_update_whose_turn_at_the_client_comes_too_late` in Python.

## While the command connects

A tester found this.

**How it showed.** `farline update` and `farline load` were stopped for 5 s while they waited out a failover. On waking they overwrote a newer value, and ended with exit status 0.

**Cause.** They handed their work over only once they had connected and opened the table, and that is where a command does its waiting.

**Fix.** The thread that watches a Python load is now in the library (`farline/src/stop_watcher.rs`), and both commands start one first of all.

**Test.** `an_update_or_a_load_that_is_paused_while_it_connects_changes_nothing` in `crates/cli/tests/operating/endings.rs`.

**Cost.** Each of the two commands has one more thread, and must be run again if it was suspended while it connected.

**Checked by a tester who did not write it.** Through failovers on crowded cores, none of 1,492 updates and 506 loads by the command ended as `Paused`. Python's waiting threads did, which was [another bug](bug-new-waiting-thread-yields.md).
