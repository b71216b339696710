//! `farline table`, `get`, `update` and `completions`. The guide's examples show their ordinary use.

use std::process::Command;

use serde_json::json;

use crate::common::{Sandbox, fail, json, succeed};
use crate::lab::Lab;

#[test]
fn every_type_is_set_added_to_and_compared_as_itself() {
    let lab = Lab::new();
    lab.run("table create t --records 2 a:u8 b:i16 c:f32 d:bytes2 e:u64 f:f64:counter");
    lab.run("update t 1.a-=1 1.b=-300 1.b+=1 1.c-=0.5 1.d=10ff 1.e=18446744073709551615 1.f=-inf");
    let fields = json!({"a": 255, "b": -299, "c": -0.5, "d": "10ff", "e": u64::MAX, "f": "-inf"});
    assert_eq!(json(&mut lab.command("get t 1")), json!([{"id": 1, "fields": fields}]));

    let holding = "--if 1.a>254 --if 1.b<0 --if 1.c<=-0.5 --if 1.d>=10fe --if 1.e!=0 --if 0.a=0";
    assert_eq!(lab.run(&format!("update t {holding} 0.b=1")), "committed\n");
    let refused = lab.command(&format!("update t {holding} --if 1.b>=0 0.b=2")).output().unwrap();
    assert_eq!((refused.status.code(), &*refused.stdout), (Some(3), &b"refused: 1.b>=0 does not hold\n"[..]));
    assert_eq!(json(&mut lab.command("get t 0"))[0]["fields"]["b"], 1);
}

#[test]
fn a_mistake_is_named_and_changes_nothing() {
    let lab = Lab::new();
    lab.run("table create t --records 2 a:u8 d:bytes2 total:i64:counter");
    let before = (lab.run("table list --json"), lab.run("get t 0..2"));
    for (arguments, reason) in [
        ("table create t --records 1 a:u8", "already exists"),
        ("table create u --records 1 a:u7", "\"u7\" is not a type"),
        ("table create u --records 1 a", "like label:u32"),
        ("table create u --records 1 a:bytes4:counter", "is not a number"),
        ("table create u --records 18446744073709551615 a:u8", "MiB free"),
        ("table drop u", "no table \"u\""),
        ("get t 2", "out of range"),
        ("get t 0 --fields a,z", "no field \"z\""),
        ("export t t.csv --ids 1..3", "out of range"),
        ("get t 0..18446744073709551615", "farline export"),
        ("update t 0.a=1 1.a=256", "\"256\" is not a number of type u8"),
        ("update t 0.a=1 2.a=1", "out of range"),
        ("update t 0.a=1 1.z=1", "no field \"z\""),
        ("update t 0.a=1 1.d=123", "not 4 hexadecimal digits"),
        ("update t 0.a=1 1.d-=1234", "cannot be added to"),
        ("update t 0.a=1 a", "expected ID.FIELD"),
        ("update t 0.a=1 --if 0.total==0", "is a counter"),
    ] {
        fail(&mut lab.command(arguments), reason);
    }
    assert_eq!((lab.run("table list --json"), lab.run("get t 0..2")), before);
}

#[test]
fn bash_completes_a_subcommand() {
    let sandbox = Sandbox::new();
    let script = succeed(&mut sandbox.farline("completions bash"));
    std::fs::write(sandbox.path("script"), script).unwrap();
    let complete =
        "source $0; COMP_WORDS=(farline table de); COMP_CWORD=2; _farline farline de table; echo $COMPREPLY";
    assert_eq!(
        succeed(Command::new("bash").args(["-c", complete]).arg(sandbox.path("script"))),
        "describe\n"
    );
}
