//! Answers HTTP GETs, one to a connection, on one thread and in bounded room.
//!
//! Anybody may connect, so nothing blocks: a connection has a few seconds, and when there are too many,
//! the oldest makes way. Stalled ones thus neither use up the node's files nor keep a scraper out.

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

const CONNECTIONS_MAX: usize = 64;
const REQUEST_BYTES_MAX: usize = 8 << 10;
const HEADERS_MAX: usize = 64;
const LIFETIME: Duration = Duration::from_secs(5);
/// The pause after each round, so that a flood, or a lack of files to accept with, takes no whole core.
const REST: Duration = Duration::from_millis(2);

pub struct Response {
    pub status: &'static str,
    pub content_type: &'static str,
    pub body: String,
}

impl Response {
    pub fn text(status: &'static str, line: &str) -> Response {
        Response { status, content_type: "text/plain; charset=utf-8", body: format!("{line}\n") }
    }
}

struct Connection {
    stream: TcpStream,
    accepted: Instant,
    request: Vec<u8>,
    /// What is left to send, once the request is whole.
    unsent: Option<Vec<u8>>,
}

/// `listener` must not block.
pub fn serve(listener: &TcpListener, respond: impl Fn(&str) -> Response) {
    let mut connections = VecDeque::<Connection>::new();
    loop {
        let mut awaited = vec![PollFd::new(listener, PollFlags::IN)];
        awaited.extend(connections.iter().map(|Connection { stream, unsent, .. }| {
            PollFd::new(stream, if unsent.is_some() { PollFlags::OUT } else { PollFlags::IN })
        }));
        // Every connection is tried whatever this says.
        let _ = poll(&mut awaited, Some(&Timespec { tv_sec: 1, tv_nsec: 0 }));
        for stream in listener.incoming().take(CONNECTIONS_MAX / 4).map_while(Result::ok) {
            if connections.len() == CONNECTIONS_MAX {
                connections.pop_front();
            }
            if stream.set_nonblocking(true).is_ok() {
                let accepted = Instant::now();
                connections.push_back(Connection { stream, accepted, request: Vec::new(), unsent: None });
            }
        }
        connections.retain_mut(|connection| {
            let must_wait =
                connection.converse(&respond).is_err_and(|error| error.kind() == ErrorKind::WouldBlock);
            must_wait && connection.accepted.elapsed() < LIFETIME
        });
        std::thread::sleep(REST);
    }
}

impl Connection {
    fn converse(&mut self, respond: impl Fn(&str) -> Response) -> io::Result<()> {
        while self.unsent.is_none() {
            let mut piece = [0; 2048];
            match self.stream.read(&mut piece)? {
                0 => return Ok(()),
                bytes => self.request.extend(&piece[..bytes]),
            }
            self.unsent = answer(&self.request, &respond).map(|Response { status, content_type, body }| {
                let headers = format!("Content-Type: {content_type}\r\nContent-Length: {}", body.len());
                format!("HTTP/1.1 {status}\r\n{headers}\r\nConnection: close\r\n\r\n{body}").into_bytes()
            });
        }
        while let Some(unsent) = self.unsent.as_mut().filter(|unsent| !unsent.is_empty()) {
            let bytes = self.stream.write(unsent)?;
            unsent.drain(..bytes);
        }
        Ok(())
    }
}

/// `None` if more of the request is to come.
fn answer(bytes: &[u8], respond: impl Fn(&str) -> Response) -> Option<Response> {
    let mut headers = [httparse::EMPTY_HEADER; HEADERS_MAX];
    let mut request = httparse::Request::new(&mut headers);
    match request.parse(bytes) {
        Ok(httparse::Status::Partial) if bytes.len() < REQUEST_BYTES_MAX => None,
        Ok(httparse::Status::Complete(_)) if request.method == Some("GET") => {
            Some(respond(request.path?.split('?').next()?))
        }
        _ => Some(Response::text("400 Bad Request", "only a short GET is understood")),
    }
}
