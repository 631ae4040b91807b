//! Reading what is sound in a pack that fails its checksum.
//!
//! The checksum covers the whole file, but each chunk has the digest of its rows, and that vouches for it alone.
//! And if only one byte is wrong, the checksum itself says which, and how.

use std::fs;
use std::sync::Arc;

use trefoil_exact::Digest;

use super::file::{PackReader, Unread, chunks_in};
use crate::memtable::Chunk;
use crate::predicate::Predicate;
use crate::replacements::WithReplacements;
use crate::rowset::RowSet;
use crate::version::Version;

/// That of CRC-32, with its bits reversed.
const POLYNOMIAL: u32 = 0xedb8_8320;

/// A chunk that is sound, or else the series that it seems to have.
type Found = Result<WithReplacements<Chunk>, Option<Arc<[u32]>>>;

impl Version {
    /// The same awake version, with those of its unread chunks whose rows prove to be sound. It is only for reading.
    pub fn with_mended_packs(self: &Arc<Self>) -> Arc<Self> {
        if self.unread.is_empty() {
            return Arc::clone(self);
        }
        let mut mended = Self { unread: Vec::new(), ..Self::clone(self) };
        for own in self.unread.chunk_by(|a, b| a.home.file.number == b.home.file.number) {
            let mut bytes = fs::read(&own[0].home.file.path).unwrap_or_default();
            let suspects = wrong_bytes(&bytes);
            let corrected = |(at, bits): (usize, u8)| {
                bytes[at] ^= bits;
                let chunks = self.sound_chunks(own, &bytes);
                bytes[at] ^= bits;
                chunks.iter().all(Result::is_ok).then_some(chunks)
            };
            let chunks = suspects.into_iter().find_map(corrected).unwrap_or_else(|| {
                let chunks = self.sound_chunks(own, &bytes);
                if chunks.iter().any(Result::is_ok) {
                    // No digest covers the stamps, so the rows are trusted only as they are now.
                    mended.donors_horizon = mended.donors_horizon.max(self.flushed.stamp);
                }
                chunks
            });
            for (unread, chunk) in own.iter().zip(chunks) {
                match chunk {
                    Ok(chunk) => mended.memtable.insert(0, chunk),
                    Err(series) => mended.unread.push(Unread { series, ..unread.clone() }),
                }
            }
        }
        Arc::new(mended)
    }

    /// Looks for some chunks in the bytes of their pack.
    fn sound_chunks(&self, wanted: &[Unread], bytes: &[u8]) -> Vec<Found> {
        let mut all = chunks_in(bytes).unwrap_or_default();
        let read = |unread: &Unread| {
            let (stored, pages) =
                all.get_mut(unread.home.position).and_then(Option::take).ok_or(None)?;
            let series = stored.series();
            let chunk = PackReader::new(&self.table, &self.dictionary.read()).chunk(stored, pages);
            let chunk = chunk
                .map(|it| WithReplacements::new(Chunk { home: Some(unread.home.clone()), ..it }));
            let chunk = chunk.filter(|it| self.is_sound(it, unread)).ok_or(Some(series))?;
            Ok(WithReplacements { replacements: unread.replacements.clone(), ..chunk })
        };
        wanted.iter().map(read).collect()
    }

    fn is_sound(&self, chunk: &WithReplacements<Chunk>, listed: &Unread) -> bool {
        let (mut rows, mut digest, all) =
            (RowSet::new(&self.table), Digest::default(), Predicate::ALL);
        let add = |part| {
            rows.clear();
            let is_read = chunk.read_stored_part((&all, part), &mut rows).is_ok();
            digest += rows.digest(&self.dictionary);
            is_read && rows.visibilities.iter().all(|it| it.from <= listed.home.stamp)
        };
        (chunk.time, chunk.data.len() as u64) == (listed.time, listed.rows)
            && chunk.data.parts(&all).all(add)
            && digest == chunk.data.digest
    }
}

/// Each change of one byte, as its place and the bits to flip, after which a file ends with the CRC-32 of the rest.
/// By chance there is one for every 16 MiB.
///
/// A CRC is linear. So the two checksums differ by the wrong bits, shifted on through all the bytes after them.
fn wrong_bytes(file: &[u8]) -> Vec<(usize, u8)> {
    let Some((body, sum)) = file.split_last_chunk() else { return Vec::new() };
    let mut difference = crc32fast::hash(body) ^ u32::from_le_bytes(*sum);
    let in_sum = |at: usize| {
        (difference & !(0xff << (8 * at)) == 0)
            .then(|| (body.len() + at, difference.to_le_bytes()[at]))
    };
    let mut found = Vec::from_iter((0..4).find_map(in_sum));
    if difference == 0 {
        return found;
    }
    for at in (0..body.len()).rev() {
        for _ in 0..8 {
            let carry = difference >> 31;
            difference = ((difference ^ (carry * POLYNOMIAL)) << 1) | carry;
        }
        found.extend(u8::try_from(difference).ok().map(|bits| (at, bits)));
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_one_wrong_byte_is_found() {
        let mut sound = Vec::from_iter((0..300_u32).map(|it| (it * it) as u8));
        sound.extend(crc32fast::hash(&sound).to_le_bytes());
        for (at, bits) in (0..sound.len()).zip([1, 0x80, 0xff, 0x5a].into_iter().cycle()) {
            let mut file = sound.clone();
            file[at] ^= bits;
            assert_eq!(wrong_bytes(&file), [(at, bits)]);
        }
    }
}
