# A salvage that met a change of map said that there was nothing to salvage

Found by a test: the witness's `the_death_of_the_last_two_machines_loses_nothing` failed once in continuous integration, with seed 2481570467.

**How it showed.** The last two members had died, and the others had taken over. `farline salvage --confirm-ended --give-up ...` then failed with "there is nothing to salvage: the map is changing", and updates went on waiting.

**Cause.** A cluster that needs a salvage still changes its map, when a node joins or when replicas have caught up. The second comes about 2.3 s after the others return, and the test gives its order after 3 s, so on a slower machine the two met. The command took a node's "not yet" for "no".
Its sibling was an order that another change of map overtook. That failed too, and left it to the operator to try again.

**Fix.** The command asks again while the map is changing, for as long as its timeout. After another change of map it gives its order again, but only if the very same processes are missing and no further shard is at stake. The witness's test is unchanged.

**Tests.** Both are in `crates/cli/tests/failover/survivors.rs`, and both failed before the fix. `a_change_of_map_is_no_reason_to_say_that_there_is_nothing_to_salvage` asks again and again while nodes join. `a_salvage_does_not_take_a_map_that_another_change_has_opened_for_its_own` accepted a truthful failure, and now demands success.

**Cost.** None.
