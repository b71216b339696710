//! Whether an update would make any difference to the records.

use crate::{Client, RecordId, Result, Update};

const STEPS_PER_READ: usize = 4096;

impl Client {
    /// For a group: whether any one of the changes would alter its record as that is now. Conditions are not tested.
    #[doc(hidden)]
    pub fn would_change(&mut self, update: &Update) -> Result<bool> {
        let changes = Vec::from_iter(update.steps.iter().filter(|step| step.change().is_some()));
        for steps in changes.chunks(STEPS_PER_READ) {
            let records = self.read_set(steps.iter().map(|step| RecordId(step.place)))?;
            for (index, step) in steps.iter().enumerate() {
                let mut words = records.words(index).to_vec();
                step.apply_to_record(&mut words);
                if words != records.words(index) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}
