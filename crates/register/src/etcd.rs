//! The register as one key in etcd, reached through its JSON gateway. A version is the key's
//! `mod_revision`.

use std::io::ErrorKind;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};

use crate::{Error, Version, tls};

/// Short, because a failover has five seconds in all and must get past a dead endpoint within them.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);
const REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Debug)]
pub(crate) struct Etcd {
    http: ureq::Agent,
    /// Or what is wrong with the certificates.
    uses_tls: Result<bool, String>,
    endpoints: Vec<String>,
    /// The endpoint to ask first: the last that answered.
    preferred: usize,
    /// In base64, as the gateway wants all bytes.
    key: String,
}

struct Answer {
    body: Value,
    /// An endpoint that was asked earlier gave no answer, but may have carried the request out.
    maybe_repeated: bool,
}

impl Etcd {
    pub(crate) fn new(endpoints: &[String], name: &str) -> Self {
        let tls = tls::etcd_config();
        let uses_tls = tls.clone().map(|config| config.is_some());
        let http = ureq::Agent::config_builder()
            .timeout_connect(Some(CONNECT_TIMEOUT))
            .timeout_global(Some(REQUEST_TIMEOUT))
            .proxy(None)
            .max_redirects(0)
            .tls_config(tls.ok().flatten().unwrap_or_default())
            .build()
            .into();
        let key = BASE64_STANDARD.encode(format!("/farline/{name}/map"));
        Self { http, uses_tls, endpoints: endpoints.to_vec(), preferred: 0, key }
    }

    pub(crate) fn read(&mut self) -> Result<Option<(Version, Vec<u8>)>, Error> {
        // A range is linearizable unless it asks not to be.
        let body = self.ask("range", &json!({ "key": self.key }))?.body;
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
        let answer = self.ask("txn", &request)?;
        if answer.body["succeeded"] == true {
            revision(&answer.body["header"]["revision"]).map(Some)
        } else if answer.maybe_repeated {
            Err(Error::Etcd("a swap went unanswered, and its repeat may have lost to the swap itself".into()))
        } else {
            Ok(None)
        }
    }

    /// Tries each endpoint once.
    fn ask(&mut self, call: &str, request: &Value) -> Result<Answer, Error> {
        let uses_tls = self.uses_tls.clone().map_err(Error::Tls)?;
        let scheme = if uses_tls { "https" } else { "http" };
        let mut failures = Vec::new();
        let mut maybe_repeated = false;
        for _ in 0..self.endpoints.len() {
            let endpoint = &self.endpoints[self.preferred];
            let response = self.http.post(format!("{scheme}://{endpoint}/v3/kv/{call}")).send_json(request);
            match response.and_then(|mut response| response.body_mut().read_json::<Value>()) {
                Ok(body) if body.get("header").is_some() => return Ok(Answer { body, maybe_repeated }),
                Ok(_) => failures.push(format!("{endpoint}: what answers there is not etcd")),
                Err(error) => {
                    maybe_repeated |= !never_sent(&error);
                    failures.push(format!("{endpoint}: {error}"));
                }
            }
            self.preferred = (self.preferred + 1) % self.endpoints.len();
        }
        Err(Error::Etcd(format!("{} ({})", failures.join("; "), tls::hint(uses_tls))))
    }
}

fn never_sent(error: &ureq::Error) -> bool {
    match error {
        ureq::Error::Io(cause) => cause.kind() == ErrorKind::ConnectionRefused,
        other => matches!(other, ureq::Error::HostNotFound | ureq::Error::Timeout(ureq::Timeout::Connect)),
    }
}

/// The gateway writes 64-bit numbers as strings.
fn revision(number: &Value) -> Result<Version, Error> {
    let parsed = number.as_str().and_then(|text| text.parse().ok());
    parsed.map(Version).ok_or_else(|| Error::Etcd(format!("{number} is not a revision")))
}
