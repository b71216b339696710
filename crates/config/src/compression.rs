//! A large value goes to etcd in gzip. Every operation waits for one swap in each change of map, and etcd's time goes by the
//! byte. A small value stays as it is, so that `etcdctl get` shows it.

use std::borrow::Cow;
use std::io::Read;

use flate2::Compression;
use flate2::read::{GzDecoder, GzEncoder};

use crate::Error;

const PLAIN_BYTES_MAX: usize = 48 << 10;
const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];

/// What etcd holds for `value`.
pub fn as_in_etcd(value: &[u8]) -> Cow<'_, [u8]> {
    if value.len() <= PLAIN_BYTES_MAX && !value.starts_with(&GZIP_MAGIC) {
        return value.into();
    }
    let mut held = Vec::new();
    GzEncoder::new(value, Compression::new(3)).read_to_end(&mut held).expect("memory can be read");
    held.into()
}

/// The reverse.
pub(crate) fn value_of(held: Vec<u8>) -> Result<Vec<u8>, Error> {
    if !held.starts_with(&GZIP_MAGIC) {
        return Ok(held);
    }
    let mut value = Vec::new();
    let read = GzDecoder::new(&held[..]).read_to_end(&mut value);
    read.map(|_| value).map_err(|error| Error::Etcd(format!("the cluster's map cannot be unpacked: {error}")))
}
