//! One node's disk, with the thread that writes to it. That is the code which ships.
//!
//! A step of that thread happens at once, but the node hears of it only when its syncs would have returned. Until then
//! a power cut finds the platter as it was before one of the step's calls.

use super::platter::{Inode, Platter};
use super::script::{DiskFault, DiskPlan, Fate};
use super::session::{Condition, Session};
use crate::diary::Diary;
use crate::dice::Dice;
use crate::stage::ProcessId;
use farline_protocol::Time;
use farline_protocol::model::ids::NodeId;
use farline_protocol::model::receipt::DiskId;
use farline_protocol::redo::{Feed, Label, Writer};
use std::time::Duration;

/// So many of its earlier states are kept, to come back as one of them.
const PAST_MAX: usize = 4;
/// A node has a turn at every tick, and its disk thread takes up to so many steps then.
const STEPS_PER_TURN: usize = 8;

#[derive(Debug)]
struct Thread {
    process: ProcessId,
    writer: Writer,
    /// When it has asked to be stepped, by its own clock.
    wake: Time,
    /// While a step is under way: when it ends, and what the platter holds meanwhile.
    busy: Option<(Time, Platter)>,
}

#[derive(Debug, Default)]
pub struct Drive {
    pub platter: Platter,
    thread: Option<Thread>,
    past: Vec<Platter>,
    hangs_until: Time,
    slow: (Time, Duration),
    full: (Time, u64),
    failing: (Time, u32),
    fate: Option<Fate>,
    /// The files that have been damaged behind the back of the present process.
    rotten: Vec<Inode>,
    /// Whether it has lost synced bytes since the judge last looked.
    has_betrayed: bool,
}

impl Drive {
    /// When the last of its faults ends.
    pub fn heals_at(&self) -> Time {
        self.hangs_until.max(self.slow.0).max(self.full.0).max(self.failing.0)
    }

    /// What the disk holds at this very moment.
    fn present(&self) -> &Platter {
        self.thread.as_ref().and_then(|it| it.busy.as_ref()).map_or(&self.platter, |(_, halfway)| halfway)
    }

    pub fn after_power_cut(&self, dice: &mut Dice) -> Platter {
        self.present().after_power_cut(dice)
    }

    /// The same, if this befalls it too.
    pub fn after(&self, fate: Fate, dice: &mut Dice) -> Platter {
        match fate {
            Fate::Old => dice.choice(&self.past).cloned().unwrap_or_default(),
            Fate::Empty => Platter::default(),
            Fate::Damaged => {
                let mut platter = self.after_power_cut(dice);
                for _ in 0..dice.u8(1..=3) {
                    if dice.one_in(4) { platter.lose_file(dice) } else { _ = platter.damage(dice) }
                }
                platter
            }
        }
    }

    /// Nothing befalls it before its node next starts.
    pub fn forget_fate(&mut self) {
        self.fate = None;
    }

    /// Keeps what a power cut would have left, in the place of some earlier state.
    pub fn remember(&mut self, image: &Platter, dice: &mut Dice) {
        if self.past.len() == PAST_MAX {
            self.past.swap_remove(dice.usize(..PAST_MAX));
        }
        self.past.push(image.clone());
    }

    /// Whether something that its nodes have said, or may yet say, is false through a fault since the last call.
    pub fn take_betrayal(&mut self) -> bool {
        let had_rot = !self.rotten.is_empty();
        let rotten = self.rotten.iter().copied().filter(|&it| self.platter.has(it) || self.present().has(it));
        self.rotten = rotten.collect();
        std::mem::take(&mut self.has_betrayed) || had_rot
    }

    /// Whether a step that has deleted something has ended since the last call.
    pub fn take_deletion(&mut self) -> bool {
        self.thread.as_ref().is_some_and(|it| it.busy.is_none())
            && std::mem::take(&mut self.platter.has_deleted)
    }

    /// Its writer, if that has finished a step and has not been deceived.
    pub fn honest_writer(&self) -> Option<&Writer> {
        self.thread.as_ref().filter(|it| it.busy.is_none() && self.rotten.is_empty()).map(|it| &it.writer)
    }

    /// Whether it has had a fault since this process was `born`, and its label does not name that.
    pub fn has_failed_to_record(&self, node: NodeId, born: Time) -> bool {
        let label = Label::read(&mut self.present().after_power_cut(&mut Dice::new(0)));
        self.heals_at() > born && !label.is_ok_and(|label| label.holders.contains(&node))
    }

    /// That which its label has.
    pub fn id(&self) -> Option<DiskId> {
        Label::read(&mut self.platter.clone()).ok().map(|label| label.disk)
    }

    pub fn suffer(&mut self, now: Time, fault: DiskFault, dice: &mut Dice) -> &'static str {
        match fault {
            DiskFault::Hang { lasts } => {
                self.hangs_until = self.hangs_until.max(now + lasts.0);
                "fault: disk hangs"
            }
            DiskFault::Slow { sync, lasts } => {
                self.slow = (now + lasts.0, sync.0);
                "fault: disk is slow"
            }
            DiskFault::Fill { leaves_bytes, lasts } => {
                self.full = (now + lasts.0, self.platter.used_bytes() + leaves_bytes);
                "fault: disk fills"
            }
            DiskFault::Fail { one_in, lasts } => {
                self.failing = (now + lasts.0, one_in);
                "fault: disk fails its calls"
            }
            DiskFault::Rot => {
                self.rotten.extend(self.platter.damage(dice));
                "fault: disk rots"
            }
            DiskFault::Return(fate) => {
                self.fate = Some(fate);
                "fault: disk awaits a fate"
            }
        }
    }

    /// A new process has it. The last one may have died with its machine, or alone.
    fn start(
        &mut self,
        (process, node): (ProcessId, NodeId),
        plan: DiskPlan,
        dice: &mut Dice,
        diary: &mut Diary,
    ) {
        self.has_betrayed |= self.fate.is_some() || !self.rotten.is_empty();
        self.platter = match self.fate.take().filter(|_| self.thread.is_some()) {
            Some(fate) => {
                diary.count(match fate {
                    Fate::Old => "fault: disk comes back old",
                    Fate::Damaged => "fault: disk comes back damaged",
                    Fate::Empty => "fault: disk comes back empty",
                });
                self.after(fate, dice)
            }
            None if dice.bool() => self.after_power_cut(dice),
            None => self.present().clone(),
        };
        self.rotten.clear();
        self.thread = Some(Thread {
            process,
            writer: Writer::new(plan.sizes(), DiskId(node.0)),
            wake: Time::ZERO,
            busy: None,
        });
    }

    /// Follows a turn of its node, whose clock is behind that of the run by the moment of its birth.
    pub fn turn(
        &mut self,
        (process, node, feed): (ProcessId, NodeId, &mut Feed),
        (now, born): (Time, Time),
        plan: DiskPlan,
        (dice, diary): (&mut Dice, &mut Diary),
    ) {
        if self.thread.as_ref().is_none_or(|it| it.process != process) {
            self.start((process, node), plan, dice, diary);
        }
        let Thread { writer, wake, busy, .. } = self.thread.as_mut().expect("it has just been started");
        if busy.take_if(|(until, _)| *until <= now).is_some() {
            feed.hear(writer.report());
        }
        while let Some(parcel) = busy.is_none().then(|| feed.next_parcel()).flatten() {
            writer.take(parcel);
            *wake = Time::ZERO;
        }
        if busy.is_some() || now - born < *wake {
            return;
        }
        let condition = Condition {
            room_bytes: (now < self.full.0).then_some(self.full.1),
            fails_one_in: if now < self.failing.0 { self.failing.1 } else { 0 },
        };
        let platter = &mut self.platter;
        let mut session = Session { platter, condition, dice, diary, calls: 0, syncs: 0, halfway: None };
        for _ in 0..STEPS_PER_TURN {
            *wake = writer.step(now - born, &mut session);
            if *wake > now - born {
                break;
            }
        }
        let Session { syncs, halfway, .. } = session;
        diary.add("disk: syncs", syncs.into());
        let sync = if now < self.slow.0 { self.slow.1 } else { plan.sync.0 };
        let until = (now + dice.up_to(sync) * syncs.min(3)).max(self.hangs_until);
        *busy = halfway.map(|halfway| (until, halfway));
        if busy.is_none() {
            feed.hear(writer.report());
        }
    }
}
