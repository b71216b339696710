//! What is stored beside a value so that a reader can mend damage to one place in it, without its author.
//!
//! The value is cut into stripes, and their sum by XOR is kept. That shows how a stripe was damaged but not which,
//! so each is tried until the checksum fits. Where etcd has the room there is only one stripe, so the sum is a copy.

/// What a value and its sum may take together. etcd limits a request to 1.5 MiB.
const BOTH_BYTES_MAX: usize = 1400 << 10;
const STRIPE_BYTES_MIN: usize = 4096;

/// The value's length, its CRC-32, and the sum of its stripes.
pub(crate) fn of(value: &[u8]) -> Vec<u8> {
    let head = [value.len() as u32, crc32fast::hash(value)].map(u32::to_le_bytes);
    [head.as_flattened(), &sum(value)].concat()
}

/// The value that `parity` was made of, if `held` differs from it in one stripe at most.
pub(crate) fn mend(mut held: Vec<u8>, parity: &[u8]) -> Option<Vec<u8>> {
    let (length, rest) = parity.split_first_chunk()?;
    let (checksum, true_sum) = rest.split_first_chunk()?;
    let (length, checksum) = (u32::from_le_bytes(*length) as usize, u32::from_le_bytes(*checksum));
    if true_sum.len() != stripe_bytes(length) {
        return None;
    }
    // Damage to base64's padding changes the length, and damage to the field's name leaves it empty.
    held.resize(length, 0);
    let mut damage = sum(&held);
    add(&mut damage, true_sum);
    let mended_at = |start: usize| {
        let mut mended = held.clone();
        add(&mut mended[start..], &damage);
        mended
    };
    (0..length).step_by(damage.len()).map(mended_at).find(|mended| crc32fast::hash(mended) == checksum)
}

/// A multiple of three, so that no character of base64 belongs to two stripes.
fn stripe_bytes(value_bytes: usize) -> usize {
    let room = BOTH_BYTES_MAX.saturating_sub(value_bytes).max(STRIPE_BYTES_MIN);
    (value_bytes + 1).min(room).next_multiple_of(3)
}

fn sum(value: &[u8]) -> Vec<u8> {
    let mut sum = vec![0; stripe_bytes(value.len())];
    value.chunks(sum.len()).for_each(|stripe| add(&mut sum, stripe));
    sum
}

fn add(to: &mut [u8], stripe: &[u8]) {
    to.iter_mut().zip(stripe).for_each(|(to, byte)| *to ^= byte);
}

#[cfg(test)]
mod tests {
    use base64::prelude::{BASE64_STANDARD, Engine};

    use super::*;

    #[test]
    fn any_one_bit_that_flips_in_base64_is_mended() {
        for length in [1, 2, 3, 47, 48, 49, 200] {
            let value = Vec::from_iter((0..length).map(|at: usize| (at * at + 7 * length) as u8));
            let text = BASE64_STANDARD.encode(&value).into_bytes();
            for bit in 0..8 * text.len() {
                let mut text = text.clone();
                text[bit / 8] ^= 1 << (bit % 8);
                // What is not base64 is refused by etcd.
                if let Ok(held) = BASE64_STANDARD.decode(text) {
                    assert_eq!(mend(held, &of(&value)).as_ref(), Some(&value));
                }
            }
        }
    }

    #[test]
    fn a_character_of_base64_is_mended_wherever_the_stripes_of_a_large_value_meet() {
        for length in [1 << 20, (1 << 20) + 1, (1 << 20) + 2] {
            let (value, stripe) = (vec![5; length], stripe_bytes(length));
            let (text, parity) = (BASE64_STANDARD.encode(&value).into_bytes(), of(&value));
            for at in [stripe, 2 * stripe].into_iter().flat_map(|end| end * 4 / 3 - 2..end * 4 / 3 + 2) {
                let mut text = text.clone();
                text[at] = b'/';
                assert!(mend(BASE64_STANDARD.decode(text).unwrap(), &parity).as_ref() == Some(&value));
            }
        }
    }

    #[test]
    fn a_large_value_is_mended_in_one_stripe_and_wider_damage_is_not_taken_for_mended() {
        let value = vec![5; 1 << 20];
        let (mut held, parity) = (value.clone(), of(&value));
        assert!(value.len() + parity.len() < 1500 << 10);
        held[1 << 19] = 4;
        assert!(mend(held.clone(), &parity) == Some(value));
        held[0] = 4;
        assert!(mend(held, &parity).is_none());
    }
}
