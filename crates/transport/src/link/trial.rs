//! The echoes of a [`Trial`].

use super::Link;
use crate::connection::Connection;
use crate::frame;
use crate::paths::Trial;
use crate::paths::crawl_detector::AMPLE_BYTES;
use crate::waker::Readiness;
use farline_verbs::Fault;
use std::time::{Duration, Instant};

/// More than a jumbo frame of Ethernet.
const FIRST_ECHO_BYTES_MAX: usize = 16 << 10;
/// Each echo of a sprint is so many times the last. So a slow way is found out before much has been put on it.
const GROWTH: usize = 4;
/// How often a link that carries only small frames is made to [prove](Link::prove_now_and_then) that it could carry more.
const PROOF_INTERVAL: Duration = Duration::from_secs(1);

impl Link {
    pub fn begin_trial(&mut self) {
        Trial::begin(&mut self.connection);
        self.send();
    }

    /// As [`turn`](Self::turn), for a link that is on trial.
    pub fn turn_on_trial(&mut self, trial: Trial, readiness: Readiness) -> Result<(), Fault> {
        let mut echoed_bytes = None;
        self.turn(readiness, |header, body| {
            match header.kind {
                frame::ECHO => echoed_bytes = Some(size_of_val(body)),
                frame::ALIVE => {}
                _ => return Err(frame::unexpected(header)),
            }
            Ok(())
        })?;
        if echoed_bytes.is_some_and(|bytes| trial.go_on(&mut self.connection, bytes)) {
            self.has_echoed = true;
            self.pacer.pass_trial(self.opened.elapsed());
        }
        self.send();
        Ok(())
    }

    /// Puts the echo of a full packet ahead of the next frame, if one is due. So on a way that loses such packets,
    /// even a small frame gets no answer.
    pub fn prove_now_and_then(&mut self) {
        if self.proved.is_none_or(|proved| proved.elapsed() >= PROOF_INTERVAL) {
            self.proved = Some(Instant::now());
            Trial::begin(&mut self.connection);
        }
    }

    pub fn has_echoed(&self) -> bool {
        self.has_echoed
    }
}

impl Trial {
    /// Queues an echo that fills a packet.
    fn begin(connection: &mut Connection) {
        let bytes =
            connection.socket.packet_bytes().map_or(FIRST_ECHO_BYTES_MAX, |it| it.min(FIRST_ECHO_BYTES_MAX));
        push_echo(connection, bytes);
    }

    /// Takes an echo of so many bytes, and says whether that was the last.
    fn go_on(self, connection: &mut Connection, echoed_bytes: usize) -> bool {
        let is_over = self == Trial::Packet || echoed_bytes >= AMPLE_BYTES;
        if !is_over {
            push_echo(connection, AMPLE_BYTES.min(GROWTH * echoed_bytes));
        }
        is_over
    }
}

fn push_echo(connection: &mut Connection, bytes: usize) {
    // Packing would shorten smaller words.
    connection.outbound.push(frame::header(frame::ECHO, 0, 0), &vec![u64::MAX; bytes.div_ceil(8)]);
}
