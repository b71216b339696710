//! The echoes of a [`Trial`].

use crate::connection::Connection;
use crate::frame;
use crate::paths::Trial;
use crate::paths::crawl_detector::AMPLE_BYTES;

/// More than a jumbo frame of Ethernet.
const FIRST_ECHO_BYTES_MAX: usize = 16 << 10;
/// Each echo of a sprint is so many times the last. So a slow way is found out before much has been put on it.
const GROWTH: usize = 4;

impl Trial {
    /// Queues an echo that fills a packet.
    pub(crate) fn begin(connection: &mut Connection) {
        let bytes = connection.packet_bytes().map_or(FIRST_ECHO_BYTES_MAX, |it| it.min(FIRST_ECHO_BYTES_MAX));
        push_echo(connection, bytes);
    }

    /// Takes an echo of so many bytes, and says whether that was the last.
    pub(crate) fn go_on(self, connection: &mut Connection, echoed_bytes: usize) -> bool {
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
