//! Keeps other users of the machine from reading a file that they were not meant to.

use std::fs::{File, Metadata, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use anyhow::{Result, ensure};
use rustix::fs::{XattrFlags, fremovexattr, fsetxattr, lgetxattr};
use rustix::io::Errno;

pub const OWNER_ONLY: u32 = 0o600;
const STICKY: u32 = 0o1000;
const ACCESS_LIST: &str = "system.posix_acl_access";
const ATTRIBUTE_BYTES_MAX: usize = 64 << 10;

/// In a folder such as /tmp, anyone may have taken the name first, with a pipe or a link that leads where they can read.
pub fn refuse_planted(found: &Metadata, folder: &Path) -> Result<()> {
    let folder = folder.metadata()?;
    let trusted = [rustix::process::geteuid().as_raw(), folder.uid()];
    ensure!(
        folder.mode() & STICKY == 0 || trusted.contains(&found.uid()),
        "another user has taken that name, in a folder that users share"
    );
    Ok(())
}

/// Opens `file` to those who may use the file at `model`, if there is one. A mode means something only together
/// with its owner, group and access list, so unless all of those are the same, `file` is for its owner alone.
pub fn copy(model: &Path, file: &File) {
    let Ok(found) = model.symlink_metadata() else { return };
    let is_own = found.is_file() && file.metadata().is_ok_and(|own| own.uid() == found.uid());
    // Some file systems have no modes.
    let set_mode = |mode| drop(file.set_permissions(Permissions::from_mode(mode)));
    set_mode(OWNER_ONLY);
    if is_own && copy_group(&found, file).and_then(|()| copy_access_list(model, file)).is_ok() {
        set_mode(found.mode() & 0o777);
    }
}

fn copy_group(model: &Metadata, file: &File) -> io::Result<()> {
    if file.metadata()?.gid() == model.gid() { Ok(()) } else { fchown(file, None, Some(model.gid())) }
}

fn copy_access_list(model: &Path, file: &File) -> io::Result<()> {
    let mut list = vec![0; ATTRIBUTE_BYTES_MAX];
    let copied = match lgetxattr(model, ACCESS_LIST, &mut list[..]) {
        Ok(bytes) => return Ok(fsetxattr(file, ACCESS_LIST, &list[..bytes], XattrFlags::empty())?),
        // The folder may have given the new file one.
        Err(Errno::NODATA) => fremovexattr(file, ACCESS_LIST),
        Err(error) => Err(error),
    };
    match copied {
        Err(Errno::NODATA | Errno::NOTSUP) => Ok(()),
        other => Ok(other?),
    }
}
