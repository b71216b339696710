//! What difference an update would make to the records.

use crate::{Client, RecordId, Result, Touched, Update};

const STEPS_PER_READ: usize = 4096;

impl Client {
    /// For a group: the changes that would alter their records as those are now. Conditions are not tested.
    #[doc(hidden)]
    pub fn effects(&mut self, update: &Update) -> Result<Touched> {
        let mut effects = Touched::default();
        let changes = Vec::from_iter(update.steps.iter().filter(|step| step.change().is_some()));
        for steps in changes.chunks(STEPS_PER_READ) {
            let records = self.read_set(steps.iter().map(|step| RecordId(step.place)))?;
            for (index, step) in steps.iter().enumerate() {
                let mut words = records.words(index).to_vec();
                step.apply_to_record(&mut words);
                if words != records.words(index) {
                    effects.add(step.place, step.span.range());
                }
            }
        }
        Ok(effects)
    }
}
