//! Refuses a folder that another user controls, who could replace what is kept there, or lead a write elsewhere by a link.
//!
//! A folder above it may be another user's, as a project's often is, unless it lies where anybody could have made it.

use std::fs::{self, DirBuilder, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::fs::Mode;

use crate::Error;

/// As many as Linux follows.
const LINKS_MAX: usize = 40;

/// Makes the folder, for this user alone, unless it is there and [is this user's](require_own_folder).
pub fn make_own_folder(path: &Path) -> Result<(), Error> {
    require_own_folder(path)?;
    DirBuilder::new().recursive(true).mode(0o700).create(path).map_err(|cause| Error::file(path, cause))?;
    // Another user may have been quicker.
    require_own_folder(path)
}

/// Fails if another user controls the folder, or the way to it. It need not exist.
pub fn require_own_folder(path: &Path) -> Result<(), Error> {
    let user = rustix::process::geteuid().as_raw();
    let find = || match flaw_on_the_way(&std::path::absolute(path)?, user, LINKS_MAX)? {
        None => flaw_inside(path, user),
        flaw => Ok(flaw),
    };
    match find() {
        Ok(Some((path, reason))) => Err(Error::ForeignFolder { path, reason }),
        Err(cause) if cause.kind() != ErrorKind::NotFound => Err(Error::file(path, cause)),
        _ => Ok(()),
    }
}

/// Whether an entry with this owner is another user's, in a `folder` that is open to others. The sticky bit allows that.
pub fn is_planted(owner: u32, folder: &Metadata) -> bool {
    has(folder, Mode::SVTX)
        && (has(folder, Mode::WGRP) || has(folder, Mode::WOTH))
        && ![0, folder.uid(), rustix::process::geteuid().as_raw()].contains(&owner)
}

type Flaw = Option<(PathBuf, &'static str)>;

const FOREIGN: &str = "it belongs to another user";
const OPEN: &str = "other users can replace what is in it, which `chmod go-w` would prevent";

fn has(metadata: &Metadata, bit: Mode) -> bool {
    Mode::from_raw_mode(metadata.mode()).contains(bit)
}

fn is_foreign(metadata: &Metadata, user: u32) -> bool {
    ![user, 0].contains(&metadata.uid())
}

fn flaw_on_the_way(path: &Path, user: u32, links_left: usize) -> io::Result<Flaw> {
    let Some(parent) = path.parent() else { return Ok(None) };
    if let Some(flaw) = flaw_on_the_way(parent, user, links_left)? {
        return Ok(Some(flaw));
    }
    let above = parent.metadata()?;
    if has(&above, Mode::WOTH) && above.is_dir() && !has(&above, Mode::SVTX) {
        return Ok(Some((parent.into(), OPEN)));
    }
    // Without any last slash, which would have a link followed.
    let path = PathBuf::from_iter(path.components());
    let entry = path.symlink_metadata()?;
    if has(&above, Mode::WOTH) && is_foreign(&entry, user) && entry.uid() != above.uid() {
        return Ok(Some((path, FOREIGN)));
    }
    if !entry.is_symlink() {
        return Ok(None);
    }
    let links_left = links_left.checked_sub(1).ok_or(rustix::io::Errno::LOOP)?;
    flaw_on_the_way(&parent.join(path.read_link()?), user, links_left)
}

fn flaw_inside(path: &Path, user: u32) -> io::Result<Flaw> {
    let folder = path.metadata()?;
    // Many systems give each user a group of their own, with the same number, and let that write.
    let is_open = has(&folder, Mode::WOTH) || (has(&folder, Mode::WGRP) && folder.gid() != user);
    if is_foreign(&folder, user) {
        return Ok(Some((path.into(), FOREIGN)));
    } else if !is_open || !folder.is_dir() {
        return Ok(None);
    } else if !has(&folder, Mode::SVTX) {
        return Ok(Some((path.into(), OPEN)));
    }
    // The sticky bit protects what this user makes, but another may have taken a name first.
    let mut entries = fs::read_dir(path)?.flatten();
    let taken = entries.find(|entry| entry.metadata().is_ok_and(|it| is_foreign(&it, user)));
    Ok(taken.map(|entry| (entry.path(), FOREIGN)))
}

#[cfg(test)]
mod tests {
    use std::fs::Permissions;
    use std::os::unix::fs::{PermissionsExt, lchown, symlink};

    use super::*;

    #[test]
    fn a_folder_is_refused_if_others_can_replace_it_or_what_is_in_it() {
        let scratch = tempfile::tempdir().unwrap();
        let [above, folder, link] = ["above", "above/data", "link"].map(|name| scratch.path().join(name));
        make_own_folder(&folder).unwrap();
        symlink("above/data", &link).unwrap();
        for (modes, is_taken) in [
            ([0o755, 0o755], true),
            ([0o1777, 0o1777], true),
            ([0o777, 0o700], false),
            ([0o700, 0o707], false),
        ] {
            for (path, mode) in [&above, &folder].into_iter().zip(modes) {
                fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
            }
            assert_eq!(
                [&folder, &link].map(|path| make_own_folder(path).is_ok()),
                [is_taken; 2],
                "{modes:?}"
            );
        }
    }

    #[test]
    fn so_is_one_of_another_user() {
        let scratch = tempfile::tempdir().unwrap();
        // Root's are trusted, and only root can give one away.
        let _ = lchown(scratch.path(), Some(60002), None);
        assert_eq!(flaw_inside(scratch.path(), 60001).unwrap(), Some((scratch.path().into(), FOREIGN)));
    }
}
