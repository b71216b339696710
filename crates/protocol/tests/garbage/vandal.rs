//! Decides which messages to damage, and how.

use fastrand::Rng;
use std::collections::BTreeMap;
use zerocopy::IntoBytes;

/// A way by which bytes reach a parser.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Channel {
    /// Any RPC of a client, or to join.
    Rpc,
    /// Store and Apply.
    Cut,
    Probe,
    /// Seal and Settle.
    Proposal,
    Open,
    LogRequest,
    /// The responses to a probe and to a seal.
    Status,
    Log,
    /// Any other, such as the slots of a copy.
    ResponseToNode,
    ResponseToClient,
    Entries,
    ForwardedUpdates,
    /// Any part of a post, under the checksum that it had.
    Post,
    Control,
    ConfigStore,
}

pub struct Vandal {
    target: Option<Channel>,
    random: Rng,
    /// How many messages of each channel and kind have passed.
    seen: BTreeMap<(Channel, u64), u32>,
    /// Until this step it only watches, so that each stage of the cluster's life gets its share.
    steps_to_wait: u32,
}

impl Vandal {
    pub fn new(target: Option<Channel>, seed: u64) -> Vandal {
        let mut random = Rng::with_seed(seed);
        let steps_to_wait = random.u32(..crate::cluster::STEPS).saturating_sub(crate::cluster::STEPS / 3);
        Vandal { target, random, seen: BTreeMap::new(), steps_to_wait }
    }

    pub fn step(&mut self) {
        self.steps_to_wait = self.steps_to_wait.saturating_sub(1);
    }

    pub fn aims_at(&self, channel: Channel) -> bool {
        self.target == Some(channel)
    }

    pub fn has_seen(&self, channel: Channel) -> bool {
        self.seen.keys().any(|&(seen, _)| seen == channel)
    }

    /// Rare kinds of message are struck about as often as common ones.
    fn strikes(&mut self, channel: Channel, kind: u64) -> bool {
        if self.steps_to_wait > 0 {
            return false;
        }
        let seen = self.seen.entry((channel, kind)).or_default();
        *seen += 1;
        self.target == Some(channel) && self.random.u32(..4 + *seen / 8) == 0
    }

    /// The fabric checks the length of what is read and written, so that stays.
    pub fn damage(&mut self, channel: Channel, kind: u64, words: &mut [u64]) {
        if !words.is_empty() && self.strikes(channel, kind) {
            (0..self.random.u8(1..4)).for_each(|_| self.change(words));
        }
    }

    /// Most of a message may be a map or some entries, and a number grows only if bytes are put in. So this puts
    /// another number in the place of one, which more often gives a message that can still be decoded.
    fn change_number(&mut self, words: &mut Vec<u64>) {
        let mut bytes = words.as_bytes().to_vec();
        let start = match self.random.u8(..3) {
            0 => self.random.usize(..bytes.len().min(40)),
            1 => bytes.len() - self.random.usize(1..=bytes.len().min(40)),
            _ => self.random.usize(..bytes.len()),
        };
        let length = bytes[start..].iter().take_while(|&&byte| byte >= 0x80).count() + 1;
        let number = postcard::to_stdvec(&self.number()).expect("it is a number");
        bytes.splice(start..bytes.len().min(start + length), number);
        *words = vec![0; bytes.len().div_ceil(8)];
        words.as_mut_bytes()[..bytes.len()].copy_from_slice(&bytes);
    }

    /// An RPC, or its response, which may have any length.
    pub fn damage_message(&mut self, channel: Channel, words: &mut Vec<u64>) {
        if self.strikes(channel, words[0] & 0xFF) {
            match self.random.u8(..16) {
                0 => words.truncate(self.random.usize(..words.len())),
                1 => words.extend_from_within(self.random.usize(..words.len())..),
                2 => *words = (0..self.random.u8(..40)).map(|_| self.number()).collect(),
                3..9 => self.change_number(words),
                _ => (0..self.random.u8(1..3)).for_each(|_| self.change(words)),
            }
        }
    }

    pub fn damage_json(&mut self, json: &mut Vec<u8>) {
        if self.strikes(Channel::ConfigStore, 0) {
            let start = self.random.usize(..json.len());
            match self.random.u8(..6) {
                0 => json[start] = self.random.u8(..),
                1 => drop(json.drain(start..json.len().min(start + self.random.usize(..80)))),
                _ => {
                    let start = (start..json.len()).find(|&at| json[at].is_ascii_digit()).unwrap_or(start);
                    let digits = json[start..].iter().take_while(|byte| byte.is_ascii_digit()).count();
                    json.splice(start..start + digits, self.number().to_string().into_bytes());
                }
            }
        }
    }

    fn change(&mut self, words: &mut [u64]) {
        // Headings are near the start.
        let reach = if self.random.bool() { words.len() } else { words.len().min(8) };
        let (at, other) = (self.random.usize(..8 * reach), self.random.usize(..words.len()));
        match self.random.u8(..8) {
            0 => words[at / 8] = self.number(),
            1 => words[at / 8] = words[other],
            2 => words.as_mut_bytes()[at..].rotate_right(1),
            3 => words.as_mut_bytes()[at] = self.random.u8(..),
            4 => words.as_mut_bytes()[at] = self.random.u8(..4),
            _ => words.as_mut_bytes()[at] ^= 1 << self.random.u8(..8),
        }
    }

    fn number(&mut self) -> u64 {
        match self.random.u8(..4) {
            0 => self.random.u64(..8),
            1 => u64::MAX >> (8 * self.random.u8(..8)),
            _ => self.random.u64(..) >> self.random.u8(..64),
        }
    }
}
