# Bug 140, open: the time bounds can be missed where a hypervisor takes half of the time

The check of the promises at ab2b251f (`git show b1e808a7:checks/audit/verdicts/ab2b251f.md`) found it, and the one before had seen some of it. No answer was wrong.

**How it showed.** All of these were seen while the hypervisor took 40 to 60% of the time.

- For one paused node, other clients waited for 1.35 to 2.42 s, where the documents allow 1 s (D7). With up to 6% taken they waited for under 0.5 s.
- Two random scenarios waited for 5.4 and 5.9 s after their faults had ended. Neither did so again with the same seed. [A witness's test](bug-136-no-way-back-after-a-cut.md) on less than two cores waited for up to 5.7 s.
- A client that nobody had stopped got `Paused`, twice. And a calm cluster once committed only 87% of what was offered.

**Cause.** It has not been traced. Every step of a failover takes longer on such a host, and a thread that the hypervisor holds back is paused in fact.

**No fix was tried.**

**Test.** The audit's scenario `trail-and-return` is expected to fail, but does so only on such a host. The waits of over 5 s have no test that repeats them.

The waits that are left here were taken up again as [bug 219](bug-219-slow-machines.md).
