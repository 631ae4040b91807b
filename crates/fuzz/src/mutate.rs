//! The changes that are made to an input.

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

const MAX_BYTES: usize = 64 << 10;

/// Extreme lengths in each byte order and as varints, and the characters that text formats care about.
const SPECIAL: &[&[u8]] = &[
    b"\0",
    b"\x01",
    b"\x7f",
    b"\x80",
    b"\xff",
    b"\x7f\xff",
    b"\x80\0",
    b"\0\0\0\0",
    b"\xff\xff\xff\xff",
    b"\x7f\xff\xff\xff",
    b"\xff\xff\xff\x7f",
    b"\x80\0\0\0",
    b"\xff\xff\xff\xff\x0f",
    b"\x7f\xff\xff\xff\xff\xff\xff\xff",
    b"\xff\xff\xff\xff\xff\xff\xff\x7f",
    b"\x80\0\0\0\0\0\0\0",
    b"\0\0\0\0\0\0\0\x80",
    b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01",
    b"9223372036854775807",
    b"-9223372036854775808",
    b"999999",
    b"1e400",
    b"-",
    b"\\",
    b"\"",
    b"'",
    b",",
    b" ",
    b"\n",
    "é".as_bytes(),
    "𝄞".as_bytes(),
];

/// Makes from one to four changes. `other` is an input to take pieces from.
pub(crate) fn mutate(input: &mut Vec<u8>, other: &[u8], keeps_crc: bool, random: &mut StdRng) {
    let keeps_crc = keeps_crc && random.random_bool(0.9);
    for _ in 0..*[1, 1, 1, 2, 2, 4].choose(random).expect("there are some") {
        let at = random.random_range(0..=input.len());
        let old = input.get(at).copied().unwrap_or_default();
        let new = match random.random_range(0..6) {
            0 => vec![old ^ 1 << random.random_range(0..8)],
            1 => vec![old.wrapping_add_signed(random.random_range(-4..=4))],
            2 => vec![random.random()],
            3 => other
                .iter()
                .skip(random.random_range(0..=other.len()))
                .take(random.random_range(1..24))
                .copied()
                .collect(),
            _ => SPECIAL.choose(random).expect("there are some").to_vec(),
        };
        let until = |length: usize| input.len().min(at + length);
        match random.random_range(0..10) {
            _ if keeps_crc => overwrite_keeping_crc(&mut input[at..], &new),
            0 => input.truncate(at),
            1 => drop(input.drain(at..until(new.len()))),
            2 | 3 => drop(input.splice(at..at, new)),
            _ => drop(input.splice(at..until(new.len()), new)),
        }
    }
    input.truncate(MAX_BYTES);
}

/// Overwrites the start of `bytes`, and changes the next four so that no CRC-32 over all of them differs.
///
/// A CRC is linear, and that of a message followed by its own CRC is zero. So adding such a pair to any
/// place in a file changes no checksum that covers it, wherever that is kept and however they are nested.
fn overwrite_keeping_crc(bytes: &mut [u8], new: &[u8]) {
    let Some(changed) = bytes.get_mut(..new.len() + 4) else { return };
    let mut difference: Vec<u8> = changed.iter().zip(new).map(|(old, new)| old ^ new).collect();
    let linear = crc32fast::hash(&difference) ^ crc32fast::hash(&vec![0; new.len()]);
    difference.extend(linear.to_le_bytes());
    changed.iter_mut().zip(difference).for_each(|(byte, difference)| *byte ^= difference);
}
