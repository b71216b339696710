//! Lets a thread reach the operations that it has submitted, while another thread has the client for a long call.

use crate::results::is_awaited;
use crate::shared::Shared;
use crate::{Client, Completion};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

/// For the bindings. It does nothing once the client is gone.
#[doc(hidden)]
#[derive(Debug)]
pub struct Submitted(Weak<Shared>);

impl Client {
    /// For the bindings, which must leave no completion of [`next_completion`](Self::next_completion)'s untaken.
    #[doc(hidden)]
    pub fn submitted(&self) -> Submitted {
        Submitted(Arc::downgrade(&self.connection.shared))
    }
}

impl Submitted {
    /// Takes the completions that are waiting.
    pub fn take_completions(&self) -> Vec<Completion> {
        let Some(shared) = self.0.upgrade() else { return Vec::new() };
        let mut driver = shared.lock_in_line();
        driver.results.has_news |= driver.engine.has_done() || !driver.results.set_aside.is_empty();
        driver.file_all();
        let mut over = std::mem::take(&mut driver.results.set_aside);
        shared.taken_aside.fetch_add(over.len(), Relaxed);
        let explain = |failure, update| driver.explain(failure, update);
        std::iter::from_fn(|| over.pop_front())
            .filter_map(|done| Completion::of(done, explain).ok())
            .collect()
    }

    /// As [`Client::interrupt`], but only for the submitted updates whose tags are chosen. It looks at all that are in flight.
    pub fn interrupt_updates(&self, is_chosen: impl Fn(u64) -> bool) {
        if let Some(shared) = self.0.upgrade() {
            shared
                .lock_in_line()
                .engine
                .interrupt_updates(|token| !is_awaited(token) && is_chosen(token.tag));
        }
    }
}
