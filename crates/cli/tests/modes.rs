//! Other users of a machine cannot read what a cluster puts on its disk.

mod common;

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use common::{Sandbox, succeed};
use farline::{Client, Schema, Type};
use rustix::fs::Mode;

fn mode(path: &Path) -> u32 {
    path.metadata().unwrap().permissions().mode() & 0o777
}

fn all_under(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| [all_under(&path), vec![path]].concat()).collect()
}

/// The cluster's directory was there before, and open to all.
fn cluster() -> Sandbox {
    rustix::process::umask(Mode::from_raw_mode(0o022));
    let sandbox = Sandbox::new();
    fs::create_dir(sandbox.path("lab")).unwrap();
    succeed(&mut sandbox.farline("up --nodes 3 --cluster lab"));
    let mut client = Client::connect(sandbox.path("lab").to_str().unwrap()).unwrap();
    let table = client.create_table("private", &Schema::new().plain("value", Type::U64), 100).unwrap();
    client.load(&table, 0, &[7; 800]).unwrap();
    sandbox
}

#[test]
fn checkpoints_the_secret_the_configuration_store_and_the_logs_are_for_their_owner_alone() {
    let sandbox = cluster();
    succeed(&mut sandbox.farline("checkpoint --cluster lab"));
    let lab = sandbox.path("lab");
    // A data directory that was there before protects nothing, so each part of a checkpoint must protect itself.
    let mut paths = all_under(&lab.join("data"));
    assert!(paths.iter().any(|path| path.ends_with("records")));
    paths.extend(["data", "secret", "register", "logs"].map(|name| lab.join(name)));
    let open = paths.iter().filter(|path| mode(path) & 0o077 != 0);
    let open = open.map(|path| format!("{:o} {}", mode(path), path.file_name().unwrap().display()));
    assert_eq!(Vec::from_iter(open), [""; 0]);
}

#[test]
fn an_export_is_private_unless_it_replaces_a_file_that_was_not() {
    let sandbox = cluster();
    let export = || {
        succeed(&mut sandbox.farline("export private out.csv --cluster lab"));
        format!("{:o}", mode(&sandbox.path("out.csv")))
    };
    assert_eq!(export(), "600");
    fs::set_permissions(sandbox.path("out.csv"), Permissions::from_mode(0o640)).unwrap();
    assert_eq!(export(), "640");
}

#[test]
fn logs_that_are_kept_after_a_violation_get_a_new_folder_that_only_their_owner_can_enter() {
    let cluster = common::cluster_with(farline_admin::local::Plan { nodes: 3, ..Default::default() });
    let [first, second] = [(); 2].map(|()| cluster.directory().keep_logs("farline-chaos-1-").unwrap());
    assert_ne!(first, second);
    for folder in [first, second] {
        let (mode, logs) =
            (fs::metadata(&folder).unwrap().permissions().mode(), fs::read_dir(&folder).unwrap().count());
        fs::remove_dir_all(folder).unwrap();
        assert_eq!((mode & 0o077, logs), (0, 3));
    }
}

/// Root's commands write there too, and the cluster's owner must be able to read that.
#[test]
fn the_map_in_a_private_folder_is_readable_whatever_its_writers_umask() {
    let sandbox = cluster();
    let checkpoint = sandbox.farline("checkpoint --cluster lab");
    let mut masked = std::process::Command::new("sh");
    masked.args(["-c", "umask 077; exec \"$0\" \"$@\""]).arg(checkpoint.get_program());
    succeed(masked.args(checkpoint.get_args()).current_dir(sandbox.path("")));
    let mut values = all_under(&sandbox.path("lab/register"));
    values.retain(|path| path.file_name().unwrap().to_str().unwrap().starts_with("value"));
    assert!(!values.is_empty() && values.iter().all(|path| mode(path) == 0o644));
}
