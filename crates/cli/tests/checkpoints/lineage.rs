//! Which checkpoints a new one replaces, after restores.

use crate::common::{succeed, wait_until};
use crate::lab::Lab;
use crate::trailing::checkpoint_without;

fn cut_power_and_restore(lab: &Lab) {
    lab.cut_power();
    lab.up(3);
    succeed(&mut lab.farline("restore"));
}

/// The second short one removes the first, which alone was restored from the full one. Node 2 has no part in either.
#[test]
fn a_full_checkpoint_replaces_one_that_short_ones_have_kept_through_several_restores() {
    let lab = Lab::new(3);
    let first = lab.full_checkpoint();
    for _ in 0..2 {
        cut_power_and_restore(&lab);
        checkpoint_without(&lab, 2, "saving");
    }
    assert!((0..3).all(|node| lab.folders(node).contains(&first)));
    cut_power_and_restore(&lab);
    let last = [lab.full_checkpoint()];
    wait_until("only the last is left", || (0..3).all(|node| lab.folders(node) == last));
}
