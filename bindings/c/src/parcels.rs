//! The bytes that the members of a group send each other: exchanges, kept parcels, and gathering.

use crate::arguments::{array, bytes, given, invalid, text};
use crate::client::{FarlineClient, enter};
use crate::error::{FarlineError, give, guard};
use crate::group::{FarlineGroup, collective, member, with};
use farline::Result;
use farline_group::{Kept, Parcel};
use std::ffi::{c_char, c_void};
use std::mem::MaybeUninit;
use std::sync::Mutex;

/// Some bytes for a partition.
#[repr(C)]
pub struct FarlineParcel {
    /// The partition that it is sent to.
    pub partition: u32,
    /// The rank that its sender had. It is ignored in sending.
    pub sender: usize,
    /// Its contents. Those that are received are aligned to 8 bytes.
    pub bytes: *const c_void,
    /// Their length.
    pub length: usize,
}

/// What a call has brought. The parcels last until the next such call on the same group, or the same kept parcels.
#[repr(C)]
pub struct FarlineDelivery {
    /// Those from one sender to one partition come in the order in which they were sent.
    pub parcels: *const FarlineParcel,
    /// How many there are.
    pub count: usize,
    /// Whether the call must be made again, to get the rest.
    pub has_more: bool,
}

/// The kept parcels of one partition.
pub struct FarlineKept(Mutex<(Kept, Received)>);

/// What the pointers of a [`FarlineDelivery`] lead to.
#[derive(Default)]
pub(crate) struct Received {
    contents: Vec<Vec<u64>>,
    parcels: Vec<FarlineParcel>,
}

impl Received {
    fn deliver<'a>(&mut self, parcels: impl Iterator<Item = Parcel<'a>>, has_more: bool) -> FarlineDelivery {
        let mut next = Received::default();
        for Parcel { partition, sender, bytes } in parcels {
            let word = |chunk: &[u8]| {
                u64::from_ne_bytes(std::array::from_fn(|index| chunk.get(index).copied().unwrap_or(0)))
            };
            let words = Vec::from_iter(bytes.chunks(8).map(word));
            next.parcels.push(FarlineParcel {
                partition,
                sender,
                bytes: words.as_ptr().cast(),
                length: bytes.len(),
            });
            next.contents.push(words);
        }
        *self = next;
        FarlineDelivery { parcels: self.parcels.as_ptr(), count: self.parcels.len(), has_more }
    }
}

/// One step of an exchange: sends each parcel to its partition, and receives those for this member's.
///
/// `has_more` says that this member has further parcels. While the delivery says that anybody has, all must take
/// another step, perhaps with none. A step of about the plan's window is best, but any size works.
/// `keep` is optional. Under that name the parcels also stay in the store, for farline_group_kept.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_group_exchange_step(
    group: Option<&FarlineGroup>,
    client: Option<&FarlineClient>,
    parcels: *const FarlineParcel,
    count: usize,
    has_more: bool,
    keep: *const c_char,
    delivery: Option<&mut MaybeUninit<FarlineDelivery>>,
) -> FarlineError {
    let code = give("delivery", delivery, || {
        // SAFETY: by the header's rules they are an array of that length, and text or null.
        let (parcels, keep) = unsafe {
            (array("parcels", parcels, count)?, (!keep.is_null()).then(|| text("keep", keep)).transpose()?)
        };
        // SAFETY: by the header's rules each has that many bytes.
        let parcels =
            parcels.iter().map(|it| Ok((it.partition, unsafe { bytes("bytes", it.bytes, it.length) }?)));
        let (parcels, member) = (parcels.collect::<Result<Vec<_>>>()?, &mut *member(group)?);
        let brought = member.group.exchange_step(&mut *enter(client)?, &parcels, has_more, keep)?;
        Ok(member.received.deliver(brought.parcels, brought.has_more))
    });
    collective(group, client, code)
}

/// Delivers every member's `value`, in the order of their ranks. In a large group they should be small.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_group_gather(
    group: Option<&FarlineGroup>,
    client: Option<&FarlineClient>,
    value: *const c_void,
    value_bytes: usize,
    delivery: Option<&mut MaybeUninit<FarlineDelivery>>,
) -> FarlineError {
    let code = give("delivery", delivery, || {
        // SAFETY: by the header's rules it has that many bytes.
        let (value, member) = (unsafe { bytes("value", value, value_bytes) }?, &mut *member(group)?);
        let values = member.group.gather(&mut *enter(client)?, value.to_vec())?;
        let parcels = values.iter().enumerate().map(|(sender, bytes)| Parcel { partition: 0, sender, bytes });
        Ok(member.received.deliver(parcels, false))
    });
    collective(group, client, code)
}

/// Finds the parcels that the last whole exchange to be kept under `name` brought to `partition`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_group_kept(
    group: Option<&FarlineGroup>,
    client: Option<&FarlineClient>,
    name: *const c_char,
    partition: u32,
    kept: Option<&mut MaybeUninit<Box<FarlineKept>>>,
) -> FarlineError {
    give("kept", kept, || {
        // SAFETY: by the header's rules it is text.
        let name = unsafe { text("name", name) }?;
        let kept = with(group, client, |group, client| group.kept(client, name, partition))?;
        Ok(Box::new(FarlineKept(Mutex::new((kept, Received::default())))))
    })
}

/// Delivers about a window of kept parcels, in the order in which they arrived. The last delivery is empty.
#[unsafe(no_mangle)]
pub extern "C" fn farline_kept_read(
    kept: Option<&FarlineKept>,
    client: Option<&FarlineClient>,
    delivery: Option<&mut MaybeUninit<FarlineDelivery>>,
) -> FarlineError {
    give("delivery", delivery, || {
        let busy = |_| invalid("the kept parcels are in another call, or have met a bug".into());
        let (kept, received) = &mut *given("kept", kept)?.0.try_lock().or_else(busy)?;
        let parcels = kept.read(&mut *enter(client)?)?;
        let has_more = parcels.is_some();
        Ok(received.deliver(parcels.into_iter().flatten(), has_more))
    })
}

/// The parcels stay in the store.
#[unsafe(no_mangle)]
pub extern "C" fn farline_kept_free(kept: Option<Box<FarlineKept>>) {
    drop(kept);
}

/// Waits for every member, and drops the kept parcels of this name.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_group_forget(
    group: Option<&FarlineGroup>,
    client: Option<&FarlineClient>,
    name: *const c_char,
) -> FarlineError {
    // SAFETY: by the header's rules it is text.
    let name = unsafe { text("name", name) };
    collective(group, client, guard(|| with(group, client, |group, client| group.forget(client, name?))))
}
