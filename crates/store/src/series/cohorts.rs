//! Sets of series that most queries do not tell apart.
//!
//! A table's layouts and its sharding name the tags that its queries are expected to filter and group
//! by. Series that differ only in the others are a *cohort*: one reading, say, of all the like
//! machines in one place. Series that differ only in the last tag have one [stem](super::stems).
//!
//! Either kind of set is named by its first series, its *leader*. A query that looks at no other tags
//! wants all of a set or none, and puts it all in one group. So it can take a summary of the whole
//! set for one of the leader's, and need know nothing else about it.

use std::hash::{BuildHasher, Hash, Hasher};
use std::sync::OnceLock;

use foldhash::HashMap;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use trefoil_model::ColumnSet;

use super::stems::Stems;

/// A way to take series together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SeriesGrouping {
    Stem,
    /// Those that agree in these tags.
    Cohort(ColumnSet),
}

/// The cohorts by each set of tags that has been asked about. There is more than one only if the table's layouts
/// have changed, since each file keeps the cohorts that it was written with.
#[derive(Clone, Default)]
pub struct AllCohorts(OnceLock<Box<(ColumnSet, Option<Cohorts>, Self)>>);

impl AllCohorts {
    /// Those by `kept`, which are some of the table's `tags`. None if they are all, and each series is on its own.
    pub fn by(&self, kept: ColumnSet, tags: &[usize], stems: &Stems) -> Option<&Cohorts> {
        let (own, cohorts, others) = &**self.0.get_or_init(|| {
            let some = Vec::from_iter((0..tags.len()).filter(|&tag| kept.contains(tags[tag])));
            let cohorts = (some.len() < tags.len()).then(|| Cohorts::of(stems, &some));
            Box::new((kept, cohorts, Self::default()))
        });
        if *own == kept { cohorts.as_ref() } else { others.by(kept, tags, stems) }
    }

    /// Takes in the next series.
    pub fn add(&mut self, stems: &Stems, id: u32) {
        if let Some((_, cohorts, others)) = self.0.get_mut().map(|it| &mut **it) {
            cohorts.iter_mut().for_each(|cohorts| cohorts.add(stems, id));
            others.add(stems, id);
        }
    }
}

#[derive(Clone)]
pub struct Cohorts {
    /// The positions of the tags of a stem that they keep, and whether they keep the last tag.
    tags: Vec<usize>,
    keeps_last: bool,
    /// For each stem, the first series whose stem is the same in those tags.
    like_stems: Vec<u32>,
    by_codes: HashTable<u32>,
    hasher: RandomState,
    /// The leader for each of those series and each last code.
    by_last: HashMap<(u32, u32), u32>,
    /// That of each series.
    leaders: Vec<u32>,
}

impl Cohorts {
    /// Those of all the series so far.
    #[cold]
    fn of(stems: &Stems, kept: &[usize]) -> Self {
        let tags = Vec::from_iter(kept.iter().copied().filter(|&tag| tag < stems.width()));
        let (keeps_last, leaders) = (tags.len() < kept.len(), Vec::with_capacity(stems.len()));
        let (like_stems, by_codes, hasher, by_last) = Default::default();
        let mut cohorts = Self { tags, keeps_last, like_stems, by_codes, hasher, by_last, leaders };
        (0..stems.len() as u32).for_each(|id| cohorts.add(stems, id));
        cohorts
    }

    /// Takes in the next series.
    #[inline]
    fn add(&mut self, stems: &Stems, id: u32) {
        let (stem, last) = stems.series()[id as usize];
        if stem as usize == self.like_stems.len() {
            self.add_stem(stems, id);
        }
        let like = self.like_stems[stem as usize];
        self.leaders.push(if self.keeps_last {
            *self.by_last.entry((like, last)).or_insert(id)
        } else {
            like
        });
    }

    fn add_stem(&mut self, stems: &Stems, leader: u32) {
        let codes = |id: u32| self.tags.iter().map(move |&tag| stems.code(id, tag));
        let hash = |&id: &u32| {
            let mut hasher = self.hasher.build_hasher();
            codes(id).for_each(|code| code.hash(&mut hasher));
            hasher.finish()
        };
        let entry =
            self.by_codes.entry(hash(&leader), |&other| codes(other).eq(codes(leader)), hash);
        self.like_stems.push(*entry.or_insert(leader).get());
    }

    #[inline]
    pub fn leader(&self, id: u32) -> u32 {
        self.leaders[id as usize]
    }
}
