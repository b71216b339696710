//! Fails when what goes on a link has changed, and the fabric's version has not.

use crate::connection::Connection;
use crate::ferry::{DESTINATION_WORDS, Manifest};
use crate::frame::{
    self, ALIVE, BRIDGE, CALLERS, CHALLENGE, CLOSING, DAMAGED, ECHO, PING, PONG, QUEUE_BROKEN, QueueName,
    RPC_RESPONSE,
};
use crate::handshake::{HELLO_WORDS, Hello, PROOF_WORDS, Purpose};
use crate::{Secret, VERSION};
use farline_verbs::gather::Chain;
use farline_verbs::{Fault, Key, Outbox, Peer, RegionId, Tag};
use std::io::Read;
use std::net::{TcpListener, TcpStream};
use zerocopy::IntoBytes;

/// Each version, with its fingerprint. Lines are only ever added.
#[rustfmt::skip]
const FINGERPRINTS: &[(u64, &str)] = &[
    (6, "f5794a30b5ddf4df"),
    (7, "542cca58e833b869"),
    (8, "02177d9613179233"),
    (9, "fa673dd988d8e58f"),
    (10, "74e0a36285b1562f"),
    (11, "34a7981a5e3c4980"),
    (12, "709e0cfdfdbd2ddf"),
    (13, "3e801051d2deea56"),
    (14, "3246d705de76f8aa"),
    (15, "c54065619b547c54"),
    (16, "112c8ec66ce89292"),
    (17, "7120390ee9874a98"),
    (18, "5c4d51b3f627df1a"),
    (19, "5c4d51b3f627df1a"),
    (20, "7bdc87ea530367eb"),
];

#[test]
fn the_frames_have_not_changed_without_a_new_version() {
    let fingerprint = &blake3::hash(&samples()).to_hex()[..16];
    let last = FINGERPRINTS[FINGERPRINTS.len() - 1];
    assert!(
        last == (VERSION, fingerprint),
        "The handshake, a frame or a verb is not as in version {}, or VERSION has moved. In crates/transport/src:\n\
         1. set VERSION in ../../verbs/src/lib.rs to {next};\n\
         2. add the line ({next}, \"{fingerprint}\"), at the end of FINGERPRINTS in fingerprint.rs, and change no other.",
        last.0,
        next = VERSION.max(last.0 + 1)
    );
}

/// What reaches the other end when one frame of each kind is sent, plain and then packed.
fn samples() -> Vec<u8> {
    let secret = Secret::from_bytes([7; 32]).with_tls(true).with_protocol(3);
    let purposes = [Purpose::Serve, Purpose::Relay].map(|purpose| Hello::new(purpose, &secret).0[2]);
    let mut bytes = [purposes, [HELLO_WORDS as u64, PROOF_WORDS as u64]].as_bytes().to_vec();
    bytes.extend([Purpose::Ferry as u64, Purpose::Reverse as u64, DESTINATION_WORDS as u64].as_bytes());
    bytes.extend(Manifest::encode([([127, 0, 0, 1], 5).into()].into_iter()).as_bytes());
    bytes.extend(secret.sample_proof().as_bytes());

    let (mut outbox, region) = (Outbox::default(), RegionId(4));
    outbox
        .request(Peer(1), Key(2), Tag(Tag::PRESSING | Tag::APART | 3))
        .read(region, 2, [8, 16])
        .fence()
        .write(region, 24, &[5, 6])
        .gather(
            region,
            &[1, 2],
            Some(Chain { bound: 3, key_word: 8, pointer_half: 19, region, hops: 5 }),
            &[64, 128, 192],
        )
        .gather(region, &[1], None, &[64 << 32])
        .compare_and_swap(region, 7, 8, [32]);
    outbox.rpc(Peer(1), Tag(9), &[10]);
    outbox.priority_rpc(Peer(1), Tag(9), &[10]);

    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut connection = Connection::new(TcpStream::connect(listener.local_addr().unwrap()).unwrap());
    for packs in [false, true] {
        let outbound = &mut connection.outbound;
        outbound.packs = packs;
        outbox.frames().for_each(|(header, body)| outbound.push(header, body));
        outbound.push(QueueName { id: 11, generation: 12 }.header(13), &[]);
        let explained =
            [Fault::Invalid, Fault::Denied, Fault::Broken, Fault::Busy].map(|fault| fault("why".into()));
        for fault in explained.into_iter().chain([Fault::KeyRejected]) {
            outbound.push_fault(frame::header(frame::RESPONSE, 1, 2), &fault);
        }
        for kind in [
            RPC_RESPONSE,
            QUEUE_BROKEN,
            ALIVE,
            CHALLENGE,
            CLOSING,
            PING,
            PONG,
            DAMAGED,
            BRIDGE,
            ECHO,
            CALLERS,
        ] {
            outbound.push(frame::header(kind, 1, 2), &[]);
        }
        connection.send().unwrap();
    }
    drop(connection);
    listener.accept().unwrap().0.read_to_end(&mut bytes).unwrap();
    bytes
}
