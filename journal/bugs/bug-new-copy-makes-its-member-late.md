# A new node was never filled on links of 1 Gbit/s or less

**How it showed.** A sixth node joined five under a light load. It was set aside as `late` about 1.5 s into its copies, lost them, came back 7 s later, and began again, for ever. A tester found it.

**Cause.** A copy's READ fills the link for 4 ms at 1 Gbit/s, and the cuts wait behind it. That is more than the failure detector's margin. After a crash all members copy alike, but a newcomer copies alone, and so stood out.

**Fix.** An active member with a new replica may take 50 ms longer over each response. A copy already shrinks its READs to stay within that time, and both now use one constant.

**Test.** The story `a_member_is_not_set_aside_for_the_delay_that_its_own_copy_causes_but_is_for_more`.

**Cost.** While a member copies, every cut waits behind its READs, and it is not set aside for being up to 50 ms slow for some other reason either. One that stops is set aside 50 ms later. No format changed.

**What is left.** A member that is set aside for a real fault still loses the replicas that were only being moved to it, up to 2 GiB, and they are moved again. Those shards have three other replicas all the while.
