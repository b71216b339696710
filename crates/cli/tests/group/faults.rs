//! Members are killed and stopped in each call, and nodes fail too.

use std::os::unix::process::ExitStatusExt;
use std::time::Duration;

use farline_admin::local::Plan;
use farline_transport::Disorder;
use rustix::process::Signal;

use super::common;
use super::job::{CALLS, Job};

/// Each call, and at which of its updates. A large update is struck when some of its pieces have happened.
fn moments() -> impl Iterator<Item = (&'static str, i64)> {
    let later = [
        ("keep", 4),
        ("keep", 30),
        ("commit", 2),
        ("commit", 3),
        ("large apply", 4),
        ("large finish", 4),
        ("exchange", 3),
        ("close", 2),
    ];
    CALLS.into_iter().map(|call| (call, 1)).chain(later)
}

/// The victim has rank 0, which does the most in each call.
#[test]
fn the_survivors_finish_whichever_call_a_member_is_killed_in() {
    let cluster = common::cluster(Disorder::Mild);
    for (call, posts) in moments() {
        let job = Job::new(cluster.name(), &format!("{call} {posts}"), 3);
        let mut victim = job.start_doomed(0, call, posts, Signal::KILL);
        job.require_done([1, 2].map(|number| job.start(number)));
        assert_eq!(victim.wait().unwrap().signal(), Some(Signal::KILL.as_raw()), "{call} {posts}");
    }
}

/// It wakes, with its update still in hand, either when the others have finished or as soon as they have gone a stage further.
#[test]
fn a_member_that_is_stopped_in_any_call_and_wakes_late_does_no_harm() {
    let cluster = common::cluster(Disorder::Mild);
    let mut client = common::connect(&cluster);
    for (index, (call, posts)) in moments().enumerate() {
        let job = Job::new(cluster.name(), &format!("{call} {posts}"), 3);
        let victim = job.start_doomed(0, call, posts, Signal::STOP);
        let mut others = [1, 2].map(|number| job.start(number));
        common::wait_until_stopped(victim.id());
        let stage = job.stage(&mut client);
        common::wait_until("the others have gone on", || {
            (index % 2 == 0 && job.stage(&mut client) > stage)
                || others.iter_mut().all(|it| it.try_wait().unwrap().is_some())
        });
        common::signal(victim.id(), Signal::CONT);
        job.require_done(others.into_iter().chain([victim]));
    }
}

#[test]
fn a_replacement_resumes_a_job_whose_members_have_all_died() {
    let cluster = common::cluster(Disorder::Mild);
    let job = Job::new(cluster.name(), "job", 2);
    let [mut first, mut second] =
        [0, 1].map(|number| job.start_doomed(number, "large finish", 3, Signal::KILL));
    assert!(!first.wait().unwrap().success() && !second.wait().unwrap().success());
    assert_eq!(job.stage(&mut common::connect(&cluster)), 2);
    job.require_done([job.start(7)]);
}

/// In each round a node dies or stands still, the sequencer among them, while members are killed and replaced at random.
#[test]
fn a_job_ends_right_while_nodes_and_members_fail() {
    let seed = fastrand::u64(..);
    eprintln!("seed {seed}");
    let mut random = fastrand::Rng::with_seed(seed);
    let cluster = common::cluster_with(Plan { nodes: 6, disorder: Disorder::Mild, ..Plan::default() });
    let (mut client, mut nodes) = (common::connect(&cluster), cluster.pids());
    for round in 0..6 {
        let job = Job::new(cluster.name(), &format!("round {round}"), 4);
        let mut members = Vec::from_iter((0..4).map(|number| job.start_held(number)));
        common::wait_until("the job is under way", || job.stage(&mut client) > round % 2);
        let is_fatal = round % 3 == 0;
        let node = if is_fatal { nodes.remove(0) } else { nodes[random.usize(..nodes.len())] };
        for number in 4..7 {
            std::thread::sleep(Duration::from_millis(random.u64(..100)));
            let mut victim = members.swap_remove(random.usize(..members.len()));
            victim.kill().unwrap();
            victim.wait().unwrap();
            members.push(job.start_held(number));
            if number == 4 {
                std::thread::sleep(Duration::from_millis(random.u64(..100)));
                common::signal(node, if is_fatal { Signal::KILL } else { Signal::STOP });
            }
        }
        if !is_fatal {
            std::thread::sleep(Duration::from_millis(random.u64(500..3000)));
            common::signal(node, Signal::CONT);
        }
        job.require_done(members);
    }
}
