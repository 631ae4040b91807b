//! The names of groups: their tags as plain bytes, which compare as the tags do.
//!
//! A ranking may have thousands of groups. As bytes side by side they are copied, sent, hashed and
//! sorted without an allocation or a pointer for each.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use trefoil_model::Tag;

/// Ends a text. That and [`ESCAPE`] are written as `ESCAPE` and one more than themselves.
const END: u8 = 0;
const ESCAPE: u8 = 1;

/// A name for each of some groups.
#[derive(Clone, Debug, Default)]
pub struct Names {
    bytes: Vec<u8>,
    ends: Vec<usize>,
}

impl Serialize for Names {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        (Plain(&self.bytes), &self.ends).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Names {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        <(&[u8], _)>::deserialize(from).map(|(bytes, ends)| Self { bytes: bytes.into(), ends })
    }
}

/// Bytes that are serialised by one copy.
pub struct Plain<'a>(pub &'a [u8]);

impl Serialize for Plain<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(self.0)
    }
}

impl Names {
    /// With room for so many of a usual length.
    pub fn with_capacity(names: usize) -> Self {
        Self { bytes: Vec::with_capacity(16 * names), ends: Vec::with_capacity(names) }
    }

    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.ends[..])
    }

    pub fn get(&self, group: u32) -> &[u8] {
        let start = group.checked_sub(1).map_or(0, |before| self.ends[before as usize]);
        &self.bytes[start..self.ends[group as usize]]
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        (0..self.len() as u32).map(|group| self.get(group))
    }

    pub fn push(&mut self, name: &[u8]) {
        self.bytes.extend_from_slice(name);
        self.ends.push(self.bytes.len());
    }

    pub fn push_tags<'a>(&mut self, tags: impl Iterator<Item = &'a Tag>) {
        for tag in tags {
            match tag {
                Tag::Integer(integer) => self.bytes.extend((integer ^ i64::MIN).to_be_bytes()),
                Tag::Text(text) if text.bytes().all(|byte| byte > ESCAPE) => {
                    self.bytes.extend_from_slice(text.as_bytes());
                    self.bytes.push(END);
                }
                Tag::Text(text) => {
                    for byte in text.bytes() {
                        self.bytes.extend((byte <= ESCAPE).then_some(ESCAPE));
                        self.bytes.push(byte + u8::from(byte <= ESCAPE));
                    }
                    self.bytes.push(END);
                }
            }
        }
        self.ends.push(self.bytes.len());
    }

    /// The place of each group in the order of their tags.
    pub fn ranks(&self) -> Vec<u32> {
        let start = |group: u32| {
            let (name, mut start) = (self.get(group), [0; 16]);
            start.iter_mut().zip(name).for_each(|(to, from)| *to = *from);
            (u128::from_be_bytes(start), group)
        };
        let mut sorted: Vec<_> = (0..self.len() as u32).map(start).collect();
        // Each replica's names are mostly in order already.
        sorted.sort_by(|a, b| a.0.cmp(&b.0).then_with(|| self.get(a.1).cmp(self.get(b.1))));
        let mut ranks = vec![0; sorted.len()];
        (0..).zip(sorted).for_each(|(rank, (_, group))| ranks[group as usize] = rank);
        ranks
    }
}

/// Takes the next tag off a name, if that is an integer.
pub fn take_integer(name: &mut &[u8]) -> Option<i64> {
    Some(i64::from_be_bytes(name.split_off(..8)?.try_into().ok()?) ^ i64::MIN)
}

/// The same for text, which is put in `room` if it has been escaped.
pub fn take_text<'a, 'name: 'a>(name: &mut &'name [u8], room: &'a mut Vec<u8>) -> Option<&'a str> {
    if let (text, [END, rest @ ..]) = name.split_at(name.iter().position(|&byte| byte <= ESCAPE)?) {
        *name = rest;
        return str::from_utf8(text).ok();
    }
    room.clear();
    loop {
        match *name.split_off_first()? {
            END => return str::from_utf8(room).ok(),
            ESCAPE => room.push(name.split_off_first()?.wrapping_sub(1)),
            byte => room.push(byte),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_sort_as_their_tags_do_and_give_them_back() {
        let long = "a text that is longer than the start that is sorted first";
        let texts = ["", "\0", "\0\0", "\u{1}", "\u{2}", "a", "a\0b", &long[..30], long, "é"];
        let all = texts.into_iter().flat_map(|text| [i64::MIN, -1, 0, 256].map(|it| (text, it)));
        let mut all: Vec<_> = all.collect();
        all.sort_unstable();
        let mut names = Names::default();
        for &(text, integer) in all.iter().rev() {
            names.push_tags([text.into(), Tag::Integer(integer)].iter());
        }
        for (group, rank) in (0..).zip(names.ranks()) {
            let (mut name, mut room) = (names.get(group), Vec::new());
            let back = take_text(&mut name, &mut room).zip(take_integer(&mut name));
            assert_eq!((back, name), (Some(all[rank as usize]), &[][..]));
        }
    }
}
