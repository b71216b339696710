# Bug 252: `checkpoint list` did not find nodes at new addresses

A model that tested 1839ed06 found it. After a power cut the command said "start the nodes first", since it asked only the map's addresses.

If no member answers, it now calls the roll, as a restore does. While the store is away it asks the members of a cluster that serves, which no test shows.

`after_a_power_cut_the_list_finds_nodes_at_new_addresses` in `crates/cli/tests/checkpoints/awaiting.rs` failed without the fix. After a power cut the command takes 3 s longer.
