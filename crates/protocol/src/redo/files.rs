//! All that the redo log asks of a disk. A node gives it a directory, and the simulator one that tears and loses writes.

use std::io;

/// One flat directory. Every call may block for any time, and may fail after doing a part of its work.
///
/// A power cut may undo whatever has not been synced, or any part of it.
pub trait Files {
    /// The name and the length of each file.
    fn list(&mut self) -> io::Result<Vec<(String, u64)>>;

    /// Makes an empty file, in the place of any with that name.
    fn create(&mut self, name: &str) -> io::Result<()>;

    /// Adds to the end of a file.
    fn append(&mut self, name: &str, bytes: &[u8]) -> io::Result<()>;

    /// Makes a file's contents last. After a failure they may be lost, even if a second call succeeds.
    fn sync(&mut self, name: &str) -> io::Result<()>;

    /// Fills `bytes` from an offset on, and returns how many there were. That is fewer only at the end of the file.
    /// A reader that begins at 0 is given what the disk has of the synced bytes, and not what some cache has.
    fn read_at(&mut self, name: &str, offset: u64, bytes: &mut [u8]) -> io::Result<usize>;

    /// Gives a file another name, in the place of any with that name.
    fn rename(&mut self, from: &str, to: &str) -> io::Result<()>;

    /// Deletes a file.
    fn remove(&mut self, name: &str) -> io::Result<()>;

    /// Makes the names last, as `create`, `rename` and `remove` have left them.
    fn sync_directory(&mut self) -> io::Result<()>;

    /// P1: whether no other machine can reach it. Only then does its lock prove that an earlier holder has ended, since a
    /// file server takes the lock away from a machine that is only cut off.
    fn is_local(&mut self) -> bool {
        true
    }

    /// How much more the files could take, if that is known.
    fn free_bytes(&mut self) -> Option<u64> {
        None
    }
}
