//! Garbage in everything that the protocol parses. Nodes and clients may then stall or be wrong, since a
//! holder of the secret has lied to them, but none may panic or end.
//!
//! Random bytes seldom get past the first check. So a small cluster lives through tables, contention, a
//! failover, a rebuild and a member that trails, and its real traffic is damaged on the way.
//! `PROPTEST_CASES` and `PROPTEST_RNG_SEED` give longer and other runs.

mod cluster;
mod vandal;

use cluster::Cluster;
use proptest::prelude::*;
use proptest::test_runner::{Config, RngSeed};
use vandal::{Channel, Vandal};

/// Each is a whole life of the cluster.
const CASES: u32 = 100;

fn config() -> Config {
    let default = Config::default();
    let rng_seed = if default.rng_seed == RngSeed::Random { RngSeed::Fixed(0) } else { default.rng_seed };
    let cases = std::env::var_os("PROPTEST_CASES").map_or(CASES, |_| default.cases);
    Config { cases, rng_seed, max_shrink_iters: 0, failure_persistence: None, ..default }
}

macro_rules! survives {
    ($($test:ident: $channel:ident,)*) => {
        const CHANNELS: &[Channel] = &[$(Channel::$channel),*];

        proptest! {
            #![proptest_config(config())]
            $(#[test]
            fn $test(seed: u64) {
                Cluster::new(Vandal::new(Some(Channel::$channel), seed)).live();
            })*
        }
    };
}

#[test]
fn left_alone_the_cluster_recovers_and_uses_every_channel() {
    let mut cluster = Cluster::new(Vandal::new(None, 0));
    cluster.live();
    assert!(cluster.has_recovered());
    for &channel in CHANNELS {
        assert!(cluster.vandal.has_seen(channel), "nothing went through {channel:?}");
    }
}

survives! {
    in_rpcs: Rpc,
    in_probes: Probe,
    in_seals_and_settles: Proposal,
    in_opened_maps: Open,
    in_requests_for_the_log: LogRequest,
    in_the_log: Log,
    in_statuses: Status,
    in_responses_to_a_node: ResponseToNode,
    in_responses_to_a_client: ResponseToClient,
    in_inbox_entries: Entries,
    in_forwarded_updates: ForwardedUpdates,
    in_posts_on_their_way: Post,
    in_cuts: Cut,
    in_the_control_region: Control,
    in_the_configuration_store: ConfigStore,
}
