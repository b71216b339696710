# A salvage said to mend the network, though that was well

The test `a_salvage_joins_the_copy_of_a_lost_member_to_the_log_of_its_unfinished_replacement` found it, by failing once.

**How it showed.** Just after `farline salvage` had shown two members as missing, the next command said that a node "and this machine do not miss the same members". Nothing had changed in the cluster's records, and a further try would have worked.

**Cause.** This is from the code, since that run kept no logs. New nodes were joining, and one that has just begun to watch the others misses nobody for its first second. The command failed at the first disagreement.

**Fix.** It asks again for 2 s after the first disagreement, as it already did while the map was changing. At first those counted from the start, and a tester found that one silent member used them up in the first round. The members must still all agree before anything is given up.

**Test.** That test is unchanged. It showed the bug only once, and no test shows it on every run.

**Cost.** Where the network really is at fault, the command says so 2 s later.
