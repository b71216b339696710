//! Committing a stage. The board holds its number, its state, and how many commits there have been.

use farline::{Client, Error, Result, Update};

use crate::group::in_doubt;
use crate::meeting::call;
use crate::tables::STAGE_PAGE;
use crate::{Group, pages};

/// The most that [`Group::commit`] keeps with a stage.
pub const STATE_BYTES_MAX: usize = 64 << 10;

impl Group {
    /// Waits for every member, and records that the work is to go on from `stage`. The first member's `state` is kept with it.
    ///
    /// If it fails, the next view says whether it happened.
    pub fn commit(&mut self, client: &mut Client, stage: u64, state: &[u8]) -> Result<()> {
        let begun = self.together(client, |session, client| {
            check_state(state)?;
            session.meet(client, call("commit", stage), session.forgetting.has_begun().into(), Update::new())
        })?;
        // A loop that commits at its top does so again when it resumes, which ends no stage.
        self.prepare_commit(stage, state, begun > 0 || stage != self.stage)?;
        self.together(client, |session, client| session.barrier(client, call("committed", ())))
            .map_err(in_doubt)
    }

    /// As [`commit`](Self::commit), but it waits for nobody, and has happened once the next collective call has returned.
    /// An earlier one must have shown that every member has done the work before `stage`.
    pub fn commit_with_next_call(&mut self, stage: u64, state: &[u8]) -> Result<()> {
        check_state(state).inspect_err(|_| self.abandon())?;
        self.prepare_commit(stage, state, true)
    }

    fn prepare_commit(&mut self, stage: u64, state: &[u8], ends_stage: bool) -> Result<()> {
        let board = self.tables.board.clone();
        let session = self.checked_session()?;
        (session.pending, session.commits) = (Update::new(), session.commits + u64::from(ends_stage));
        session.forgetting.commit(&mut session.pending);
        if session.rank == 0 {
            pages::set_value(&mut session.pending, &board, STAGE_PAGE, &(stage, state, session.commits))?;
        }
        self.stage = stage;
        Ok(())
    }

    /// The stage that was last committed, and its state. Anybody may ask, also once the group is closed.
    pub fn committed(&self, client: &mut Client) -> Result<(u64, Vec<u8>)> {
        self.read_stage(client).map(|(stage, state, _)| (stage, state))
    }

    pub(crate) fn read_stage(&self, client: &mut Client) -> Result<(u64, Vec<u8>, u64)> {
        let Some(mut bytes) = pages::read_encoded(client, &self.tables.board, STAGE_PAGE)? else {
            return Ok(Default::default());
        };
        // A checkpoint may hold a stage with no count of commits. This is then read as that.
        bytes.push(0);
        pages::decode(&bytes)
    }
}

fn check_state(state: &[u8]) -> Result<()> {
    match state.len() {
        ..=STATE_BYTES_MAX => Ok(()),
        length => {
            Err(Error::Invalid(format!("a stage's state has at most {STATE_BYTES_MAX} bytes, not {length}")))
        }
    }
}
