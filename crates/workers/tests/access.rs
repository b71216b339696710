//! Replacing a file lets nobody read it who was not meant to. The tests that play two users need root.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, lchown, symlink};
use std::path::{Path, PathBuf};

use farline_workers::output::{Destination, Draft};
use rustix::fs::{CWD, FileType, Mode, XattrFlags, getxattr, mknodat, setxattr};
use tempfile::TempDir;

const STRANGER: u32 = 61_002;
const LAB: u32 = 61_101;
const ACCESS_LIST: &str = "system.posix_acl_access";

fn older_file(mode: u32) -> (TempDir, PathBuf) {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("out");
    fs::write(&path, "older").unwrap();
    fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
    (folder, path)
}

fn draft(path: &Path) -> Draft {
    Destination::check(path).unwrap().private_draft().unwrap()
}

fn mode_and_group(path: &Path) -> (u32, u32) {
    path.metadata().map(|found| (found.mode() & 0o777, found.gid())).unwrap()
}

fn give_away(path: &Path, user: Option<u32>, group: Option<u32>) -> bool {
    lchown(path, user, group).inspect_err(|error| eprintln!("skipped, since it needs root: {error}")).is_ok()
}

/// As `setfacl -m u:STRANGER:r,g::-` makes it, in the form that Linux stores.
fn list_that_admits_only_the_stranger() -> Vec<u8> {
    let entries = [(1u16, 6u16, !0), (2, 4, STRANGER), (4, 0, !0), (0x10, 4, !0), (0x20, 0, !0)];
    let bytes = entries.map(|(tag, rights, id)| [(u32::from(rights) << 16) | u32::from(tag), id]);
    [2].iter().chain(bytes.as_flattened()).flat_map(|word| word.to_le_bytes()).collect()
}

fn access_list(path: &Path) -> Option<Vec<u8>> {
    let mut list = [0; 256];
    getxattr(path, ACCESS_LIST, &mut list[..]).ok().map(|bytes| list[..bytes].to_vec())
}

#[test]
fn a_draft_is_private_until_it_replaces_the_older_file() {
    let (_folder, path) = older_file(0o666);
    let draft = draft(&path);
    assert_eq!(draft.file().metadata().unwrap().mode() & 0o777, 0o600);
    draft.publish().unwrap();
    assert_eq!(mode_and_group(&path).0, 0o666);
}

#[test]
fn another_users_file_does_not_say_who_may_read() {
    let (_folder, path) = older_file(0o666);
    if give_away(&path, Some(STRANGER), None) {
        draft(&path).publish().unwrap();
        assert_eq!(mode_and_group(&path).0, 0o600);
    }
}

#[test]
fn the_group_is_kept_with_the_mode() {
    let (_folder, path) = older_file(0o640);
    if give_away(&path, None, Some(LAB)) {
        draft(&path).publish().unwrap();
        assert_eq!(mode_and_group(&path), (0o640, LAB));
    }
}

#[test]
fn the_access_list_is_the_older_files_and_not_the_folders() {
    let (folder, path) = older_file(0o640);
    let list = list_that_admits_only_the_stranger();
    if let Err(error) = setxattr(folder.path(), "system.posix_acl_default", &list, XattrFlags::empty()) {
        return eprintln!("skipped, since the file system has no access lists: {error}");
    }
    draft(&path).publish().unwrap();
    assert_eq!(access_list(&path), None);

    rustix::fs::removexattr(folder.path(), "system.posix_acl_default").unwrap();
    setxattr(&path, ACCESS_LIST, &list, XattrFlags::empty()).unwrap();
    draft(&path).publish().unwrap();
    assert_eq!(access_list(&path), Some(list));
}

#[test]
fn a_name_that_another_user_has_taken_in_a_shared_folder_is_refused() {
    let (folder, own) = older_file(0o644);
    fs::set_permissions(&folder, Permissions::from_mode(0o1777)).unwrap();
    let [file, link, pipe] = ["file", "link", "pipe"].map(|name| folder.path().join(name));
    fs::write(&file, "").unwrap();
    symlink(&own, &link).unwrap();
    mknodat(CWD, &pipe, FileType::Fifo, Mode::RWXU, 0).unwrap();
    let _reader = fs::File::options().read(true).write(true).open(&pipe).unwrap();
    for path in [pipe, link, file] {
        assert!(Destination::check(&path).is_ok());
        if give_away(&path, Some(STRANGER), None) {
            let error = format!("{:#}", Destination::check(&path).err().expect("it is refused"));
            assert!(error.contains("another user has taken that name"), "{error}");
        }
    }
}
