# Bug 462, partly open: waits of over 5 s beside a slow machine, whose shards were then all copied

Found in runs on 64 machines, and traced there with a line from each engine every 0.3 s.

**The run.** 64 machines of 8 cores had the defaults, 256 million records, and 6.4 million visits a second offered. During a rebuild, one got 48 rivals for its cores for 8 s. Later another got 16.
The waits below are estimated from those samples, as though each worker's operations ended in order.

| What showed | Cause | Fix |
| --- | --- | --- |
| With 48 rivals, the **other** machines' updates waited for 3.9 s at the median, and up to 6.1 s. | A planned map had just been proposed. It waited 1.3 s for the slow member. Its first cut and the cut with the writers' joins then took 2.9 s, since both wait for every member. No step reached the limit of 2 s, so the member was set aside only after 5.5 s, and all stopped again. | Until the writers have joined, those 2 s count from the seal, though they last for at least 0.7 s of the new map. A member that has then owed a cut for 0.45 s is set aside at once. |
| With 16 rivals, the machine was set aside, was `behind` after 3.2 s, and was active again 1.9 s later. All its shards were copied. | It had one trial of 3 s to replay its backlog, while a silent member has 5 s. The logs were 7% full. | In a crowd it has two. One whose every response is late still has one. |
| The workers beside the 48 rivals waited for up to 8.4 s, and those beside the 16 for 2.1 s. | They waited for the same joins, on a few hundredths of their cores. After 4 s they left their node for being late, and each opened links to all members, which took over a second. | Only the first of those fixes. |

The trace does not show how the 2.9 s were divided, but no member was found late in them. Neither fix has been tried on 64 machines yet.

**Part of the first figures may be the benchmark's.** With `--rate`, a read's wait counts from when it was due, so a machine that cannot keep up shows its backlog as one wait.
On 34 machines that shared four cores, one with 30 rivals reported 7.3 s that way. Its samples showed no operation that had been in the client for over about 2.5 s.
Stopping that machine for 0.7 s of each second gave no wait over 1.4 s, but showed [bug 517](bug-517-a-halting-member-is-called-back-each-second.md).

**Tests.** `a_slow_member_has_one_limit_for_all_the_steps_that_follow_a_change_of_map` took 3.6 s without its fix, and allows 2.8.
`a_member_that_answers_gets_as_long_to_catch_up_as_a_silent_one_gets_to_return` fails without the second trial.

**What failed.** At first every kind of failure had two trials. A member that always answers 0.4 s late then stayed for longer than an existing story allows.

**Cost.** A change of map that would have ended just after the 2 s is now followed by another. A member that cannot catch up is replaced 3 s later, and would take over slowly if both its partners crashed meanwhile.

**What is left.** Workers leave a node that is late even when they are as slow themselves, and their links then cost the machine more. They could compare its lateness with their own waits for a core. That was not tried.
