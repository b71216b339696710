# Bug 134: two machines that can call only each other have healthy members set aside

It was fixed as part of [bug 219](bug-219-half-broken-links.md). A tester found it, in an attempt to break the fix of [bug 100](bug-100-complaints-after-a-return.md).

**How it shows.** Two machines of five are behind one firewall that lets no new connection out. Their open links work, and they can call each other. A client starts on each.
In nine rounds of nine, two or three healthy members were set aside, and the two faulty ones stayed active. Clients on other machines waited for 1.9 s at most, and no answer was wrong.

**Cause.** Each of the two answers the other's controls, so both are believed when they pass on their clients' complaints.

**What was tried.** Two members had to answer the controls, where one did. In one round the faulty machines then named all three healthy ones, and were set aside. But the next map took them back, and set two healthy members aside after all.
In the other round the healthy ones went first. The likely cause is that the choice between the ends of broken links (`ends_of_links`) sees only part of the complaints at a time, which was not traced.
The change did not mend the scenario, and would have had a healthy machine step aside in a cluster of four, so it was undone.

**Test.** The audit's `open-connections-to-each-other`, which is expected to fail.
