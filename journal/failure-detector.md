# Telling who is late

Since a member that is set aside keeps all that it has ([trailing.md](trailing.md)), the verdict can be quick, simple
and sometimes wrong. This entry tells how 46 timers became 16, and which of our simplifications went too far.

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

[timing.rs](../crates/protocol/src/timing.rs) has all 16 timers for detection and reconfiguration. The compiler checks
that the slowest path through them, with allowances for the change of map and for replay, fits in 5 s.

## Wrong guesses

- **That three failed probes mean a dead process.** A link that was reset fails them too, and a healthy member's shards
  were copied. Only a refused connection counts now, since that means that nothing listens there.
- **That a prompt member on probation is better than a late one that is active.** Under overload the idle one always looks
  prompt, so the two took each other's places without end. A late member now keeps its place until a successor has served its probation.
- **That three monitors see every fault.** They do not see a link that is down between two other machines. Clients now
  complain through their local node. The member that is complained of steps aside, unless the accuser complains of
  several machines, in which case the accuser does. A new witness at first blamed healthy members on this evidence,
  before it had heard from them itself.
- **That a slow sequencer can always be overtaken.** If it cannot be done without, the other witnesses proposed one epoch
  after another. They now leave it its turn.

FLAPPING
