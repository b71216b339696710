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
    /// A cut closes only when every node has applied it.
    R5,
    /// A read returns the state of one closed cut.
    R6,
    /// A read touches every replica of shard 0.
    R7,
    /// A writer's locks are void only once its eviction has closed.
    R8,
    /// A proposal keeps a complete replica of every shard.
    R9,
    /// A sealed member takes no part in earlier epochs.
    R10,
    /// Every member applies up to the highest cut reported.
    R11,
    /// A restarted or dropped node is a new member, with no shard.
    R12,
    /// A rebuilding replica gets the image of every record that a cut changes.
    R13,
    /// A node that is left out comes to rest at the last cut of its epoch before an heir takes its records.
    R14,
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

    /// The rule that `FARLINE_WITHOUT` names, such as `R3`, is out for the whole process.
    static FROM_ENVIRONMENT: LazyLock<Option<u8>> = LazyLock::new(|| {
        let number: u8 = std::env::var("FARLINE_WITHOUT").ok()?.strip_prefix('R')?.parse().ok()?;
        number.checked_sub(1)
    });

    thread_local! {
        static REMOVED: Cell<Option<u8>> = Cell::new(*FROM_ENVIRONMENT);
    }

    impl Rule {
        /// Whether the rule is in force.
        #[inline]
        pub fn holds(self) -> bool {
            REMOVED.get() != Some(self as u8)
        }

        /// Runs `body` with this rule out on the calling thread.
        pub fn without<T>(self, body: impl FnOnce() -> T) -> T {
            let before = REMOVED.replace(Some(self as u8));
            let result = body();
            REMOVED.set(before);
            result
        }
    }
}
