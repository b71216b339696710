# Bug 164: members of etcd shared a machine, so two losses stopped the cluster

A model that tested 1839ed06 found it.

**How it showed.** Five machines with two nodes each got 2, 2, 1, 0 and 0 members.

**Cause.** The first five supervisors that asked got the seats.

**Fix.** Each supervisor enters its machine in the ledger of [bug 156](bug-156-drains-destroy-etcd.md). `strongest` takes one member of each machine in turn. A newcomer that it would choose gets a vote, and the member that it leaves out is then removed.

One member for each machine would have been simpler. But three racks of several hosts would then have three members, and could not lose any two hosts as they could before.
Filling five seats blindly is wrong too, since 2, 1, 1 cannot lose its first machine. So a fourth supervisor on three machines stays a learner until a fifth comes. While those two get their votes, etcd passes through 2, 1, 1 for about as long as a member takes to start.

**Tests.** `votes_are_spread_over_the_machines_in_whatever_order_they_start` in `seats/tests.rs`, and `hosts_that_fail_together_have_one_vote_between_them` in `cli/tests/start/seats.rs`.

**Cost.** A start that takes another's seat takes as long as one of the first five.
