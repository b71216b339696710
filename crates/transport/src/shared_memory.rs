//! A link within one machine, whose frames pass through [`Rings`].
//!
//! It begins on an abstract Unix socket, which has no file and belongs to one network namespace, with the usual handshake.
//! Only then does the agent make the memory, seal its size, and send its descriptor. The socket goes on to carry the bells,
//! one byte each, and to tell each end when the other has ended. So whoever waits for sockets waits for this too.

use crate::Secret;
use crate::connection::{Inbound, Outbound};
use crate::socket::{Socket, read_some, unless_blocked};
use farline_verbs::Rings;
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketAddrUnix, SocketFlags, SocketType};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, SendAncillaryBuffer, SendAncillaryMessage};
use rustix::process::{Resource, getrlimit};
use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut, Write};
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::os::fd::AsFd;

/// An end that keeps the rules has at most two under way.
const BELLS_PER_READ: usize = 64;

/// A socket, and the name at which the agent with this address listens.
fn socket_for(agent: SocketAddr, secret: &Secret) -> io::Result<(Socket, SocketAddrUnix)> {
    let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
    let socket = net::socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)?;
    let name =
        format!("farline-links-{:016x}", secret.scope(&format!("links {} {}", agent.ip(), agent.port())));
    Ok((Socket::new(socket), SocketAddrUnix::new_abstract_name(name.as_bytes())?))
}

pub fn listen(agent: SocketAddr, secret: &Secret, backlog: i32) -> io::Result<Socket> {
    check_file_limit()?;
    let (socket, name) = socket_for(agent, secret)?;
    net::bind(&socket, &name)?;
    net::listen(&socket, backlog)?;
    Ok(socket)
}

/// It fails at once if that agent is not here.
pub fn connect(agent: SocketAddr, secret: &Secret) -> io::Result<Socket> {
    let (socket, name) = socket_for(agent, secret)?;
    net::connect(&socket, &name)?;
    Ok(socket)
}

/// Making a file longer than `ulimit -f` allows would end the process.
fn check_file_limit() -> io::Result<()> {
    let is_too_low = getrlimit(Resource::Fsize).current.is_some_and(|bytes| bytes < Rings::BYTES);
    if is_too_low { Err(io::ErrorKind::FileTooLarge.into()) } else { Ok(()) }
}

/// One end of such a link. An endpoint's has no rings until the agent has sent them.
#[derive(Debug, Default)]
pub struct SharedMemory(Option<Rings>);

impl SharedMemory {
    /// The end of an agent, for a caller that has proved itself.
    pub fn offer(socket: &Socket) -> io::Result<SharedMemory> {
        check_file_limit()?;
        let file = File::from(memfd_create("farline-link", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
        file.set_len(Rings::BYTES)?;
        // Whoever could shorten it could end this process.
        fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        let rings = Rings::of_file(&file, true)?;
        let (files, mut space) = ([file.as_fd()], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
        let mut enclosure = SendAncillaryBuffer::new(&mut space);
        enclosure.push(SendAncillaryMessage::ScmRights(&files));
        net::sendmsg(socket, &[IoSlice::new(&[0])], &mut enclosure, SendFlags::NOSIGNAL)?;
        Ok(SharedMemory(Some(rings)))
    }

    pub fn is_awaited(&self) -> bool {
        self.0.is_none()
    }

    /// Returns how many bytes came, and whether the socket may hold more. All that is in the ring goes to `inbound`, since
    /// no bell would announce what was left.
    pub fn receive(&mut self, socket: &Socket, inbound: &mut Inbound) -> io::Result<(usize, bool)> {
        if self.is_awaited() {
            self.0 = receive_file(socket)?.map(|file| Rings::of_file(&file, false)).transpose()?;
        }
        let Some(rings) = &mut self.0 else { return Ok((0, false)) };
        let more = take_bells(socket);
        let words = rings.read(|words| inbound.append(words))?;
        ring_if_due(rings, socket);
        // The other side may have said why it closed, so that is reported only once all has been read.
        Ok((8 * words, if words > 0 { more.unwrap_or(true) } else { more? }))
    }

    /// Returns how many bytes the ring took.
    pub fn send(&mut self, socket: &Socket, outbound: &mut Outbound) -> io::Result<usize> {
        let Some(rings) = &mut self.0 else { return Ok(0) };
        // Owners count on a link that cannot be written failing its next read too.
        let written = rings.write(outbound.unsent_as_they_are());
        let bytes = 8 * written.inspect_err(|_| _ = net::shutdown(socket, net::Shutdown::Both))?;
        outbound.advance(bytes);
        ring_if_due(rings, socket);
        Ok(bytes)
    }
}

/// Says whether there may be more.
pub fn take_bells(socket: &Socket) -> io::Result<bool> {
    Ok(read_some(socket, &mut [0; BELLS_PER_READ])? == BELLS_PER_READ)
}

fn ring_if_due(rings: &mut Rings, mut socket: &Socket) {
    if rings.take_bell() {
        // If this fails, the other end has bells enough, or has ended.
        let _ = socket.write(&[0]);
    }
}

fn receive_file(socket: &Socket) -> io::Result<Option<File>> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let (mut enclosure, flags) = (RecvAncillaryBuffer::new(&mut space), RecvFlags::CMSG_CLOEXEC);
    let receive = || Ok(net::recvmsg(socket, &mut [IoSliceMut::new(&mut [0])], &mut enclosure, flags)?);
    if unless_blocked(receive)?.is_none() {
        return Ok(None);
    }
    let file = enclosure.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut files) => files.next(),
        _ => None,
    });
    file.map(|file| Some(file.into()))
        .ok_or_else(|| io::Error::other("no memory to share came from the agent"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use std::os::unix::fs::FileExt;
    use std::os::unix::net::UnixStream;

    /// An agent's rings, and the file that its caller gets.
    fn offered() -> (Rings, File) {
        let (near, far) = UnixStream::pair().unwrap();
        let rings = SharedMemory::offer(&Socket::new(near.into())).unwrap().0.unwrap();
        (rings, receive_file(&Socket::new(far.into())).unwrap().unwrap())
    }

    fn read(rings: &mut Rings, words: &mut Vec<u64>) -> io::Result<usize> {
        let start = words.len();
        rings.read(|count| {
            words.resize(start + count, 0);
            &mut words[start..]
        })
    }

    #[test]
    fn a_caller_can_change_neither_the_size_nor_the_seals() {
        let (_rings, file) = offered();
        assert!(file.set_len(0).is_err() && file.set_len(2 * Rings::BYTES).is_err());
        assert!(fcntl_add_seals(&file, SealFlags::FUTURE_WRITE).is_err());
    }

    #[test]
    fn a_reader_that_has_not_looked_is_rung_only_once() {
        let (mut rings, _) = offered();
        assert_eq!([(); 3].map(|()| rings.write(&[1]).is_ok() && rings.take_bell()), [true, false, false]);
    }

    proptest! {
        #[test]
        fn words_come_in_order_to_ends_that_act_only_on_bells(counts in prop::collection::vec(1..50_000usize, 1..12)) {
            let (mut writer, file) = offered();
            let mut reader = Rings::of_file(&file, false).unwrap();
            let words = Vec::from_iter(0..counts.iter().sum::<usize>() as u64);
            let (mut offered, mut later, mut come) = (counts[0], counts[1..].iter(), Vec::new());
            let mut sent = writer.write(&words[..offered]).unwrap();
            while writer.take_bell() {
                let (start, come) = (come.len(), &mut come);
                // A write in the middle of a read keeps the ring from being empty, so that it comes to wrap.
                reader.read(|count| {
                    if let Some(more) = later.next() {
                        offered += more;
                        sent += writer.write(&words[sent..offered]).unwrap();
                    }
                    come.resize(start + count, 0);
                    &mut come[start..]
                }).unwrap();
                if reader.take_bell() {
                    sent += writer.write(&words[sent..offered]).unwrap();
                }
            }
            prop_assert!(come == words);
        }

        #[test]
        fn whatever_a_caller_scribbles_stays_within_the_rings(
            scribbles in prop::collection::vec((0..2u64, 0..16u64, prop_oneof![0..70_000u64, any::<u64>()], 0..40_000usize), 1..30),
        ) {
            let (mut rings, file) = offered();
            for (ring, word, value, count) in scribbles {
                file.write_all_at(&value.to_le_bytes(), ring * Rings::BYTES / 2 + 8 * word).unwrap();
                for words in [rings.write(&vec![7; count]), read(&mut rings, &mut Vec::new())].into_iter().flatten() {
                    prop_assert!(16 * (words as u64) < Rings::BYTES);
                }
            }
        }
    }
}
