# Copies of a swap jammed a slow leader of etcd

Found by a tester of the core. It is a sibling of bug 41.

**How it showed.** Five machines each ran a node and a member of etcd. The outgoing link of the one that led etcd fell to 2 Mbit/s, and a client on another machine waited for 11 to 16 s.

**Cause.** A request that was not answered went to the next member every 100 ms, so that a dead member would cost little. But each copy of a swap carries the map twice, and the leader sends it to every member, even if its comparison then fails. One swap took 0.35 s on that link, so the copies came faster than they drained.

**Fix.** While a copy of a swap is in doubt, a small read goes round in its place. The next copy goes only to a member that has answered such a read, which has then waited behind the last copy. The tester's script then waited for 4.3, 4.2 and 3.1 s, and for 4.8 s in its form with a delay of 0.4 s.

**Another tester broke that.** With a shorter queue on the link, 7 of 12 runs waited for over 5 s, and one for 25 s. A read needs only heartbeats, which overtake the swap, so its answer showed nothing.
A copy now follows only if the leader has changed, or if the member that has the last one is silent while another answers (`crates/config/src/scouting.rs`). Eight runs of the two scripts then waited for 2.1 to 2.7 s. They also had the later fixes of bug 90.

**Tests.** `a_swap_is_not_sent_again_while_the_member_that_has_it_is_in_touch_with_the_same_leader` failed before the second fix. `a_leader_with_a_narrow_link_is_not_jammed_with_copies_of_a_swap` in `crates/config/tests/store.rs` failed before the first. The proxy of `a_swap_that_is_sent_again_and_loses_to_itself_still_succeeds` now passes those reads on, and what the test demands is the same.

**Cost.** A swap that meets a dead member of etcd takes about 20 ms longer. One that etcd loses between a follower and a leader that both live on is sent again only after its 1.5 s.

**What is left.** A change of map needs two swaps, so a leader of etcd that is slower still makes it take longer still. Nothing but etcd can move that leadership.
