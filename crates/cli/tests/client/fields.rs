//! Every field type under set, add and each comparison.

use std::cmp::Ordering;

use farline::{Bytes, Comparison, Outcome, Schema, Type, Update};
use farline_transport::Disorder;

use crate::common::{cluster, connect};

/// Each comparison, and how the field may stand to the operand for it to hold. `None` is a NaN.
const COMPARISONS: [(Comparison, &[Option<Ordering>]); 6] = {
    use Ordering::{Equal, Greater, Less};
    [
        (Comparison::Equal, &[Some(Equal)]),
        (Comparison::Unequal, &[Some(Less), Some(Greater), None]),
        (Comparison::Less, &[Some(Less)]),
        (Comparison::LessOrEqual, &[Some(Less), Some(Equal)]),
        (Comparison::Greater, &[Some(Greater)]),
        (Comparison::GreaterOrEqual, &[Some(Greater), Some(Equal)]),
    ]
};

#[test]
fn additions_to_a_floating_point_counter_round_one_by_one() {
    let cluster = cluster(Disorder::Mild);
    let mut client = connect(&cluster);
    let table = client.create_table("t", &Schema::new().counter("total", Type::F32), 1).unwrap();
    let total = table.field::<f32>("total").unwrap();
    for (start, first, second) in [(1e8, -1e8, 3.0), (-3e38, 3e38, 3e38), (16_777_216.0, 1.0, 1.0)] {
        let (mut setting, mut adding) = (Update::new(), Update::new());
        setting.set(0, total, start);
        adding.add(0, total, first).add(0, total, second);
        for update in [setting, adding] {
            assert_eq!(client.update(update).unwrap(), Outcome::Committed);
        }
        assert_eq!(client.read(&table, &[0]).unwrap().get(0, total), start + first + second);
    }
}

/// Tests one numeric type against Rust's own arithmetic, on every pair of `$values`.
macro_rules! numeric_test {
    ($test:ident, $number:ty, $kind:expr, $values:expr, $add:expr) => {
        #[test]
        fn $test() {
            let cluster = cluster(Disorder::Mild);
            let mut client = connect(&cluster);
            // The neighbours show that a change stays within its field.
            let schema = Schema::new().plain("before", $kind).plain("plain", $kind).counter("counter", $kind);
            let schema = schema.plain("after", $kind).counter("commits", Type::U64);
            let table = client.create_table("numbers", &schema, 1).unwrap();
            let fields =
                ["before", "plain", "counter", "after"].map(|name| table.field::<$number>(name).unwrap());
            let ([_, plain, counter, _], commits) = (fields, table.field::<u64>("commits").unwrap());
            let (id, mut committed) = (0, 0);

            for (value, operand) in $values.into_iter().flat_map(|value| $values.map(|other| (value, other)))
            {
                let mut update = Update::new();
                update.set(id, plain, value).set(id, counter, value);
                assert_eq!(client.update(update).unwrap(), Outcome::Committed);
                for (comparison, orders) in COMPARISONS {
                    let holds = orders.contains(&value.partial_cmp(&operand));
                    committed += u64::from(holds);
                    let mut update = Update::new();
                    update.require(id, plain, comparison, operand).add(id, commits, 1);
                    let expected = if holds { Outcome::Committed } else { Outcome::Refused { condition: 0 } };
                    assert_eq!(client.update(update).unwrap(), expected, "{value} {comparison:?} {operand}");
                }

                let mut update = Update::new();
                update.add(id, plain, operand).add(id, counter, operand);
                assert_eq!(client.update(update).unwrap(), Outcome::Committed);
                let records = client.read(&table, &[0]).unwrap();
                let (sum, zero) = ($add(value, operand), <$number>::default());
                // As text, so that a NaN equals a NaN.
                let found = format!("{:?}", fields.map(|field| records.get(0, field)));
                assert_eq!(found, format!("{:?}", [zero, sum, sum, zero]), "{value} + {operand}");
                assert_eq!(records.get(0, commits), committed);
            }
        }
    };
}

numeric_test!(u8_fields, u8, Type::U8, [0, 1, u8::MAX], u8::wrapping_add);
numeric_test!(u16_fields, u16, Type::U16, [1, 256, u16::MAX], u16::wrapping_add);
numeric_test!(u32_fields, u32, Type::U32, [1, 256, u32::MAX], u32::wrapping_add);
numeric_test!(u64_fields, u64, Type::U64, [1, 1 << 32, u64::MAX], u64::wrapping_add);
numeric_test!(i8_fields, i8, Type::I8, [i8::MIN, -1, 1, i8::MAX], i8::wrapping_add);
numeric_test!(i16_fields, i16, Type::I16, [i16::MIN, -1, 1, i16::MAX], i16::wrapping_add);
numeric_test!(i32_fields, i32, Type::I32, [i32::MIN, -1, 1, i32::MAX], i32::wrapping_add);
numeric_test!(i64_fields, i64, Type::I64, [i64::MIN, -1, 1, i64::MAX], i64::wrapping_add);
numeric_test!(f32_fields, f32, Type::F32, [-2.5f32, -1.0, 0.0, 0.1, f32::NAN], std::ops::Add::add);
numeric_test!(f64_fields, f64, Type::F64, [-2.5f64, -1.0, 0.0, 0.1, f64::NAN], std::ops::Add::add);

#[test]
fn bytes_fields_are_set_and_compared_in_dictionary_order_across_lines() {
    let cluster = cluster(Disorder::Mild);
    let mut client = connect(&cluster);
    let schema =
        Schema::new().plain("before", Type::U8).plain("text", Type::Bytes(101)).plain("after", Type::U8);
    let table = client.create_table("texts", &schema, 1).unwrap();
    let (id, text) = (0, table.field::<Bytes>("text").unwrap());
    let marked =
        |place: usize| -> Vec<u8> { (0..101).map(|index| if index == place { 200 } else { 1 }).collect() };
    let value = marked(50);
    let mut update = Update::new();
    update.set(id, text, &value);
    assert_eq!(client.update(update).unwrap(), Outcome::Committed);
    let records = client.read(&table, &[0]).unwrap();
    assert_eq!(records.get(0, text), value);
    assert_eq!((records.bytes(0)[0], records.bytes(0)[102]), (0, 0));

    for operand in [0, 50, 100].map(marked) {
        for (comparison, orders) in COMPARISONS {
            let mut update = Update::new();
            update.require(id, text, comparison, &operand);
            let holds = client.update(update).unwrap() == Outcome::Committed;
            assert_eq!(holds, orders.contains(&value.partial_cmp(&operand)), "{comparison:?} {operand:?}");
        }
    }
}

#[test]
fn conditions_see_the_state_before_the_update_and_a_refusal_names_the_one_that_failed() {
    let cluster = cluster(Disorder::Mild);
    let mut client = connect(&cluster);
    let table = client.create_table("values", &Schema::new().plain("value", Type::I64), 100).unwrap();
    let value = table.field::<i64>("value").unwrap();
    let [first, second, third] = [0, 41, 99];
    let mut attempt = |expected_third: i64| {
        let mut update = Update::new();
        update.set(first, value, 5).add(first, value, 2).add(second, value, 9).set(second, value, 3);
        update.require(first, value, Comparison::Equal, 0).require(second, value, Comparison::Less, 1);
        update.require(third, value, Comparison::Equal, expected_third);
        let outcome = client.update(update).unwrap();
        let records = client.read(&table, &[first, second, third]).unwrap();
        (outcome, [0, 1, 2].map(|index| records.get(index, value)))
    };
    assert_eq!(attempt(1), (Outcome::Refused { condition: 2 }, [0, 0, 0]));
    assert_eq!(attempt(0), (Outcome::Committed, [7, 3, 0]));
    assert_eq!(attempt(0), (Outcome::Refused { condition: 0 }, [7, 3, 0]));
}
