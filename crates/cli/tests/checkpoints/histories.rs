//! A repair begins a history, and the clients, handles, snapshots and checkpoints from before it stay outside that.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::sync::Arc;

use farline::{Comparison, Error, Outcome, Schema, Type, Update, Updates};
use farline_protocol::map::Opened;
use farline_protocol::model::ids::NodeId;

use crate::awaiting::amend_the_store;
use crate::common::succeed;
use crate::lab::Lab;

/// Other nodes of the same cluster have gone on under a map of their own, and an operator keeps the lab's.
fn repair(lab: &Lab) {
    let (mut rivals, kept) = (lab.map(), lab.map());
    for (member, id) in rivals.members.iter_mut().zip(1..) {
        member.id = NodeId(id);
        member.address.set_port(1);
    }
    let displaced = Arc::new(Opened::first(Arc::new(rivals)));
    amend_the_store(lab, |stored| stored.displaced = vec![Arc::clone(&displaced)]);
    succeed(&mut lab.farline(&format!("repair --keep {}", kept.members[0].address)));
    assert!(lab.map().history > kept.history);
}

#[track_caller]
fn assert_refused<T: Debug>(result: farline::Result<T>) {
    assert!(matches!(&result, Err(Error::Invalid(it)) if it.contains("repaired")), "{result:?}");
}

#[test]
fn a_client_and_its_handles_from_before_a_repair_are_refused_and_change_nothing() {
    let lab = Lab::new(3);
    let mut old = lab.client();
    let schema = Schema::new().plain("label", Type::U64).counter("count", Type::U64);
    let table = old.create_table("t", &schema, 4).unwrap();
    let [label, count] = ["label", "count"].map(|name| table.field::<u64>(name).unwrap());
    let mut set = Update::new();
    set.set(0, label, 7);
    let (snapshot, pieces) = (old.snapshot().unwrap(), old.split(&set).unwrap());
    let mut idle = lab.client();
    repair(&lab);

    assert!(matches!(idle.open_table("t"), Err(Error::WentBack { lost: true })));
    assert!(matches!(old.drop_table(&table), Err(Error::WentBack { lost: true })));
    assert!(matches!(old.update(set.clone()), Err(Error::WentBack { lost: true })));
    assert!(matches!(old.read(&table, &[0]), Err(Error::WentBack { lost: true })));

    let mut client = lab.client();
    let reopened = client.open_table("t").unwrap();
    let new_label = reopened.field::<u64>("label").unwrap();
    assert_refused(client.read(&table, &[0]));
    assert_refused(client.read_set([reopened.record(0), table.record(1), reopened.record(2)]));
    assert_refused(client.read_at(snapshot, [reopened.record(0)]));
    assert_refused(client.reserve([table.record(0)]));
    assert_refused(client.snapshot_of(&table));
    assert_refused(client.export(&table, |_, _| Ok(())));
    assert_refused(client.update(set.clone()));
    assert_refused(client.update(pieces.updates[0].clone()));
    assert_refused(client.update(Update::new().set(1, new_label, 7).append(&set).clone()));
    assert_refused(
        client.update(Update::new().require(0, label, Comparison::Equal, 0).set(0, new_label, 7).clone()),
    );
    assert_refused(client.update(Update::new().set_record(&table, 0, &[1; 16]).clone()));
    assert_refused(client.update(Updates::new().set(&[0, 1][..], label, 7).as_one()));
    assert_refused(client.update_each(Updates::new().set(&[0, 1][..], label, 7)));
    assert_refused(client.transact(|it| it.get(0, label)));
    assert_refused(client.load(&table, 0, &[1; 16]));
    assert_refused(client.load_scattered(&table, [(0, &[1; 16][..])]));
    assert_refused(client.set_guard(count, 0));
    assert_refused(client.reopen_table(&table));
    assert_refused(client.grow_table(&table, 8));
    assert_refused(client.rename_table(&table, "u"));
    assert_refused(client.drop_table(&table));

    let reopened = client.open_table("t").unwrap();
    let records = client.read(&reopened, &[0, 1]).unwrap();
    assert_eq!((reopened.record_count(), records.get(0, new_label), records.get(1, new_label)), (4, 0, 0));
    assert!(!records.has_field(0, label));
    assert_eq!(client.update(Update::new().set(0, new_label, 7).clone()).unwrap(), Outcome::Committed);
}

#[test]
fn later_checkpoints_remove_none_from_before_a_repair_and_each_can_be_restored() {
    let lab = Lab::new(3);
    let (earlier, before) = (lab.full_checkpoint(), lab.contents());
    repair(&lab);
    let [_, last] = [(); 2].map(|()| {
        lab.change_tables();
        lab.full_checkpoint()
    });
    let after = lab.contents();
    assert_eq!(BTreeSet::from_iter(lab.folders(0)), BTreeSet::from([earlier.clone(), last.clone()]));
    for (name, contents) in [(earlier, before), (last, after)] {
        succeed(&mut lab.farline(&format!("restore --force --checkpoint {name}")));
        assert!(lab.contents() == contents);
    }
}
