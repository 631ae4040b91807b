//! Selects and compares the series of a dictionary that was read from its file, by the runs that the file has.
//!
//! A query over many days opens a dictionary for each, wants a few of its series, and holds those against a few
//! blocks. Postings and a [`Ranking`](super::Ranking) take time and memory for every series, and this only for every run.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use trefoil_model::{ColumnRole, Table};

use super::Series;
use super::ranking::{ranks_of_stems, ranks_of_values};

/// Finding one series' place takes as long as ranking so many.
const RANKS_PER_PLACE: usize = 4;

/// Consecutive series that have one stem, and consecutive codes of the last tag.
#[derive(Clone, Copy)]
pub(super) struct Run {
    pub id: u32,
    pub stem: u32,
    pub last: u32,
    pub length: u32,
}

/// The series of some runs that have a code of the last tag.
pub(super) fn having(runs: &[Run], code: u32) -> impl Iterator<Item = u32> {
    let has_it = move |run: &&Run| code.wrapping_sub(run.last) < run.length;
    runs.iter().filter(has_it).map(move |run| run.id + code - run.last)
}

/// Compares as series do in a layout: the ranks of the tags before the last, of that, and of those after it, and the id.
pub type Place = u128;

/// The order of a layout.
pub struct Outline {
    pub order: Vec<usize>,
    runs: Arc<[Run]>,
    /// For each stem, the parts of a place that it decides, and the same for only the layout's prefix.
    stems: Vec<[Place; 2]>,
    lasts: Vec<u32>,
    is_last_in_prefix: bool,
    /// How many more places may be found before a ranking would have been cheaper.
    patience: AtomicUsize,
}

impl Outline {
    pub(super) fn new(table: &Table, order: &[usize], all: &Series, runs: Arc<[Run]>) -> Self {
        let tag_of = |&column: &usize| match table.role(column) {
            ColumnRole::Tag(tag) => Some(tag),
            _ => None,
        };
        let (tags, last) = (table.tags_sorted_by(order), all.stems.width());
        let prefix = &tags[..order.iter().map_while(tag_of).count()];
        let places = |tags: &[usize]| {
            let mut sides = tags.splitn(2, |&tag| tag == last);
            let [before, after] =
                [(); 2].map(|()| ranks_of_stems(all, sides.next().unwrap_or_default()));
            before
                .into_iter()
                .zip(after)
                .map(|(before, after)| Place::from(before) << 96 | Place::from(after) << 32)
        };
        Self {
            order: order.to_vec(),
            runs,
            stems: places(&tags).zip(places(prefix)).map(Into::into).collect(),
            lasts: if tags.contains(&last) { ranks_of_values(all, last) } else { Vec::new() },
            is_last_in_prefix: prefix.contains(&last),
            patience: AtomicUsize::new(all.len() / RANKS_PER_PLACE),
        }
    }

    pub(super) fn bytes(&self) -> usize {
        size_of_val(&*self.stems) + size_of_val(&*self.lasts)
    }

    /// Whether finding so many more places is still cheaper than a ranking.
    pub fn is_worth(&self, places: usize) -> bool {
        places < self.patience.load(Relaxed)
    }

    /// A series' place, and that of its group. One that is newer than the file has none.
    pub fn places(&self, id: u32) -> Option<[Place; 2]> {
        self.patience.store(self.patience.load(Relaxed).saturating_sub(1), Relaxed);
        let run = self.runs.get(self.runs.partition_point(|run| run.id + run.length <= id))?;
        let last = self
            .lasts
            .get((run.last + id - run.id) as usize)
            .map_or(0, |&it| Place::from(it) << 64);
        let [own, group] = self.stems[run.stem as usize];
        Some([own | last | Place::from(id), group | if self.is_last_in_prefix { last } else { 0 }])
    }
}
