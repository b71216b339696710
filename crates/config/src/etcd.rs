//! The configuration store as one key in etcd, reached through its JSON gateway. A version is the key's
//! `mod_revision`.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};

use crate::members::{Answer, Members};
use crate::{Error, Version};

#[derive(Debug)]
pub(crate) struct Etcd {
    members: Members,
    /// In base64, as the gateway wants all bytes.
    key: String,
}

impl Etcd {
    pub(crate) fn new(endpoints: &[String], name: &str) -> Self {
        let key = BASE64_STANDARD.encode(format!("/farline/{name}/map"));
        Self { members: Members::new(endpoints), key }
    }

    pub(crate) fn read(&mut self) -> Result<Option<(Version, Vec<u8>)>, Error> {
        // A range is linearizable unless it asks not to be.
        let body = self.members.ask("range", json!({ "key": self.key }))?.body;
        let Some(found) = body["kvs"].get(0) else { return Ok(None) };
        // The gateway leaves out whatever is empty, false or zero.
        let value = BASE64_STANDARD.decode(found["value"].as_str().unwrap_or_default());
        let value = value.map_err(|error| Error::Etcd(format!("the value is not base64: {error}")))?;
        Ok(Some((revision(&found["mod_revision"])?, value)))
    }

    pub(crate) fn swap(&mut self, expected: Option<Version>, value: &[u8]) -> Result<Option<Version>, Error> {
        // A key that does not exist compares as revision 0.
        let expected = expected.map_or(0, |version| version.0).to_string();
        let request = json!({
            "compare": [{ "key": self.key, "target": "MOD", "result": "EQUAL", "mod_revision": expected }],
            "success": [{ "request_put": { "key": self.key, "value": BASE64_STANDARD.encode(value) } }],
        });
        // At most one copy succeeds, and it need not be the first to be answered.
        let Answer { mut body, mut other_copies } = self.members.ask("txn", request)?;
        while body["succeeded"] != true {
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
        revision(&body["header"]["revision"]).map(Some)
    }
}

/// The gateway writes 64-bit numbers as strings.
fn revision(number: &Value) -> Result<Version, Error> {
    let parsed = number.as_str().and_then(|text| text.parse().ok());
    parsed.map(Version).ok_or_else(|| Error::Etcd(format!("{number} is not a revision")))
}
