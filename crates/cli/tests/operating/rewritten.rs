//! `farline load` of a file that is rewritten in place meanwhile.

use std::fs;
use std::process::Command;

use crate::common::{connect, export, fail, fail_midway, succeed};
use crate::lab::Lab;

/// Rewrites the file once its reader has read so many bytes, in both passes together.
const REWRITER: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/types.h>

ssize_t read(int file, void *buffer, size_t bytes) {
    static long total, is_done;
    char name[16] = "";
    prctl(PR_GET_NAME, name);
    ssize_t (*real)(int, void *, size_t) = dlsym(RTLD_NEXT, "read");
    if (strcmp(name, "reader") != 0) return real(file, buffer, bytes);
    if (total >= atol(getenv("REWRITE_AFTER")) && !is_done++ && system("cat new.npy 1<> file.npy") != 0) abort();
    ssize_t count = real(file, buffer, bytes);
    total += count;
    return count;
}
"#;

#[test]
fn a_load_takes_no_row_but_those_that_it_has_checked() {
    // Three pieces, of which the first and the last differ between the versions.
    const RECORDS: usize = 20_000;
    let lab = Lab::new();
    fs::write(lab.sandbox.path("shim.c"), REWRITER).unwrap();
    let compile = ["-shared", "-fPIC", "-o", "shim.so", "shim.c", "-ldl"];
    succeed(Command::new("cc").args(compile).current_dir(lab.sandbox.path("")));
    for table in ["source", "t"] {
        lab.run(&format!("table create {table} --records {RECORDS} a:u64 b:bytes992"));
    }
    for (version, value) in [("old", 1), ("new", 2)] {
        lab.run(&format!("update source 0.a={value} {}.a={value}", RECORDS - 1));
        lab.run(&format!("export source {version}.npy"));
    }
    let load = |halves: u64| {
        let bytes = fs::copy(lab.sandbox.path("old.npy"), lab.sandbox.path("file.npy")).unwrap();
        let mut load = lab.command("load t file.npy");
        load.env("LD_PRELOAD", lab.sandbox.path("shim.so"));
        load.env("REWRITE_AFTER", (bytes * halves / 2).to_string());
        load
    };
    let mut client = connect(&lab.cluster);
    let table = client.open_table("t").unwrap();
    let mut ends = || {
        let bytes = export(&mut client, &table);
        [bytes[0], bytes[(RECORDS - 1) * table.record_bytes()]]
    };

    fail_midway(&mut load(3), "the file has changed");
    assert_eq!(ends(), [1, 0]);
    // During the first pass, and between the two.
    for halves in [1, 2] {
        fail(&mut load(halves), "nothing was loaded from file.npy: the file has changed");
        assert_eq!(ends(), [1, 0]);
    }
}
