//! Finding a series by its codes, with no hashing for most rows.
//!
//! A series' *stem* is all its tags but the last. Rows tend to come in runs of one stem (one source,
//! and its readings), so the stem is looked up once for each run, and then each row in the stem's
//! own short list. A hash table of all the series would miss the cache on every row that is not where
//! it was guessed to be: a replica sees each series about once a second, and has many neighbours.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;

/// Neither a code nor a series: not in the dictionary yet.
pub const UNKNOWN: u32 = u32::MAX;

/// The codes of every series, and the way back.
#[derive(Default)]
pub struct Stems {
    /// The tags in a stem.
    width: usize,
    /// The codes of stem 0, then of stem 1, and so on.
    codes: Vec<u32>,
    by_codes: HashTable<u32>,
    hasher: RandomState,
    members: Vec<Members>,
    /// The first series of each stem.
    leaders: Vec<u32>,
    /// The stem and last code of each series.
    series: Vec<(u32, u32)>,
}

/// The last code and the id of each series that has one stem, sorted.
#[derive(Default)]
pub struct Members(Vec<(u32, u32)>);

impl Members {
    #[inline]
    pub fn find(&self, last: u32) -> u32 {
        // It is here unless the stem lacks some code between its first and this one.
        let guess = last.wrapping_sub(self.0.first().map_or(0, |first| first.0));
        match self.0.get(guess as usize) {
            Some(&(code, id)) if code == last => id,
            _ => self.place(last).map_or(UNKNOWN, |at| self.0[at].1),
        }
    }

    fn place(&self, last: u32) -> Result<usize, usize> {
        self.0.binary_search_by_key(&last, |&(code, _)| code)
    }
}

impl Stems {
    /// For series of this many tags. Without any, the last code is always 0.
    pub fn new(tags: usize) -> Self {
        Self { width: tags.saturating_sub(1), ..Self::default() }
    }

    #[inline]
    pub fn code(&self, id: u32, tag: usize) -> u32 {
        let (stem, last) = self.series[id as usize];
        if tag < self.width { self.codes[stem as usize * self.width + tag] } else { last }
    }

    #[inline]
    pub fn leader(&self, id: u32) -> u32 {
        self.leaders[self.series[id as usize].0 as usize]
    }

    /// The first of each run of `ids` that has one stem.
    pub fn one_of_each_stem(&self, ids: &[u32]) -> Vec<u32> {
        let mut last = UNKNOWN;
        let begins_run = |&id: &u32| {
            let stem = self.series[id as usize].0;
            std::mem::replace(&mut last, stem) != stem
        };
        ids.iter().copied().filter(begins_run).collect()
    }

    /// The series that have this stem, if any do.
    pub fn members(&self, stem: &[u32]) -> Option<&Members> {
        self.find(stem).map(|at| &self.members[at as usize])
    }

    /// The series with these codes, one for each tag. If it is new, it takes the next id.
    pub fn intern(&mut self, key: &[u32]) -> u32 {
        let (stem, last) = (&key[..self.width], key.last().copied().unwrap_or(0));
        let stem = self.find(stem).unwrap_or_else(|| self.add(stem));
        let members = &mut self.members[stem as usize];
        let at = members.place(last).unwrap_or_else(|at| {
            members.0.insert(at, (last, self.series.len() as u32));
            self.series.push((stem, last));
            at
        });
        members.0[at].1
    }

    fn find(&self, stem: &[u32]) -> Option<u32> {
        let is_it =
            |&at: &u32| self.codes[at as usize * self.width..][..self.width].iter().eq(stem);
        self.by_codes.find(self.hasher.hash_one(stem), is_it).copied()
    }

    fn add(&mut self, stem: &[u32]) -> u32 {
        let (at, width) = (self.members.len() as u32, self.width);
        self.members.push(Members::default());
        self.leaders.push(self.series.len() as u32);
        self.codes.extend(stem);
        let hash_of = |&at: &u32| self.hasher.hash_one(&self.codes[at as usize * width..][..width]);
        self.by_codes.insert_unique(hash_of(&at), at, hash_of);
        at
    }
}
