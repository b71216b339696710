//! Arrays that are used at random places. With small pages, a virtual machine takes several times as long to find each
//! item's address as to fetch it (journal/looking-ahead.md).

use crate::region::{allows_huge_pages, map_anonymous};
use crate::shortage;
use memmap2::{Advice, MmapMut};
use std::ops::{Deref, DerefMut, Range};
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// The size of a huge page.
pub const HUGE_PAGE_BYTES: usize = 2 << 20;

/// An array of a fixed length, which begins as zeros and lies in as many huge pages as it fills.
#[derive(Debug)]
pub struct Scattered<T>(Items<T>);

#[derive(Debug)]
enum Items<T> {
    Few(Vec<T>),
    Many(MmapMut, Range<usize>),
}

impl<T: FromBytes> Scattered<T> {
    /// A large one spends memory only on the pages that are touched.
    pub fn zeroed(count: usize) -> Scattered<T> {
        let bytes = count * size_of::<T>();
        let map = || shortage::obtain(|| map_anonymous((bytes + HUGE_PAGE_BYTES) as u64)).ok();
        let Some(map) = (bytes >= HUGE_PAGE_BYTES && allows_huge_pages()).then(map).flatten() else {
            return Scattered(Items::Few(std::iter::repeat_with(T::new_zeroed).take(count).collect()));
        };
        let start = map.as_ptr().addr().wrapping_neg() % HUGE_PAGE_BYTES;
        let _only_a_hint = map.advise_range(Advice::HugePage, start, bytes - bytes % HUGE_PAGE_BYTES);
        Scattered(Items::Many(map, start..start + bytes))
    }
}

impl<T: FromBytes + Immutable> Deref for Scattered<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        match &self.0 {
            Items::Few(items) => items,
            Items::Many(map, range) => <[T]>::ref_from_bytes(&map[range.clone()]).expect("it is aligned"),
        }
    }
}

impl<T: FromBytes + IntoBytes + Immutable> DerefMut for Scattered<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        match &mut self.0 {
            Items::Few(items) => items,
            Items::Many(map, range) => <[T]>::mut_from_bytes(&mut map[range.clone()]).expect("it is aligned"),
        }
    }
}
