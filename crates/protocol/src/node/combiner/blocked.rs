//! What the combiner has copied and set aside, so that it holds up nothing else.

use super::holdings::Holdings;
use super::pursuit::HoldingIndex;
use crate::model::ids::RequestId;
use crate::model::update::Step;
use crate::wire::forwarding::Errand;
use crate::wire::inbox::Session;

/// An update that lacks a lock, or waits for the arbiter or for the end of a turn, or else a wait for a turn. The locks that
/// it has are not let go, so it only ever gains.
#[derive(Debug)]
pub struct Blocked {
    pub writer: Session,
    /// Its place in the order in which the combiner was given its work.
    pub arrival: u64,
    pub request_id: RequestId,
    pub errand: Errand,
    pub size: usize,
    pub steps: Vec<Step>,
    pub wanted: Vec<HoldingIndex>,
    /// So many of `wanted`, from the start, are held.
    pub held: usize,
    pub is_bounded: bool,
    /// Whether `admission` counts it.
    pub is_let_in: bool,
    /// The step that last had to wait for another's turn.
    pub kept_from: Option<Step>,
}

impl Blocked {
    /// One of so many steps, which it has yet to be given.
    pub fn new(
        (writer, arrival): (Session, u64),
        request_id: RequestId,
        errand: Errand,
        size: usize,
    ) -> Blocked {
        let (steps, wanted, held, is_bounded, is_let_in, kept_from) = Default::default();
        Blocked {
            writer,
            arrival,
            request_id,
            errand,
            size,
            steps,
            wanted,
            held,
            is_bounded,
            is_let_in,
            kept_from,
        }
    }

    pub fn awaits_turn(&self) -> bool {
        self.errand == Errand::AwaitTurn
    }

    pub fn has_all_locks(&self) -> bool {
        self.held == self.wanted.len()
    }

    /// Takes its next steps, and asks for their locks. A turn has those of all its records, so that no two have a counter in common.
    pub fn add(&mut self, steps: &[Step], holdings: &mut Holdings) {
        let needs_all = self.awaits_turn();
        self.steps.reserve_exact(self.size - self.steps.len());
        self.steps.extend_from_slice(steps);
        self.is_bounded |= steps.iter().any(|step| step.action.is_bounded());
        let locked = steps.iter().filter(|step| needs_all || step.needs_lock());
        self.wanted.extend(locked.map(|step| holdings.want(step.place)));
    }
}
