# Bug 136: on a starved host, a machine that had been cut off did not get its links back

This is open, and its cause is not known. The witness's test `nodes_are_cut_off_with_clients` found it, in the last run of the suite. It had passed an hour before, with the same transport.

**How it showed.** One machine of five was cut off with its clients for 3.4 s. The others set it aside in 0.4 s, and later rebuilt its shards. But after the network had healed, its node went on finding the others silent,
and its clients waited until the test gave up after 60 s. The record has no wrong answer, though its last audit never ran. The hypervisor took 12 to 47% of the host's time, and builds ran beside the test.

In the same run, `the_network_flips_bits` failed alike: once some links had been broken, the whole cluster stalled for 56 s. Its checker also reported beacons with a value "which nobody wrote".
In the examples that it shows, that value is the time at which the scene began, which is what a lighting writes. A lighting is recorded only once it is acknowledged, so this looks like one that committed and whose writer never heard of it. That was read from the code, and not proved.

**What is suspected.** Both tests use the shared route, and since the fix of [bug 99](bug-99-shared-route-beside-a-ferry.md) its clients go direct sooner, which makes more connections. That may have made this more likely, and has not been measured.
 Every link of that test goes through a proxy with two threads for each connection. Scouts call at fixed intervals and never back off, so once handshakes through the proxies are too slow, the calls may keep them so.
[The same test failed like this before](bug-new-gates-drop-calls.md), on a busy host, with waits of 5 and 15 s. Whether the fault is the proxies' or farline's has not been traced.

**It repeats.** Three further runs of `nodes_are_cut_off_with_clients` all failed, with waits of 20 to 31 s, while the hypervisor took some 20 to 50% of the time. One further run of the other test passed. No older commit was run beside them.

**No fix has been tried**, since it was found too late to test one. To have scouts back off is the first thing to try.

**Test.** That test is unchanged, and is still part of the suite, so it can fail there on a starved host. It is listed in `checks/known` as well.
