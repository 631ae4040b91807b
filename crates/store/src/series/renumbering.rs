//! Making a dictionary of some of another's series, and telling which series of two are the same.

use std::cmp::Ordering::{Equal, Greater, Less};
use std::iter::once;
use std::sync::Arc;

use super::{Dictionary, TILE, TagValues, UNKNOWN};

impl Dictionary {
    /// One with only these series, and with the same [listing](super::listing). Peers that have forgotten
    /// nothing must list the same values, so it keeps as many as could be listed, and one more.
    pub fn only(&self, ids: impl Iterator<Item = u32>) -> Self {
        let (old, mut dictionary) = (self.read(), Self::new(Arc::clone(&self.table)));
        let new = dictionary.series.get_mut();
        for (tag, known) in new.tags.iter_mut().zip(&old.tags) {
            for value in &known.values {
                if !tag.is_listed() {
                    break;
                }
                tag.intern(value);
            }
        }
        for id in ids {
            let codes =
                new.tags.iter_mut().enumerate().map(|(at, tag)| tag.intern(old.value(id, at)));
            let key = Vec::from_iter(codes);
            new.intern(&key);
        }
        dictionary
    }

    /// Whether its series are the first of a [copy](Self::copy) that was made of it when it had `shared` series.
    pub fn may_grow_into(&self, copy: &Self, shared: usize) -> bool {
        let (own, other) = (self.read(), copy.read());
        let is_same =
            |id| (0..own.tags.len()).all(|tag| own.value(id, tag) == other.value(id, tag));
        own.len() <= other.len() && (shared as u32..own.len() as u32).all(is_same)
    }

    /// Adds the further series of such a copy, with the ids that they have there.
    pub fn grow_into(&self, copy: &Self) {
        let other = copy.read();
        for first in (self.len()..other.len()).step_by(TILE) {
            let own = &mut *self.series.write();
            for id in first as u32..other.len().min(first + TILE) as u32 {
                let codes = own
                    .tags
                    .iter_mut()
                    .enumerate()
                    .map(|(at, tag)| tag.intern(other.value(id, at)));
                let key = Vec::from_iter(codes);
                assert_eq!(own.intern(&key), id, "a copy's further series are new");
            }
        }
        self.set_written(true);
    }
}

/// The ids that the series of one dictionary have in another, and the other way round.
pub struct Renumbering {
    theirs: Vec<u32>,
    ours: Vec<u32>,
}

impl Renumbering {
    pub fn between(ours: &Dictionary, theirs: &Dictionary) -> Self {
        if ours.id == theirs.id {
            let all = Vec::from_iter(0..ours.len() as u32);
            return Self { theirs: all.clone(), ours: all };
        }
        match ours.table.tags.len().cmp(&theirs.table.tags.len()) {
            Less => return Self::between(&ours.widened(Arc::clone(&theirs.table)), theirs),
            Greater => return Self::between(ours, &theirs.widened(Arc::clone(&ours.table))),
            Equal => {}
        }
        let (own, other) = (ours.read(), theirs.read());
        let recode = |(own, other): (&TagValues, &TagValues)| {
            Vec::from_iter(own.values.iter().map(|value| other.code(value)))
        };
        let codes = Vec::from_iter(own.tags.iter().zip(&other.tags).map(recode));
        let (mut theirs, mut ours) = (Vec::new(), vec![UNKNOWN; other.len()]);
        for id in 0..own.len() as u32 {
            let key =
                Vec::from_iter((0..codes.len()).map(|tag| codes[tag][own.code(id, tag) as usize]));
            let (&last, stem) = key.split_last().unwrap_or((&0, &[]));
            match other.stems.members(stem) {
                Some(members) => members.find_all(once(last), &mut theirs),
                None => theirs.push(UNKNOWN),
            }
            if let Some(back) = ours.get_mut(theirs[id as usize] as usize) {
                *back = id;
            }
        }
        Self { theirs, ours }
    }

    pub fn theirs(&self, ours: u32) -> Option<u32> {
        self.theirs.get(ours as usize).copied().filter(|&id| id != UNKNOWN)
    }

    pub fn ours(&self, theirs: u32) -> Option<u32> {
        self.ours.get(theirs as usize).copied().filter(|&id| id != UNKNOWN)
    }
}
