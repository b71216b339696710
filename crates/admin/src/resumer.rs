//! Lets one machine at a time bring a stop's records back, and another go on if that one fails or falls silent.
//!
//! The claim is in the configuration store. It only saves work, since the sequencer lets one of several restores through.

use crate::jobs::Progress;
use crate::restore::{self, Restore, Restored, read_configuration};
use crate::resume::is_untouched;
use crate::surveyed::Surveyed;
use farline::rpc::{Rpc, draw_random};
use farline::{Client, Error, Result};
use farline_config::ClusterName;
use farline_protocol::model::ids::{Epoch, JobId};
use farline_protocol::model::stop::Resumption;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
/// A claim that has not changed for so long is taken over.
const LEASE: Duration = Duration::from_secs(10);
/// While the map stays the same, the wait after a failure doubles up to this. A disk may be mounted at any time.
const RETRY_SECONDS_MAX: u64 = 32;

/// One machine's part in bringing back the records that are [due](crate::Stage::Due).
#[derive(Default)]
pub struct Resumer {
    /// The last try, and since when this machine has seen it as it is. No two clocks are compared.
    seen: Option<(Resumption, Instant)>,
}

impl Resumer {
    /// Restores the `checkpoint`, unless another machine is at it, or it is too early for a new try. `observe` is told
    /// each stage that it enters.
    pub fn take_turn(
        &mut self,
        cluster: &ClusterName,
        checkpoint: &str,
        observe: impl FnMut(&str),
    ) -> Result<Option<Restored>> {
        let (_, stored) = read_configuration(&mut cluster.config_store())?;
        let is_due = stored.stopped.as_ref().is_some_and(|it| it.checkpoint.as_deref() == Some(checkpoint));
        let last = stored.resumption.as_ref();
        let Some(map) = stored.map().filter(|map| is_due && self.is_free(last, map.epoch, Instant::now()))
        else {
            return Ok(None);
        };
        let own = Resumption {
            claim: JobId(draw_random()),
            renewals: 0,
            epoch: map.epoch,
            tries: last.filter(|it| it.epoch == map.epoch).map_or(1, |it| it.tries.saturating_add(1)),
            is_over: false,
            failure: last.and_then(|it| it.failure.clone()),
        };
        let claimed = Surveyed::History(map).amend(&mut cluster.config_store(), &mut false, |stored| {
            if stored.resumption.as_ref() == last {
                stored.resumption = Some(own.clone());
            }
            Ok(())
        })?;
        if claimed.is_none_or(|it| it.resumption.as_ref() != Some(&own)) {
            return Ok(None);
        }
        // If the store is away, the claim lapses.
        let note = |change: &dyn Fn(&mut Resumption)| {
            let _ = Surveyed::History(map).amend(&mut cluster.config_store(), &mut false, |stored| {
                stored.resumption.iter_mut().filter(|it| it.claim == own.claim).for_each(change);
                Ok(())
            });
        };
        let restored = thread::scope(|scope| {
            let (_renewing, is_over) = mpsc::channel::<()>();
            thread::Builder::new().name("claim".into()).spawn_scoped(scope, move || {
                while is_over.recv_timeout(RENEWAL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                    note(&|it| it.renewals += 1);
                }
            })?;
            resume(cluster, map.cluster, checkpoint, observe)
        });
        restored
            .map(Some)
            .inspect_err(|error| note(&|it| (it.is_over, it.failure) = (true, Some(error.to_string()))))
    }

    /// Whether a try may follow the `last`, under a map with this `epoch`.
    fn is_free(&mut self, last: Option<&Resumption>, epoch: Epoch, now: Instant) -> bool {
        let Some(last) = last else { return true };
        self.seen.take_if(|(seen, _)| seen != last);
        let unchanged = now - self.seen.get_or_insert_with(|| (last.clone(), now)).1;
        if !last.is_over {
            return unchanged >= LEASE;
        }
        last.epoch != epoch
            || unchanged.as_secs() >= RETRY_SECONDS_MAX.min(2u64.saturating_pow(last.tries) / 2)
    }
}

/// Restores into the cluster with this `number`, unless an operator has chosen something else for it.
fn resume(
    cluster: &ClusterName,
    number: u64,
    checkpoint: &str,
    mut observe: impl FnMut(&str),
) -> Result<Restored> {
    let mut client = Client::connect(&cluster.to_string())?;
    let others = restore::members::await_newcomers(&mut client, true)?;
    let mut last_stage = "";
    let mut log = |progress: Progress| {
        if std::mem::replace(&mut last_stage, progress.stage) != progress.stage {
            observe(progress.stage);
        }
    };
    crate::schedule::holding(&mut client, &mut log, |client, observe| {
        client.tables()?;
        if client.description().map.cluster != number || !is_untouched(client.description()) {
            return Err(Error::Invalid("another restore has begun".into()));
        }
        let nodes = Vec::from_iter(client.description().map.members.iter().map(|member| member.address));
        if restore::sources::to_resume(client, &nodes, checkpoint.parse().map_err(Error::Failed)?)?.is_none()
        {
            return Err(Error::Invalid(format!(
                "the disks show that a cluster has run since checkpoint {checkpoint}, so it is not restored unasked"
            )));
        }
        restore::replace_tables(client, &Restore::default(), true, None, &others, &mut false, observe)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_claim_holds_while_it_is_renewed_and_a_failure_is_tried_again_later_or_under_a_new_map() {
        let (mut resumer, start) = (Resumer::default(), Instant::now());
        let mut is_free = |last: &Resumption, epoch, seconds| {
            resumer.is_free(Some(last), Epoch(epoch), start + Duration::from_secs(seconds))
        };
        let mut last = Resumption {
            claim: JobId(1),
            renewals: 0,
            epoch: Epoch(1),
            tries: 99,
            is_over: false,
            failure: None,
        };
        for seconds in [0, 9, 18] {
            last.renewals += 1;
            assert!(!is_free(&last, 2, seconds) && !is_free(&last, 2, seconds + 9));
        }
        assert!(is_free(&last, 1, 28));
        last.is_over = true;
        assert!(!is_free(&last, 1, 100) && is_free(&last, 2, 100));
        assert!(!is_free(&last, 1, 131) && is_free(&last, 1, 132));
    }
}
