//! New seeds, drawn from the code that a run depends on. So each change to it meets seeds that it has not been
//! fitted to, while the same code always gets the same verdict.

use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::path::Path;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const CRATES: [&str; 5] =
    ["crates/verbs", "crates/transport", "crates/protocol", "checks/history", "checks/simulator"];

/// The endless sequence that these sources give for `range`.
pub fn new_seeds(range: Range<u64>) -> impl Iterator<Item = u64> + Send {
    let mut hasher = DefaultHasher::new();
    range.hash(&mut hasher);
    CRATES.iter().for_each(|name| hash_rust(&Path::new(ROOT).join(name).join("src"), &mut hasher));
    let mut random = fastrand::Rng::with_seed(hasher.finish());
    std::iter::repeat_with(move || random.u64(range.clone()))
}

/// Neither the place of the checkout counts, nor an editor's files, nor the order in which a folder is listed.
fn hash_rust(path: &Path, hasher: &mut DefaultHasher) {
    if path.is_dir() {
        let mut paths = Vec::from_iter(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
        paths.sort();
        paths.iter().for_each(|path| hash_rust(path, hasher));
    } else if path.is_file() && path.extension().is_some_and(|ending| ending == "rs") {
        fs::read(path).unwrap().hash(hasher);
    }
}

#[test]
fn new_seeds_change_with_the_sources_and_with_nothing_else() {
    let hash_of = |copy: &str, files: &[(&str, &str)]| {
        // Several test programs have this test, and run at once.
        let folder = Path::new(env!("CARGO_TARGET_TMPDIR"))
            .join(concat!("sources-", env!("CARGO_CRATE_NAME")))
            .join(copy);
        fs::create_dir_all(folder.join("inner")).unwrap();
        files.iter().for_each(|(name, text)| fs::write(folder.join(name), text).unwrap());
        let mut hasher = DefaultHasher::new();
        hash_rust(&folder, &mut hasher);
        hasher.finish()
    };
    let original = hash_of("original", &[("a.rs", "one"), ("inner/b.rs", "two")]);
    assert_eq!(hash_of("moved", &[("inner/b.rs", "two"), ("a.rs", "one"), ("a.rs~", "old")]), original);
    assert_ne!(hash_of("changed", &[("a.rs", "one"), ("inner/b.rs", "three")]), original);
    assert!(new_seeds(10..1000).take(50).eq(new_seeds(10..1000).take(50)));
    assert!(CRATES.iter().all(|name| Path::new(ROOT).join(name).join("src/lib.rs").exists()));
}
