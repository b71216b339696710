//! A non-blocking socket with a buffer of frames each way.
//!
//! The buffers hold words and are seen as bytes only by the kernel, so frames are parsed and responses
//! are built where they lie. A buffer is zeroed only when it grows.

use crate::checksum::{self, HEADING_WORDS, Place};
use crate::tls::Tls;
use crate::{frame, packing};
use farline_verbs::outbox::{HEADER_WORDS, Header};
use farline_verbs::{BODY_WORDS_MAX, Fault};
use rustix::event::{PollFd, PollFlags};
use rustix::net::{RecvFlags, recv, sockopt};
use std::convert::Infallible;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::ops::Range;
use std::time::{Duration, Instant};
use zerocopy::IntoBytes;

const INBOUND_FIRST_WORDS: usize = 2 << 10;
/// A buffer that reads keep filling doubles up to this. Only a longer frame takes it further.
const INBOUND_AMPLE_WORDS: usize = 64 << 10;

/// The reply to a hello comes from whoever listens there, who has proved nothing.
const BARE_WORDS_MAX: usize = 32;

/// Packing less than this saves less than its own frame costs.
const PACKED_WORDS_MIN: usize = 16;
/// How often an endpoint hears that a long frame is still arriving. A relay would seem late at 100 ms.
const ARRIVING_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Debug)]
pub struct Connection {
    pub stream: TcpStream,
    pub inbound: Inbound,
    pub outbound: Outbound,
    /// The socket took less than it was offered, and has not been writable since.
    pub blocked: bool,
    pub tls: Option<Box<Tls>>,
    wire_bytes: u64,
    /// How many frames had been taken when bytes last came. If those completed none, since when the other
    /// side has not been told.
    arriving: Option<(u64, Option<Instant>)>,
}

impl Connection {
    pub fn new(stream: TcpStream) -> Connection {
        let (inbound, outbound) = Default::default();
        Connection { stream, inbound, outbound, blocked: false, tls: None, wire_bytes: 0, arriving: None }
    }

    /// Says where the count of frames starts each way, before any is sent or taken.
    pub fn count_from(&mut self, outbound: Place, inbound: Place) {
        (self.outbound.place, self.inbound.place) = (outbound, inbound);
    }

    /// Reads once, and says whether the socket may hold more. Whole frames must have been taken.
    pub fn receive(&mut self) -> io::Result<bool> {
        let was_shaking_hands = self.is_shaking_hands();
        let (bytes, filled) = match &mut self.tls {
            None => self.inbound.fill(&self.stream)?,
            Some(tls) => tls.receive(&self.stream, &mut self.inbound)?,
        };
        self.wire_bytes += bytes as u64;
        if bytes == 0 {
            // Linux may queue an ICMP error and go on connecting. A read leaves that, and it would end every wait.
            let _ = recv(&self.stream, &mut [0u8; 0], RecvFlags::ERRQUEUE | RecvFlags::DONTWAIT);
        }
        if was_shaking_hands {
            self.send()?;
        }
        Ok(filled)
    }

    /// Offers the socket everything unsent in one write, and returns how many bytes it took.
    pub fn send(&mut self) -> io::Result<usize> {
        if let Some(tls) = &mut self.tls {
            // Nothing is packed under TLS, since the lengths would give away how large the numbers are.
            self.outbound.finish(false);
            let bytes = tls.send(&self.stream, &mut self.outbound)?;
            self.blocked = tls.has_unsent();
            self.wire_bytes += bytes as u64;
            return Ok(bytes);
        }
        if self.outbound.unsent_bytes() == 0 {
            return Ok(0);
        }
        // Whoever sends packed frames is answered in kind.
        self.outbound.finish(self.outbound.packs || self.inbound.has_unpacked());
        let bytes = unless_blocked(|| self.stream.write(self.outbound.unsent()))?.unwrap_or(0);
        self.outbound.advance(bytes);
        self.blocked = self.outbound.unsent_bytes() > 0;
        self.wire_bytes += bytes as u64;
        Ok(bytes)
    }

    /// As [`receive`](Self::receive), for the end that was called. A ping would wait behind a long frame, so
    /// this says unasked that the frame is arriving, and a slow link is not taken for one that has stalled.
    pub fn receive_as_called(&mut self) -> io::Result<bool> {
        let (frames, wire_bytes) = (self.inbound.frames_taken, self.wire_bytes);
        let was_shaking_hands = self.is_shaking_hands();
        let more = self.receive()?;
        match &mut self.arriving {
            _ if self.wire_bytes == wire_bytes || was_shaking_hands => {}
            Some((before, untold_since)) if *before == frames => {
                let now = Instant::now();
                if now >= *untold_since.get_or_insert(now) + ARRIVING_INTERVAL {
                    *untold_since = Some(now);
                    self.outbound.push_alive();
                }
            }
            arriving => *arriving = Some((frames, None)),
        }
        Ok(more)
    }

    /// Whether frames must wait for TLS to finish its handshake.
    pub fn is_shaking_hands(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.is_shaking_hands())
    }

    /// Tells the other side why the connection is about to be dropped, if the socket has room.
    pub fn send_closing(&mut self, fault: &Fault) {
        self.outbound.push_fault(frame::header(frame::CLOSING, 0, 0), fault);
        let _ = self.send();
    }

    /// For a connection that is ending. If the reason is damage, this logs it and returns true.
    pub fn log_damage(&self) -> bool {
        let Some(damage) = &self.inbound.damage else { return false };
        let name =
            |address: io::Result<SocketAddr>| address.map_or("unknown".into(), |known| known.to_string());
        let (here, there) = (name(self.stream.local_addr()), name(self.stream.peer_addr()));
        tracing::warn!(%here, %there, "closing a link: {damage}");
        true
    }

    /// What [`take_wire_bytes`](Self::take_wire_bytes) would return.
    pub fn wire_bytes(&self) -> u64 {
        self.wire_bytes
    }

    /// The bytes received and sent since the last call.
    pub fn take_wire_bytes(&mut self) -> u64 {
        std::mem::take(&mut self.wire_bytes)
    }

    pub fn interest(&self) -> PollFd<'_> {
        self.interest_if_reading(true)
    }

    /// A socket that has failed is found readable in any case.
    pub fn interest_if_reading(&self, is_reading: bool) -> PollFd<'_> {
        let mut flags = PollFlags::empty();
        flags.set(PollFlags::IN, is_reading);
        flags.set(PollFlags::OUT, self.blocked);
        PollFd::new(&self.stream, flags)
    }

    /// The largest packet that this machine would send on it, as far as that is known.
    pub fn packet_bytes(&self) -> Option<usize> {
        sockopt::ip_mtu(&self.stream).or_else(|_| sockopt::ipv6_mtu(&self.stream)).ok().map(|it| it as usize)
    }
}

/// The result of a system call, or `None` if it would have blocked.
pub fn unless_blocked<T>(mut rpc: impl FnMut() -> io::Result<T>) -> io::Result<Option<T>> {
    loop {
        match rpc() {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(None),
            result => return result.map(Some),
        }
    }
}

/// Reads what is there, which may be nothing. The end of the stream is an error.
pub fn read_some(mut source: impl Read, room: &mut [u8]) -> io::Result<usize> {
    match unless_blocked(|| source.read(room))? {
        Some(0) => Err(io::Error::new(ErrorKind::UnexpectedEof, "closed by the other side")),
        bytes => Ok(bytes.unwrap_or(0)),
    }
}

/// Bytes that have arrived and are not yet taken as frames.
#[derive(Debug, Default)]
pub struct Inbound {
    words: Vec<u64>,
    start_words: usize,
    end_bytes: usize,
    frames_taken: u64,
    /// That of the next frame.
    place: Place,
    /// The frames that came in the last packed one, and which of its words are still to be taken.
    unpacked: Vec<u64>,
    untaken: Range<usize>,
    /// What was damaged, once either end has found something that is.
    pub damage: Option<String>,
}

impl Inbound {
    /// Reads once. Returns how many bytes came, and whether they filled the buffer.
    pub fn fill(&mut self, source: impl Read) -> io::Result<(usize, bool)> {
        let was_filled = self.end_bytes == 8 * self.words.len();
        if self.start_words > 0 {
            self.words.copy_within(self.start_words..self.end_bytes.div_ceil(8), 0);
            self.end_bytes -= 8 * std::mem::take(&mut self.start_words);
        }
        // Growing only with what has come means that a length alone cannot claim memory.
        let is_full = self.end_bytes == 8 * self.words.len();
        if is_full || (was_filled && self.words.len() < INBOUND_AMPLE_WORDS) {
            self.words.resize((2 * self.words.len()).max(INBOUND_FIRST_WORDS), 0);
        }
        let room = &mut self.words.as_mut_bytes()[self.end_bytes..];
        let bytes = read_some(source, room)?;
        self.end_bytes += bytes;
        Ok((bytes, bytes == room.len()))
    }

    /// Takes the agent's reply to a hello, which has no checksum, if all of it has arrived.
    pub fn next_bare_frame(&mut self) -> Result<Option<(Header, &[u64])>, Fault> {
        let arrived = &self.words[self.start_words..self.end_bytes / 8];
        if Header::parse(arrived).is_some_and(|header| header.body_words as usize > BARE_WORDS_MAX) {
            return Err(self.invalid("is too long for a handshake"));
        }
        let Some((header, body)) = self.first_frame(arrived, HEADER_WORDS)? else { return Ok(None) };
        self.start_words += body.end;
        Ok(Some((header, &arrived[body])))
    }

    /// Takes the next frame, if all of it has arrived and its checksum is right.
    pub fn next_frame(&mut self) -> Result<Option<(Header, &[u64])>, Fault> {
        while self.untaken.is_empty() {
            let (arrived, number) =
                (&self.words[self.start_words..self.end_bytes / 8], self.frames_taken + 1);
            if checksum::header_is_damaged(arrived, self.place) {
                return Err(
                    self.damaged(format!("the header of frame {number} arrived damaged, or out of turn"))
                );
            }
            let Some((header, body)) = self.first_frame(arrived, HEADING_WORDS)? else { return Ok(None) };
            if checksum::body_is_damaged(&arrived[..body.end], self.place) {
                return Err(self.damaged(format!("the body of frame {number} arrived damaged")));
            }
            let body = self.start_words + body.start..self.start_words + body.end;
            self.start_words = body.end;
            self.frames_taken = number;
            self.place.advance();
            match header.kind {
                frame::PACKED => {}
                frame::DAMAGED => return Err(self.damaged("a frame reached the other side damaged".into())),
                _ => return Ok(Some((header, &self.words[body]))),
            }
            // Half a byte for each word at least, so that here too a length alone claims no memory.
            let words = (header.tag as usize).min(16 * body.len() + 1).min(BODY_WORDS_MAX + 1);
            self.unpacked.resize(words.max(self.unpacked.len()), 0);
            packing::unpack(&self.words[body], &mut self.unpacked[..words])
                .ok_or_else(|| self.invalid("is packed wrongly"))?;
            self.untaken = 0..words;
        }
        let frame = self.first_frame(&self.unpacked[self.untaken.clone()], HEADING_WORDS)?;
        let (header, body) = frame.ok_or_else(|| self.invalid("ends within a frame that is packed in it"))?;
        let body = self.untaken.start + body.start..self.untaken.start + body.end;
        self.untaken.start = body.end;
        Ok(Some((header, &self.unpacked[body])))
    }

    /// The header of the first frame in `words` and where its body is, if it is whole.
    fn first_frame(
        &self,
        words: &[u64],
        heading_words: usize,
    ) -> Result<Option<(Header, Range<usize>)>, Fault> {
        let Some(header) = words.get(..heading_words).and_then(Header::parse) else { return Ok(None) };
        let body_words = header.body_words as usize;
        if body_words > BODY_WORDS_MAX {
            return Err(Fault::Invalid(format!(
                "frame {} of the link has {body_words} words, and the most is {BODY_WORDS_MAX}",
                self.frames_taken + 1
            )));
        }
        let body = heading_words..heading_words + body_words;
        Ok((body.end <= words.len()).then_some((header, body)))
    }

    fn damaged(&mut self, damage: String) -> Fault {
        Fault::Broken(self.damage.insert(damage).clone())
    }

    fn invalid(&self, complaint: &str) -> Fault {
        Fault::Invalid(format!("frame {} of the link {complaint}", self.frames_taken))
    }

    fn has_unpacked(&self) -> bool {
        !self.unpacked.is_empty()
    }

    /// What has arrived and is not taken, the rest of a packed frame included.
    pub fn waiting_bytes(&self) -> usize {
        self.end_bytes - 8 * self.start_words + 8 * self.untaken.len()
    }
}

/// Frames that the socket has not yet taken.
#[derive(Debug, Default)]
pub struct Outbound {
    words: Vec<u64>,
    sent_bytes: usize,
    end_words: usize,
    /// Whether this side packs even if the other does not.
    pub packs: bool,
    /// The frames from here on have not been offered to the socket. They have no checksums yet, and may still be packed.
    fresh_words: usize,
    /// That of the first of them.
    place: Place,
    packed: Vec<u64>,
}

impl Outbound {
    /// Queues a frame whose body `fill` writes in place. If that fails, nothing is queued.
    pub fn push_with<E>(
        &mut self,
        header: Header,
        body_words: usize,
        fill: impl FnOnce(&mut [u64]) -> Result<(), E>,
    ) -> Result<(), E> {
        let (heading, body) = self.room(HEADING_WORDS + body_words).split_at_mut(HEADING_WORDS);
        let [first, tag, key] = Header { body_words: body_words as u32, ..header }.words();
        heading.copy_from_slice(&[first, tag, key, 0]);
        fill(body)?;
        self.end_words += HEADING_WORDS + body_words;
        Ok(())
    }

    pub fn push(&mut self, header: Header, body: &[u64]) {
        let Ok(()) = self.push_with(header, body.len(), |room| {
            room.copy_from_slice(body);
            Ok::<_, Infallible>(())
        });
    }

    /// Queues the reply to a hello, which has no checksum.
    pub fn push_bare(&mut self, header: Header, body: &[u64]) {
        self.push_preamble(&Header { body_words: body.len() as u32, ..header }.words());
        self.push_preamble(body);
    }

    pub fn push_fault(&mut self, header: Header, fault: &Fault) {
        let (status, body) = frame::encode_fault(fault);
        self.push(Header { key: status, ..header }, &body);
    }

    pub fn push_pong(&mut self) {
        self.push(frame::header(frame::PONG, 0, 0), &[]);
    }

    pub fn push_alive(&mut self) {
        self.push(frame::header(frame::ALIVE, 0, 0), &[]);
    }

    /// Queues words that leave as they are. No frame may have been queued yet.
    pub fn push_preamble(&mut self, words: &[u64]) {
        self.room(words.len()).copy_from_slice(words);
        self.end_words += words.len();
        self.fresh_words = self.end_words;
    }

    /// Replaces the preamble, before anything has been sent.
    pub fn replace_preamble(&mut self, words: &[u64]) {
        self.words[..words.len()].copy_from_slice(words);
    }

    /// Drops the frames that have not been offered to the socket.
    pub fn forget_fresh(&mut self) {
        self.end_words = self.fresh_words;
    }

    pub fn unsent_bytes(&self) -> usize {
        8 * self.end_words - self.sent_bytes
    }

    /// Gives the frames that were queued since the last send their checksums. If it `may_pack`, it first replaces
    /// them by one packed frame, if that is shorter.
    fn finish(&mut self, may_pack: bool) {
        let fresh = self.fresh_words..self.end_words;
        if may_pack && (PACKED_WORDS_MIN..=BODY_WORDS_MAX).contains(&fresh.len()) {
            let mut packed = std::mem::take(&mut self.packed);
            packed.resize(packing::room_words(fresh.len()).max(packed.len()), 0);
            let words = packing::pack(&self.words[fresh.clone()], &mut packed);
            if HEADING_WORDS + words < fresh.len() {
                self.end_words = fresh.start;
                self.push(frame::header(frame::PACKED, 0, fresh.len() as u64), &packed[..words]);
            }
            self.packed = packed;
        }
        checksum::stamp(&mut self.words[self.fresh_words..self.end_words], &mut self.place);
        self.fresh_words = self.end_words;
    }

    pub fn unsent(&self) -> &[u8] {
        &self.words[..self.end_words].as_bytes()[self.sent_bytes..]
    }

    fn room(&mut self, words: usize) -> &mut [u64] {
        if self.words.len() < self.end_words + words {
            self.words.resize(self.end_words + words, 0);
        }
        &mut self.words[self.end_words..][..words]
    }

    pub fn advance(&mut self, bytes: usize) {
        self.sent_bytes += bytes;
        // Moving the rest down only once it is the smaller part keeps the copying linear.
        if self.sent_bytes >= self.unsent_bytes() {
            let sent_words = self.sent_bytes / 8;
            self.words.copy_within(sent_words..self.end_words, 0);
            self.end_words -= sent_words;
            self.fresh_words = self.fresh_words.saturating_sub(sent_words);
            self.sent_bytes %= 8;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    /// Moves `outbound` to `inbound` in pieces of the given sizes, and returns the bodies that arrive.
    fn carry(mut outbound: Outbound, piece_bytes: &[usize]) -> Result<Vec<Vec<u64>>, Fault> {
        let (mut inbound, mut bodies) = (Inbound::default(), Vec::new());
        let mut pieces = piece_bytes.iter().cycle();
        while let (Some(&piece), unsent @ 1..) = (pieces.next(), outbound.unsent_bytes()) {
            let (bytes, _) = inbound.fill(&outbound.unsent()[..piece.min(unsent)]).unwrap();
            outbound.advance(bytes);
            while let Some((_, body)) = inbound.next_frame()? {
                bodies.push(body.to_vec());
            }
        }
        Ok(bodies)
    }

    #[test]
    fn the_length_in_a_header_claims_no_memory() {
        let header = Header { body_words: BODY_WORDS_MAX as u32, ..frame::header(Header::REQUEST, 0, 0) };
        let mut inbound = Inbound::default();
        inbound.fill(header.as_bytes()).unwrap();
        inbound.fill(u64::from(crc32fast::hash(header.as_bytes())).as_bytes()).unwrap();
        for _ in 0..1000 {
            assert!(inbound.next_frame().unwrap().is_none());
            inbound.fill(&[0u8][..]).unwrap();
        }
        assert_eq!(inbound.words.len(), INBOUND_FIRST_WORDS);
    }

    proptest! {
        #[test]
        fn frames_survive_any_cutting(
            lengths in prop::collection::vec(prop_oneof![0..4u64, 0..6000u64], 0..8),
            piece_bytes in prop::collection::vec(prop_oneof![1..30usize, 1..50_000usize], 1..6),
            packed: bool,
        ) {
            let bodies: Vec<Vec<u64>> = lengths.iter().map(|&length| (0..length).map(|word| !word >> (word % 64)).collect()).collect();
            let mut outbound = Outbound::default();
            bodies.iter().for_each(|body| outbound.push(frame::header(frame::RESPONSE, 0, 0), body));
            outbound.finish(packed);
            prop_assert_eq!(carry(outbound, &piece_bytes), Ok(bodies));
        }

        #[test]
        fn a_burst_of_damage_lets_only_the_frames_before_it_through(
            lengths in prop::collection::vec(0..600usize, 1..6),
            (place, burst) in (any::<prop::sample::Index>(), 1..=u32::MAX),
        ) {
            let mut outbound = Outbound::default();
            lengths.iter().for_each(|&length| outbound.push(frame::header(frame::RESPONSE, 0, 0), &vec![7; length]));
            outbound.finish(false);
            let half_word = place.index(2 * outbound.end_words);
            outbound.words[half_word / 2] ^= u64::from(burst) << (32 * (half_word % 2));
            let mut inbound = Inbound::default();
            while outbound.unsent_bytes() > 0 {
                outbound.advance(inbound.fill(outbound.unsent()).unwrap().0);
            }
            while let Ok(Some(_)) = inbound.next_frame() {}
            prop_assert!(inbound.damage.is_some() && inbound.start_words <= half_word / 2);
        }

        #[test]
        fn garbage_yields_no_more_than_was_sent(words in prop::collection::vec(prop_oneof![0..9u64, any::<u64>()], 0..40)) {
            let mut outbound = Outbound::default();
            // In a packed frame, where no checksum stops it from being parsed.
            let mut room = vec![0; packing::room_words(words.len())];
            let packed = packing::pack(&words, &mut room);
            outbound.push(frame::header(frame::PACKED, 0, words.len() as u64), &room[..packed]);
            outbound.finish(false);
            match carry(outbound, &[5]) {
                Ok(bodies) => prop_assert!(bodies.concat().len() + HEADING_WORDS * bodies.len() <= words.len()),
                Err(fault) => prop_assert!(matches!(fault, Fault::Invalid(_))),
            }
        }
    }
}
