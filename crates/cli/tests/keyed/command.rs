//! The command on keyed tables.

use std::fs;

use farline::{Schema, Type};
use farline_keyed::KeyedTable;
use farline_transport::Disorder;

use super::common::{self, Sandbox, fail, succeed};

#[test]
fn files_are_loaded_and_exported_by_key_in_every_format() {
    let (sandbox, cluster) = (Sandbox::new(), common::cluster(Disorder::Mild));
    let farline = |arguments: &str| sandbox.farline(&format!("{arguments} --cluster {}", cluster.name()));
    let write = |name: &str, text: &str| fs::write(sandbox.path(name), text).unwrap();
    let create = |name: &str| {
        succeed(&mut farline(&format!("table create {name} --key i16 key:u8 total:f64:counter")))
    };
    create("table");
    write("first.csv", "total,_key,key\n0.5,-7,1\n1.5,300,2\n0.5,-7,1\n");
    assert!(
        succeed(&mut farline("load table first.csv"))
            .contains("3 records into table, of which 2 have new keys")
    );
    write("second.csv", "account,total,other\n300,2.5,x\n9,3.5,y\n");
    succeed(&mut farline("load table second.csv --key-column account --fields total"));
    let expected = "_key,key,total\n-7,1,0.5\n300,2,2.5\n9,0,3.5\n";

    for (rows, reason) in [("5,1,1\n5,2,1\n", "key 5 is given twice"), ("5,1,1\n40000,1,1\n", "40000")] {
        write("bad.csv", &format!("_key,key,total\n{rows}"));
        fail(&mut farline("load table bad.csv"), reason);
    }
    fail(&mut farline("load table second.csv"), "nothing was loaded");
    fail(&mut farline("load table first.csv --first-id 0"), "is loaded by key");
    fail(&mut farline("export table - --ids 0..1"), "is exported whole");
    fail(&mut farline("get table 0"), "so give --keys");
    fail(&mut farline("get table --keys 9 5"), "has no key \"5\"");
    fail(&mut farline("update table 0.key=1"), "is a keyed table");
    assert_eq!(succeed(&mut farline("export table -")), expected);
    assert_eq!(succeed(&mut farline("get table --keys 9 -7")), "2: key=0 total=3.5\n0: key=1 total=0.5\n");

    for format in ["csv", "npy", "parquet"] {
        create(format);
        succeed(&mut farline(&format!("export table all.{format}")));
        succeed(&mut farline(&format!("load {format} all.{format}")));
        assert_eq!(succeed(&mut farline(&format!("export {format} -"))), expected);
        succeed(&mut farline(&format!("table drop {format}")));
    }
    assert_eq!(succeed(&mut farline("table list")).lines().count(), 4);
}

#[test]
fn a_run_leaves_its_communities_in_a_keyed_table() {
    let (sandbox, cluster) = (Sandbox::new(), common::cluster(Disorder::Mild));
    let farline = |arguments: &str| {
        let mut command = sandbox.farline(arguments);
        command.env("FARLINE_CLUSTER", cluster.name());
        command
    };
    let edges = "ann lee,bob\nbob,cat\ncat,ann lee\ncat,dan\ndan,eve\neve,fay\nfay,dan\n";
    fs::write(sandbox.path("edges.csv"), edges).unwrap();
    succeed(&mut farline("table create a.b --key bytes8 age:u8 label:i32 score:f32"));
    succeed(&mut farline("table create short --key bytes3 label:u32"));
    let client = &mut common::connect(&cluster);
    let table = KeyedTable::open(client, "a.b").unwrap();
    table.insert(client, &["bob", "zed"], Some(&[9; 24])).unwrap();

    let run = |into: &str| farline(&format!("leiden edges.csv --out out.txt --into {into}"));
    fail(&mut run("a.b.score"), "must be an integer");
    fail(&mut run("a.b.other"), "no field");
    fail(&mut run("absent.label"), "no table");
    assert!(!sandbox.path("out.txt").exists(), "those are refused before the run");
    fail(&mut run("short.label"), "\"ann lee\" has 7 bytes");
    succeed(&mut run("a.b.label"));

    let lines = fs::read_to_string(sandbox.path("out.txt")).unwrap();
    for (name, community) in lines.lines().map(|line| line.rsplit_once(' ').unwrap()) {
        let printed = succeed(farline("get a.b --fields age,label --keys").arg(name));
        let age = if name == "bob" { 9 } else { 0 };
        assert!(printed.ends_with(&format!(": age={age} label={community}\n")), "{name}: {printed}");
    }
    assert_eq!(table.count(client).unwrap(), 7);
}

#[test]
fn names_are_text_in_csv_and_come_back_as_they_were() {
    let (sandbox, cluster) = (Sandbox::new(), common::cluster(Disorder::Mild));
    let farline = |arguments: &str| sandbox.farline(&format!("{arguments} --cluster {}", cluster.name()));
    let client = &mut common::connect(&cluster);
    let schema = Schema::new().plain("score", Type::F32);
    let [first, second] =
        ["first", "second"].map(|name| KeyedTable::create(client, name, Type::Bytes(8), &schema).unwrap());

    for (row, reason) in [("bernadette,1", "has 10 bytes"), (",1", "is missing"), ("NA,1", "is missing")] {
        fs::write(sandbox.path("bad.csv"), format!("key,score\nann,1\n{row}\n")).unwrap();
        fail(&mut farline("load first bad.csv"), reason);
    }
    fs::write(sandbox.path("names.csv"), "key;score\n zoë ;0,5\n1.5;2\n007;3\n").unwrap();
    succeed(&mut farline("load first names.csv"));
    let odd = ["", "NA", " a ", "a,\"b\"", "a\nb", "a\tb", "# c", "key", "1,5", "NaN", "\u{feff}a"];
    first.insert(client, &odd, None).unwrap();
    assert!(
        succeed(&mut farline("export first -")).starts_with("key,score\n\"zoë\",0.5\n1.5,2.0\n007,3.0\n")
    );
    succeed(&mut farline("export first all.csv"));
    succeed(&mut farline("load second all.csv"));
    let ids = Vec::from_iter(0..14);
    assert_eq!(second.keys(client, &ids).unwrap(), first.keys(client, &ids).unwrap());

    first.insert(client, &[vec![0xFF]], None).unwrap();
    fail(&mut farline("export first all.csv"), "is not text");
    succeed(&mut farline("export first all.parquet"));
    assert!(succeed(&mut farline("load second all.parquet")).contains("of which 1 have new keys"));
}
