//! Random numbers, from the operating system. A forked child would inherit a generator in the process, and
//! so draw the same nonces and ids as its parent.

/// Any number. It costs a system call.
pub fn draw() -> u64 {
    getrandom::u64().expect("the operating system supplies randomness")
}
