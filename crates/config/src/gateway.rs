//! One request to the JSON gateway of one member of etcd, and what its response means. Only `lines` makes any.

use std::io::ErrorKind;
use std::time::Duration;

use serde_json::{Value, json};
use ureq::http::StatusCode;
use ureq::tls::TlsConfig;
use ureq::unversioned::resolver::DefaultResolver;
use ureq::unversioned::transport::{Connector, RustlsConnector};

use crate::connection::Dialler;

/// etcd itself gives a request up after 7 s. So one that takes this long is held by a proxy, or by a member that hangs.
const REQUEST_LIMIT: Duration = Duration::from_secs(15);
/// A proxy may refuse with a whole page.
const REASON_CHARACTERS_MAX: usize = 300;
pub(crate) const LIST: &str = "cluster/member/list";

/// Its calls block for as long as the member takes.
pub(crate) struct Gateway<'a> {
    pub http: &'a ureq::Agent,
    pub url: &'a str,
}

pub(crate) struct Failure {
    pub reason: String,
    pub was_never_sent: bool,
    /// Whether what answers there has its certificate from another authority.
    pub is_foreign: bool,
}

impl Failure {
    pub fn in_doubt(reason: String) -> Failure {
        Failure { reason, was_never_sent: false, is_foreign: false }
    }

    /// The request has reached something else than this etcd.
    pub fn astray(reason: &str) -> Failure {
        Failure { was_never_sent: true, ..Failure::in_doubt(reason.into()) }
    }
}

/// It keeps the connections that are not in use.
pub(crate) fn agent(tls: TlsConfig) -> ureq::Agent {
    let config = ureq::Agent::config_builder()
        .proxy(None)
        .max_redirects(0)
        .http_status_as_error(false)
        .timeout_global(Some(REQUEST_LIMIT))
        .max_idle_age(Duration::from_secs(3600))
        .max_idle_connections(32)
        .tls_config(tls);
    let connector = Dialler.chain(RustlsConnector::default());
    ureq::Agent::with_parts(config.build(), connector, DefaultResolver::default())
}

impl Gateway<'_> {
    pub fn ask(&self, call: &str, request: &Value) -> Result<Value, Failure> {
        let url = format!("{}/v3/{}{call}", self.url, if call.contains('/') { "" } else { "kv/" });
        let response = self.http.post(url).send_json(request);
        match response.and_then(|mut it| Ok((it.status(), it.body_mut().read_to_vec()?))) {
            Ok((status, body)) => interpret(status, &body),
            Err(error) => Err(Failure {
                reason: error.to_string(),
                was_never_sent: was_never_sent(&error) || is_foreign(&error),
                is_foreign: is_foreign(&error),
            }),
        }
    }

    /// Its page of metrics, which is empty if a proxy does not pass that on.
    pub fn metrics(&self) -> Option<String> {
        let mut response = self.http.get(format!("{}/metrics", self.url)).call().ok()?;
        match response.status() {
            status if status.is_success() => response.body_mut().read_to_string().ok(),
            status => (!status.is_server_error() || status == StatusCode::NOT_IMPLEMENTED).then(String::new),
        }
    }

    /// The version that its cluster has agreed on, as in `3.5.0`.
    pub fn cluster_version(&self) -> Option<String> {
        let mut response = self.http.get(format!("{}/version", self.url)).call().ok()?;
        response.body_mut().read_json::<Value>().ok()?["etcdcluster"].as_str().map(String::from)
    }

    /// Whether it knows of no other member.
    pub fn is_alone(&self) -> Result<bool, Failure> {
        Ok(self.ask(LIST, &json!({}))?["members"].get(1).is_none())
    }
}

/// Has the HTTP library make what it would otherwise make under a lock, in its first request. This one names no host.
pub fn prepare_for_forks() {
    let _refused_before_it_is_sent =
        ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build()).get("/").call();
}

/// etcd's answer, or else what it gave as its reason.
fn interpret(status: StatusCode, body: &[u8]) -> Result<Value, Failure> {
    let json = serde_json::from_slice::<Value>(body);
    let reason = match json {
        Ok(answer) if status.is_success() && answer.get("header").is_some() => return Ok(answer),
        Ok(_) if status.is_success() => {
            return Err(Failure::astray("what answers there is not etcd"));
        }
        Err(error) if status.is_success() => format!("its answer is malformed: {error}"),
        _ if status == StatusCode::NOT_FOUND => format!(
            "{status}, so it is no etcd of version 3.4 or later, or its JSON gateway is off (enable-grpc-gateway)"
        ),
        _ => {
            let message =
                json.ok().and_then(|it| Some(it["message"].as_str().or(it["error"].as_str())?.to_owned()));
            let text = message.unwrap_or_else(|| String::from_utf8_lossy(body).into_owned());
            let words: String =
                text.trim().chars().filter(|it| !it.is_control()).take(REASON_CHARACTERS_MAX).collect();
            format!("it refuses, with {status}: {words}")
        }
    };
    Err(Failure::in_doubt(reason))
}

fn was_never_sent(error: &ureq::Error) -> bool {
    match error {
        ureq::Error::Io(cause) => cause.kind() == ErrorKind::ConnectionRefused,
        other => matches!(other, ureq::Error::HostNotFound),
    }
}

fn is_foreign(error: &ureq::Error) -> bool {
    use rustls::CertificateError::{BadSignature, UnknownIssuer};

    let cause = match error {
        ureq::Error::Rustls(cause) => Some(cause),
        ureq::Error::Io(cause) => cause.get_ref().and_then(|it| it.downcast_ref()),
        _ => None,
    };
    matches!(cause, Some(rustls::Error::InvalidCertificate(BadSignature | UnknownIssuer)))
}
