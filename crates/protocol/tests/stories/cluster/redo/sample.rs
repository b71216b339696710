//! A disk in format 1 is replayed by this build. The files in `format-1` are never made again: a change that fails here
//! needs a new format, and a reader for the old one.

use super::*;
use crate::cluster::records::TOKEN;
use crate::cluster::whole_records::crash_and_salvage;
use farline_protocol::Time;
use farline_protocol::model::metadata::Pin;
use farline_protocol::model::schema::{Schema, Type};
use farline_protocol::model::slot;
use farline_protocol::model::table::{TableEntry, TableSpec};
use farline_protocol::model::update::{Action, Change, Span, Step};
use farline_protocol::wire::message::Command;
use std::fmt::Write;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

fn folder(disk: &str) -> PathBuf {
    PathBuf::from_iter([env!("CARGO_MANIFEST_DIR"), "tests/stories/cluster/redo/format-1", disk])
}

/// A line for the table, and one for each of these records that was ever written: its id, its stamp and its words.
fn describe(
    text: &mut String,
    entry: &TableEntry,
    region: &farline_verbs::Region,
    ids: impl Iterator<Item = u64>,
) {
    let TableSpec { name, schema, record_count, .. } = &entry.spec;
    let fields = schema
        .fields()
        .map(|(it, _)| format!("{}:{}:{}:{}", it.name, it.kind, it.counter, schema.is_bounded(&it.name)));
    writeln!(text, "table {name} {record_count} {}", Vec::from_iter(fields).join(" ")).unwrap();
    for id in ids {
        let slot = Vec::from_iter(
            region.settled(entry.shape.place(id).offset(), entry.shape.slot_bytes() as usize / 8),
        );
        let mut record = vec![0; schema.record_bytes().div_ceil(8)];
        slot::unpack(&slot, &mut record);
        if slot[0] > 0 {
            writeln!(text, "{id} {} {record:x?}", slot[0]).unwrap();
        }
    }
}

/// What the replayed disk has after each cut that its `expected` names, in the same words.
fn assert_replays(name: &str) {
    let mut disk = Disk::default();
    for file in fs::read_dir(folder(name)).unwrap().map(Result::unwrap) {
        disk.files.insert(file.file_name().into_string().unwrap(), fs::read(file.path()).unwrap());
    }
    let (expected, mut text) = (String::from_utf8(disk.files["expected"].clone()).unwrap(), String::new());
    let survey = redo::survey(&mut disk).unwrap();
    assert_eq!(survey.damage(), [""; 0]);
    let origin = survey.origins().pop_last().unwrap();
    for cut in expected.lines().filter_map(|line| line.strip_prefix("cut ")) {
        let at = (origin, CutNumber(cut.parse().unwrap()));
        let catalog = redo::replay_catalog(&survey, at).unwrap();
        let shards = Vec::from_iter((0..catalog.facts.shards).map(ShardId));
        let replayed = redo::replay(&mut disk, &survey, at, catalog, &shards).unwrap();
        let (mut scan, mut ids) = (Scan::of_replayed(&replayed), BTreeMap::<_, Vec<_>>::new());
        while scan.step(|it| ids.entry(it.table).or_default().push(it.id)).unwrap() {}
        writeln!(text, "cut {cut}").unwrap();
        for (index, entry) in scan.tables.iter().enumerate() {
            let mut ids = ids.remove(&index).unwrap_or_default();
            ids.sort_unstable();
            describe(&mut text, entry, &replayed.regions[&entry.shape.table], ids.into_iter());
        }
    }
    assert!(text == expected && text.lines().count() > 3, "{text}");
}

#[test]
fn a_disk_with_every_kind_of_change_and_of_table_comes_back_from_its_log_and_from_its_bases() {
    assert_replays("changes");
}

#[test]
fn so_does_one_with_losses_and_rescued_records() {
    assert_replays("salvaged");
}

impl Story {
    /// What a node has in its memory after an update that changes nothing else.
    fn note_state(&mut self, node: u16, text: &mut String) {
        let cut = self.add(self.table, [40].into_iter());
        self.run(200);
        writeln!(text, "cut {cut}").unwrap();
        let description = self.rig.describe();
        for entry in &description.tables {
            let registry = self.rig.hosts[&node].memory.registry();
            let region = registry.region(layout::table_region(entry.shape.table)).unwrap();
            let ids = (0..entry.shape.record_count)
                .filter(|&id| !description.losses().is_lost(entry.shape.place(id)));
            describe(text, entry, region, ids);
        }
    }

    fn save(&mut self, node: u16, name: &str, expected: &str) {
        fs::create_dir_all(folder("")).unwrap();
        fs::create_dir(folder(name)).expect("a sample is made only once");
        for file in self.disk(node).log_files() {
            fs::write(folder(name).join(&file), &self.disks[&node].files[&file]).unwrap();
        }
        fs::write(folder(name).join("expected"), expected).unwrap();
    }

    fn create(&mut self, name: &str, schema: Schema, record_count: u64) -> Arc<TableEntry> {
        self.rig.command(Command::Create(TableSpec { name: name.into(), schema, record_count, nonce: 7 }));
        self.rig.describe().tables.pop().unwrap()
    }
}

#[test]
#[ignore = "it has made the samples, and shows how to make those of a later format"]
fn make_the_samples() {
    use Change::*;
    let sizes = Sizes { frame_bytes: 4000, file_bytes: 12_000, ..sizes() };
    let mut story = Story::on(Rig::with_many_shards_and(3, Settings { redo: Some(sizes), ..small_steps() }));
    // So that `durable` stays behind, and nothing is deleted.
    story.hung = vec![1];
    let numbers =
        Type::NUMBERS.iter().fold(Schema::new(), |schema, &kind| schema.counter(kind.to_string(), kind));
    let tables = [
        story.create("numbers", numbers, 30),
        story.create("one-line", Schema::new().plain("größe", Type::Bytes(3)).bounded("b", Type::I64), 70),
        story.create("many-lines", Schema::new().counter("a", Type::U64).plain("b", Type::Bytes(200)), 3),
        story.create("brief", Schema::new().counter("a", Type::U64), 3),
    ];
    story.rig.command(Command::Grow(tables[1].shape.table, 700));
    [Pin::ALL, Pin::ALL.lasting()].into_iter().for_each(|pin| _ = story.rig.pin(pin));
    let (mut random, mut text) = (fastrand::Rng::with_seed(1), String::new());
    for round in 0..3 {
        let mut steps = Vec::new();
        let mut push = |shape: Shape, id, span, action| {
            let operand =
                (random.i64(..) >> random.u32(..64)) as u64 ^ random.u64(..) << 32 >> (random.u32(..2) * 32);
            steps.push(Step { place: shape.place(id), operand, span, action });
        };
        for (field, offset) in tables[0].spec.schema.fields() {
            let changes = match field.kind {
                Type::F32 | Type::F64 => [Set, AddFloat, MinFloat, MaxFloat],
                Type::I8 | Type::I16 | Type::I32 | Type::I64 => [Set, AddInteger, MinSigned, MaxSigned],
                _ => [Set, AddInteger, MinUnsigned, MaxUnsigned],
            };
            for (change, id) in changes.into_iter().zip(0..) {
                push(tables[0].shape, id, Span::new(offset, field.kind.bytes()), Action::Counter(change));
            }
        }
        push(tables[1].shape.grown_to(700), 300 * round, Span::new(0, 3), Action::Plain(Set));
        (1..26).for_each(|word| push(tables[2].shape, round, Span::new(8 * word, 8), Action::Plain(Set)));
        push(tables[3].shape, 1, Span::new(0, 8), Action::Counter(AddInteger));
        story.rig.client.update(TOKEN, story.rig.now()..Time::MAX, &steps);
        story.rig.await_commit();
        story.note_state(3, &mut text);
    }
    story.rig.command(Command::Drop(tables[3].shape.table));
    story.rig.command(Command::Rename(story.table.table, "counts".into()));
    story.note_state(3, &mut text);
    story.disk(3).fails_a_sync = true;
    story.update(200);
    story.run(2000);
    story.note_state(3, &mut text);
    story.save(3, "changes", &text);

    let (mut story, mut text) = (Story::new(6, sizes), String::new());
    story.rig.hold(|message| message.copied_offset().is_some());
    story.rig.crash(3);
    story.rig.run_until(2000, |rig| !rig.is_active(3));
    story.add(story.table, [3, 40, 41].into_iter());
    let spare = story.rig.witnesses()[2];
    crash_and_salvage(&mut story.rig, &[1, 2], spare);
    story.run(3000);
    story.note_state(spare, &mut text);
    story.save(spare, "salvaged", &text);
}
