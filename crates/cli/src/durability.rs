//! What `farline status` says of the redo log.

use farline_admin::Durability;

pub fn describe(
    Durability { durable, behind_seconds, holdup, troubled_disks, .. }: &Durability,
) -> Vec<String> {
    let standing = match durable {
        None => "no cut is durable yet".into(),
        Some(cut) if *behind_seconds == 0.0 => format!("every change is durable, as of cut {cut}"),
        Some(cut) => format!("cut {cut} is durable, which is {behind_seconds:.1} s behind"),
    };
    let standing = standing + &holdup.as_ref().map_or(String::new(), |holdup| format!(": {holdup}"));
    [standing].into_iter().chain(troubled_disks.iter().map(ToString::to_string)).collect()
}
