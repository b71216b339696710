//! Whether a column has just the records' ids, in another order than the rows. It keeps none of them.

use twox_hash::XxHash3_128;

#[derive(Default)]
pub struct Numbering {
    least: Option<i128>,
    last: Option<i128>,
    is_out_of_order: bool,
    count: u64,
    sum_of_hashes: u128,
}

impl Numbering {
    pub fn add(&mut self, number: i128) {
        self.is_out_of_order |= self.last.replace(number) > Some(number);
        self.least = Some(self.least.map_or(number, |least| least.min(number)));
        self.count += 1;
        self.sum_of_hashes = self.sum_of_hashes.wrapping_add(hash(number));
    }

    /// The first of the `rows` is the record `first_id`.
    pub fn is_shuffled(&self, rows: u64, first_id: u64) -> bool {
        let expected = |least: i128| (least..least + i128::from(rows)).map(hash).fold(0, u128::wrapping_add);
        self.is_out_of_order
            && self.count == rows
            && self
                .least
                .is_some_and(|it| [0, 1, first_id.into()].contains(&it) && self.sum_of_hashes == expected(it))
    }
}

fn hash(integer: i128) -> u128 {
    XxHash3_128::oneshot(&integer.to_le_bytes())
}
