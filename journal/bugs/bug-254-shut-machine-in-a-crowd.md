# Bug 254: among more than 32 nodes, one machine that took no new connections blocked new clients

A model that tested 1839ed06 found it. Nine machines had four nodes each, and one began to drop new connections. A new client's
update waited for its whole 30 s.

So that an overload does not pass for many faults, a large cluster ignores such findings if more than three are to blame. It
counted nodes, and now counts machines. `one_machine_that_takes_no_new_links_is_set_aside_however_many_nodes_it_has` shows it, and
fails without the fix. The cost is that an overload on up to three machines can now have all their nodes set aside.

The bug is left where four or more machines are shut. A fix that has not been tried is to believe a finding that lasts while the
finders' calls to other machines are answered, which no overload explains.

With 36 real nodes on five full cores, the finder's update took 7 s and succeeded, which its script still counts as too slow. It has
not been run on idle cores.

## Shared uplinks

The fix of [bug 219](bug-219-half-broken-links.md) ends the rest below 128 nodes, with nobody set aside. On 36 nodes and four cores, the
new client's update took 1.4 s in three tries of three, both with one shut machine and with four.

From 128 nodes on, the relays form a grid and have few uplinks, so the bug is left there. The limit on blamed machines was kept, since its
reason was an overload of real machines, against which a looser one could not be tried.
