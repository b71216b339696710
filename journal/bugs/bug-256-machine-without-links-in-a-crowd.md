# Bug 256: among more than 32 nodes, one machine that could open no connections held a failover up

A model that tested 1839ed06 found it. Six machines had six nodes each. One could open no connections, and another crashed.
Updates then waited for as long as the first fault lasted.

It has the cause and the fix of [bug 254](bug-254-shut-machine-in-a-crowd.md): broken links were blamed on nodes, and not on
machines. `one_machine_whose_links_are_down_is_set_aside_however_many_nodes_it_has` shows it, and fails without the fix. It too is
left for four or more machines.

The finder's script has not been seen to pass: its cluster did not start on the full cores that it was given.

## Shared uplinks

With the fix of [bug 219](bug-219-half-broken-links.md), that script passes on four cores, with a longest wait of 2.6 s. A node that is held
up can now share its own relay's uplinks too. With six such machines among 36, and one crash, the longest wait was 1.9 s. That variant
was not run without the fix. The bug is left from 128 nodes on, as bug 254 is.
