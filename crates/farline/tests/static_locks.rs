//! A forked child would inherit a static lock that another thread held, and nobody would ever free it.

use std::fs;
use std::path::Path;

/// The names of the static locks in the source files under `folder`.
fn static_locks(folder: &Path) -> Vec<String> {
    let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let of_file = |path: &Path| {
        let text = fs::read_to_string(path).unwrap();
        let statics = text.split(" static ").skip(1).chain(text.split("\nstatic ").skip(1));
        let declarations = statics.filter_map(|rest| rest.split('=').next()?.split_once(": "));
        let is_lock = |kind: &str| kind.contains("Lock") || kind.contains("Mutex") || kind.trim() == "Once";
        let locks = declarations.filter(|(name, kind)| !name.contains(' ') && is_lock(kind));
        Vec::from_iter(locks.map(|(name, _)| name.to_owned()))
    };
    entries.flat_map(|path| if path.is_dir() { static_locks(&path) } else { of_file(&path) }).collect()
}

#[test]
fn no_code_of_a_client_has_a_static_lock() {
    let crates = ["admin", "config", "farline", "group", "protocol", "transport", "verbs"];
    let folders = crates.into_iter().chain(["../bindings/c", "../bindings/python"]);
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    let mut locks = Vec::from_iter(folders.flat_map(|name| static_locks(&root.join(name).join("src"))));
    locks.sort();
    // The first is only in builds for sabotage, the third is made as Python imports the package, and the others are a node's.
    assert_eq!(locks, ["FROM_ENVIRONMENT", "ON_WAIT", "SET_WAKEUP", "SPARES"]);
}
