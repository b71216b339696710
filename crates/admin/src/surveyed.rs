//! A command changes the configuration store only while that holds what the command has surveyed.
//!
//! A command may be paused for any time, and wake beside another cluster with the same name, addresses and epochs. So the
//! comparison is a part of the call that makes the change.

use crate::restore::{read_configuration, swap};
use farline::Result;
use farline_config::ConfigStore;
use farline_protocol::map::{Configuration, Map};

pub(crate) const ANOTHER_CLUSTER: &str =
    "another cluster has taken the place of the one that this command had looked at";

/// What a command has looked at.
#[derive(Clone, Copy)]
pub(crate) enum Surveyed<'a> {
    /// This very map.
    Map(&'a Map),
    /// This map, or any that has come of it.
    History(&'a Map),
    /// The place that this [`forerunner`] has left, whether or not a cluster has been founded in it.
    Succession(Option<u64>),
}

/// The last cluster that a command has given up. One that never served, and was cleared by its nodes, does not count.
pub(crate) fn forerunner(stored: &Configuration) -> Option<u64> {
    stored.given_up.iter().rfind(|it| !it.as_unused).map(|it| it.cluster)
}

impl Surveyed<'_> {
    pub fn is_in(self, stored: &Configuration) -> bool {
        match self {
            Surveyed::Map(map) => stored.map().is_some_and(|it| **it == *map),
            Surveyed::History(map) => stored.opened.as_ref().is_some_and(|it| it.descends_from(map)),
            Surveyed::Succession(cluster) => forerunner(stored) == cluster,
        }
    }

    /// Makes a `change` to the stored value, and returns the result. `None` means that the store holds something else than
    /// was surveyed, and has been left alone. `has_changed` is set if the store has been written to, or may have been.
    pub fn amend(
        self,
        store: &mut ConfigStore,
        has_changed: &mut bool,
        mut change: impl FnMut(&mut Configuration) -> Result<()>,
    ) -> Result<Option<Configuration>> {
        loop {
            let (version, stored) = read_configuration(store)?;
            if !self.is_in(&stored) {
                return Ok(None);
            }
            let mut amended = stored.clone();
            change(&mut amended)?;
            if amended == stored {
                return Ok(Some(stored));
            }
            let swapped = swap(store, version, &amended);
            // A swap that gets no response may have been made.
            *has_changed |= !matches!(swapped, Ok(false));
            if swapped? {
                return Ok(Some(amended));
            }
        }
    }
}
