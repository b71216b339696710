//! Runs the `console` blocks of the documents, each document's in one shell, and compares what they print.

use std::path::Path;
use std::process::Command;

use crate::common::{FARLINE, Sandbox, succeed};

pub const GUIDE: &str = include_str!("../../../../docs/guide.md");
const OPERATIONS: &str = include_str!("../../../../docs/operations.md");
const SEPARATOR: &str = "--next-command--";
/// The documents show what these print while no member trails. They are run again while they say that one does,
/// unless the cluster was calm before and its map has not changed.
const OF_A_CALM_CLUSTER: [&str; 2] = ["farline checkpoint", "farline top --once"];
const WHEN_CALM: &str = r#"when_calm() {
    local before printed deadline=$((SECONDS + 60))
    while
        before=$(farline status 2>&1)
        printed=$("$@" 2>&1) && grep -qE '[0-9] trailing\)|took no part' <<<"$printed" && ((SECONDS < deadline))
    do
        [[ $before == *'three complete replicas'* && $before != *' trails, '* && $(farline status 2>&1) == "${before%%,*},"* ]] && break
    done
    echo "$printed"
}"#;

/// The fenced blocks in one language.
fn blocks<'a>(document: &'a str, language: &str) -> impl Iterator<Item = &'a str> {
    document
        .split("```")
        .skip(1)
        .step_by(2)
        .filter_map(move |block| block.strip_prefix(language)?.strip_prefix('\n'))
}

/// Every `rust` block of the document must stand in `source`, white space aside.
pub fn assert_rust_is_in(document: &str, source: &str) {
    let squeeze = |text: &str| text.split_whitespace().collect::<String>();
    assert!(blocks(document, "rust").count() > 0);
    for block in blocks(document, "rust") {
        assert!(squeeze(source).contains(&squeeze(block)), "this example is not tested:\n{block}");
    }
}

/// In `shown`, three dots stand for anything.
fn is_like(printed: &str, shown: &str) -> bool {
    let Some((start, rest)) = shown.split_once("...") else { return printed == shown };
    let Some(printed) = printed.strip_prefix(start) else { return false };
    (0..=printed.len()).any(|skipped| printed.get(skipped..).is_some_and(|printed| is_like(printed, rest)))
}

/// A line that starts with `$ ` is a command, and the lines below it are what it must print.
fn run_commands(document: &str) {
    let text: String = blocks(document, "console").collect();
    let steps = format!("\n{text}");
    let steps: Vec<_> =
        steps.split("\n$ ").skip(1).map(|step| step.split_once('\n').unwrap_or((step, ""))).collect();
    assert!(!steps.is_empty());
    let line = |&(command, _): &(&str, &str)| {
        let prefix = if OF_A_CALM_CLUSTER.contains(&command) { "when_calm " } else { "" };
        format!("{prefix}{command}\necho {SEPARATOR}\n")
    };
    let script: String = steps.iter().map(line).collect();
    let (sandbox, mut shell) = (Sandbox::new(), Command::new("bash"));
    let path =
        format!("{}:{}", Path::new(FARLINE).parent().unwrap().display(), std::env::var("PATH").unwrap());
    shell.args(["-c", &format!("exec 2>&1\n{WHEN_CALM}\n{script}")]).current_dir(sandbox.path(""));
    let output = succeed(shell.env("PATH", path).env("TMPDIR", sandbox.path("").components().as_path()));
    assert_eq!(output.matches(SEPARATOR).count(), steps.len(), "{output}");
    for ((command, shown), printed) in steps.iter().zip(output.split(SEPARATOR)) {
        assert!(is_like(printed.trim(), shown.trim()), "$ {command}\nprinted:{printed}\nand not:\n{shown}");
    }
}

#[test]
fn every_etcd_that_is_shown_outlives_two_machines() {
    let shown = [
        include_str!("../../../../docs/operations/by-hand.md"),
        include_str!("../../../../deploy/systemd/farline.env"),
    ]
    .concat();
    let lists = ["etcd://", "--initial-cluster "].map(|start| shown.split(start).skip(1));
    let lists = Vec::from_iter(lists.into_iter().flatten().filter_map(|rest| rest.split_whitespace().next()));
    assert!(lists.len() >= 3);
    lists.iter().for_each(|list| assert_eq!(list.split(',').count(), 5, "{list}"));
}

#[test]
fn the_commands_of_the_guide_print_what_it_shows() {
    run_commands(GUIDE);
}

#[test]
fn the_commands_for_operators_print_what_is_shown() {
    run_commands(OPERATIONS);
}

#[test]
fn the_commands_for_keyed_tables_print_what_is_shown() {
    run_commands(include_str!("../../../../docs/keyed-tables.md"));
}
