# Bug 391: a slow node said that a post was missing or damaged

On 64 real machines, with no fault, a node logged the error "not applying a cut, since a post is missing or damaged", and was set aside. By E1 that cannot happen, so it looked like a hole
in the promise of three copies. It was seen three times, in two builds.

**The first guesses were all wrong.** They were 6793320a, which sends a partner each copy only once, the larger batches of the stewards, and the reuse of places under overlapping cuts.

**Cause.** The node logged that error whenever a cut had lacked posts for 500 ms, whatever the reason. In all three cases the posts came, and the node went on.

| Run | The cut in the error | What the node did next | Its machine |
| --- | --: | --- | --- |
| `bounded`, at aa2d1790 | 888 | It applied all cuts up to 914 before it was sealed. | The slowest of the 64, with 67% of its time stolen. A bare datagram took up to 440 ms, and a probe 650. |
| A long run of the same build | 15,904 | It applied all up to 15,925. | A probe took up to 590 ms. |
| 66a5396a, which is older than those changes | 731 | It applied the whole tail, and stayed active. | The error came while the map was changing. |

A member may have to ask three partners in turn, so trips of 170 ms are enough. The wait of 3.6 s in the first run was that of the same machine's own workers.
The logs cannot show whether those posts came from a partner or directly, so they do not prove that three partners had them. They give no sign of the opposite either.

**Fix.** The error now rests on answers, and not on time. A post that its member had not confirmed is on three of five partners. So it is lost only if three of each team have given all that they have for that cut,
and the cut still lacks it. The member itself counts as one that has nothing. A wait of 500 ms is a warning which says that something is slow. The same goes for the error at the end of an epoch.
The cuts that a laggard drops are one line of its log, and no longer one each.

**Tests.** The simulator had counted that error, but never failed on it. Now a run fails on it unless a fault has made confirmed posts vanish. The script
`a_member_that_answers_but_stays_behind_for_a_second_breaks_no_promise` already had such waits, and now requires the warning.

The fleet had no audit of the copies at all, though only it has 64 machines with stewards and large batches. Now it requires of every cut, at the moment when that is made, that each post is whole on its member or on three partners.

**The check of 6793320a.** No fault was found by reading it. `parcels.pml` models its counting, with parcels that end in any order and land in part. Two mutants break it: to let a parcel confirm those before it,
and to fill a gap while others are under way.
