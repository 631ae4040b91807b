//! The distinct values of each of a replica's tags, by which other nodes tell that a scan would find nothing in it.

use std::hash::BuildHasher;
use std::ops::{Bound, RangeBounds};

use foldhash::HashSet;
use foldhash::fast::FixedState;
use trefoil_model::{
    ColumnRole, ColumnType, EncodedRows, Filter, Result, Rows, Tag, TagColumn, TagRange, TagRef,
    TagSet, TagTest,
};

use super::stored::values_in;
use super::{Dictionary, Reading, Selection, TagValues, array_of};
use crate::View;

/// A tag with more values or more text than this is not listed, and so rules nothing out.
const MAX_VALUES: usize = 1 << 14;
const MAX_TEXT_BYTES: usize = 1 << 19;
/// A write of more decoded bytes than this is not looked at, and is taken to have new values.
const MAX_WRITE_BYTES: usize = 8 << 20;
/// About the memory of a listed value, besides its text.
const VALUE_BYTES: usize = 48;
/// So many values are tested at a time.
const STEP: usize = 1024;
const SAMPLED_INTERVALS: usize = 128;

impl TagValues {
    /// One that is not listed never is again, since a dictionary only grows.
    pub(super) fn is_listed(&self) -> bool {
        are_few(self.values.len(), self.text_bytes)
    }
}

impl Dictionary {
    /// Whether adding the series of these rows would leave its listing as it is.
    pub fn lists_tags_of(&self, rows: &Rows) -> bool {
        let series = self.read();
        let has_all = |(known, sent): (&TagValues, &TagColumn)| {
            !known.is_listed() || sent.dictionary.iter().all(|it| known.codes.contains_key(it))
        };
        series.tags.iter().zip(&rows.keys.with_tags(series.tags.len()).tags).all(has_all)
    }
}

fn are_few(values: usize, text_bytes: usize) -> bool {
    values <= MAX_VALUES && text_bytes <= MAX_TEXT_BYTES
}

impl View {
    /// The values of each of the table's tags that has few enough, in any order.
    pub fn tag_values(&self) -> Result<Vec<Option<Vec<Tag>>>> {
        if let Some(stored) =
            self.0.series_file.as_ref().filter(|_| !self.0.dictionary.is_at_hand())
        {
            let _reading = Reading::begin(stored.memory);
            let is_listed =
                |all: &Vec<Tag>| are_few(all.len(), all.iter().map(Tag::text_bytes).sum());
            let tags =
                values_in(&stored.file.path).inspect_err(|error| self.0.alarm.note(error))?;
            return Ok(tags.into_iter().map(|all| Some(all).filter(is_listed)).collect());
        }
        let version = self.0.awake()?;
        let series = version.dictionary.read();
        Ok(series.tags.iter().map(|tag| tag.is_listed().then(|| tag.values.clone())).collect())
    }

    /// How many values the tag in a `column` has.
    pub fn values_of_tag(&self, column: usize) -> Result<usize> {
        let ColumnRole::Tag(tag) = self.0.table.role(column) else { return Ok(0) };
        Ok(self.0.awake()?.dictionary.read().codes_of(tag))
    }

    /// The values of the tag in a `column` that cut the series which pass a filter into about so many equal parts.
    /// They rise, and some series is below the first.
    pub fn quantiles_of_tag(
        &self,
        filter: &Filter,
        column: usize,
        parts: usize,
    ) -> Result<Vec<Tag>> {
        self.0.check_columns(filter.tag_columns())?;
        let version = self.0.awake()?;
        let ColumnRole::Tag(tag) = version.table.role(column) else { return Ok(Vec::new()) };
        let selection = Selection::matching(&version.dictionary, filter);
        let series = version.dictionary.read();
        let TagValues { values, counts, .. } = &series.tags[tag];
        let mut counts = counts.clone();
        if let Some(selection) = selection {
            counts.fill(0);
            selection.sorted().iter().for_each(|&id| counts[series.code(id, tag) as usize] += 1);
        }
        let mut found = Vec::from_iter(values.iter().zip(counts).filter(|it| it.1 > 0));
        found.sort_unstable();
        let each = found.iter().map(|it| it.1 as usize).sum::<usize>().div_ceil(parts.max(1));
        let (mut cuts, mut filled) = (Vec::new(), 0);
        for (value, count) in found {
            if filled > 0 && filled + count as usize > each {
                cuts.push(value.clone());
                filled = 0;
            }
            filled += count as usize;
        }
        Ok(cuts)
    }

    /// Whether it is quick to see that a write would leave the [`tag_values`](Self::tag_values) as they are.
    pub fn lists_tags_of(&self, parts: &[EncodedRows]) -> bool {
        let has_all = |(known, sent): (&TagValues, &Vec<TagRef>)| {
            let has = |it: &TagRef| it.to_tag().is_some_and(|it| known.codes.contains_key(&it));
            !known.is_listed() || sent.iter().all(has)
        };
        let has_each = |sent: &[Vec<TagRef>]| {
            sent.len() == self.0.table.tags.len()
                && self.0.dictionary.read().tags.iter().zip(sent).all(has_all)
        };
        let lists = |part: &EncodedRows| part.with_dictionaries(has_each) == Some(true);
        let bytes: usize = parts.iter().map(EncodedRows::decoded_bytes).sum();
        !self.0.dictionary.is_empty() && bytes <= MAX_WRITE_BYTES && parts.iter().all(lists)
    }
}

/// The values of one tag, as [`View::tag_values`] gave them, ready to be held against filters.
#[derive(PartialEq, Eq)]
pub struct ListedValues {
    sorted: Box<[Tag]>,
    /// Settles a single value with one miss of the processor's cache, where a search takes twenty.
    hashes: HashSet<u32>,
    fingerprint: u64,
}

fn hash_of(tag: &Tag) -> u32 {
    FixedState::default().hash_one(tag) as u32
}

impl ListedValues {
    /// Of distinct values in any order.
    pub fn new(mut values: Vec<Tag>) -> Self {
        values.sort_unstable();
        let fingerprint = FixedState::default().hash_one(&values);
        Self { hashes: values.iter().map(hash_of).collect(), sorted: values.into(), fingerprint }
    }

    /// A hash of all the values.
    pub fn fingerprint(&self) -> u64 {
        self.fingerprint
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        self.sorted.iter().map(|value| VALUE_BYTES + value.text_bytes()).sum()
    }

    /// False only if no value is in the set.
    pub fn may_overlap(&self, set: &TagSet) -> bool {
        set.0.iter().any(|range| self.may_have_one_in(range))
    }

    /// About the share of the values that are in a set. A long set is judged by a sample of its intervals.
    pub fn share_in(&self, set: &TagSet) -> f64 {
        let stride = set.0.len().div_ceil(SAMPLED_INTERVALS).max(1);
        let count = |range: &TagRange| match range {
            (Bound::Included(low), Bound::Included(high)) if low == high => {
                usize::from(self.may_have_one_in(range))
            }
            _ => self.run_of(range).len(),
        };
        let found: usize = set.0.iter().step_by(stride).map(count).sum();
        (found * stride) as f64 / self.sorted.len().max(1) as f64
    }

    fn may_have_one_in(&self, range: &TagRange) -> bool {
        match range {
            (Bound::Included(low), Bound::Included(high)) if low == high => {
                self.hashes.contains(&hash_of(low))
            }
            _ => !self.run_of(range).is_empty(),
        }
    }

    /// The values that are in a set, or all of them. One comes twice if two of its intervals have it.
    pub fn within(&self, set: Option<&TagSet>) -> Vec<&Tag> {
        match set {
            Some(set) => set.0.iter().flat_map(|range| self.run_of(range)).collect(),
            None => self.sorted.iter().collect(),
        }
    }

    fn run_of(&self, range: &TagRange) -> &[Tag] {
        let first = match &range.0 {
            Bound::Included(low) => self.sorted.partition_point(|value| value < low),
            Bound::Excluded(low) => self.sorted.partition_point(|value| value <= low),
            Bound::Unbounded => 0,
        };
        let rest = &self.sorted[first..];
        &rest[..rest.partition_point(|value| range.contains(value))]
    }

    /// For each few values in turn, those that pass a test of this tag alone, as a share of all. An error counts as a pass,
    /// since it is for the replicas to say whether a row meets it.
    pub fn outcomes(&self, test: &TagTest, ty: ColumnType) -> impl Iterator<Item = f32> {
        self.sorted.chunks(STEP).map(move |values| {
            let outcomes =
                array_of(values.iter(), ty).ok().and_then(|it| test.evaluate(&[it]).ok());
            outcomes.map_or(values.len(), |it| it.true_count()) as f32 / self.sorted.len() as f32
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_set_overlaps_exactly_if_it_contains_a_listed_value() {
        let values = [6, 2, 4].map(Tag::Integer);
        let listed = ListedValues::new(values.to_vec());
        let ends = (1..8)
            .map(Tag::Integer)
            .flat_map(|it| [Bound::Included(it.clone()), Bound::Excluded(it)]);
        let ends = Vec::from_iter(ends.chain([Bound::Unbounded]));
        for range in
            ends.iter().flat_map(|low| ends.iter().map(move |high| (low.clone(), high.clone())))
        {
            let set = TagSet(vec![range]);
            assert_eq!(
                listed.may_overlap(&set),
                values.iter().any(|it| set.contains(it)),
                "{set:?}"
            );
        }
    }
}
