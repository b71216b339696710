//! Lets a process wait for memory or addresses that it is refused, where it would otherwise end.
//!
//! A limit is usually the same on every node, so all reach it together. If they ended, they would free the only copies
//! of their records. To the others, a node that waits is one that is paused, and it goes on once the limit is raised.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::ptr::{NonNull, null_mut};
use std::sync::OnceLock;
use std::time::Duration;

/// Nothing tells a process that its limit has been raised.
const ASKING_INTERVAL: Duration = Duration::from_millis(50);

static ON_WAIT: OnceLock<fn()> = OnceLock::new();

/// From now on this process waits, and calls `on_wait` as each wait begins. That must not allocate.
pub fn wait_from_now_on(on_wait: fn()) {
    ON_WAIT.get_or_init(|| on_wait);
}

#[inline]
pub(crate) fn obtain<T, E>(mut ask: impl FnMut() -> Result<T, E>) -> Result<T, E> {
    ask().or_else(|refusal| outwait(refusal, ask))
}

#[cold]
fn outwait<T, E>(refusal: E, mut ask: impl FnMut() -> Result<T, E>) -> Result<T, E> {
    ON_WAIT.get().ok_or(refusal)?();
    loop {
        std::thread::sleep(ASKING_INTERVAL);
        if let Ok(obtained) = ask() {
            return Ok(obtained);
        }
    }
}

#[inline]
fn allocate(mut ask: impl FnMut() -> *mut u8) -> *mut u8 {
    obtain(|| NonNull::new(ask()).ok_or(())).map_or(null_mut(), NonNull::as_ptr)
}

/// The system's allocator, which waits after [`wait_from_now_on`].
#[derive(Debug)]
pub struct Allocator;

// SAFETY: every call is passed on to `System` as it is. One that fails changes nothing, so it may be made again.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        allocate(|| unsafe { System.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        allocate(|| unsafe { System.alloc_zeroed(layout) })
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: as above.
        allocate(|| unsafe { System.realloc(block, layout, bytes) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { System.dealloc(block, layout) }
    }
}
