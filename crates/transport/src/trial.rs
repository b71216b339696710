//! How a new link shows that it works, before it takes another's place: by echoes, which the agent sends back.

use crate::connection::Connection;
use crate::crawl_detector::AMPLE_BYTES;
use crate::frame;

/// More than a jumbo frame of Ethernet.
const FIRST_ECHO_BYTES_MAX: usize = 16 << 10;
/// Each echo of a sprint is so many times the last. So a slow way is found out before much has been put on it.
const GROWTH: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trial {
    /// One echo. A way may lose only its large packets, so it fills one in each direction.
    Packet,
    /// Then longer ones, until one is ample. Whoever times that learns whether the way is fast.
    Sprint,
}

impl Trial {
    /// Queues an echo that fills a packet.
    pub fn begin(connection: &mut Connection) {
        let bytes = connection.packet_bytes().map_or(FIRST_ECHO_BYTES_MAX, |it| it.min(FIRST_ECHO_BYTES_MAX));
        push_echo(connection, bytes);
    }

    /// Takes an echo of so many bytes, and says whether that was the last.
    pub fn go_on(self, connection: &mut Connection, echoed_bytes: usize) -> bool {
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
