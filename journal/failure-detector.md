# Telling who is late

Since a member that is set aside keeps all that it has ([trailing.md](trailing.md)), the verdict can be quick, simple
and sometimes wrong. This entry tells how 46 timers became 17, and which of our simplifications went too far.

## The problem

Every node probed every other, and the old detector had a rule for each way of being slow: silent, steadily late, late
with half of the cluster, overworked, or behind a stalled link. Each rule had thresholds of its own, and each was
cautious, because a verdict cost a rebuild. A frozen node stalled everybody for 1.8 s, and a machine that was 60 ms late
was kept for good.

## One measure

For each member, a monitor adds up the time for which its responses have been *overdue*, and lets the sum fade over 2 s.
A member is late when that sum passes 200 ms. A frozen member gets there in 0.2 s, and one that is steadily slow or keeps
pausing gets there as soon as it costs the others about a tenth of their time. Both what is overdue and what sum is too
much go by the other machines, so nobody stands out when all are slow alike. That replaces every rule about overload.

The monitors are the three witnesses, which probe every member, and the sequencer, which also times the cuts. A monitor's
clock stands still while the monitor does, so its own pauses count against nobody.

The plan was to judge by the cuts alone. But a member that trails takes no part in cuts, an idle cluster makes none, and
somebody has to judge the sequencer. Probes from three nodes cover all of that with one mechanism.

[timing.rs](../crates/protocol/src/timing.rs) has all 17 timers for detection and reconfiguration. The compiler checks
that the slowest path through them, with allowances for the change of map and for replay, fits in 5 s.

## Wrong guesses

- **That three failed probes mean a dead process.** A link that was reset fails them too, and a healthy member's shards
  were copied. Only a refused connection counts now, since that means that nothing listens there.
- **That a prompt member on probation is better than a late one that is active.** Under overload the idle one always looks
  prompt, so the two took each other's places without end. A late member now keeps its place until a successor has served its probation.
- **That three monitors see every fault.** They do not see a link that is down between two other machines. Clients now
  complain through their local node. One [end of the link](#the-two-ends-of-a-link)
  then steps aside. A new witness at first blamed healthy members on this evidence,
  before it had heard from them itself.
- **That a slow sequencer can always be overtaken.** If it cannot be done without, the other witnesses proposed one epoch
  after another. They now leave it its turn.

## Healthy machines that were set aside

On one machine the map never changed in a calm run. Separate machines showed three ways in which it does.

**The median is too strict a yardstick.** On 16 loaded machines the map changed 72 times in 168 s of calm, and each change cost
everybody about 0.1 s of work. A response counted as overdue from 7 to 9 ms, while the slowest tenth of a healthy machine's took 8 to 18.
Our first guess was that members came back too soon. We now remember a relapse for 10 s and not 4, but a replay of the logs showed that this
alone would have left 37 to 45 of 47 verdicts. So three variants took turns on the same 16 machines, once each.

| variant | calm moves a second | maps a minute in calm | one 20 ms late | one starved |
|---|--:|--:|--:|--:|
| against the median | 1.41 M | 12.8 | 87% | 84% |
| against the median, with a limit of 500 ms for cuts | 1.54 M | 1.2 | 92% | 89% |
| against the slowest machine but a quarter | 1.57 M | 0, and later 2.7 | 95% | 95% |

That run cannot rank the last two. We chose the last because it adds no threshold, and follows the noise of whatever machines it runs on.
Its price is that with more than a quarter of the machines slow, the rest of them count as usual. It also took a machine that was 20 ms late
back once too early, so only active members now count towards the yardstick.

**Lateness can go with a role.** On ten saturated machines of one core, the sequencer answered in 100 ms and the others in 3. It was set aside, its
successor was then as late, and the map changed 50 times in 50 s. We first doubled the limit on the sequencer's sum with each one that was late (c50c007). That kept a sequencer that was
400 ms late as readily as one that was 100, and 17 of 9,600 simulator seeds waited over 5 s. Now, after two late sequencers in a row, the next may take 100 ms
longer over each response. That is a special case, and the better cure would be a sequencer with less to do.

**Each member that steps aside leaves more work to the rest.** In that same run up to seven of the ten trailed. At most three machines, or a quarter,
are now set aside while they still respond.

We also tried spacing all changes that can wait 4 s apart (467ad97), and [removed that](overload.md#after-an-overload-has-ended).

## Machines that are all erratic

A test that runs five nodes, 16 workers and eight busy loops on two cores, and requires that the map does not change, failed on a shared build machine.
It passed in all of 12 runs here, and in 96 of 96 by hand on other machines. Our first guesses were a slower processor and another scheduler, but even one core with 20 busy loops did not bring it on.
The failed run had used 1.0 cores where ours used 1.2 to 1.4, which pointed at stolen time. So we took the cores away in turn, for 70 ms on average, with some of the threads stuck on them.
That gave the same rate and the same waits as the failed run, and the map changed in 7 runs of 16.

The sum of delays is a CUSUM chart, and such a chart needs a limit that follows the noise. Ours went by the others' sums, which are near zero between two hiccups.
We recorded every response time with verdicts switched off, there and on 16 virtual machines, and replayed the records through some 40 variants.

| the limit of 200 ms grows by | records of healthy nodes with a verdict, of 192 | seconds to find one that is 20 ms late; starved; pausing |
|---|--:|--:|
| nothing | 23 | 0.5; 0.9; 1.5 |
| four times the highest recent sum of a usual machine | 7 | 0.7; 4.2; 2.5 |
| four times its longest recent response | 3 | 0.6; 2.9; 1.5 |
| **16 times its jitter** | 4 | 0.6; 2.9; 1.5 |
| 32 times its jitter | 3 | 0.7; 4.2; 2.5 |

No variant left fewer than three, and the highest sum stayed at 238 ms however the limit grew. So we take those for a pause before any noise had been seen, which nothing can tell from a frozen node.
We chose jitter over the longest response because it forgets sooner: after a stall of 3 s that all share, the other would be blind for about 8 s.
With real verdicts, the map then changed in 2 runs of 16 under the same theft, so that test can still fail on a host that is as bad. On 16 virtual machines, healthy members were set aside once or twice
in 225 s, where the run before the change had about 70 changes of map in 300 s. Those were different draws of machines. The price is that a machine which is only a little slow is found later.

## How long a member stays out

A starved machine looks prompt as soon as it trails, so the only test is to let it come back. On 16 machines each such trial took 1.3 s and two changes of map, and cost the others about 0.65 s of work.
A probation that began at 0.5 s and doubled made three or four trials in the first 12 s.

| the others' rate, as a share of calm, in turns of 12 s | one 20 ms late | one pausing | one starved |
|---|--:|--:|--:|
| 0.5 s, doubling up to 8 s | 90%, 99%, 69% | 76%, 89% | 83%, 76%, 89% |
| **0.5 s, and 7 s after a relapse** | 90%, 89%, 94% | 99%, 100% | 80%, 85%, 97% |

The 7 s count from when the member stepped aside, and not from when it was last late. So a node that is frozen for 3 s is back within 5 s of waking however often that happens, which was not true of the doubling.

We had expected the longer probation to be harmless, and it was not: 9 of 100,000 seeds then waited 5 s, because a member that was 400 ms late stayed while the one that could replace it served its time.
Probation only saves time, so it now gives way to replace a member whose single responses take over 200 ms.

## What 100,000 seeds found

A sweep of 100,800 new seeds at c50c007 gave no wrong answer, but in 28 an operation waited 5 s inside the envelope, or the cluster took too long to settle.
Seventeen were the sequencer's doubled limit, told above. The others had four causes.

| seeds | what happened | what was changed |
|---|---|---|
| 360615, 380898 | A sequencer that was cut off from two members set them aside, and then another member failed. The sequencer could draw no map. The witness that could waited for the sequencer to want one. | A monitor that is blocked says that it wants a change. |
| 3000410718, 7000390939, 2100290699 | The member that should have replaced a bad one was not level, since it was asking that very one for the log, or searching for a log that was gone. | A member to which a link is down gives way to one that is still catching up. One that was given up for lost need not be level to come back. |
| 2100330472 | A slow sequencer complained of the member that should have replaced it, and was believed. | A link is blamed on the worse of its two ends. |
| 7000340641, 7000320113, 7000270548 | The log was full. The member furthest behind was being replaced already, so the other was left for 5 s. | Once the log is full, every late member is replaced. |

Another 100,800 new seeds at ee6144b gave no wrong answer, and four failed on time. They had two causes.

| seeds | what happened | what was changed |
|---|---|---|
| 5000830431, 5000880328, 7000900415 | A healthy member trailed for ever. We guessed that its search for the log was stuck, but it had caught up. It had earned a probation of 8 s, during which the limit is 50 ms, and every machine in those runs has hiccups of 60 ms. Each began the probation anew. | Each finding adds 0.5 s to a probation. A node that is found late twice a second, which is the rate at which an active one would be late, still never comes back. |
| 3000830024 | Links were being reset, and the map changed 12 times in 5 s, half of them over complaints. A client asks each node for the map only once a round, so three resets passed for a second of silence. | A client asks a member again at once when its link breaks. |

Under 160 other seeds of traffic, the faults of 3000830024 set a member aside 1,598 times and broke the 5 s twice. With all the changes of this section they did so 489 times, and never broke it.
They still bring waits of over 4 s, since every worker's links keep breaking for 11 s.

### Asking for the log

The second row of the first table was only worked round. A replica asked one member at a time for the log, and learned that this one was unreachable only when the link broke, after 3 s.
It now asks all the holders who has the log, with a request that brings no entries, and fetches from the first that responds. Fetching from all three would have tripled the bytes. A source can
still fail between the two requests, which no order of asking prevents, so after 200 ms, the limit on lateness, the follower asks round again.

We hoped that a member which was given up for lost could then be made to catch up like any other before it comes back. It cannot: it learns that its log is gone only when all have said so, and one of them may be
frozen. Without that exception, the faults of 2100290699 brought a wait of over 3 s in 6 runs of 96, and with it in none.

The long wait had also hidden a gap. It kept a member out while a link of its own was down, by accident. So a member that trails now probes the others, and says whom it cannot reach.

### The two ends of a link

A review feared that the two ends of a link that is down might keep taking each other's place in a cluster of four. They did, up to 36 times in 30 s. Being blamed made a member late,
and a late member was the worse end, so the blame fed itself.

A broken link is now a constraint on who may be active together, and makes nobody late. That replaced the ranking of the two ends in the detector, and the special fitness of a member to which a link is down.
In 96 runs of 30 s, members stepped aside 515 times before, and now once in each run.

### A newcomer is not late

After these changes, 50,400 new seeds of every family but the overloaded one gave one failure, which the older code had too. In 7002401909 a new node joined before its probation was over, because it was needed.
A node on probation counted as late, so it was set aside 40 ms later, and let go when the log filled. It now counts as prompt until it is seen to be late.

### Further sweeps

Five sweeps of 86,000 to about 140,000 new seeds each found a few more, and so did two smaller runs. None gave a wrong answer.

| seed | what happened | what was changed |
|---|---|---|
| 7002700715 | A member that all needed woke from a pause. The complaints of it were still about, so the healthy members that had made them were set aside. The log was full for a rebuild, and they were replaced for that. | A complaint counts only when its object has been responding for 0.5 s. A member is replaced only if the log is being kept for it. |
| 4000000053 | A member that trailed took two slow ones for broken links, and its return was given up half way. | It names only those that have not responded at all under the present map. |
| 1671376336 | A machine was cut off from some others, and from workers with no node beside them. Those told nobody. | They tell a witness, if they miss only one machine. |
| 7005700745 | One end of a broken link stepped aside, and the workers beside it still needed the other end. | That steps aside too, if it can be spared. |
| 2104540956 | Two of the last three active members were slow, and so counted as usual. | The members that trail can lower what is usual. |
| 2104630435 | A worker kept a relay that ran every 200 ms, since the end of each late spell was counted as prompt time. | It no longer is. |
| 7005730353 | A replica waited for a frozen member to say that it had no log, while the log was full. | Nobody waits for a member that is being replaced. |
| 6650250 | Two machines were active, and the sequencer was cut off from both that could make a third. The other witness waited for it to ask. | Any witness may propose a map that has three again. |

Letting every client without an active local node complain to a witness was wrong. The workers beside the end of a link that had stepped aside then had the other end take its place, and so on for ever.

Seeds 7003710147 and 7005560219 were faults of the checker, as we had believed of 7000360354. A map lists a replica as serving before it has replayed its log. With three machines missing just then,
no cluster can go on. The checker now knows that, until an update has committed under the new map.

An independent check found that excuse too long, since a cluster that hangs never commits an update. It now also ends when the replica's node lets readers in.

**The last code, 3b77765, then passed all of 101,500 new seeds**, from every family but overload. Five of those runs had a wait of over 5 s while outside the envelope, and the longest was 7.2 s.

### What still fails

- A slow member that has a shard's only serving replica stays active until a further replica has been copied from it.
- Two clients on machines with no node, each of which misses another machine, may get the witness that they tell set aside in place of those two. A review found that, and no run has shown it.
- About one run in 1,000 with slow members has a wait of over 4 s, so further sweeps will probably find one of over 5 s now and then.

## The saturated machines again

| ten machines of one core | maps in the first 50 s, before any fault | most that trailed as late | waits over 5 s | waits over 2 s behind a stopped writer | longest wait |
|---|--:|--:|--:|--:|--:|
| the former design | | | 523 | 181 | 11.8 s |
| eea168b | 50 | 7 | 653 | 3,349 | 11.8 s |
| ee6144b | 13 | 3 | 10 | 288 | 8.6 s |
| 3b77765 | 11 | 2 | 7 | 1,003 | 6.8 s |

No answer was wrong, and load alone removed no member. The run is outside the envelope, and the witness still fails it on time.
