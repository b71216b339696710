//! The crate keeps its shape: no import cycles, and no way to reach a socket, a thread or a clock.

mod sources;

use sources::{Path, Sources};
use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;

/// Every crate that is linked with the protocol. Before adding one, make sure that it cannot open a socket.
/// Only `farline-verbs` may use `libc` and `memmap2`, to map memory.
const LINKED: &str = "base64 bitflags cobs farline-protocol farline-verbs fastrand foldhash itoa libc log memchr \
    memmap2 once_cell pin-project-lite postcard rustc_apfloat serde serde_bytes serde_core serde_json smallvec \
    thiserror tracing tracing-core twox-hash zerocopy zmij";

fn sources_of(name: &str) -> Sources {
    sources::read(&std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("..").join(name).join("src"))
}

/// For each folder that has a cycle, the imports that form it. Its `mod.rs` counts as one of its children.
fn cycles(sources: &Sources) -> BTreeMap<String, BTreeSet<(String, String)>> {
    let mut folders: BTreeMap<String, BTreeSet<(String, String)>> = BTreeMap::new();
    for (importer, paths) in sources {
        for path in paths.iter().filter(|path| path[0] == "crate") {
            let imported = sources.keys().rfind(|module| path[1..].starts_with(module)).unwrap();
            let depth = importer.iter().zip(imported).take_while(|(one, other)| one == other).count();
            let child = |module: &Path| module.get(depth).cloned().unwrap_or("mod.rs".into());
            if importer != imported {
                let imports = folders.entry(importer[..depth].join("/")).or_default();
                imports.insert((child(importer), child(imported)));
            }
        }
    }
    folders.retain(|_, imports| {
        // An import is on no cycle if nothing leads to it or nothing follows it.
        for _ in 0..imports.len() {
            let (importers, imported): (BTreeSet<_>, BTreeSet<_>) = imports.iter().cloned().unzip();
            imports.retain(|(from, to)| imported.contains(from) && importers.contains(to));
        }
        !imports.is_empty()
    });
    folders
}

/// The paths that begin with one of `forbidden`. An address is only data.
fn uses_of(sources: &Sources, forbidden: &[&str]) -> Vec<String> {
    let is_forbidden = |path: &String| {
        forbidden.iter().any(|start| path.starts_with(start))
            && !["std::net::SocketAddr", "std::net::IpAddr"].iter().any(|it| path.starts_with(it))
    };
    let uses = sources.iter().flat_map(|(module, paths)| {
        let paths = paths.iter().map(|path| path.join("::")).filter(is_forbidden);
        paths.map(move |path| format!("{} names {path}", module.join("/")))
    });
    uses.collect()
}

/// The names of the protocol's dependencies, to the depth that `options` ask for.
fn dependencies(options: &[&str]) -> BTreeSet<String> {
    let mut tree = Command::new(env!("CARGO"));
    tree.args(["tree", "--frozen", "-p", "farline-protocol", "-e", "normal,no-proc-macro", "--prefix=none"]);
    let output = tree.args(options).current_dir(env!("CARGO_MANIFEST_DIR")).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let lines = str::from_utf8(&output.stdout).unwrap().lines();
    lines.filter_map(|line| line.split(' ').next()).map(str::to_owned).collect()
}

#[test]
fn no_modules_import_each_other() {
    let cycles = cycles(&sources_of("protocol"));
    assert!(cycles.is_empty(), "these imports form cycles: {cycles:?}");
}

#[test]
fn nothing_names_a_socket_a_thread_or_a_clock() {
    let sockets = ["std::net", "std::os::unix::net", "std::process", "libc::socket"];
    let others = ["std::thread", "std::fs", "std::time::Instant", "std::time::SystemTime"];
    let renamed = ["time::Instant", "time::SystemTime", "thread::", "net::", "fs::"];
    assert_eq!(uses_of(&sources_of("protocol"), &[&sockets[..], &others, &renamed].concat()), [""; 0]);
    assert_eq!(uses_of(&sources_of("verbs"), &sockets), [""; 0]);
}

#[test]
fn no_dependency_can_open_a_socket() {
    let mut unknown = dependencies(&[]);
    assert!(unknown.contains("farline-verbs"), "the tree was not understood: {unknown:?}");
    unknown.retain(|name| !LINKED.split(' ').any(|known| known == name));
    assert!(unknown.is_empty(), "nobody has checked whether these can open a socket: {unknown:?}");
    assert!(!dependencies(&["--depth=1"]).contains("libc"), "the protocol makes no system calls");
}

#[test]
fn a_planted_cycle_and_a_planted_clock_are_found() {
    let sources = sources::parse(&|module| {
        let text = match module.join("/").as_str() {
            "" => "mod high; mod low; #[cfg(test)] mod absent;",
            "high" => "mod child; use child::Child; use crate::{low::{self, Low}};",
            "high/child" => "use super::*; use std::{net::SocketAddr, time::{Duration, Instant}};",
            _ => "fn low() { assert!(crate::high::is_well()); }",
        };
        text.into()
    });
    assert_eq!(cycles(&sources).into_keys().collect::<Vec<_>>(), ["", "high"]);
    assert_eq!(
        uses_of(&sources, &["std::net", "std::time::Instant"]),
        ["high/child names std::time::Instant"]
    );
}
