# Bug 104, still open: overload can still have a healthy member replaced

A developer found it among new overloaded seeds, while measuring two fixes for [bug 70](bug-70-overload-feeds-on-itself.md). It showed before those fixes too. It is what [bug 75](bug-75-overload-replaces-a-member.md) was meant to end.

**How it shows.** In seed 6,300,000,249, one of 500, two nodes on an overloaded machine trail as `late` for about 4 s, and are then replaced as `behind`. Its faults are in `checks/known/overload-replaces-a-member.ron`, and fail under about half the seeds of traffic.

**Likely cause.** The log has its default of 1 GiB there, so it should be the trial of [bug 67](bug-67-long-replay.md). That excuses a backlog under overload, but also replaces a member whose responses all come 0.3 s late for 3 s, as they do on an overloaded machine.
This has not been confirmed, and no fix has been tried. To keep such a member would bring back the wait of bug 67 if its partners then crashed.
