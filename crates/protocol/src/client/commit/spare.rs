//! The lists that held finished updates' steps, kept for those to come.
//!
//! Updates end by the thousand and then start by the thousand, which is the allocator's worst case.

use crate::client::operation::PREFETCH_AHEAD;
use crate::model::update::Step;
use farline_verbs::prefetch_all;

const LISTS_MAX: usize = 1 << 14;
/// A longer list is rare enough to be given back.
const LIST_STEPS_MAX: usize = 32;

#[derive(Debug, Default)]
pub struct SpareSteps(Vec<Vec<Step>>);

impl SpareSteps {
    #[inline]
    pub fn keep(&mut self, list: Vec<Step>) {
        if self.0.len() < LISTS_MAX && list.capacity() <= LIST_STEPS_MAX {
            self.0.push(list);
        }
    }

    #[inline]
    pub fn copy(&mut self, steps: &[Step]) -> Vec<Step> {
        if let Some(later) = self.0.iter().nth_back(PREFETCH_AHEAD) {
            prefetch_all(later);
        }
        let mut list = self.0.pop().unwrap_or_default();
        list.clear();
        list.extend_from_slice(steps);
        list
    }
}
