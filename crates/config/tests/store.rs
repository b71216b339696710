//! The configuration store's contract, in a directory and in a real etcd.

#[path = "store/continuity.rs"]
mod continuity;
mod etcd_server;
#[path = "store/lines.rs"]
mod lines;

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use etcd_server::{EtcdServer, cluster_in, free_endpoint, put_leader_first};
use farline_config::{ClusterName, ConfigStore, Error, Version};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

fn directory() -> (TempDir, ClusterName) {
    let folder = tempfile::tempdir().unwrap();
    let name = ClusterName::Directory(folder.path().to_owned());
    (folder, name)
}

fn only_the_current_version_can_be_replaced(name: &ClusterName) {
    let (mut config_store, mut other) = (name.config_store(), name.config_store());
    assert_eq!(config_store.read().unwrap(), None);
    assert_eq!(config_store.swap(Some(Version { count: 1, mark: None }), b"early").unwrap(), None);
    let mut versions = vec![config_store.swap(None, b"").unwrap().unwrap()];
    assert_eq!(other.read().unwrap(), Some((versions[0], Vec::new())));

    // The same bytes each time, so only the version can tell a stale swap from a fresh one.
    let value: Vec<u8> = (0..=255).collect();
    for round in 0..20 {
        versions.push(config_store.swap(Some(versions[round]), &value).unwrap().unwrap());
    }
    assert!(versions.is_sorted_by(|earlier, later| earlier < later));
    let current = versions.pop().unwrap();
    for wrong in
        versions.into_iter().map(Some).chain([None, Some(Version { count: current.count + 1, ..current })])
    {
        assert_eq!(other.swap(wrong, b"stale").unwrap(), None, "{wrong:?}");
    }
    assert_eq!(other.read().unwrap(), Some((current, value)));
}

/// The configuration store holds a count. The value is long, so that a half-written one would be noticed.
fn read_count(config_store: &mut ConfigStore) -> (Option<Version>, u64) {
    let Some((version, value)) = config_store.read().unwrap() else { return (None, 0) };
    let count = u64::from_le_bytes(value[..8].try_into().unwrap());
    assert!(value == count_value(count), "the value is damaged");
    (Some(version), count)
}

fn count_value(count: u64) -> Vec<u8> {
    count.to_le_bytes().repeat(1000)
}

/// Returns the count that this call wrote.
fn increment(config_store: &mut ConfigStore) -> u64 {
    loop {
        let (version, count) = read_count(config_store);
        if config_store.swap(version, &count_value(count + 1)).unwrap().is_some() {
            assert!(read_count(config_store).1 > count, "a read missed a finished swap");
            return count + 1;
        }
    }
}

fn each_race_has_one_winner(name: &ClusterName, rounds: u64) {
    let race = || {
        let mut config_store = name.config_store();
        (0..rounds).map(|_| increment(&mut config_store)).collect::<Vec<_>>()
    };
    let mut written: Vec<u64> = thread::scope(|scope| {
        [(); 4].map(|()| scope.spawn(race)).into_iter().flat_map(|racer| racer.join().unwrap()).collect()
    });
    written.sort_unstable();
    assert_eq!(written, (1..=4 * rounds).collect::<Vec<_>>());
}

#[test]
fn a_directory_replaces_only_the_current_version() {
    only_the_current_version_can_be_replaced(&directory().1);
}

#[test]
fn etcd_replaces_only_the_current_version_and_keeps_clusters_apart() {
    let etcd = EtcdServer::start();
    only_the_current_version_can_be_replaced(&etcd.cluster("one"));
    only_the_current_version_can_be_replaced(&etcd.cluster("two"));
}

#[test]
fn each_race_in_a_directory_has_one_winner_and_leaves_no_litter() {
    let (folder, name) = directory();
    each_race_has_one_winner(&name, 300);
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    assert_eq!(fs::read_dir(folder.path().join("register")).unwrap().count(), 2);
}

#[test]
fn each_race_in_etcd_has_one_winner() {
    each_race_has_one_winner(&EtcdServer::start().cluster("race"), 20);
}

#[test]
fn a_removed_directory_is_never_made_again() {
    let (folder, name) = directory();
    let mut config_store = name.config_store();
    let version = config_store.swap(None, b"map").unwrap();
    fs::remove_dir_all(folder.path()).unwrap();
    assert!(matches!(config_store.read(), Err(Error::NoCluster(_))));
    assert!(matches!(config_store.swap(version, b"map"), Err(Error::NoCluster(_))));
    assert!(matches!(config_store.swap(None, b"map"), Err(Error::NoCluster(_))));
    assert!(name.create_secret().is_err());
    assert!(!folder.path().exists());
}

/// This test's own program, swapping as fast as it can.
struct Rival(Child);

impl Rival {
    const VARIABLE: &str = "FARLINE_TEST_RIVAL_IN";

    fn start(name: &ClusterName) -> Self {
        let mut command = Command::new(env::current_exe().unwrap());
        command.arg("a_directory_outlasts").env(Self::VARIABLE, name.to_string()).stdout(Stdio::null());
        Self(command.spawn().unwrap())
    }

    /// Returns at some instant of the rival's work.
    fn let_run(&mut self, config_store: &mut ConfigStore) {
        let before = read_count(config_store).1;
        while read_count(config_store).1 == before {
            assert_eq!(self.0.try_wait().unwrap(), None, "the rival failed");
        }
        thread::sleep(Duration::from_micros(fastrand::u64(..500)));
    }

    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }
}

impl Drop for Rival {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[test]
fn a_directory_outlasts_processes_stopped_and_killed_at_any_instant() {
    if let Ok(name) = env::var(Rival::VARIABLE) {
        let mut config_store = name.parse::<ClusterName>().unwrap().config_store();
        loop {
            increment(&mut config_store);
        }
    }
    let (_folder, name) = directory();
    let mut config_store = name.config_store();
    for _ in 0..10 {
        let mut rival = Rival::start(&name);
        for _ in 0..20 {
            rival.let_run(&mut config_store);
            rival.signal(Signal::STOP);
            // Far enough that the version which the rival was about to write has come and gone.
            let count = (0..4).map(|_| increment(&mut config_store)).last().unwrap();
            rival.signal(Signal::CONT);
            rival.let_run(&mut config_store);
            let (version, later) = read_count(&mut config_store);
            assert!(later > count && version.map(|it| it.count) == Some(later), "a stale swap went through");
        }
    }
    increment(&mut config_store);
}

#[test]
fn etcd_is_reached_past_a_closed_and_a_silent_endpoint() {
    let etcd = EtcdServer::start();
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let (closed, silent) = (free_endpoint(), silent.local_addr().unwrap());
    let name: ClusterName = format!("etcd://{closed},{silent},{}/test", etcd.endpoint).parse().unwrap();
    let version = name.config_store().swap(None, b"map").unwrap().unwrap();
    assert_eq!(name.config_store().read().unwrap(), Some((version, b"map".to_vec())));

    let nowhere: ClusterName = format!("etcd://{closed}/test").parse().unwrap();
    assert!(nowhere.config_store().read().unwrap_err().to_string().contains(&closed));
}

/// Two stores that have each had one value are as one that has been emptied in between.
#[test]
fn a_version_from_before_the_store_went_back_replaces_nothing() {
    let (etcd, (_first, first), (_second, second)) =
        ([(); 2].map(|()| EtcdServer::start()), directory(), directory());
    for [before, after] in [[first, second], etcd.each_ref().map(|etcd| etcd.cluster("test"))] {
        let stale = before.config_store().swap(None, b"one").unwrap().unwrap();
        let present = after.config_store().swap(None, b"another").unwrap().unwrap();
        assert_eq!(stale.count, present.count);
        assert_eq!(after.config_store().swap(Some(stale), b"late").unwrap(), None);
    }
}

#[test]
fn a_folder_whose_files_have_been_removed_is_an_empty_store() {
    let (folder, name) = directory();
    fs::create_dir(folder.path().join("register")).unwrap();
    only_the_current_version_can_be_replaced(&name);
}

#[test]
fn a_refusal_comes_with_etcds_own_reason() {
    let etcd = EtcdServer::start();
    let mut noise = vec![0; 1600 << 10];
    fastrand::Rng::with_seed(0).fill(&mut noise);
    let error = etcd.cluster("test").config_store().swap(None, &noise).unwrap_err().to_string();
    assert!(error.contains("request is too large"), "{error}");
    for (status, body, reason) in
        [("404 Not Found", "", "gateway is off"), ("403 Forbidden", "no entry\n", "no entry")]
    {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let name: ClusterName = format!("etcd://{}/test", listener.local_addr().unwrap()).parse().unwrap();
        thread::spawn(move || {
            let (mut client, _) = take_request(&listener);
            write!(client, "HTTP/1.1 {status}\r\ncontent-length: {}\r\n\r\n{body}", body.len())
        });
        let error = name.config_store().read().unwrap_err().to_string();
        assert!(error.contains(reason), "{error}");
    }
}

#[test]
fn a_swap_whose_answer_is_lost_is_not_reported_as_beaten() {
    let etcd = EtcdServer::start();
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let name = format!("etcd://{},{}/test", proxy.local_addr().unwrap(), etcd.endpoint);
    let mut upstream = TcpStream::connect(&etcd.endpoint).unwrap();
    // Passes the request on, and hangs up when the response comes.
    thread::spawn(move || {
        let (client, _) = proxy.accept().unwrap();
        let (mut from, mut to) = (client.try_clone().unwrap(), upstream.try_clone().unwrap());
        thread::spawn(move || io::copy(&mut from, &mut to));
        upstream.read_exact(&mut [0]).unwrap();
        client.shutdown(std::net::Shutdown::Both).unwrap();
    });
    let mut config_store = name.parse::<ClusterName>().unwrap().config_store();
    assert!(matches!(config_store.swap(None, b"map"), Err(Error::Etcd(_))));
    assert_eq!(config_store.read().unwrap().unwrap().1, b"map");
}

#[test]
fn a_swap_gets_past_two_silent_members_and_through_an_election() {
    let mut members = EtcdServer::start_group(5);
    put_leader_first(&mut members);
    let mut config_store = cluster_in(&members).parse::<ClusterName>().unwrap().config_store();
    let before = config_store.swap(None, b"old").unwrap();
    members[..2].iter().for_each(EtcdServer::silence);

    // A copy that was in doubt may land at any time, so only a read can tell.
    let deadline = Instant::now() + Duration::from_secs(60);
    while config_store.read().ok().flatten().is_none_or(|(_, value)| value != b"new") {
        assert!(Instant::now() < deadline, "the swap never happened");
        let _ = config_store.swap(before, b"new");
    }
    // A new client of the store begins with the silent members.
    let mut other = cluster_in(&members).parse::<ClusterName>().unwrap().config_store();
    let (version, _) = other.read().unwrap().unwrap();
    assert_eq!(
        Some(version.count),
        before.map(|before| before.count + 1),
        "the swap happened more than once"
    );
    assert_eq!(other.swap(before, b"stale").unwrap(), None);
}

/// Takes the next connection, and the request that comes on it. That is made to ask for no other to follow there.
fn take_request(listener: &TcpListener) -> (TcpStream, Vec<u8>) {
    let (mut client, mut request) = (listener.accept().unwrap().0, Vec::new());
    let count = |request: &[u8], brace: u8| request.iter().filter(|&&byte| byte == brace).count();
    while count(&request, b'{') == 0 || count(&request, b'{') > count(&request, b'}') {
        let mut byte = [0];
        client.read_exact(&mut byte).unwrap();
        request.extend(byte);
    }
    let headers = request.iter().position(|&byte| byte == b'\n').unwrap() + 1;
    request.splice(headers..headers, *b"connection: close\r\n");
    (client, request)
}

fn is_swap(request: &[u8]) -> bool {
    String::from_utf8_lossy(request).contains("/txn")
}

/// Passes a request on, and returns once its response has begun.
fn pass_on(request: &[u8], etcd: &EtcdServer) -> TcpStream {
    let mut upstream = TcpStream::connect(&etcd.endpoint).unwrap();
    upstream.write_all(request).unwrap();
    upstream.peek(&mut [0]).unwrap();
    upstream
}

#[test]
fn a_swap_that_is_sent_again_and_loses_to_itself_still_succeeds() {
    let (etcd, proxy) = (EtcdServer::start(), TcpListener::bind("127.0.0.1:0").unwrap());
    let name: ClusterName = format!("etcd://{}/test", proxy.local_addr().unwrap()).parse().unwrap();
    let swap = thread::spawn(move || name.config_store().swap(None, b"map"));
    let (first, request) = take_request(&proxy);
    let won = pass_on(&request, &etcd);
    let (second, request) = loop {
        let (mut client, request) = take_request(&proxy);
        if is_swap(&request) {
            break (client, request);
        }
        let mut upstream = pass_on(&request, &etcd);
        thread::spawn(move || io::copy(&mut upstream, &mut client));
    };
    let lost = pass_on(&request, &etcd);
    for (mut upstream, mut client) in [(lost, second), (won, first)] {
        thread::spawn(move || io::copy(&mut upstream, &mut client));
        thread::sleep(Duration::from_millis(20));
    }
    let version = swap.join().unwrap().unwrap().unwrap();
    assert_eq!(etcd.cluster("test").config_store().read().unwrap(), Some((version, b"map".to_vec())));
}

#[test]
fn members_are_asked_only_as_needed_and_a_bounded_number_of_times() {
    let etcd = EtcdServer::start();
    let silent = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let [first, second] = silent.each_ref().map(|listener| listener.local_addr().unwrap());
    let times_asked = |listener: &TcpListener| {
        listener.set_nonblocking(true).unwrap();
        listener.incoming().take_while(Result::is_ok).count()
    };
    let nowhere: ClusterName = format!("etcd://{first},{second}/test").parse().unwrap();
    assert!(nowhere.config_store().read().unwrap_err().to_string().contains(&format!("{second}: ")));
    assert!(silent.iter().all(|listener| (1..=3).contains(&times_asked(listener))));

    let name: ClusterName = format!("etcd://{first},{}/test", etcd.endpoint).parse().unwrap();
    let mut config_store = name.config_store();
    (0..20).for_each(|_| assert_eq!(config_store.read().unwrap(), None));
    // Once, unless the machine is so busy that etcd seems silent too.
    assert!((1..10).contains(&times_asked(&silent[0])));
}

/// A cluster in `etcd`, whose requests wait for 2.2 s if they have this word in them.
fn slow_to(word: &'static str, etcd: &EtcdServer) -> ClusterName {
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let name: ClusterName = format!("etcd://{}/test", proxy.local_addr().unwrap()).parse().unwrap();
    let endpoint = etcd.endpoint.clone();
    thread::spawn(move || {
        loop {
            let (mut client, request) = take_request(&proxy);
            let Ok(mut upstream) = TcpStream::connect(&endpoint) else { return };
            thread::spawn(move || {
                if String::from_utf8_lossy(&request).contains(word) {
                    thread::sleep(Duration::from_millis(2200));
                }
                upstream.write_all(&request).and_then(|()| io::copy(&mut upstream, &mut client))
            });
        }
    });
    name
}

#[test]
fn an_etcd_that_takes_longer_than_the_first_limit_is_given_more_time() {
    let etcd = EtcdServer::start();
    let mut config_store = slow_to("/range", &etcd).config_store();
    assert!((0..3).any(|_| config_store.read().is_ok()));

    // Reads that are fast say nothing about swaps.
    let mut config_store = slow_to("/txn", &etcd).config_store();
    let mut swap = || {
        let version = config_store.read().ok()?.map(|(version, _)| version);
        config_store.swap(version, b"map").ok()?
    };
    assert!((0..6).any(|_| swap().is_some()));
}

/// Each copy of a swap has the whole map in it, and etcd's leader sends that to every member.
#[test]
fn a_leader_with_a_narrow_link_is_not_jammed_with_copies_of_a_swap() {
    let (etcd, (queue, link)) = (Arc::new(EtcdServer::start()), mpsc::channel());
    let endpoints = [(); 5].map(|()| {
        let (proxy, queue) = (TcpListener::bind("127.0.0.1:0").unwrap(), queue.clone());
        let endpoint = proxy.local_addr().unwrap().to_string();
        thread::spawn(move || while queue.send(take_request(&proxy)).is_ok() {});
        endpoint
    });
    // One request at a time gets through, and a swap takes 0.4 s.
    let (server, (count, swaps)) = (Arc::downgrade(&etcd), mpsc::channel());
    thread::spawn(move || {
        for (mut client, request) in link {
            if is_swap(&request) {
                count.send(()).unwrap();
                thread::sleep(Duration::from_millis(400));
            }
            let Some(etcd) = server.upgrade() else { return };
            let mut upstream = pass_on(&request, &etcd);
            thread::spawn(move || io::copy(&mut upstream, &mut client));
        }
    });
    let name: ClusterName = format!("etcd://{}/test", endpoints.join(",")).parse().unwrap();
    let version = name.config_store().swap(None, b"map").unwrap().unwrap();
    assert_eq!(name.config_store().read().unwrap(), Some((version, b"map".to_vec())));
    assert!(swaps.try_iter().count() <= 2);
}

/// Starts a proxy for `etcd` that has `damage` see each request, and then each response.
fn damaging_proxy(etcd: &EtcdServer, damage: impl FnMut(&mut [u8]) + Send + 'static) -> ConfigStore {
    let (proxy, upstream) = (TcpListener::bind("127.0.0.1:0").unwrap(), etcd.endpoint.clone());
    let name: ClusterName = format!("etcd://{}/test", proxy.local_addr().unwrap()).parse().unwrap();
    let damage = Arc::new(Mutex::new(damage));
    thread::spawn(move || {
        for near in proxy.incoming() {
            let [near, far] = [near, TcpStream::connect(&upstream)].map(|end| Arc::new(end.unwrap()));
            for (from, to, damage) in
                [(near.clone(), far.clone(), damage.clone()), (far, near, damage.clone())]
            {
                thread::spawn(move || {
                    let mut buffer = [0; 4096];
                    while let Ok(length @ 1..) = (&*from).read(&mut buffer) {
                        damage.lock().unwrap()(&mut buffer[..length]);
                        let _ = (&*to).write_all(&buffer[..length]);
                    }
                });
            }
        }
    });
    name.config_store()
}

/// `MAP` in base64.
const SENT: &[u8] = b"dGhlIG1hcCEh";
const MAP: &[u8] = b"the map!!";

/// Damages `MAP` beyond mending in the first so many messages that have it.
fn flipping(mut times: usize) -> impl FnMut(&mut [u8]) {
    move |bytes| {
        if let Some(start) = bytes.windows(SENT.len()).position(|it| it == SENT).filter(|_| times > 0) {
            bytes[start] ^= 0x20;
            // Its parity begins with its length.
            if let Some(parity) = bytes.windows(6).position(|it| it == b"\"CQAAA") {
                bytes[parity + 1] ^= 1;
            }
            times -= 1;
        }
    }
}

#[test]
fn a_value_that_is_damaged_on_its_way_to_etcd_is_written_again() {
    let etcd = EtcdServer::start();
    let version = damaging_proxy(&etcd, flipping(1)).swap(None, MAP).unwrap().unwrap();
    assert_eq!(etcd.cluster("test").config_store().read().unwrap(), Some((version, MAP.to_vec())));
}

#[test]
fn a_value_that_is_damaged_on_its_way_from_etcd_is_not_believed() {
    let etcd = EtcdServer::start();
    etcd.cluster("test").config_store().swap(None, MAP).unwrap().unwrap();
    let error = damaging_proxy(&etcd, flipping(usize::MAX)).read().unwrap_err();
    assert!(error.to_string().contains("damaged"), "{error}");
}

/// Flips the lowest bit in the last byte but one of the first `target` in each message.
fn flip_in(bytes: &mut [u8], target: &[u8]) {
    if let Some(start) = bytes.windows(target.len()).position(|it| it == target) {
        bytes[start + target.len() - 2] ^= 1;
    }
}

#[test]
fn a_value_with_a_flipped_bit_is_read_though_its_author_never_writes_again() {
    for target in [SENT, br#""value""#] {
        let (etcd, mut is_first) = (EtcdServer::start(), true);
        let flip_and_die = move |bytes: &mut [u8]| {
            if let Some(start) = bytes.windows(SENT.len()).position(|it| it == SENT) {
                match std::mem::take(&mut is_first) {
                    true => flip_in(bytes, target),
                    false => bytes[start] = b'"',
                }
            }
        };
        let _unheard = damaging_proxy(&etcd, flip_and_die).swap(None, MAP);
        let mut reader = etcd.cluster("test").config_store();
        // On a busy machine the write can outlast its author's patience.
        let (version, value) =
            std::iter::repeat_with(|| reader.read().unwrap()).take(10_000).flatten().next().unwrap();
        assert_eq!(value, MAP);
        assert!(reader.swap(Some(version), b"the next").unwrap().is_some());
    }
}

#[test]
fn a_flipped_bit_does_not_let_a_stale_swap_through() {
    let etcd = EtcdServer::start();
    let mut direct = etcd.cluster("test").config_store();
    let stale = direct.swap(None, b"first").unwrap();
    let present = direct.swap(stale, b"second").unwrap();
    // A new etcd's revisions are 2 and 3, which differ in one bit.
    for target in [&br#""mod_revision": "2""#[..], br#""compare""#] {
        let swapped = damaging_proxy(&etcd, move |bytes| flip_in(bytes, target)).swap(stale, MAP);
        assert!(!matches!(swapped, Ok(Some(_))));
        assert_eq!(direct.read().unwrap(), present.map(|version| (version, b"second".to_vec())));
    }
}

/// A read needs only heartbeats, which may overtake the swap. So its answer does not show that the swap was lost.
#[test]
fn a_swap_is_not_sent_again_while_the_member_that_has_it_is_in_touch_with_the_same_leader() {
    let (etcd, (count, swaps)) = (EtcdServer::start(), mpsc::channel());
    let endpoints = [(); 5].map(|()| {
        let (proxy, count, server) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), count.clone(), etcd.endpoint.clone());
        let endpoint = proxy.local_addr().unwrap().to_string();
        thread::spawn(move || {
            loop {
                let ((mut client, request), count) = (take_request(&proxy), count.clone());
                let Ok(mut upstream) = TcpStream::connect(&server) else { return };
                thread::spawn(move || {
                    if is_swap(&request) && count.send(()).is_ok() {
                        thread::sleep(Duration::from_millis(900));
                    }
                    upstream.write_all(&request).and_then(|()| io::copy(&mut upstream, &mut client))
                });
            }
        });
        endpoint
    });
    let name: ClusterName = format!("etcd://{}/test", endpoints.join(",")).parse().unwrap();
    let mut config_store = name.config_store();
    assert_eq!(config_store.read().unwrap(), None);
    config_store.swap(None, b"map").unwrap().unwrap();
    // On a busy machine, that member may seem silent once or twice.
    assert!(swaps.try_iter().count() <= 3);
}

/// etcd refuses a request of over 1.5 MiB.
#[test]
fn a_large_value_is_compressed_and_one_that_only_looks_so_comes_back_as_it_was() {
    let members = EtcdServer::start_group(1);
    let (mut config_store, mut version) =
        (cluster_in(&members).parse::<ClusterName>().unwrap().config_store(), None);
    for value in [br#"{"holders":[1,2,3]},"#.repeat(100_000), vec![0x1f, 0x8b, 0]] {
        version = config_store.swap(version, &value).unwrap();
        assert!(config_store.read().unwrap() == Some((version.unwrap(), value)));
    }
}

#[test]
fn a_large_value_is_fetched_only_when_it_has_changed_or_the_store_has_gone_back() {
    let (mut etcd, passed) = (EtcdServer::start(), Arc::new(Mutex::new(0)));
    let [first, second, third] = [1, 2, 3].map(|byte| vec![byte; farline_config::LARGE_VALUE_BYTES]);
    let (mut writer, counted) = (etcd.cluster("test").config_store(), Arc::clone(&passed));
    let mut reader = damaging_proxy(&etcd, move |bytes| *counted.lock().unwrap() += bytes.len());
    let version = writer.swap(None, &first).unwrap().unwrap();
    assert_eq!(reader.read_heading().unwrap(), first[..farline_config::HEADING_BYTES]);
    assert!(*passed.lock().unwrap() < first.len());
    (0..20).for_each(|_| assert!(reader.read().unwrap() == Some((version, first.clone()))));
    // On a busy machine, each request may have been sent three times.
    assert!(*passed.lock().unwrap() < 10 * first.len());
    let snapshot = etcd.snapshot();
    writer.swap(Some(version), &second).unwrap();
    assert!(reader.read().unwrap().unwrap().1 == second);

    // The writer has kept a value whose revision now comes round again.
    etcd.restore(&snapshot);
    let mut other = etcd.cluster("test").config_store();
    let deadline = Instant::now() + Duration::from_secs(60);
    while other.read().is_err() {
        assert!(Instant::now() < deadline, "etcd has not come back");
        thread::sleep(Duration::from_millis(10));
    }
    let version = other.swap(Some(version), &third).unwrap();
    // Its connection has broken.
    assert!(writer.read().or_else(|_| writer.read()).unwrap().unwrap().1 == third);
    other.swap(version, b"small").unwrap();
    assert_eq!(other.read_heading().unwrap(), b"small");
}
