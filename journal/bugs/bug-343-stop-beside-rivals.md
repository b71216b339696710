# Bug 343: a stop succeeded while other nodes served under the cluster's name

**Who found it.** A tester (a model) of the operator's tools, in two forms.

**How it showed.** The last two active machines of three were cut off, and the third took over for reads. A stop there succeeded, and the next cluster took updates while a worker beside the two read old records.
And while two sets of nodes claimed an emptied etcd, a stop ended the empty set, and said nothing of the set that had the records.

**Cause.** The stop looked neither at the map's unsealed witnesses nor at the store's displaced map.

**Fix.** In either case it saves what it has, ends no node, and names the salvage or the repair that is needed. A witness that is proven to have ended is no obstacle. A store that does not answer in 3 s is none either.

**Test.** `a_stop_ends_no_node_while_those_that_were_passed_over_may_still_serve` in `crates/cli/tests/failover/survivors.rs`, and `a_stop_ends_no_node_while_another_set_of_nodes_claims_the_name` in `crates/cli/tests/checkpoints/awaiting.rs`. Both scripts now see the refusal.

**Cost.** Such a stop needs one more command first. A stop takes up to 3 s longer while etcd is silent.

**A tester found that a settled dispute blocked the stop.** Nothing takes the losers out of the store when they end. They no longer count once each is proven to have ended, or a member has taken its place. `but_it_does_once_members_have_taken_their_places` shows it.
