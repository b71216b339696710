# Bug 108: a client waited for 7.5 s if most nodes that it knows were left behind

A tester found it, in an attempt to break [the fix for a node that was left behind](bug-new-no-news-from-a-node-left-behind.md).

**How it shows.** While a client is stopped, four nodes of five are cut off from all but that client, and the cluster moves to three new machines. The fifth is killed. The client wakes and waited for 7.4 to 7.6 s, in three runs of three. It got no wrong answer.

**Cause.** Only requests to silent addresses counted towards the 1.5 s after which a client reads the configuration store (`client/rpcs.rs`). So it took 1.5 s divided by their share, which is a fifth here.

**Fix.** A client also reads the store after 3 s of unbroken asking, if one active member has gone for 1 s without giving the view or saying that there is no news. One such member is enough, and there always is one:
a map that makes cuts is followed only once an active member has been sealed, or on an operator's word that they have ended. Under a map that makes none, any member may take over, so every member counts.

**Test.** `a_client_asks_the_store_in_time_though_most_nodes_that_it_knows_were_left_behind` in `protocol/tests/stories/cluster/takeovers.rs`, with 4 nodes of 5 left behind, and 14 of 15.

The story of that name that was expected to fail was wrong, and has been replaced. It cut the nodes off one after another, so the last of them knew of the new machines, and told the client.
Its update was done within 1 s, and the story failed only because the client had no need of the store. The new one cuts them off at once, has the same limit, and also requires that the update then commits.
A tester ran both with and without the fix, and agreed: the old one fails either way, and the new one only without it.

**Cost.** While an active member gives a waiting client no view for seconds on end, that client reads the store every 3 s. A member that trails does not cause that, so an overloaded cluster that is rebuilding puts no more load on etcd.
A client asks one node every 25 ms at most, so in a cluster of over 80 it may take longer than 3 s to come to the member that matters: up to 4.2 s with 128, and 7.4 s with 256.

**The script that an earlier try upset.** That try changed what a client forgets of silent members when it has read the store ([its account](bug-new-no-news-from-a-node-left-behind.md)). This fix leaves that alone, and `failed-once/2100229060.ron` passes as it is.

## A client that rests between its tries

A tester who attacked the fix found this. A client with a timeout of 1 or 2 s, which rested for 0.3 s after each failure, still waited for 7.8 s with 4 nodes of 5 left behind, and for up to 18.9 s with 8 of 9.

**Cause.** Any break of over 0.25 s began the 3 s anew.

**Fix.** A break does so only if no member's answer is still awaited. The story is `so_does_one_that_gives_up_after_a_second_and_rests_before_it_tries_again`.

**Cost.** A client that went idle while an answer was due may read the store once when it next has to ask.
