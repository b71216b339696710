//! A bridge: carries one link to an agent that its caller cannot reach, frame for frame, RPCs and pings included.
//!
//! It has a link of its own to that agent, which ends with the caller's. So the agent sees a direct link like any other,
//! and a bridge needs to know nothing of queues or of their order. Each of the two links has its own handshake,
//! checksums and TLS.

use super::UNSENT_BYTES_MAX;
use crate::connection::Connection;
use crate::handshake::Purpose;
use crate::link::{Link, broken};
use crate::waker::Readiness;
use crate::{Secret, frame};
use farline_verbs::Fault;
use farline_verbs::outbox::Header;
use rustix::event::PollFd;

/// Opens the link that a [`frame::BRIDGE`] asks for.
pub fn open_onward(header: Header, body: &[u64], secret: &Secret) -> Result<Link, Fault> {
    let purpose = if header.key == Purpose::Relay as u64 { Purpose::Relay } else { Purpose::Serve };
    let mut secret = secret.clone();
    // A client must not get the descriptors that the agent keeps for nodes by coming over a bridge.
    secret.is_for_node &= header.tag != 0;
    Link::open(frame::decode_address(header, body)?, &secret, purpose)
}

pub struct Bridge {
    pub caller: Connection,
    onward: Link,
}

impl Bridge {
    pub fn new(caller: Connection, onward: Link) -> Bridge {
        Bridge { caller, onward }
    }

    pub fn interests(&self) -> [PollFd<'_>; 2] {
        [self.caller.interest(), self.onward.interest()]
    }

    /// Passes on what has come from either side. An error ends the bridge. Silence does not: the caller times that.
    pub fn turn(&mut self, [from_caller, from_agent]: [Readiness; 2]) -> Result<(), Fault> {
        let Bridge { caller, onward } = self;
        let lost = |error: std::io::Error| Fault::Broken(error.to_string());
        let mut owes_pong = from_agent.readable && onward.is_established();
        onward.turn(from_agent, |header, body| {
            owes_pong = false;
            caller.outbound.push(header, body);
            Ok(())
        })?;
        // What came was a pong, or a part of a long frame. Either shows that the whole way is moving.
        if owes_pong {
            caller.outbound.push_pong();
        }
        if from_caller.readable {
            caller.receive_as_called().map_err(lost)?;
        }
        while let Some((header, body)) = caller.inbound.next_frame()? {
            onward.outbound().push(header, body);
        }
        onward.send();
        if from_caller.writable || !caller.blocked {
            caller.send().map_err(lost)?;
        }
        if caller.outbound.unsent_bytes().max(onward.outbound().unsent_bytes()) > UNSENT_BYTES_MAX {
            return Err(broken(
                onward.address(),
                format_args!("over {UNSENT_BYTES_MAX} bytes were not taken"),
            ));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::handshake::Hello;
    use crate::link::WATCH_INTERVAL;
    use crate::waker::wait_for;
    use std::io::Read;
    use zerocopy::IntoBytes;

    #[test]
    fn a_client_does_not_pass_for_a_node_by_coming_over_one() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let body = frame::encode_text(&listener.local_addr().unwrap().to_string());
        for is_node in [false, true] {
            let header = frame::header(frame::BRIDGE, 0, is_node.into());
            let mut link = open_onward(header, &body, &Secret::generate().for_node()).unwrap();
            let (mut stream, mut hello) = (listener.accept().unwrap().0, Hello::default());
            link.send();
            let readiness = wait_for([link.interest()].into_iter(), WATCH_INTERVAL).next().unwrap();
            link.turn(readiness, |_, _| Ok(())).unwrap();
            stream.read_exact(hello.0.as_mut_bytes()).unwrap();
            assert_eq!(hello.is_from_node(), is_node);
        }
    }
}
