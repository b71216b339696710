//! P7: the one file that says which disk this is, and has its seal and its newest receipt.
//!
//! ```text
//! farline disk 1 <XXH3-64 of the rest, in 16 hexadecimal digits>\n
//! <JSON>\n
//! ```
//!
//! A new one is written beside it, synced, and renamed. So a power cut leaves the old one or the new.

use super::files::Files;
use super::reader::{Flaw, Reader};
use super::survey;
use crate::Time;
use crate::model::history::History;
use crate::model::ids::{CutNumber, NodeId};
use crate::model::job::StateId;
use crate::model::reach::Origin;
use crate::model::receipt::{DiskId, Receipt, ReceiptNumber, Stake};
use crate::model::stock::{Holding, Stock};
use farline_verbs::rules::Rule;
use serde::{Deserialize, Serialize};
use std::io;
use std::sync::Arc;
use std::time::Duration;
use twox_hash::XxHash3_64;

/// The file's name.
pub const LABEL: &str = "disk";
const DRAFT: &str = "disk.new";
/// Holds room for a draft. Only a new receipt lets anything be deleted, so a full disk must be able to take one.
const RESERVE: &str = "disk.reserve";
const RESERVE_BYTES_MIN: usize = 4096;
/// Two rolls of the largest cluster take far less.
const LABEL_BYTES_MAX: u64 = 16 << 20;
/// So many processes are remembered. After more restarts without a map, only an operator can say that a member has ended.
const HOLDERS_MAX: usize = 32;
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const MAGIC: &str = "farline disk ";
const FORMAT: u32 = 1;
const FOREIGN: &str =
    "it has a log with records that this cluster lacks, so empty its folder, or drain its node";

/// What the file says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// Which disk it is.
    pub disk: DiskId,
    /// P11: it takes no receipt of an earlier history than this.
    pub seal: History,
    /// The newest that it has been given.
    pub receipt: Option<Arc<Receipt>>,
    /// The last few processes that have had the disk, the present one last. P1: the others have ended.
    pub holders: Vec<NodeId>,
    /// P10: whether a node has run beside it without using it, since it took its receipt.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_passed_over: bool,
    /// P19: the checkpoint for which a stop has given its log up, since it took its receipt.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaced_by: Option<StateId>,
    /// P18: the clusters whose files were found with no label, until it takes a receipt.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unlabelled: Vec<u64>,
}

/// Why a disk has no label.
#[derive(Debug, thiserror::Error)]
pub enum Unlabelled {
    /// It is new, or has been emptied.
    #[error("the file `{LABEL}` is missing")]
    Missing,
    /// It has forgotten its receipt, so it must not count as the same disk.
    #[error("the file `{LABEL}` is damaged")]
    Damaged,
    /// The file must be left as it is.
    #[error("the file `{LABEL}` is in format {0}, which a later release has written")]
    TooNew(u32),
    /// That may pass.
    #[error("the file `{LABEL}` cannot be read: {0}")]
    Unreadable(#[from] io::Error),
}

impl Label {
    /// That of a disk with no log.
    pub fn blank(disk: DiskId) -> Label {
        let (seal, receipt, holders, is_passed_over, replaced_by, unlabelled) = Default::default();
        Label { disk, seal, receipt, holders, is_passed_over, replaced_by, unlabelled }
    }

    /// One for a disk that has none. Only their headings say whose its files are.
    fn for_files(disk: DiskId, files: &mut dyn Files) -> io::Result<Label> {
        let mut unlabelled = std::collections::BTreeSet::new();
        for (number, length) in survey::lengths(files)? {
            match Reader::open(files, number, length) {
                Err(Flaw::Unreadable(error)) => return Err(error),
                opened => unlabelled.extend(opened.map(|it| it.heading.origin.cluster)),
            }
        }
        Ok(Label { unlabelled: unlabelled.into_iter().collect(), ..Label::blank(disk) })
    }

    /// The bytes of its file.
    pub fn encode(&self) -> Vec<u8> {
        let body = serde_json::to_string(self).expect("a label is plain data") + "\n";
        format!("{MAGIC}{FORMAT} {:016x}\n{body}", checksum(FORMAT, &body)).into_bytes()
    }

    fn decode(bytes: &[u8]) -> Result<Label, Unlabelled> {
        let checked = || {
            let (heading, body) = str::from_utf8(bytes).ok()?.strip_prefix(MAGIC)?.split_once('\n')?;
            let (format, sum) = heading.split_once(' ')?;
            let format = format.parse().ok()?;
            (sum == format!("{:016x}", checksum(format, body))).then_some((format, body))
        };
        match checked().ok_or(Unlabelled::Damaged)? {
            (FORMAT, body) => serde_json::from_str(body).map_err(|_| Unlabelled::Damaged),
            (format, _) => Err(Unlabelled::TooNew(format)),
        }
    }

    /// That of the disk which has these files.
    pub fn read(files: &mut dyn Files) -> Result<Label, Unlabelled> {
        let (_, length) =
            files.list()?.into_iter().find(|(name, _)| name == LABEL).ok_or(Unlabelled::Missing)?;
        let mut bytes = vec![0; length.min(LABEL_BYTES_MAX) as usize];
        let count = files.read_at(LABEL, 0, &mut bytes)?;
        Label::decode(&bytes[..count])
    }

    /// What a recovery is told of a disk with this label.
    pub fn stock(&self, holdings: Option<Vec<Holding>>) -> Stock {
        let Label { disk, seal, receipt, holders, is_passed_over, replaced_by, .. } = self.clone();
        Stock { disk, seal, receipt, holders, is_passed_over, replaced_by, stakes: self.stakes(), holdings }
    }

    /// P18: what its log stands for.
    pub fn stakes(&self) -> Vec<Stake> {
        let named = self.receipt.as_ref().filter(|_| self.replaced_by.is_none()).and_then(|it| it.stake());
        self.unlabelled.iter().map(|&cluster| Stake { cluster, cut: CutNumber(0) }).chain(named).collect()
    }

    /// P19: notes that a node has run without the log which these files are, if they are one.
    pub fn pass_over(files: &mut dyn Files) -> io::Result<()> {
        match Label::read(files) {
            Ok(label) if !label.is_passed_over => {
                replace(&Label { is_passed_over: true, ..label }.encode(), files)
            }
            Err(Unlabelled::Unreadable(error)) => Err(error),
            _ => Ok(()),
        }
    }

    /// Whether it may take this receipt in the place of its own. It is an error if that would cost records (P18).
    fn admits(&self, receipt: &Receipt, released: &[Stake]) -> Result<bool, &'static str> {
        let is_later = self.receipt.as_ref().is_none_or(|own| own.number < receipt.number);
        let may_go = |it: Stake| it.is_among(receipt.contents().chain(released.iter().copied()));
        let is_newer =
            self.is_of_another_cluster(receipt) || (is_later && receipt.number.history >= self.seal);
        self.stakes().into_iter().all(may_go).then_some(is_newer).ok_or(FOREIGN)
    }

    fn is_of_another_cluster(&self, receipt: &Receipt) -> bool {
        self.receipt.as_ref().is_some_and(|own| own.origin != receipt.origin)
    }

    fn with(&self, receipt: &Arc<Receipt>) -> Label {
        let seal = if self.is_of_another_cluster(receipt) { History::FIRST } else { self.seal };
        let (receipt, holders) = (Some(Arc::clone(receipt)), self.holders.clone());
        Label { seal, receipt, holders, ..Label::blank(self.disk) }
    }
}

/// It covers the format too, or damage to that would pass for a later release's work.
fn checksum(format: u32, body: &str) -> u64 {
    XxHash3_64::oneshot_with_seed(format.into(), body.as_bytes())
}

/// What a disk's label is known to say, since it has been synced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Labelled {
    /// Which disk it is.
    pub disk: DiskId,
    /// The origin and the number of its receipt.
    pub receipt: Option<(u64, ReceiptNumber)>,
}

/// Keeps a disk's label up to date.
#[derive(Debug)]
pub struct Labeller {
    /// That of its node. The disk takes it too, if it has none.
    drawn: DiskId,
    /// What the file is to say, once it has been read.
    wanted: Option<Label>,
    offered: Option<(Arc<Receipt>, Vec<Stake>)>,
    /// Why it has refused the last that it was offered.
    refusal: Option<&'static str>,
    replaced_by: Option<StateId>,
    synced: Option<Label>,
    is_doubted: bool,
    reserved_bytes: usize,
    next_try: Time,
    trouble: Option<String>,
}

impl Labeller {
    /// For a disk that this process has yet to look at.
    pub fn new(drawn: DiskId) -> Labeller {
        Labeller {
            drawn,
            wanted: None,
            offered: None,
            refusal: None,
            replaced_by: None,
            synced: None,
            is_doubted: false,
            reserved_bytes: 0,
            next_try: Time::ZERO,
            trouble: None,
        }
    }

    /// Has it write this receipt, if that is newer than its own. Its cluster has `released` so much besides its contents.
    pub fn offer(&mut self, receipt: Arc<Receipt>, released: Vec<Stake>) {
        self.offered = Some((receipt, released));
    }

    /// P19: has it note that this checkpoint has taken the place of its cluster's logs.
    pub(super) fn replace_by(&mut self, checkpoint: StateId) {
        self.replaced_by = Some(checkpoint);
    }

    /// P11: syncs a seal, unless it has a higher one.
    pub(super) fn seal(&mut self, now: Time, files: &mut dyn Files, seal: History) -> Result<(), String> {
        if let Some(label) = self.wanted.as_mut().filter(|_| Rule::P11.holds()) {
            label.seal = label.seal.max(seal);
        }
        self.settle(now, files, |label| label.seal <= seal)
    }

    /// P13: syncs a recovery's receipt, unless it has been sealed by a later one.
    pub(super) fn receive(
        &mut self,
        now: Time,
        files: &mut dyn Files,
        (new, released): (Arc<Receipt>, Vec<Stake>),
    ) -> Result<(), String> {
        self.offer(Arc::clone(&new), released);
        let settled = self.settle(now, files, |label| label.receipt.as_ref() == Some(&new));
        settled.map_err(|error| self.refusal.map_or(error, Into::into))
    }

    fn settle(
        &mut self,
        now: Time,
        files: &mut dyn Files,
        is_so: impl Fn(&Label) -> bool,
    ) -> Result<(), String> {
        self.next_try = now;
        self.step(now, files);
        self.trouble.clone().map_or(Ok(()), Err)?;
        self.synced
            .as_ref()
            .filter(|label| is_so(label))
            .map(drop)
            .ok_or("a later recovery has sealed it".into())
    }

    /// P18: why nothing may be written to the disk, or deleted, if its log is not this cluster's to replace.
    pub(super) fn refusal(&self) -> Option<&str> {
        self.refusal
    }

    /// P18: whether the file has a receipt of this origin, so that the logs of any other have been released.
    pub(super) fn is_of(&self, origin: Origin) -> bool {
        self.synced.as_ref().and_then(|it| it.receipt.as_ref()).is_some_and(|it| it.made_in() == origin)
    }

    /// What the file says, or is about to.
    pub(super) fn label(&self) -> Option<&Label> {
        self.synced.as_ref().or(self.wanted.as_ref())
    }

    /// Has it write the file again, in case that has been damaged since.
    pub fn renew(&mut self) {
        self.is_doubted = true;
    }

    /// What the file says.
    pub fn labelled(&self) -> Option<Labelled> {
        let Label { disk, receipt, .. } = self.synced.as_ref().filter(|_| self.refusal.is_none())?;
        Some(Labelled { disk: *disk, receipt: receipt.as_ref().map(|it| (it.origin, it.number)) })
    }

    /// Why its last try has failed.
    pub fn trouble(&self) -> Option<&str> {
        self.trouble.as_deref()
    }

    /// Whether the disk is one that this release may write to.
    pub fn has_read(&self) -> bool {
        self.wanted.is_some()
    }

    /// Does what is due, and returns when to be called again at the latest.
    pub fn step(&mut self, now: Time, files: &mut dyn Files) -> Time {
        if now >= self.next_try {
            self.trouble = self.bring_up_to_date(files).err();
            if self.trouble.is_some() {
                self.next_try = now + RETRY_INTERVAL;
            }
        }
        if self.trouble.is_some() { self.next_try } else { Time::MAX }
    }

    fn bring_up_to_date(&mut self, files: &mut dyn Files) -> Result<(), String> {
        let mut label = match self.wanted.take().map_or_else(|| Label::read(files), Ok) {
            Ok(label) => label,
            Err(reason @ (Unlabelled::Missing | Unlabelled::Damaged)) => {
                if matches!(reason, Unlabelled::Damaged) {
                    tracing::warn!("the disk takes a new id, since its label is damaged");
                }
                Label::for_files(self.drawn, files).map_err(|it| format!("its files cannot be read: {it}"))?
            }
            Err(reason) => return Err(reason.to_string()),
        };
        if !files.is_local() {
            label.holders.clear();
        } else if label.holders.last() != Some(&NodeId(self.drawn.0)) {
            label.holders.drain(..label.holders.len().saturating_sub(HOLDERS_MAX - 1));
            label.holders.push(NodeId(self.drawn.0));
        }
        if let Some((receipt, released)) = self.offered.take() {
            let admitted = label.admits(&receipt, &released);
            self.refusal = admitted.err();
            if admitted == Ok(true) {
                label = label.with(&receipt);
            }
        }
        let is_own =
            |it: &StateId| label.receipt.as_ref().is_some_and(|own| it.is_of_cluster(own.made_in().cluster));
        label.replaced_by =
            self.replaced_by.filter(is_own).filter(|_| Rule::P19.holds()).or(label.replaced_by);
        self.wanted = Some(label.clone());
        // What an earlier process has left is written again too, since that may have ended before its sync.
        if self.synced != self.wanted || self.is_doubted {
            let written = self.write(&label.encode(), files);
            written.map_err(|error| format!("the file `{LABEL}` cannot be written: {error}"))?;
            (self.synced, self.is_doubted) = (Some(label), false);
        }
        Ok(())
    }

    fn write(&mut self, bytes: &[u8], files: &mut dyn Files) -> io::Result<()> {
        let is_full =
            |it: &io::Error| matches!(it.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded);
        match replace(bytes, files) {
            Err(error) if is_full(&error) => {
                self.reserved_bytes = 0;
                files.create(RESERVE)?;
                replace(bytes, files)?
            }
            result => result?,
        }
        // Twice its size leaves room for a longer roll. If there is less, the next label takes what was got.
        let reserve_bytes = (2 * bytes.len()).next_multiple_of(RESERVE_BYTES_MIN);
        if self.reserved_bytes < reserve_bytes {
            // A file system may compress, and would find no use for room that holds zeros.
            let mut random = fastrand::Rng::with_seed(self.drawn.0);
            let filling = Vec::from_iter(std::iter::repeat_with(|| random.u8(..)).take(reserve_bytes));
            let reserved = files.create(RESERVE).and_then(|()| files.append(RESERVE, &filling));
            self.reserved_bytes = reserved.map_or(0, |()| reserve_bytes);
        }
        Ok(())
    }
}

/// Each try begins with a new file, so no sync that has failed is repeated.
fn replace(bytes: &[u8], files: &mut dyn Files) -> io::Result<()> {
    files.create(DRAFT)?;
    files.append(DRAFT, bytes)?;
    files.sync(DRAFT)?;
    files.rename(DRAFT, LABEL)?;
    files.sync_directory()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::ids::{CutNumber, Epoch};
    use crate::model::receipt::{Claim, Enrolled, Roll};

    /// It must never change, since disks have such files.
    const SAMPLE: &[u8] = include_bytes!("label-1.sample");

    fn sample() -> Label {
        let enrolled = |number: u8| Enrolled {
            disk: DiskId(u64::MAX - u64::from(number)),
            address: ([10, 0, 0, number], 7411).into(),
            machine: format!("machine {number}"),
        };
        let roll = |count| Roll::from(Vec::from_iter((1..=count).map(enrolled)));
        let history = History::FIRST.next(5);
        let receipt = Receipt {
            origin: 77,
            number: ReceiptNumber { history, epoch: Epoch(9), carrier: CutNumber(1200) },
            claim: Claim { cut: Some(CutNumber(1000)), floor: CutNumber(1100) },
            earlier: vec![(History::FIRST, CutNumber(800))],
            foundings: vec![(history, 78)],
            roll: roll(4),
            former: roll(3),
        };
        Label {
            seal: history,
            receipt: Some(Arc::new(receipt)),
            holders: vec![NodeId(3), NodeId(4)],
            ..Label::blank(enrolled(2).disk)
        }
    }

    #[test]
    fn the_sample_of_format_1_is_what_is_written_and_read() {
        assert_eq!(str::from_utf8(&sample().encode()), str::from_utf8(SAMPLE));
        assert_eq!(Label::decode(SAMPLE).unwrap(), sample());
    }

    #[test]
    fn a_label_is_damaged_if_any_bit_is_flipped_or_any_end_is_missing() {
        let flipped = (0..8 * SAMPLE.len()).map(|bit| {
            let mut bytes = SAMPLE.to_vec();
            bytes[bit / 8] ^= 1 << (bit % 8);
            bytes
        });
        for bytes in flipped.chain((0..SAMPLE.len()).map(|length| SAMPLE[..length].to_vec())) {
            assert!(matches!(Label::decode(&bytes), Err(Unlabelled::Damaged)), "{}", bytes.escape_ascii());
        }
    }

    #[test]
    fn a_later_format_is_not_taken_for_damage() {
        let later = format!("{MAGIC}2 {:016x}\nanything", checksum(2, "anything"));
        assert!(matches!(Label::decode(later.as_bytes()), Err(Unlabelled::TooNew(2))));
    }

    #[test]
    fn a_label_takes_only_later_receipts_and_none_from_before_its_seal() {
        let own = sample().receipt.unwrap();
        let numbered = |history, epoch, carrier| Receipt {
            number: ReceiptNumber { history, epoch: Epoch(epoch), carrier: CutNumber(carrier) },
            ..Receipt::clone(&own)
        };
        let (first, present) = (History::FIRST, own.number.history);
        let offers = [
            numbered(first, 99, 9999),
            numbered(present, 9, 1200),
            numbered(present, 9, 1201),
            numbered(present, 10, 1199),
            numbered(present.next(0), 1, 1),
        ];
        let admitted = |label: Label| offers.each_ref().map(|receipt| label.admits(receipt, &[]) == Ok(true));
        assert_eq!(admitted(sample()), [false, false, true, true, true]);
        assert_eq!(admitted(Label { seal: present.next(0), ..sample() }), [false, false, false, false, true]);
        assert_eq!(admitted(Label { receipt: None, ..sample() }), [false, true, true, true, true]);
    }
}
