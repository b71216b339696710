//! Combining a value of each member into one that all get. Large groups combine large values in a tree, so that nobody reads everybody's.

use farline::{Client, Error, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Group;
use crate::meeting::{DIFFERENT_CALLS, Session, call};
use crate::pages::{PAGE_BYTES, decode, encode};

/// Every member combines the last few values by itself, which saves a meeting.
const TOP_MAX: usize = 16;
const FAN_IN: usize = 64;
/// So many pages take less time to read than a meeting does.
const DIRECT_MAX: usize = 1024;
/// A value of this length lies in one page with its index.
const SHORT_BYTES: usize = PAGE_BYTES - 16;

/// How [`Group::all_reduce`] combines two numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Operation {
    /// Integers wrap around.
    Sum,
    /// A float that is not a number wins.
    Min,
    /// The same.
    Max,
}

/// The numbers that [`Group::all_reduce`] takes.
pub trait Reducible: Copy + PartialOrd + Serialize + DeserializeOwned {
    #[doc(hidden)]
    const NAME: &str;
    #[doc(hidden)]
    fn plus(self, other: Self) -> Self;
}

macro_rules! reducible {
    ($($number:ty: $plus:expr),*) => {$(
        impl Reducible for $number {
            const NAME: &str = stringify!($number);

            fn plus(self, other: Self) -> Self {
                $plus(self, other)
            }
        }
    )*};
}

reducible!(u64: u64::wrapping_add, i64: i64::wrapping_add, f64: std::ops::Add::add);

impl Operation {
    /// What it makes of two numbers.
    pub fn combine<T: Reducible>(self, one: T, other: T) -> T {
        let is_no_number = other.partial_cmp(&other).is_none();
        match self {
            Operation::Sum => one.plus(other),
            Operation::Min if other < one || is_no_number => other,
            Operation::Max if other > one || is_no_number => other,
            Operation::Min | Operation::Max => one,
        }
    }
}

impl Group {
    /// Combines the members' `values`, place by place. Every member gets the same result, to the last bit.
    pub fn all_reduce<T: Reducible>(
        &mut self,
        client: &mut Client,
        values: &[T],
        operation: Operation,
    ) -> Result<Vec<T>> {
        self.all_reduce_shaped(client, values, &[], operation)
    }

    /// For the bindings: as [`all_reduce`](Self::all_reduce), and all members must give the same `shape`.
    #[doc(hidden)]
    pub fn all_reduce_shaped<T: Reducible>(
        &mut self,
        client: &mut Client,
        values: &[T],
        shape: &[u8],
        operation: Operation,
    ) -> Result<Vec<T>> {
        self.together(client, |session, client| session.reduce_numbers(client, values, shape, operation))
    }

    /// For the bindings: as [`all_reduce_shaped`](Self::all_reduce_shaped), but if the members' calls differ, all get `None` and stay in step.
    #[doc(hidden)]
    pub fn all_reduce_if_alike<T: Reducible>(
        &mut self,
        client: &mut Client,
        values: &[T],
        shape: &[u8],
        operation: Operation,
    ) -> Result<Option<Vec<T>>> {
        self.together(client, |session, client| {
            match session.reduce_numbers(client, values, shape, operation) {
                Err(Error::Invalid(reason)) if reason == DIFFERENT_CALLS => Ok(None),
                other => other.map(Some),
            }
        })
    }

    /// As [`all_reduce`](Self::all_reduce), for any value. `combine` must be associative, and is given the lower ranks' first.
    pub fn all_reduce_with<T: Serialize + DeserializeOwned>(
        &mut self,
        client: &mut Client,
        value: T,
        combine: impl FnMut(T, T) -> T,
    ) -> Result<T> {
        self.together(client, |session, client| {
            session.combine(client, call("all_reduce_with", ()), value, SHORT_BYTES, combine)
        })
    }

    /// Every member's value, by rank. Each member reads them all, so in a large group they should be small.
    pub fn gather<T: Serialize + DeserializeOwned>(
        &mut self,
        client: &mut Client,
        value: T,
    ) -> Result<Vec<T>> {
        self.together(client, |session, client| session.gather(client, call("gather", ()), value))
    }
}

impl Session {
    fn reduce_numbers<T: Reducible>(
        &mut self,
        client: &mut Client,
        values: &[T],
        shape: &[u8],
        operation: Operation,
    ) -> Result<Vec<T>> {
        let call = call("all_reduce", (T::NAME, values.len(), shape, operation));
        let combine =
            |one: Vec<T>, other| one.into_iter().zip(other).map(|(a, b)| operation.combine(a, b)).collect();
        self.combine(client, call, values.to_vec(), SHORT_BYTES, combine)
    }

    pub fn gather<T: Serialize + DeserializeOwned>(
        &mut self,
        client: &mut Client,
        call: u64,
        value: T,
    ) -> Result<Vec<T>> {
        // Each member gets all the bytes anyway, and a tree would write them twice.
        self.combine(client, call, vec![value], usize::MAX, |mut lower, higher| {
            lower.extend(higher);
            lower
        })
    }

    /// Unless the group is huge, one meeting is enough if no value is longer than `short_bytes`.
    fn combine<T: Serialize + DeserializeOwned>(
        &mut self,
        client: &mut Client,
        call: u64,
        mut value: T,
        short_bytes: usize,
        mut combine: impl FnMut(T, T) -> T,
    ) -> Result<T> {
        let (size, rank) = (self.generation.size(), self.rank);
        // The members whose ranks are multiples of this hold the values of those up to the next.
        let mut stride = 1;
        if size == 1 {
            return self.flush(client).map(|()| value);
        }
        loop {
            let (holders, span) = (size.div_ceil(stride), stride * FAN_IN);
            let is_top = |any_is_long: bool| holders <= if any_is_long { TOP_MAX } else { DIRECT_MAX };
            let wanted = |any_is_long| {
                let senders = match is_top(any_is_long) {
                    true => 0..size,
                    false if rank.is_multiple_of(span) => rank..size.min(rank + span),
                    false => 0..0,
                };
                Vec::from_iter(senders.step_by(stride).map(|sender| (sender, 0)))
            };
            let pieces = Vec::from_iter(rank.is_multiple_of(stride).then(|| encode(&value)).transpose()?);
            let is_long = pieces.iter().any(|piece| piece.len() > short_bytes);
            let mut received = vec![Vec::new(); holders.min(DIRECT_MAX)];
            let any_is_long = self.swap(client, call, is_long, &pieces, wanted, &mut received)?;
            received.truncate(wanted(any_is_long).len());
            let values = received.into_iter().map(|bytes| decode(&bytes)).collect::<Result<Vec<T>>>()?;
            value = values.into_iter().reduce(&mut combine).unwrap_or(value);
            if is_top(any_is_long) {
                return Ok(value);
            }
            stride = span;
        }
    }
}
