//! Sending parcels to partitions, a window at a time.
//!
//! In a small group each member reads its piece of every other's mail. In a large one that would be work for every
//! pair of members, so parcels take two or three *hops*: in each, one digit of the distance between the two ranks.

use farline::{Client, Error, Result};

use crate::Group;
use crate::heads::Heads;
use crate::meeting::{Session, call};
use crate::tables::check_partition;

/// How many members one hop can reach. Two hops serve over 8,192.
const RADIX_MAX: usize = 96;
/// A window with this much for each member is worth a read from each, and a second hop would only double the bytes.
const DIRECT_BYTES_MIN: usize = 4 << 10;

/// What a parcel takes of a window beyond its bytes: its partition, its sender and its length.
pub const PARCEL_OVERHEAD_BYTES: usize = 12;

/// One parcel, as it was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Parcel<'a> {
    /// The partition that it was sent to.
    pub partition: u32,
    /// The rank that its sender had.
    pub sender: usize,
    /// Its contents.
    pub bytes: &'a [u8],
}

impl Parcel<'_> {
    pub(crate) fn write(self, buffer: &mut Vec<u8>) {
        let header = [self.partition, self.sender as u32, self.bytes.len() as u32].map(u32::to_le_bytes);
        buffer.extend_from_slice(header.as_flattened());
        buffer.extend_from_slice(self.bytes);
    }
}

/// Some parcels. Those from one sender to one partition come in the order in which they were sent.
#[derive(Clone, Debug)]
pub struct Parcels<'a> {
    first: &'a [u8],
    rest: &'a [Vec<u8>],
}

impl<'a> Parcels<'a> {
    pub(crate) fn new(buffers: &'a [Vec<u8>]) -> Self {
        Parcels { first: &[], rest: buffers }
    }
}

impl<'a> Iterator for Parcels<'a> {
    type Item = Parcel<'a>;

    fn next(&mut self) -> Option<Parcel<'a>> {
        while self.first.is_empty() {
            self.first = self.rest.split_off_first()?;
        }
        let (header, _) = self.first.split_off(..PARCEL_OVERHEAD_BYTES)?.as_chunks();
        let [partition, sender, length] = [0, 1, 2].map(|index| u32::from_le_bytes(header[index]));
        Some(Parcel { partition, sender: sender as usize, bytes: self.first.split_off(..length as usize)? })
    }
}

/// What one step of an exchange has brought.
#[derive(Debug)]
pub struct Delivery<'a> {
    /// For this member's partitions.
    pub parcels: Parcels<'a>,
    /// Whether any member has more to send. Then all must take another step.
    pub has_more: bool,
}

/// By the digit of a hop. They are kept from one step to the next, since fresh memory is slow.
#[derive(Default)]
pub struct Buffers {
    outgoing: Vec<Vec<u8>>,
    pub incoming: Vec<Vec<u8>>,
}

impl Group {
    /// Sends each parcel to its partition, and hands `receive` those for this member's. Members may send any number.
    ///
    /// It takes a window of parcels at a time, or one if that is larger. A member gets about as much in each step, or more
    /// if many send to it at once. With `keep`, the parcels also stay in the store under that name, for [`kept`](Self::kept).
    pub fn exchange<B: AsRef<[u8]>>(
        &mut self,
        client: &mut Client,
        parcels: impl IntoIterator<Item = (u32, B)>,
        keep: Option<&str>,
        mut receive: impl FnMut(&mut Client, Parcel) -> Result<()>,
    ) -> Result<()> {
        let (mut parcels, session) = (parcels.into_iter().peekable(), self.session(client)?);
        let (_, radix) = route(session.generation.size(), session.window_bytes);
        let heads_bytes = Heads::new(radix, session.window_bytes).start(radix);
        let window_bytes = (session.window_bytes - heads_bytes).min(self.plan().window_bytes);
        loop {
            let (mut step, mut bytes) = (Vec::new(), 0);
            while let Some(parcel) = parcels.next_if(|(_, next)| {
                bytes += PARCEL_OVERHEAD_BYTES + next.as_ref().len();
                step.is_empty() || bytes <= window_bytes
            }) {
                step.push(parcel);
            }
            let Delivery { parcels: mut brought, has_more } =
                self.exchange_step(client, &step, parcels.peek().is_some(), keep)?;
            let received = brought.try_for_each(|parcel| receive(client, parcel));
            received.inspect_err(|_| self.abandon())?;
            if !has_more {
                return Ok(());
            }
        }
    }

    /// One step of an [`exchange`](Self::exchange), for a caller that drives it. `has_more` says that this member has further parcels.
    pub fn exchange_step(
        &mut self,
        client: &mut Client,
        parcels: &[(u32, impl AsRef<[u8]>)],
        has_more: bool,
        keep: Option<&str>,
    ) -> Result<Delivery<'_>> {
        let tables = keep.map(|name| (name, self.tables.clone()));
        let has_more = self.together(client, |session, client| {
            if session.is_exchanging && session.keeping.as_ref().map(|begun| &*begun.name) != keep {
                return Err(Error::Invalid(
                    "all steps of an exchange must be kept under the same name".into(),
                ));
            }
            let has_more = session.deliver(client, call("exchange", keep), parcels, has_more)?;
            if let Some((name, tables)) = &tables {
                session.keep(client, tables, name, has_more)?;
            }
            session.is_exchanging = has_more;
            Ok(has_more)
        })?;
        let session = self.session.as_ref().expect("the step has succeeded");
        Ok(Delivery { parcels: Parcels::new(&session.buffers.incoming), has_more })
    }
}

/// The number of hops, and how many members each reaches.
fn route(size: usize, window_bytes: usize) -> (u32, usize) {
    if window_bytes >= size * DIRECT_BYTES_MIN {
        return (1, size);
    }
    let hops = (1..).find(|&hops| RADIX_MAX.pow(hops) >= size).expect("some power is large enough");
    (hops, (1..).find(|radix: &usize| radix.pow(hops) >= size).expect("the largest radix is enough"))
}

impl Session {
    /// Leaves this member's parcels in `buffers.incoming`, and returns whether anybody has more.
    fn deliver(
        &mut self,
        client: &mut Client,
        call: u64,
        own: &[(u32, impl AsRef<[u8]>)],
        has_more: bool,
    ) -> Result<bool> {
        let generation = std::sync::Arc::clone(&self.generation);
        let (owners, size, rank) = (&generation.layout.owners, generation.size(), self.rank);
        for (partition, bytes) in own {
            check_partition(*partition as usize, owners.len())?;
            if u32::try_from(bytes.as_ref().len()).is_err() {
                return Err(Error::Invalid("a parcel must be smaller than 4 GiB".into()));
            }
        }
        let (hops, radix) = route(size, self.window_bytes);
        let Buffers { mut outgoing, mut incoming } = std::mem::take(&mut self.buffers);
        outgoing.resize(radix, Vec::new());
        incoming.resize(radix, Vec::new());
        let mut anybody_has_more = false;
        for hop in 0..hops {
            let stride = radix.pow(hop);
            outgoing.iter_mut().for_each(recycle);
            let mut sort = |parcel: Parcel| {
                let distance = (owners[parcel.partition as usize] as usize + size - rank) % size;
                parcel.write(&mut outgoing[distance / stride % radix]);
            };
            if hop == 0 {
                own.iter()
                    .for_each(|it| sort(Parcel { partition: it.0, sender: rank, bytes: it.1.as_ref() }));
            } else {
                Parcels::new(&incoming).for_each(sort);
            }
            incoming.iter_mut().for_each(recycle);
            std::mem::swap(&mut incoming[0], &mut outgoing[0]);
            // With one hop, a member's piece has the same place in the mail of all.
            outgoing.rotate_right(if hops == 1 { rank } else { 0 });
            let senders = (1..radix).map(|digit| {
                let sender = (rank + size - digit * stride % size) % size;
                (sender, if hops == 1 { rank } else { digit })
            });
            anybody_has_more = self.swap(
                client,
                call,
                has_more,
                &outgoing,
                |_| senders.clone().collect(),
                &mut incoming[1..],
            )?;
        }
        if !anybody_has_more {
            outgoing = Vec::new();
        }
        self.buffers = Buffers { outgoing, incoming };
        Ok(anybody_has_more)
    }
}

/// Empties a buffer. It keeps no more room than it has just needed, or each would end up with the most that any ever held.
fn recycle(buffer: &mut Vec<u8>) {
    let used = buffer.len();
    buffer.clear();
    buffer.shrink_to(4 * used);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_reads_the_mail_of_few_others_in_a_group_of_any_size() {
        assert_eq!(
            [1, 96, 97, 512, 8192, 65_536].map(|size| route(size, 256 << 10)),
            [(1, 1), (1, 96), (2, 10), (2, 23), (2, 91), (3, 41)]
        );
        assert_eq!(route(512, 2 << 20), (1, 512));
    }
}
