//! A platter as one step of a node's disk thread finds it: full, failing, and about to lose its power.

use super::platter::Platter;
use crate::diary::Diary;
use crate::dice::Dice;
use farline_protocol::redo::Files;
use std::io::{self, ErrorKind};

/// What is wrong with a disk for the time being.
#[derive(Clone, Copy, Debug, Default)]
pub struct Condition {
    /// How much it can hold.
    pub room_bytes: Option<u64>,
    /// One call in so many fails, having done any part of its work.
    pub fails_one_in: u32,
}

pub struct Session<'a> {
    pub platter: &'a mut Platter,
    pub condition: Condition,
    pub dice: &'a mut Dice,
    pub diary: &'a mut Diary,
    pub calls: u32,
    pub syncs: u32,
    /// The platter just before one of the calls, each as likely as any other.
    pub halfway: Option<Platter>,
}

impl Session<'_> {
    /// Begins a call that changes the platter, and returns whether it is to fail.
    fn begin(&mut self) -> bool {
        self.calls += 1;
        if self.dice.one_in(self.calls) {
            self.halfway = Some(self.platter.clone());
        }
        self.dice.one_in(self.condition.fails_one_in)
    }

    fn fail<T>(&mut self, what: &'static str) -> io::Result<T> {
        self.diary.count(what);
        Err(io::Error::other("the disk has failed"))
    }

    fn change_names(&mut self, change: impl FnOnce(&mut Platter) -> io::Result<()>) -> io::Result<()> {
        if !self.begin() {
            return change(self.platter);
        }
        if self.dice.bool() {
            change(self.platter)?;
        }
        self.fail("disk: a change of names fails")
    }
}

impl Files for Session<'_> {
    fn list(&mut self) -> io::Result<Vec<(String, u64)>> {
        if self.dice.one_in(self.condition.fails_one_in) {
            return self.fail("disk: a read fails");
        }
        self.platter.list()
    }

    fn create(&mut self, name: &str) -> io::Result<()> {
        self.change_names(|platter| platter.create(name))
    }

    fn append(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        if self.begin() {
            self.platter.append(name, &bytes[..self.dice.usize(..=bytes.len())])?;
            return self.fail("disk: a write fails");
        }
        let free_bytes = self.condition.room_bytes.map(|room| room.saturating_sub(self.platter.used_bytes()));
        let fitting = free_bytes.map_or(bytes.len(), |free| bytes.len().min(free as usize));
        self.platter.append(name, &bytes[..fitting])?;
        self.diary.add("disk: bytes written", fitting as u64);
        if fitting < bytes.len() {
            self.diary.count("disk: a write finds it full");
            return Err(ErrorKind::StorageFull.into());
        }
        Ok(())
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        self.syncs += 1;
        if self.begin() {
            self.platter.drop_unsynced(name)?;
            return self.fail("disk: a sync fails");
        }
        self.platter.sync(name)
    }

    fn read_at(&mut self, name: &str, offset: u64, bytes: &mut [u8]) -> io::Result<usize> {
        if self.dice.one_in(self.condition.fails_one_in) {
            return self.fail("disk: a read fails");
        }
        self.platter.read_at(name, offset, bytes)
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        self.change_names(|platter| platter.rename(from, to))
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.change_names(|platter| platter.remove(name))
    }

    fn sync_directory(&mut self) -> io::Result<()> {
        self.syncs += 1;
        self.change_names(Platter::sync_directory)
    }
}

/// P7, on one disk by itself.
#[cfg(test)]
mod tests {
    use super::*;
    use farline_protocol::Time;
    use farline_protocol::model::history::History;
    use farline_protocol::model::ids::{CutNumber, Epoch};
    use farline_protocol::model::receipt::{Claim, DiskId, Receipt, ReceiptNumber, Roll};
    use farline_protocol::redo::{LABEL, Label, Labeller};
    use std::sync::Arc;

    fn receipt(carrier: u64) -> Arc<Receipt> {
        let number = ReceiptNumber { history: History::FIRST, epoch: Epoch(1), carrier: CutNumber(carrier) };
        let (roll, former) = (Roll::default(), Roll::default());
        Arc::new(Receipt {
            origin: 1,
            number,
            claim: Claim::default(),
            earlier: Vec::new(),
            foundings: Vec::new(),
            roll,
            former,
        })
    }

    /// Offers a receipt, and returns the platter as it was at some moment of writing that.
    fn offer(
        labeller: &mut Labeller,
        platter: &mut Platter,
        carrier: u64,
        condition: Condition,
        dice: &mut Dice,
    ) -> Platter {
        let diary = &mut Diary::default();
        let mut session = Session { platter, condition, dice, diary, calls: 0, syncs: 0, halfway: None };
        labeller.offer(receipt(carrier), Vec::new());
        labeller.step(Time::from_secs(10 * carrier), &mut session);
        session.halfway.unwrap_or_else(|| session.platter.clone())
    }

    fn said(labeller: &Labeller) -> Option<u64> {
        Some(labeller.labelled()?.receipt?.1.carrier.0)
    }

    #[test]
    fn a_power_cut_at_any_moment_leaves_the_id_and_a_receipt_no_older_than_was_reported() {
        for seed in 0..200 {
            let (dice, platter) = (&mut Dice::new(seed), &mut Platter::default());
            let labeller = &mut Labeller::new(DiskId(7));
            offer(labeller, platter, 1, Condition::default(), dice);
            for carrier in 2..20 {
                let (before, condition) = (said(labeller), Condition { fails_one_in: 8, room_bytes: None });
                let halfway = offer(labeller, platter, carrier, condition, dice);
                for (platter, reported) in [(&halfway, before), (platter, said(labeller))] {
                    let label = Label::read(&mut platter.after_power_cut(dice)).unwrap();
                    assert_eq!(label.disk, DiskId(7));
                    assert!(label.receipt.map(|it| it.number.carrier.0) >= reported, "seed {seed}");
                }
            }
        }
    }

    #[test]
    fn a_full_disk_goes_on_taking_receipts_though_its_log_takes_all_the_room_that_it_can() {
        let (dice, platter, labeller) =
            (&mut Dice::new(0), &mut Platter::default(), &mut Labeller::new(DiskId(7)));
        offer(labeller, platter, 1, Condition::default(), dice);
        let room_bytes = platter.used_bytes();
        platter.create("log").unwrap();
        for carrier in 2..200 {
            offer(
                labeller,
                platter,
                carrier,
                Condition { room_bytes: Some(room_bytes), fails_one_in: 0 },
                dice,
            );
            assert_eq!(said(labeller), Some(carrier));
            platter.append("log", &vec![0; (room_bytes - platter.used_bytes()) as usize]).unwrap();
        }
    }

    #[test]
    fn a_disk_keeps_its_id_and_its_newest_receipt_until_its_label_is_damaged() {
        let (dice, platter) = (&mut Dice::new(0), &mut Platter::default());
        let mut restart = |platter: &mut Platter, drawn, carrier| {
            let labeller = &mut Labeller::new(DiskId(drawn));
            offer(labeller, platter, carrier, Condition::default(), dice);
            (labeller.labelled().unwrap().disk.0, said(labeller).unwrap())
        };
        assert_eq!([restart(platter, 7, 5), restart(platter, 8, 4)], [(7, 5), (7, 5)]);
        platter.append(LABEL, b" ").unwrap();
        assert_eq!(restart(platter, 9, 4), (9, 4));
    }
}
