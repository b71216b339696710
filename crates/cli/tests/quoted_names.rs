//! A name over several lines of CSV is never loaded as other names.

mod common;

use std::fs;

use common::{Sandbox, succeed};
use farline_transport::Disorder;

#[test]
fn lines_that_are_rows_by_themselves_and_also_one_row_together_are_refused() {
    let (sandbox, cluster) = (Sandbox::new(), common::cluster(Disorder::Mild));
    let farline = |words: &str| sandbox.farline(&format!("{words} --cluster {}", cluster.name()));
    succeed(&mut farline("table create t --key bytes32 value:u64"));
    for middle in ["", "c,6\n", "c\"\"d,6\n"] {
        fs::write(sandbox.path("rows.csv"), format!("key,value\n\"a\\\"\",5\n{middle}b\",7\n")).unwrap();
        let output = farline("load t rows.csv").output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains("or the end of a name"), "{said}");
        assert_eq!(succeed(&mut farline("export t -")), "key,value\n");
    }
    // As R writes them.
    fs::write(sandbox.path("rows.csv"), "key,value\n\"5\\\"\",1\n\"6\\\"\",2\nbare,3\n\"ann\",4\n").unwrap();
    succeed(&mut farline("load t rows.csv"));
    assert_eq!(succeed(&mut farline("export t -")).lines().count(), 5);
}
