//! Where a run stands. The group commits this after each stage, and with the tables it is all that any worker needs to go on.

use farline_group::Depot;
use serde::{Deserialize, Serialize};

use super::owners::Shape;
use crate::Summary;
use crate::earlier::Earlier;
use crate::edges::Graph;

/// What is to be done next. Those that concern a level concern the last of [`State::levels`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Stage {
    /// Read the files or generate the graph, and keep its links and names in the store.
    #[default]
    Input,
    /// Give the level its first labels. If it `is_top`, they are also its last.
    Begin {
        is_top: bool,
    },
    /// Sweep, on the way up or, if the labels are inherited, on the way down.
    Settle {
        is_inherited: bool,
    },
    /// Make the next level. The moves on this one were reckoned to `gain` so much.
    Contract {
        gain: f64,
    },
    /// Take the labels of the level above.
    Inherit {
        above: Shape,
    },
    /// Make the communities connected, and measure them.
    Connect,
    Output,
    /// The files that this generation has written are in place.
    Done(u32),
    /// See whether so much of the earlier result has been given up that the rest is not worth a toll.
    Review,
}

/// What every worker knows of a level.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Outline {
    pub shape: Shape,
    /// With those that join the same two vertices counted apart.
    pub edges: u64,
    /// It has the level's links.
    pub depot: Depot,
    /// That of its first labels.
    pub modularity: f64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct State {
    pub stage: Stage,
    pub graph: Graph,
    /// From level 0 up to the present one.
    pub levels: Vec<Outline>,
    /// All the levels, as of the last time at the top.
    pub hierarchy: Vec<Shape>,
    /// How often the present level's moves have been undone.
    pub caution: u32,
    /// How often the run has come back down to level 0, and with what modularity the last time.
    pub passes: u32,
    pub last_pass_modularity: f64,
    /// The figures so far. Until the end, its modularity is partly what moves were reckoned to gain.
    pub summary: Summary,
    /// The [rules](crate::input::RULES) by which the files were read, and whether their names were taken literally.
    pub rules: u32,
    pub has_literal_names: bool,
    /// The result that the run starts from.
    pub earlier: Option<Earlier>,
    /// Whether some name is kept otherwise than the files spell it, as `2` is for `2.0`. Format 2 does not say.
    pub is_respelt: Option<bool>,
    /// Whether vertices leave their earlier communities for any gain.
    pub is_toll_lifted: bool,
}

impl State {
    /// The last five fields are zero where they were not written.
    pub fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        postcard::from_bytes(&[bytes, &[0; 5]].concat())
    }
}
