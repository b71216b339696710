//! What the file that marks a checkpoint as confirmed says.
//!
//! Its first line is the number of copies. Each further line is the id of a node that was not counted, the name of a
//! checkpoint that was restored on the way to this one, [`SCHEDULED`], or a cut after [`LAST_CHANGE`].
//! Every build passes over lines that it does not
//! know, and whatever cannot be read is taken in the way that removes least.

use super::format::CONFIRMED;
use farline_protocol::map::COPIES;
use farline_protocol::model::ids::{CutNumber, NodeId};
use farline_protocol::model::job::StateId;
use std::path::Path;

/// The number is that of the rules by which such a checkpoint may be removed. Under any others, it counts as asked for.
const SCHEDULED: &str = "scheduled 1";
const LAST_CHANGE: &str = "last change ";

#[derive(Debug, Default, PartialEq)]
pub struct Mark {
    pub copies: usize,
    pub is_scheduled: bool,
    /// No later cut had changed anything. A redo log that falls short of it has less than the checkpoint.
    pub last_change: Option<CutNumber>,
    pub uncounted: Vec<NodeId>,
    pub earlier_origins: Vec<StateId>,
}

impl Mark {
    /// If it cannot be read, the checkpoint's own last cut may have changed something.
    pub fn read(state: StateId, folder: &Path) -> Mark {
        Mark::of_text(state, std::fs::read_to_string(folder.join(CONFIRMED)).ok())
    }

    pub fn of_text(state: StateId, text: Option<String>) -> Mark {
        match text.filter(|it| it.starts_with(|first: char| first.is_ascii_digit())) {
            Some(text) => Mark::decode(&text),
            None => Mark { last_change: Some(state.cut), ..Mark::decode("") },
        }
    }

    fn decode(text: &str) -> Mark {
        Mark {
            copies: text
                .lines()
                .next()
                .and_then(|line| line.parse().ok())
                .map_or(COPIES, |it| COPIES.min(it)),
            is_scheduled: text.lines().any(|line| line == SCHEDULED),
            last_change: text
                .lines()
                .find_map(|line| line.strip_prefix(LAST_CHANGE)?.parse().ok())
                .map(CutNumber),
            uncounted: text.lines().skip(1).filter_map(|line| line.parse().ok().map(NodeId)).collect(),
            earlier_origins: text.lines().filter_map(|line| line.parse().ok()).collect(),
        }
    }

    /// A mark is written again in place, so what never changes comes first.
    pub fn encode(&self) -> String {
        let lines = [self.copies.to_string()].into_iter().chain(self.is_scheduled.then(|| SCHEDULED.into()));
        let lines = lines.chain(self.last_change.map(|cut| format!("{LAST_CHANGE}{}", cut.0)));
        let lines = lines.chain(self.uncounted.iter().map(|node| node.0.to_string()));
        lines.chain(self.earlier_origins.iter().map(StateId::to_string)).map(|line| line + "\n").collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_checkpoint_counts_as_scheduled_only_by_the_one_line_that_says_so() {
        let origin = "9000-000000000000000a-1-70";
        let mark = |is_scheduled| Mark {
            copies: 2,
            is_scheduled,
            last_change: None,
            uncounted: vec![NodeId(7)],
            earlier_origins: vec![origin.parse().unwrap()],
        };
        for (line, is_scheduled) in [("", false), ("scheduled 1\n", true)] {
            let text = format!("2\n{line}7\n{origin}\n");
            assert_eq!((Mark::decode(&text), mark(is_scheduled).encode()), (mark(is_scheduled), text));
        }
        assert_eq!(Mark::decode(&format!("2\nscheduled 2\n7\n{origin}\n")), mark(false));
        assert_eq!(Mark::decode(""), Mark { copies: COPIES, ..Mark::default() });
    }
}
