//! Finding a series by its codes, with no hashing for most rows.
//!
//! A series' *stem* is all its tags but the last. Rows tend to come in runs of one stem (one source,
//! and its readings), so the stem is looked up once for each run, and then each row in the stem's
//! own short list. A hash table of all the series would miss the cache on every row that is not where
//! it was guessed to be: a replica sees each series about once a second, and has many neighbours.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::OnceLock;

use foldhash::HashMap;
use foldhash::fast::RandomState;
use hashbrown::HashTable;

use super::outline::Run;

/// Neither a code nor a series: not in the dictionary yet.
pub const UNKNOWN: u32 = u32::MAX;
/// The most members that are moved to make room for another.
const MOST_MOVED: usize = 1024;

/// The codes of every series, and the way back.
#[derive(Clone, Default)]
pub struct Stems {
    /// The tags in a stem.
    width: usize,
    /// The codes of stem 0, then of stem 1, and so on.
    codes: Vec<u32>,
    by_codes: HashTable<u32>,
    hasher: RandomState,
    /// Only writes need these.
    members: OnceLock<Vec<Members>>,
    /// The first series of each stem.
    leaders: Vec<u32>,
    /// The stem and last code of each series.
    series: Vec<(u32, u32)>,
}

/// The series that have one stem, by their last codes.
#[derive(Clone)]
pub enum Members {
    /// The series of each code from the first on, or [`UNKNOWN`], and how many there are.
    Dense { first: u32, ids: Vec<u32>, count: u32 },
    /// Codes and series, sorted.
    Sparse(Vec<(u32, u32)>),
    /// The series of each code, if many have come out of order.
    Hashed(Box<HashMap<u32, u32>>),
}

impl Members {
    /// Begins to load the first of them into the processor's cache.
    #[inline]
    pub fn warm(&self) {
        if let Self::Dense { ids, .. } = self {
            std::hint::black_box(ids.iter().step_by(16).take(8).fold(0, |all, id| all | id));
        }
    }

    /// Appends the series of each of some last codes.
    #[inline]
    pub fn find_all(&self, codes: impl Iterator<Item = u32>, out: &mut Vec<u32>) {
        match self {
            &Self::Dense { first, ref ids, .. } => {
                let ids = &ids[..];
                out.extend(codes.map(|code| find_dense(first, ids, code)));
            }
            Self::Sparse(pairs) => out.extend(codes.map(|code| find_sparse(pairs, code))),
            Self::Hashed(_) => out.extend(codes.map(|code| self.find(code))),
        }
    }

    pub fn find(&self, code: u32) -> u32 {
        match self {
            Self::Dense { first, ids, .. } => find_dense(*first, ids, code),
            Self::Sparse(pairs) => find_sparse(pairs, code),
            Self::Hashed(ids) => ids.get(&code).copied().unwrap_or(UNKNOWN),
        }
    }

    /// They become dense once they have half of the codes in their range, and stay so while they have a quarter.
    fn insert(&mut self, code: u32, id: u32) {
        if let Self::Dense { first, ids, count } = self {
            let at = code.wrapping_sub(*first) as usize;
            if code >= *first && at < ids.len().max(4 * *count as usize) {
                ids.resize(ids.len().max(at + 1), UNKNOWN);
                (ids[at], *count) = (id, *count + 1);
                return;
            }
            let pairs = (*first..).zip(ids.iter().copied()).filter(|&(_, id)| id != UNKNOWN);
            *self = Self::Sparse(pairs.collect());
        }
        let pairs = match self {
            Self::Sparse(pairs) => pairs,
            Self::Hashed(ids) => return ids.extend([(code, id)]),
            Self::Dense { .. } => unreachable!("they have just been made sparse"),
        };
        let at = pairs.partition_point(|pair| pair.0 < code);
        if pairs.len() - at > MOST_MOVED {
            *self = Self::Hashed(Box::new(pairs.iter().copied().chain([(code, id)]).collect()));
            return;
        }
        pairs.insert(at, (code, id));
        let (first, count) = (pairs[0].0, pairs.len() as u32);
        let range = pairs[pairs.len() - 1].0 - first + 1;
        // Each code below the first makes them sparse again, so many are seldom copied.
        if range / 2 <= count && (count <= 256 || count.is_power_of_two()) {
            let mut ids = vec![UNKNOWN; range as usize];
            pairs.iter().for_each(|&(code, id)| ids[(code - first) as usize] = id);
            *self = Self::Dense { first, ids, count };
        }
    }
}

#[inline]
fn find_dense(first: u32, ids: &[u32], code: u32) -> u32 {
    ids.get(code.wrapping_sub(first) as usize).copied().unwrap_or(UNKNOWN)
}

#[inline]
fn find_sparse(pairs: &[(u32, u32)], code: u32) -> u32 {
    // It is here unless the stem lacks some code between its first and this one.
    match pairs.get(code.wrapping_sub(pairs.first().map_or(0, |first| first.0)) as usize) {
        Some(&(own, id)) if own == code => id,
        _ => pairs.binary_search_by_key(&code, |pair| pair.0).map_or(UNKNOWN, |at| pairs[at].1),
    }
}

impl Stems {
    /// For series of this many tags. Without any, the last code is always 0.
    pub fn new(tags: usize) -> Self {
        Self { width: tags.saturating_sub(1), ..Self::default() }
    }

    /// Appends the [`code`](Self::code) of each of some series.
    pub fn gather(&self, ids: &[u32], tag: usize, out: &mut Vec<u32>) {
        let (series, codes, width) = (&self.series[..], &self.codes[..], self.width);
        let series = ids.iter().map(move |&id| series[id as usize]);
        match tag < width {
            true => out.extend(series.map(move |(stem, _)| codes[stem as usize * width + tag])),
            false => out.extend(series.map(|(_, last)| last)),
        }
    }

    /// The tags in a stem.
    pub fn width(&self) -> usize {
        self.width
    }

    /// How many series there are.
    pub fn len(&self) -> usize {
        self.series.len()
    }

    /// The stem and the last code of each series.
    #[inline]
    pub fn series(&self) -> &[(u32, u32)] {
        &self.series
    }

    /// The first series of each stem.
    pub fn leaders(&self) -> &[u32] {
        &self.leaders
    }

    /// The runs of consecutive series that have one stem.
    pub fn runs(&self) -> impl Iterator<Item = Range<u32>> {
        self.series.chunk_by(|one, other| one.0 == other.0).scan(0, |end, run| {
            let start = std::mem::replace(end, *end + run.len() as u32);
            Some(start..*end)
        })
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
        self.find(stem).map(|at| &self.all_members()[at as usize])
    }

    pub fn has_members(&self) -> bool {
        self.members.get().is_some()
    }

    fn all_members(&self) -> &[Members] {
        self.members.get_or_init(|| {
            let mut all = Vec::from_iter(self.leaders.iter().map(|_| Members::Sparse(Vec::new())));
            for (id, &(stem, last)) in (0..).zip(&self.series) {
                all[stem as usize].insert(last, id);
            }
            all
        })
    }

    pub fn reserve(&mut self, series: usize) {
        self.series.reserve_exact(series);
    }

    /// Adds the series with these codes, and so many after it by the last code. All must be new, and none
    /// may have been looked for yet.
    pub fn add_run(&mut self, key: &[u32], length: u32) -> Run {
        let (stem, first) = (self.find_or_add(key), key.last().copied().unwrap_or(0));
        let id = self.series.len() as u32;
        self.series.extend((first..first + length).map(|last| (stem, last)));
        Run { id, stem, last: first, length }
    }

    fn find_or_add(&mut self, key: &[u32]) -> u32 {
        let stem = &key[..self.width];
        self.find(stem).unwrap_or_else(|| self.add(stem))
    }

    /// The series with these codes, one for each tag. If it is new, it takes the next id.
    pub fn intern(&mut self, key: &[u32]) -> u32 {
        self.all_members();
        let (stem, last) = (self.find_or_add(key), key.last().copied().unwrap_or(0));
        let members = &mut self.members.get_mut().expect("they were made above")[stem as usize];
        if members.find(last) == UNKNOWN {
            members.insert(last, self.series.len() as u32);
            self.series.push((stem, last));
        }
        members.find(last)
    }

    fn find(&self, stem: &[u32]) -> Option<u32> {
        let is_it =
            |&at: &u32| self.codes[at as usize * self.width..][..self.width].iter().eq(stem);
        self.by_codes.find(self.hasher.hash_one(stem), is_it).copied()
    }

    fn add(&mut self, stem: &[u32]) -> u32 {
        let (at, width) = (self.leaders.len() as u32, self.width);
        self.members.get_mut().into_iter().for_each(|all| all.push(Members::Sparse(Vec::new())));
        self.leaders.push(self.series.len() as u32);
        self.codes.extend(stem);
        let hash_of = |&at: &u32| self.hasher.hash_one(&self.codes[at as usize * width..][..width]);
        self.by_codes.insert_unique(hash_of(&at), at, hash_of);
        at
    }
}
