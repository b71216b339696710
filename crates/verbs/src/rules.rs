//! The rules that the promises rest on, and the means by which a test takes one out.
//!
//! The code that keeps a rule asks [`Rule::holds`]. In an ordinary build that is the constant
//! `true`. With the `sabotage` feature, a test removes a rule and requires that something fails.

/// A rule of the protocol. `docs/design.md` states each in full.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A key is checked when memory is touched.
    R1,
    /// A line is read and written whole.
    R2,
    /// A slot is accepted only when all its stamps agree.
    R3,
    /// A batch is ready only when it is in memory on every replica.
    R4,
    /// A cut closes only when all but a few members have applied it.
    R5,
    /// A read returns the state of one closed cut.
    R6,
    /// A writer's locks are void only once its eviction has closed.
    R8,
    /// A sealed member takes no part in earlier epochs.
    R10,
    /// A process that has restarted is a new member, with no shard.
    R12,
    /// No read misses an update that is yet to appear, of a writer which stopped 2 s before.
    R13,
    /// Once a table has been dropped, no update that names it happens, in any table.
    R14,
    /// A batch is posted to all three holders of each of its shards, spares included.
    C1,
    /// Nobody applies a cut until every witness has stored it.
    C2,
    /// A read of the latest state needs every witness to respond under the epoch's key.
    C3,
    /// A replica serves only once it has applied every cut before the epoch.
    C4,
    /// The log is dropped only when the replicas that need it have applied it.
    C5,
    /// A copy is followed by replay from the cut at which it began.
    C6,
    /// A replica serves no state that it passed over.
    C7,
    /// A batch goes in a cut only when each spare has every record whole that it changes there.
    C8,
    /// No cut is made while the witnesses of an earlier map may still serve reads.
    C9,
    /// No map follows one that the configuration store has gone back to, or been given back, unless that is the last.
    C10,
    /// Members that the others could have left behind believe the configuration store only if it has run without a break.
    C11,
    /// Reads need a lease from every active member, which a salvage without any witness waits out.
    C12,
    /// A replica's answer is used only if that has applied the state which is read.
    D2,
    /// Of five witnesses, a read of the latest state needs the sequencer and two others.
    E9,
    /// A cut closes before it settles only if it changes no table, and some serving replica of every shard has applied it.
    D1,
    /// A condition is refused without its lock only on a replica that has applied every closed cut.
    D4,
    /// A place in an inbox is used again only when its batch has settled.
    D5,
    /// Joins, evictions, pins and the log's floors count only when their cuts have settled.
    D8,
    /// A cut is applied only when three of the five witnesses have stored it.
    E8,
    /// A late post counts only when three partners have copies of it, and the sequencer's and the spares' posts never do.
    E1,
    /// A writer asks its own node for a ruling only if that had confirmed its post before the batch was ready.
    E2,
    /// A partner gives a member only a whole copy of that member's post.
    E3,
    /// A partner keeps an evicted writer's copies until the eviction has settled.
    E4,
    /// Where members may lag, every holder logs its shards.
    E5,
    /// Such an epoch's last cut is committed before it is applied, and new holders copy what a holder that is left out may lack.
    E6,
    /// Those copies are ordinary log, and a holder counts as having only what it has applied.
    E7,
    /// Where three replicas have a lock word, a hold has the lock only when it has won two.
    E10,
    /// An update is decided on the newer of the copies behind those two, by its oldest line.
    E11,
    /// A replica frees its lock word only if the batch names it.
    E12,
    /// The combiner asks for a word again only when that replica has applied the batch which freed it.
    E13,
    /// A salvage ends such an epoch only with a cut that is known to be the last, and keeps only the shards that reach it.
    E14,
    /// An update commits only on the copies that came behind its winning CASes.
    L1,
    /// Each wave of CASes has a lock word of its own.
    L2,
    /// A hold ends with one batch, with its giving back, or with its session.
    L3,
    /// An update that has missed a lock gives its others back.
    L4,
    /// A refusal is reported without a cut only when the witnesses have vouched for the state that it rests on.
    L5,
    /// The sequencer counts every change to a bounded counter that happens, and no other.
    B1,
    /// The entries of an update that the sequencer has refused change nothing.
    B2,
    /// No update is decided on a copy that a guarded update may have changed.
    B3,
    /// The sequencer forgets a value only when its last change has settled.
    B4,
    /// No petition is heard while a decision of the combiner's on a bounded counter is in no cut.
    B5,
    /// A ruling is kept for a writer that has lost its session.
    B6,
    /// A batch's entries for one record are applied in the order of their updates.
    B7,
    /// The sequencer keeps its values under a new map only if that begins with the last cut that it made, and loses no record.
    B8,
    /// A cut is covered only when every shard reaches it on the disks of three machines.
    P5,
    /// A receipt has the former roll too, which must have a majority as well.
    P6,
    /// A receipt counts only when enough disks have synced it.
    P7,
    /// A node deletes nothing that a receipt in force may need.
    P8,
    /// `durable` passes the cuts that have changed nothing only while the members' disks still have the last that has.
    P9,
    /// A recovery begins by itself only when every member has ended, and a node with a receipt founds no empty cluster.
    P10,
    /// A recovery seals the disks and the members that live.
    P11,
    /// It needs a majority of the newest receipt's rolls, must reach that receipt's cut, and brings back no void cut.
    P12,
    /// Its map opens only when the new history's first receipt is in force.
    P13,
    /// A salvage begins a history.
    P14,
    /// A disk gives records up only for a state that contains them, or at an operator's word.
    P18,
    /// A log that a checkpoint has replaced says so itself.
    P19,
    /// A stop names the cluster whose logs count.
    P20,
    /// A cluster that has come back takes changes only once they are safe.
    P21,
    /// An empty cluster takes a permit.
    P22,
    /// Every update of a group's member depends on the guard of its generation.
    G1,
    /// A writer that joins again sends no update whose guard has gone.
    G2,
    /// Work that was handed over under one guard gets no later one.
    G3,
    /// Nor does a call through the view of an earlier generation.
    G4,
    /// A steward carries an update only in the session to which it was entrusted.
    S1,
    /// Its worker is told of an update's batch before that can be ready.
    S2,
    /// A steward's ready lines are dated by the worker that has vouched for least.
    S3,
    /// A worker sends an entrusted update itself only when the steward no longer can.
    S4,
}

impl Rule {
    /// Whether the rule is in force.
    #[cfg(not(feature = "sabotage"))]
    #[inline(always)]
    pub const fn holds(self) -> bool {
        true
    }
}

#[cfg(feature = "sabotage")]
mod sabotage {
    use super::Rule;
    use std::cell::Cell;
    use std::sync::LazyLock;

    // It shows that a checker notices the loss of a rule: without R3, 3,176 torn records got through in 2 s
    // (journal/promises.md). It is unset because answers are then wrong. Set it only to test a checker.
    /// The rules that `FARLINE_WITHOUT` names, such as `R3` or `C3,R13`, are out for the whole process. Each has a bit.
    static FROM_ENVIRONMENT: LazyLock<u128> = LazyLock::new(|| {
        use Rule::*;
        let Ok(names) = std::env::var("FARLINE_WITHOUT") else { return 0 };
        let rules = [
            R1, R2, R3, R4, R5, R6, R8, R10, R12, R13, R14, C1, C2, C3, C4, C5, C6, C7, C8, C9, C10, C11,
            C12, D2, E9, D1, D4, D5, D8, E8, E1, E2, E3, E4, E5, E6, E7, E10, E11, E12, E13, E14, L1, L2, L3,
            L4, L5, B1, B2, B3, B4, B5, B6, B7, B8, P5, P6, P7, P8, P9, P10, P11, P12, P13, P14, P18, P19,
            P20, P21, P22, G1, G2, G3, G4, S1, S2, S3, S4,
        ];
        let find = |name| rules.into_iter().find(|rule| format!("{rule:?}") == name);
        // To take nothing out would let a run seem to show that the rule is not needed.
        let rule = |name| {
            find(name).unwrap_or_else(|| panic!("FARLINE_WITHOUT has {name:?}, which is none of {rules:?}"))
        };
        names.split(',').fold(0, |bits, name| bits | 1 << rule(name) as u8)
    });

    thread_local! {
        static REMOVED: Cell<u128> = Cell::new(*FROM_ENVIRONMENT);
    }

    impl Rule {
        /// Whether the rule is in force.
        #[inline]
        pub fn holds(self) -> bool {
            REMOVED.get() & 1 << self as u8 == 0
        }

        /// Runs `body` with this rule out on the calling thread.
        pub fn without<T>(self, body: impl FnOnce() -> T) -> T {
            let before = REMOVED.replace(1 << self as u8);
            let result = body();
            REMOVED.set(before);
            result
        }
    }
}
