//! Reads a file on another thread, so that a disk or a pipe that does not answer cannot hide a signal.

use std::fs::File;
use std::io::{self, Cursor, Read};
use std::path::Path;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use crate::Check;

const PIECE_BYTES: usize = 1 << 18;
const CHECK_INTERVAL: Duration = Duration::from_millis(50);

pub struct ReadAside<'a> {
    pieces: Receiver<io::Result<Vec<u8>>>,
    piece: Cursor<Vec<u8>>,
    check: Check<'a>,
}

impl<'a> ReadAside<'a> {
    /// Even opening may wait, so a failure to open shows at the first read.
    pub fn start(path: &Path, check: Check<'a>) -> io::Result<Self> {
        let (path, (sender, pieces)) = (path.to_owned(), mpsc::sync_channel(1));
        let send_all = move || {
            let send_pieces = |file: File| loop {
                let mut piece = Vec::with_capacity(PIECE_BYTES);
                // A terminal says only once that it has ended.
                let is_last = (&file).take(PIECE_BYTES as u64).read_to_end(&mut piece)? < PIECE_BYTES;
                if sender.send(Ok(piece)).is_err() || is_last {
                    return Ok(());
                }
            };
            if let Err(error) = File::open(path).and_then(send_pieces) {
                let _nobody_waits = sender.send(Err(error));
            }
        };
        thread::Builder::new().name("reader".into()).spawn(send_all)?;
        Ok(Self { pieces, piece: Cursor::default(), check })
    }
}

impl Read for ReadAside<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.piece.position() == self.piece.get_ref().len() as u64 {
            (self.check)().map_err(io::Error::other)?;
            match self.pieces.recv_timeout(CHECK_INTERVAL) {
                Ok(piece) => self.piece = Cursor::new(piece?),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => break,
            }
        }
        self.piece.read(buffer)
    }
}
