//! Remembers which nodes have had a data directory, so that the next one can show that they have ended.
//!
//! A node holds the directory's lock for as long as it runs. So whoever has the lock knows that all who had it before
//! have ended, even after a reboot. Their ids are in an extended attribute of the directory, behind its identity, since a
//! copy has a lock of its own and shows nothing. In any doubt there are no predecessors, and a restore asks the operator.

use anyhow::{Context, Result, ensure};
use farline_protocol::model::ids::NodeId;
use rustix::fs::{XattrFlags, fgetxattr, fsetxattr, fstatfs, fstatvfs, major, minor};
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::sync::mpsc;
use std::time::{Duration, UNIX_EPOCH};
use zerocopy::IntoBytes;

const ATTRIBUTE: &str = "user.farline.nodes";

/// A node may be started many times before anybody restores.
const NODES_MAX: usize = 64;

/// A disk that hangs must not keep a node from serving.
const DISK_LIMIT: Duration = Duration::from_secs(1);

/// The file systems that only one kernel mounts at a time: ext4, XFS, Btrfs, ZFS, F2FS, bcachefs, overlayfs and tmpfs.
/// On a shared one, such as NFS, a directory's lock may keep out only the nodes of the same machine.
const UNSHARED: [u32; 8] =
    [0xef53, 0x5846_5342, 0x9123_683e, 0x2fc1_2fc1, 0xf2f5_2010, 0xca45_1a4e, 0x794c_7630, 0x0102_1994];

/// Adds `node` to those that have had `directory`, whose lock it must hold until it ends. Returns the others.
pub fn succeed(directory: File, node: NodeId) -> Vec<NodeId> {
    let (sender, receiver) = mpsc::channel();
    // The sender goes when the thread ends.
    _ = std::thread::Builder::new().name("lineage".into()).spawn(move || {
        let recorded = identity(&directory).and_then(|identity| {
            let predecessors = read(&directory, identity)?;
            _ = sender.send(predecessors.clone());
            write(&directory, identity, node, &predecessors)
        });
        if let Err(error) = recorded {
            tracing::warn!(
                "cannot record this node in its data directory, so a restore after a reboot will take \
                 --confirm-ended: {error:#}"
            );
        }
    });
    let predecessors = receiver.recv_timeout(DISK_LIMIT).unwrap_or_default();
    _ = receiver.recv_timeout(DISK_LIMIT);
    predecessors
}

fn read(directory: &File, identity: u64) -> Result<Vec<NodeId>> {
    let mut words = [0u64; 1 + NODES_MAX];
    let count = match fgetxattr(directory, ATTRIBUTE, words.as_mut_bytes()) {
        Err(rustix::io::Errno::NODATA) => 0,
        bytes => bytes? / size_of::<u64>(),
    };
    let nodes = words[..count].strip_prefix(&[identity]).unwrap_or_default();
    Ok(nodes.iter().copied().map(NodeId).collect())
}

fn write(directory: &File, identity: u64, node: NodeId, predecessors: &[NodeId]) -> Result<()> {
    let nodes = [&node].into_iter().chain(predecessors).take(NODES_MAX).map(|node| node.0);
    let words = Vec::from_iter([identity].into_iter().chain(nodes));
    fsetxattr(directory, ATTRIBUTE, words.as_bytes(), XattrFlags::empty())?;
    Ok(directory.sync_all()?)
}

/// What a directory keeps over a reboot, and does not share with a copy. Its device's number may change, so it is no part.
fn identity(directory: &File) -> Result<u64> {
    let (metadata, kind) = (directory.metadata()?, fstatfs(directory)?.f_type as u32);
    ensure!(UNSHARED.contains(&kind), "other machines may share its file system, of type {kind:#x}");
    // No program that copies files can set this.
    let born = metadata.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    let born = born.filter(|it| !it.is_zero()).context("its file system does not say when it was made")?;
    // This tells a snapshot from its original. But XFS gives only the device's number.
    let volume = Some(fstatvfs(directory)?.f_fsid).filter(|&it| it != metadata.dev());
    // All of that is the same on a clone of the whole disk. Only the hardware differs, where it can be seen.
    let device = format!("/sys/dev/block/{}:{}", major(metadata.dev()), minor(metadata.dev()));
    let disk = ["serial", "device/serial", "wwid", "device/wwid", "dm/uuid"]
        .map(|name| ["", "../"].map(|whole| fs::read(format!("{device}/{whole}{name}")).ok()));
    let machine = fs::read("/sys/class/dmi/id/product_uuid").ok();
    let hash = blake3::hash(&postcard::to_allocvec(&(kind, metadata.ino(), born, volume, disk, machine))?);
    Ok(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_directory_names_its_last_nodes_wherever_it_is_moved() {
        let folder = tempfile::tempdir().unwrap();
        let (first, second) = (folder.path().join("first"), folder.path().join("second"));
        fs::create_dir(&first).unwrap();
        let (directory, last) = (File::open(&first).unwrap(), NODES_MAX as u64 + 1);
        let before = identity(&directory).unwrap();
        for node in 0..=last {
            write(&directory, before, NodeId(node), &read(&directory, before).unwrap()).unwrap();
        }
        fs::rename(first, &second).unwrap();
        let moved = File::open(second).unwrap();
        let nodes = read(&moved, identity(&moved).unwrap()).unwrap();
        assert_eq!(nodes, Vec::from_iter((2..=last).rev().map(NodeId)));
    }

    #[test]
    fn a_directory_that_cannot_keep_a_record_names_nobody() {
        for node in 0..2 {
            assert_eq!(succeed(File::open("/proc").unwrap(), NodeId(node)), []);
        }
    }
}
