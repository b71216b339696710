//! Proves that a value in an etcd of the user's own was written by a holder of the secret. Anybody may be able to write there.
//!
//! The value is a JSON object, and its last field, `seal`, is a keyed hash of the rest. Somebody without the secret can
//! still delete the value or put an earlier one back, which the nodes treat like an etcd that has lost its data.

use serde_json::{Value, json};

use crate::{Backend, ClusterName, ConfigStore, Error, HEADING_BYTES, Version};

const FIELD: &str = r#","seal":""#;
const END: &str = r#""}"#;
const SEAL_BYTES: usize = FIELD.len() + 2 * blake3::OUT_LEN + END.len();
/// Epochs go on from that of a stop, so a forged one must not use them up. The protocol allows 2^31.
const UNPROVEN_EPOCH_MAX: u64 = 1 << 24;

pub(crate) struct Seal {
    key: [u8; 32],
    /// From then on, nothing that lacks the seal is believed.
    has_seen_map: bool,
}

impl std::fmt::Debug for Seal {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Seal").finish_non_exhaustive()
    }
}

impl Seal {
    fn of(cluster: &ClusterName, secret: &[u8; 32]) -> Seal {
        let material = [secret, cluster.name_on_links().as_bytes()].concat();
        Seal { key: blake3::derive_key("farline stored value 1", &material), has_seen_map: false }
    }

    /// What takes the place of the object's last brace.
    fn ending(&self, body: &[u8]) -> String {
        format!("{FIELD}{}{END}", blake3::keyed_hash(&self.key, body))
    }

    fn close(&self, object: &[u8]) -> Vec<u8> {
        let body = object.strip_suffix(b"}").expect("it is a JSON object");
        [body, self.ending(body).as_bytes()].concat()
    }

    /// Returns what may be believed of a stored value, by a process that has a map of this `epoch`.
    fn open(&mut self, value: &[u8], epoch: Option<u32>) -> Result<Option<Vec<u8>>, Error> {
        let (body, ending) = value.split_at(value.len().saturating_sub(SEAL_BYTES));
        // Hashes compare in constant time.
        if blake3::hash(ending) == blake3::hash(self.ending(body).as_bytes()) {
            self.has_seen_map |= has_map(body);
            return Ok(Some([body, b"}"].concat()));
        }
        // A map may be that of running nodes, whose secret this process lacks. So it must not be written over.
        let value =
            serde_json::from_slice::<Value>(value).ok().filter(|it| it.get("map") == Some(&Value::Null));
        let vacancy = vacancy_in(value.ok_or(Error::Unproven)?);
        // The stop has missed this member, and those who have come after it have another secret. Its map would lock them out.
        if ending.starts_with(FIELD.as_bytes())
            && epoch.is_some_and(|it| vacancy["epoch"].as_u64() >= Some(it.into()))
        {
            return Err(Error::Unproven);
        }
        // A stop may have been that of an earlier release, or have come before a change of the secret.
        let is_believed =
            !self.has_seen_map && vacancy["epoch"].as_u64().is_some_and(|it| it < UNPROVEN_EPOCH_MAX);
        Ok(is_believed.then(|| json!({ "configuration": null, "vacancy": vacancy }).to_string().into()))
    }
}

fn has_map(object: &[u8]) -> bool {
    !String::from_utf8_lossy(&object[..object.len().min(HEADING_BYTES)]).contains(r#""map":null"#)
}

/// What a stop has left. Once a node has entered itself, that is only inside the configuration.
fn vacancy_in(value: Value) -> Value {
    let configuration = &value["configuration"];
    match (&value["vacancy"], configuration["stopped"].clone()) {
        (Value::Null, Value::Object(mut bequest)) => {
            bequest.insert("epoch".into(), configuration["proposed"].clone());
            bequest.into()
        }
        (vacancy, _) => vacancy.clone(),
    }
}

impl ConfigStore {
    /// As [`read`](Self::read), for whoever acts on the value. A value that does not prove the secret is an error if it has a
    /// map. Otherwise only what a stop has left in it is returned, and without that the store counts as empty.
    pub fn read_proven(&mut self) -> Result<(Option<Version>, Option<Vec<u8>>), Error> {
        self.read_proven_with_map(None)
    }

    /// The same for a node that has a map of this `epoch`. A later stop under another secret is an error too.
    pub fn read_proven_with_map(
        &mut self,
        epoch: Option<u32>,
    ) -> Result<(Option<Version>, Option<Vec<u8>>), Error> {
        let Some((version, value)) = self.read()? else { return Ok((None, None)) };
        Ok((
            Some(version),
            if let Some(seal) = self.seal()? { seal.open(&value, epoch)? } else { Some(value) },
        ))
    }

    /// As [`swap`](Self::swap), for a JSON object that [`read_proven`](Self::read_proven) is to return.
    pub fn swap_sealed(
        &mut self,
        expected: Option<Version>,
        object: &[u8],
    ) -> Result<Option<Version>, Error> {
        let Some(sealed) = self.seal()?.map(|seal| seal.close(object)) else {
            return self.swap(expected, object);
        };
        let version = self.swap(expected, &sealed)?;
        self.seal()?.into_iter().for_each(|seal| seal.has_seen_map |= version.is_some() && has_map(object));
        Ok(version)
    }

    /// Has it seal with this secret, in place of the one that this machine keeps.
    pub fn seal_with(&mut self, secret: &[u8; 32]) {
        if let Backend::Etcd(etcd) = &mut self.0 {
            etcd.seal = (!etcd.cluster.is_guarded()).then(|| Seal::of(&etcd.cluster, secret));
        }
    }

    /// Only a holder of the secret can write to the other kinds of store.
    fn seal(&mut self) -> Result<Option<&mut Seal>, Error> {
        let Backend::Etcd(etcd) = &mut self.0 else { return Ok(None) };
        if etcd.seal.is_none() && !etcd.cluster.is_guarded() {
            etcd.seal = Some(Seal::of(&etcd.cluster, &etcd.cluster.secret()?));
        }
        Ok(etcd.seal.as_mut())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seal(key: u8) -> Seal {
        Seal { key: [key; 32], has_seen_map: false }
    }

    #[test]
    fn a_map_is_believed_only_with_the_seal_of_the_same_secret() {
        let object = br#"{"map":"1","configuration":7}"#;
        let sealed = seal(1).close(object);
        assert_eq!(serde_json::from_slice::<Value>(&sealed).unwrap()["configuration"], 7);
        assert_eq!(seal(1).open(&sealed, None).unwrap().unwrap(), object);
        let changed = String::from_utf8(sealed).unwrap().replace(":7", ":8").into_bytes();
        for forged in [&object[..], &changed, &seal(2).close(object), b"nonsense", b""] {
            assert!(matches!(seal(1).open(forged, None), Err(Error::Unproven)));
        }
    }

    #[test]
    fn only_a_process_without_a_map_believes_an_unproven_stop_and_nothing_beside_it() {
        let stop = |epoch: u32| format!(r#"{{"map":null,"configuration":7,"vacancy":{{"epoch":{epoch}}}}}"#);
        let mut reader = seal(1);
        assert_eq!(
            reader.open(stop(9).as_bytes(), None).unwrap().unwrap(),
            br#"{"configuration":null,"vacancy":{"epoch":9}}"#
        );
        for epoch in [1 << 24, (1 << 31) - 1, u32::MAX] {
            assert_eq!(reader.open(stop(epoch).as_bytes(), None).unwrap(), None);
        }
        // Founders with two secrets write over each other, and each passes the stop on.
        let founders = br#"{"map":null,"configuration":{"proposed":9,"stopped":{"nodes":3}}}"#;
        reader.open(&seal(1).close(founders), None).unwrap();
        let kept: Value =
            serde_json::from_slice(&reader.open(&seal(2).close(founders), None).unwrap().unwrap()).unwrap();
        assert_eq!(kept, json!({ "configuration": null, "vacancy": { "nodes": 3, "epoch": 9 } }));
        reader.open(&seal(1).close(br#"{"map":"1"}"#), None).unwrap();
        assert_eq!(reader.open(stop(9).as_bytes(), None).unwrap(), None);
    }

    #[test]
    fn a_member_leaves_alone_the_founders_who_have_followed_its_stop_under_another_secret() {
        let founders = br#"{"map":null,"configuration":{"proposed":9,"stopped":{"nodes":3}}}"#;
        assert!(matches!(seal(1).open(&seal(2).close(founders), Some(9)), Err(Error::Unproven)));
        // A backup from before its own cluster is written over, and so is what nobody has sealed.
        assert!(seal(1).open(&seal(2).close(founders), Some(10)).is_ok());
        assert!(seal(1).open(founders, Some(9)).is_ok());
    }
}
