//! `ARCHITECTURE.md` names only what exists. All that it puts in backquotes is a path, or else a function
//! or a type in the file that it names next.

use std::fs;
use std::path::{Path, PathBuf};

const PAGE: &str = include_str!("../../../../ARCHITECTURE.md");

/// A path counts from the root, from the protocol's sources, or from those of the crate that it begins with.
fn locate(path: &str) -> Option<PathBuf> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let (first, rest) = path.split_once('/').unwrap_or((path, "."));
    let candidates =
        [path.into(), format!("crates/protocol/src/{path}"), format!("crates/{first}/src/{rest}")];
    candidates.into_iter().map(|candidate| root.join(candidate)).find(|candidate| candidate.exists())
}

/// `name` is `function`, `Type` or `Type::function`.
fn defines(source: &str, name: &str) -> bool {
    let words: Vec<_> = source.split(|letter: char| !letter.is_alphanumeric() && letter != '_').collect();
    name.split("::").all(|part| {
        let keywords: &[&str] =
            if part.starts_with(char::is_uppercase) { &["struct", "impl"] } else { &["fn"] };
        words.windows(2).any(|pair| keywords.contains(&pair[0]) && pair[1] == part)
    })
}

fn missing_from(page: &str) -> Vec<String> {
    let (mut missing, mut names) = (Vec::new(), Vec::new());
    for quoted in page.split('`').skip(1).step_by(2) {
        if !quoted.contains(['/', '.']) {
            names.push(quoted);
            continue;
        }
        let file = locate(quoted);
        missing.extend(file.is_none().then(|| quoted.to_owned()));
        let source = file.and_then(|file| fs::read_to_string(file).ok()).unwrap_or_default();
        let undefined = names.drain(..).filter(|name| !defines(&source, name));
        missing.extend(undefined.map(|name| format!("{name} in {quoted}")));
    }
    missing.extend(names.into_iter().map(|name| format!("{name} in no file")));
    missing
}

#[test]
fn every_path_and_function_that_the_architecture_names_exists() {
    assert_eq!(missing_from(PAGE), [""; 0]);
}

#[test]
fn a_planted_path_and_a_planted_function_are_missed() {
    let page = "`Client::read` and `Client::rea` (`farline/client.rs`), `client/gone.rs`, and `read`";
    assert_eq!(missing_from(page), ["Client::rea in farline/client.rs", "client/gone.rs", "read in no file"]);
}
