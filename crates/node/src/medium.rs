//! What a folder is kept on, which decides what its lock proves and whether it outlasts a reboot.

use std::io;
use std::os::fd::AsFd;
use std::path::Path;

/// The numbers by which Linux knows file systems.
const TMPFS: u32 = 0x0102_1994;
const RAMFS: u32 = 0x8584_58f6;
const LOCAL: [(&str, u32); 10] = [
    ("bcachefs", 0xca45_1a4e),
    ("btrfs", 0x9123_683e),
    ("ecryptfs", 0xf15f),
    ("ext2, ext3 and ext4", 0xef53),
    ("f2fs", 0xf2f5_2010),
    ("jfs", 0x3153_464a),
    ("overlay", 0x794c_7630),
    ("reiserfs", 0x5265_4973),
    ("xfs", 0x5846_5342),
    ("zfs", 0x2fc1_2fc1),
];

/// The kind of a file system.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Medium {
    /// A disk that only this machine has.
    Disk,
    /// This machine's memory.
    Memory,
    /// Anything else, since other machines may reach that too.
    Server,
}

impl Medium {
    /// That of an open file or folder.
    pub fn of(handle: impl AsFd) -> io::Result<Medium> {
        Ok(match rustix::fs::fstatfs(handle)?.f_type as u32 {
            TMPFS | RAMFS => Medium::Memory,
            kind if LOCAL.iter().any(|&(_, local)| local == kind) => Medium::Disk,
            _ => Medium::Server,
        })
    }

    /// That of a folder, or of the one in which it would be made.
    pub fn at(path: &Path) -> io::Result<Medium> {
        let path = std::path::absolute(path)?;
        Medium::of(std::fs::File::open(path.ancestors().find(|it| it.exists()).unwrap_or(&path))?)
    }
}
