//! The configuration store as one key in etcd, reached through its JSON gateway. A version is the key's
//! `mod_revision`, marked with the value's checksum, since an etcd that has been restored counts revisions again.
//!
//! TCP lets some damage through. So a second key has the value's CRC-32, and a third its [`parity`], with which a reader
//! mends damage to one of the other two. A swap reads those back, and writes again if they disagree. While they are
//! beyond mending, a reader takes the store for one that cannot be reached.
//!
//! Most reads find what the last one did. So a reader keeps a large value, and first *glances* at its checksum and revision.
//! A fourth key has the heading of such a value.
//!
//! A fifth counts the swaps. etcd counts all writes, so the difference shows if somebody has put an old value back.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};

use crate::members::{Answer, Members, number};
use crate::seal::Seal;
use crate::{ClusterName, Error, HEADING_BYTES, Version, compression, parity};

/// How often a value is written, while it arrives damaged.
const WRITES_MAX: usize = 4;
/// To send a smaller value costs etcd less than a second call does.
pub const LARGE_VALUE_BYTES: usize = 24 << 10;

#[derive(Debug)]
pub(crate) struct Etcd {
    pub cluster: ClusterName,
    pub members: Members,
    /// Once it has been needed.
    pub seal: Option<Seal>,
    /// In base64, as the gateway wants all bytes.
    key: String,
    checksum_key: String,
    parity_key: String,
    heading_key: String,
    count_key: String,
    /// How many swaps the value that was last read or written has behind it.
    swaps: u64,
    /// The id of the etcd that has answered, when its key was created, and how often that was written otherwise. No swap
    /// changes these.
    pub origin: Option<[u64; 3]>,
    /// Asks for the value and its checksum.
    range: Value,
    /// Asks for the parity too.
    whole_range: Value,
    /// What was last read or written, if that is large.
    last: Option<(Version, Vec<u8>)>,
}

/// What the small keys say of the value.
pub(crate) struct Glance {
    version: Version,
    pub heading: Option<Vec<u8>>,
}

/// What the key holds.
struct Held {
    version: Version,
    /// `None` if it is damaged.
    value: Option<Vec<u8>>,
}

impl Etcd {
    pub(crate) fn new(cluster: &ClusterName) -> Self {
        let name = cluster.name_on_links();
        let [key, count_key, checksum_key, heading_key, parity_key, end] =
            ["", ".count", ".crc", ".heading", ".parity", "/"]
                .map(|suffix| BASE64_STANDARD.encode(format!("/farline/{name}/map{suffix}")));
        let [range, whole_range] = [&parity_key, &end].map(|end| json!({ "key": key, "range_end": end }));
        Self {
            cluster: cluster.clone(),
            members: Members::new(cluster),
            seal: None,
            key,
            checksum_key,
            parity_key,
            heading_key,
            count_key,
            swaps: 0,
            origin: None,
            range,
            whole_range,
            last: None,
        }
    }

    /// Damage can only make the version seem another.
    pub(crate) fn glance(&mut self) -> Result<Option<Glance>, Error> {
        let range = json!({ "key": self.checksum_key, "range_end": self.parity_key });
        let body = self.members.ask("range", range, None)?.body;
        Ok(find(&body, &self.checksum_key).and_then(|checksum| {
            let mark = u64::from_str_radix(str::from_utf8(&bytes(checksum)?).ok()?, 16).ok()?;
            let version = Version { count: revision(&checksum["mod_revision"]).ok()?, mark: Some(mark) };
            let heading =
                find(&body, &self.heading_key).filter(|it| it["mod_revision"] == checksum["mod_revision"]);
            Some(Glance { version, heading: heading.and_then(bytes) })
        }))
    }

    fn keep(&mut self, version: Version, value: &[u8]) {
        self.last = (value.len() >= LARGE_VALUE_BYTES).then(|| (version, value.to_vec()));
    }

    pub(crate) fn read(&mut self) -> Result<Option<(Version, Vec<u8>)>, Error> {
        if let Some((last, _)) = self.last
            && self.glance()?.is_some_and(|glance| glance.version == last)
        {
            return Ok(self.last.clone());
        }
        self.last = None;
        // A range is linearizable unless it asks not to be.
        for range in [self.range.clone(), self.whole_range.clone()] {
            let body = self.members.ask("range", range, None)?.body;
            let Some(Held { version, value }) = self.held(&body, &body)? else { return Ok(None) };
            if let Some(value) = value {
                let value = compression::value_of(value)?;
                self.keep(version, &value);
                return Ok(Some((version, value)));
            }
        }
        Err(damaged())
    }

    pub(crate) fn swap(
        &mut self,
        mut expected: Option<Version>,
        value: &[u8],
    ) -> Result<Option<Version>, Error> {
        self.last = None;
        let (plain, value) = (value, &*compression::as_in_etcd(value));
        for write in 0..WRITES_MAX {
            let body = match self.write(expected, value, plain)? {
                Some(body) => body,
                None if write == 0 => return Ok(None),
                // It may have been only the response that was damaged, and another swap has built on this one.
                None => break,
            };
            let range = &body["responses"][0]["response_txn"]["responses"][4]["response_range"];
            match self.held(&body, range)? {
                Some(Held { version, value: Some(held) }) if held == value => {
                    self.keep(version, plain);
                    return Ok(Some(version));
                }
                Some(Held { version, value: None }) => expected = Some(version),
                _ => break,
            }
        }
        Err(damaged())
    }

    /// Returns the response, with what the keys hold afterwards, unless another swap came first.
    fn write(
        &mut self,
        expected: Option<Version>,
        value: &[u8],
        plain: &[u8],
    ) -> Result<Option<Value>, Error> {
        // A key that does not exist compares as revision 0.
        let revision = expected.map_or(0, |version| version.count).to_string();
        let mut compare =
            vec![json!({ "key": self.key, "target": "MOD", "result": "EQUAL", "mod_revision": revision })];
        compare.extend(expected.and_then(|version| version.mark).map(|mark| {
            json!({ "key": self.checksum_key, "target": "VALUE", "result": "EQUAL", "value": written(mark) })
        }));
        let put = |key: &str, value: String| json!({ "request_put": { "key": key, "value": value } });
        let mut success = vec![
            put(&self.key, BASE64_STANDARD.encode(value)),
            put(&self.checksum_key, checksum(value)),
            put(&self.parity_key, BASE64_STANDARD.encode(parity::of(value))),
            put(&self.count_key, BASE64_STANDARD.encode(self.swaps.wrapping_add(1).to_string())),
            json!({ "request_range": self.range }),
        ];
        if plain.len() >= LARGE_VALUE_BYTES {
            success.push(put(&self.heading_key, BASE64_STANDARD.encode(&plain[..HEADING_BYTES])));
        }
        let writing = json!({ "compare": compare, "success": success });
        // It compares twice. One flipped bit can make a stale revision the present one, or have etcd skip a field.
        let request = json!({ "compare": compare, "success": [{ "request_txn": writing }] });
        // At most one copy succeeds, and it need not be the first to be answered.
        let scout = json!({ "key": self.key, "count_only": true });
        let Answer { mut body, mut other_copies, .. } = self.members.ask("txn", request, Some(scout))?;
        while body["responses"][0]["response_txn"]["succeeded"] != true {
            match other_copies.next_answer() {
                Some(next) => body = next,
                None if other_copies.are_accounted_for() => return Ok(None),
                None => {
                    return Err(Error::Etcd(
                        "a swap went unanswered, and its copy may have lost to it".into(),
                    ));
                }
            }
        }
        Ok(Some(body))
    }

    /// What a `range` shows, which is all or a part of the response `body`.
    fn held(&mut self, body: &Value, range: &Value) -> Result<Option<Held>, Error> {
        let swaps =
            find(range, &self.count_key).and_then(|it| str::from_utf8(&bytes(it)?).ok()?.parse().ok());
        (self.swaps, self.origin) = (swaps.unwrap_or(0), None);
        let Some(found) = find(range, &self.key) else { return Ok(None) };
        let other_writes = number(&found["version"]).map(|writes| writes.wrapping_sub(self.swaps));
        let etcd = number(&body["header"]["cluster_id"]).unwrap_or(0);
        self.origin = number(&found["create_revision"])
            .zip(other_writes)
            .map(|(created, writes)| [etcd, created, writes]);
        // An older build writes no checksum, and its value must be read for its versions to be named.
        let beside = |key| find(range, key).filter(|it| it["mod_revision"] == found["mod_revision"]);
        let value = bytes(found).and_then(|value| match beside(&self.checksum_key) {
            Some(expected) if expected["value"] != checksum(&value) => {
                parity::mend(value, &bytes(beside(&self.parity_key)?)?)
            }
            _ => Some(value),
        });
        let is_stored =
            |&mark: &u64| beside(&self.checksum_key).is_some_and(|it| it["value"] == written(mark));
        let mark = value.as_deref().map(|value| crc32fast::hash(value).into()).filter(is_stored);
        Ok(Some(Held { version: Version { count: revision(&found["mod_revision"])?, mark }, value }))
    }
}

fn find<'a>(range: &'a Value, key: &str) -> Option<&'a Value> {
    range["kvs"].as_array()?.iter().find(|found| found["key"] == key)
}

/// The gateway leaves out whatever is empty, false or zero.
fn bytes(held: &Value) -> Option<Vec<u8>> {
    BASE64_STANDARD.decode(held["value"].as_str().unwrap_or_default()).ok()
}

fn checksum(value: &[u8]) -> String {
    written(crc32fast::hash(value).into())
}

fn written(checksum: u64) -> String {
    BASE64_STANDARD.encode(format!("{checksum:08x}"))
}

fn damaged() -> Error {
    Error::Etcd("the cluster's map was damaged on its way to or from etcd".into())
}

fn revision(text: &Value) -> Result<u64, Error> {
    number(text).ok_or_else(|| Error::Etcd(format!("{text} is not a revision")))
}
