# Bug 323: no table could be made while every cut took over 1.9 s

The fix of bug 26 noted it.

**Cause.** A ticket was found to have run out only when the next cut was drafted. The order came back with a new one just after that,
and waited for a whole cut again. The members' answer about their addresses was also thrown away when the order came back.

**Fix.** An order goes back for a new ticket as soon as its own runs out, and that answer belongs to the order, not to one RPC.

**Test.** The story `a_table_is_made_though_every_cut_outlasts_a_ticket`. In the story before it, the client that no longer runs now
stops 2 s before the cut. It used to stop at the moment of the cut, and the order of such a client may happen.
