//! The parts of a run, or its workers, as a group in which each has one partition and a loss ends the run.

use std::time::Duration;

use anyhow::{Context, Result};
use farline::Client;
use farline_group::{Group, PARCEL_OVERHEAD_BYTES, Plan, Policy};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A member of such a group, and its client.
pub struct Crew {
    pub client: Client,
    pub group: Group,
    pub rank: usize,
    pub size: usize,
}

impl Crew {
    /// For members that send about `window_bytes` at a time, and may take `patience` to start or stay silent for as long.
    pub fn create(
        client: &mut Client,
        name: &str,
        size: usize,
        window_bytes: usize,
        patience: Duration,
    ) -> Result<()> {
        let plan = Plan {
            min_members: size.try_into()?,
            start_timeout: patience,
            silence: patience,
            window_bytes: window_bytes + size * PARCEL_OVERHEAD_BYTES,
            policy: Policy::End,
            ..Plan::new(size.try_into()?)
        };
        Ok(Group::create(client, name, &plan)?)
    }

    pub fn new(client: Client, group: Group, rank: usize) -> Self {
        Self { client, rank, size: group.plan().partitions as usize, group }
    }

    /// It fails with [`farline::Error::Invalid`] if this rank's place has been taken before.
    pub fn join(&mut self) -> farline::Result<()> {
        let view = self.group.join(&mut self.client)?;
        view.map(drop).ok_or_else(|| farline::Error::Invalid("the run is over".into()))
    }

    pub fn barrier(&mut self) -> Result<()> {
        Ok(self.group.barrier(&mut self.client)?)
    }

    /// Returns the value that each member brought.
    pub fn gather<T: Serialize + DeserializeOwned>(&mut self, value: T) -> Result<Vec<T>> {
        Ok(self.group.gather(&mut self.client, value)?)
    }

    pub fn sum(&mut self, value: u64) -> Result<u64> {
        Ok(self.group.all_reduce_with(&mut self.client, value, |one, other| one + other)?)
    }

    pub fn max(&mut self, value: u64) -> Result<u64> {
        Ok(self.group.all_reduce_with(&mut self.client, value, u64::max)?)
    }

    /// Sends a message to each member, and returns the message from each.
    pub fn exchange<T: Serialize + DeserializeOwned>(&mut self, messages: Vec<T>) -> Result<Vec<T>> {
        let encode = |message: T| postcard::to_stdvec(&message);
        let outgoing: Vec<_> = messages.into_iter().map(encode).collect::<Result<_, _>>()?;
        let mut received = vec![Vec::new(); self.size];
        self.exchange_bytes(&outgoing, &mut received)?;
        let decode = |(sender, bytes): (usize, Vec<u8>)| {
            postcard::from_bytes(&bytes).with_context(|| format!("bad message from member {sender}"))
        };
        received.into_iter().enumerate().map(decode).collect()
    }

    /// How much a member can send in all, for an exchange to take one window.
    pub fn window_room_bytes(&self) -> usize {
        self.group.plan().window_bytes - self.size * PARCEL_OVERHEAD_BYTES
    }

    /// Sends bytes to each member, and appends those from each to `received`.
    pub fn exchange_bytes(&mut self, outgoing: &[Vec<u8>], received: &mut [Vec<u8>]) -> Result<()> {
        received[self.rank].extend_from_slice(&outgoing[self.rank]);
        let others =
            (0..).zip(outgoing).filter(|&(rank, bytes)| rank as usize != self.rank && !bytes.is_empty());
        let parcels =
            Vec::from_iter(others.flat_map(|(rank, bytes)| bytes.chunks(1 << 30).map(move |it| (rank, it))));
        let delivery = self.group.exchange_step(&mut self.client, &parcels, false, None)?;
        delivery.parcels.for_each(|parcel| received[parcel.sender].extend_from_slice(parcel.bytes));
        Ok(())
    }
}
