# `farline start` restarted a damaged member of etcd for ever

**How it showed.** With garbage in one member's database, that ended at every start. Only the supervisor's log said so, and etcd outlived one machine fewer for good.

**Fix.** Once a member has ended three times in a row within a minute of its start, its supervisor has the others remove it. That needs their quorum. Only then does its data go,
and it joins as a learner. Nothing tries to tell damage from other causes, since a member that cannot run counts for nothing either way.

The request is made only just after a failure. Otherwise five members that had all been failing on one full disk would each have asked to go once it had room again.

**Test.** `a_member_of_etcd_whose_data_is_damaged_is_made_anew`, in `crates/cli/tests/start.rs`, failed before the fix.
