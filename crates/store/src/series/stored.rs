//! A dictionary as a file. Its size, and the time to read it, follow the runs of its series and not their number.

use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_model::format::since_15;
use trefoil_model::{Result, Table, Tag, place_of_tag};

use super::{Dictionary, Series};
use crate::files::directory::{corrupt, seal, unseal};

/// Runs that are shorter than this on average are not worth keeping.
const LONG_RUN: usize = 3;

/// A *run* here is of consecutive series that have one stem, and consecutive codes of the last tag.
#[derive(Serialize, Deserialize)]
struct Stored {
    series: u32,
    values: Vec<Vec<Tag>>,
    /// The codes of the first series of each run.
    codes: Vec<u32>,
    /// The length of each run. Format 12 has none, and a run for each series.
    #[serde(deserialize_with = "since_15")]
    lengths: Vec<u32>,
}

/// How a series file begins.
#[derive(Deserialize)]
struct Head {
    _series: u32,
    values: Vec<Vec<Tag>>,
}

/// The values of each tag in a series file.
pub(super) fn values_in(path: &Path) -> Result<Vec<Vec<Tag>>> {
    unseal(path).map(|head: Head| head.values)
}

impl Dictionary {
    /// Reads a series file that should have so many series.
    pub fn load(table: Arc<Table>, path: &Path, series: usize) -> Result<Self> {
        let stored: Stored = unseal(path)?;
        if stored.series as usize != series {
            return Err(corrupt(path, "is not the file that was written"));
        }
        let mut dictionary = Self::new(table);
        let stored = stored.with_tags(&dictionary.table);
        let filled = stored.and_then(|it| dictionary.series.get_mut().fill(&it));
        filled.map(|()| dictionary).ok_or_else(|| corrupt(path, "does not fit its table"))
    }

    /// The same series with the same ids, for a later definition of its table. They are empty in the tags that it adds.
    pub fn widened(&self, table: Arc<Table>) -> Self {
        let (stored, mut wider) = (self.stored().with_tags(&table), Self::new(table));
        stored.and_then(|it| wider.series.get_mut().fill(&it)).expect("its own series make sense");
        wider
    }

    /// The bytes of a series file, and how many series it holds.
    pub fn to_file(&self) -> (Vec<u8>, usize) {
        let stored = self.stored();
        (seal(&stored), stored.series as usize)
    }

    fn stored(&self) -> Stored {
        let series = self.read();
        let values = series.tags.iter().map(|tag| tag.values.clone()).collect();
        let (mut codes, mut lengths) = (Vec::new(), Vec::new());
        for ids in series.stems.runs() {
            for id in ids.clone() {
                match lengths.last_mut() {
                    Some(length)
                        if id > ids.start
                            && series.last_code(id) == series.last_code(id - 1) + 1 =>
                    {
                        *length += 1;
                    }
                    _ => {
                        codes.extend((0..series.tags.len()).map(|tag| series.code(id, tag)));
                        lengths.push(1);
                    }
                }
            }
        }
        Stored { series: series.len() as u32, values, codes, lengths }
    }
}

impl Stored {
    /// With the tags that a table has gained since it was written. `None` if it cannot be that table's.
    fn with_tags(mut self, table: &Table) -> Option<Self> {
        let (old, new) = (self.values.len(), table.tags.len());
        if new.checked_sub(old).filter(|&it| it <= table.added_tags)? == 0 {
            return Some(self);
        }
        let places = Vec::from_iter((0..new).map(|tag| place_of_tag(tag, new, old)));
        let empty = Vec::from_iter((self.series > 0).then(|| Tag::from("")));
        let runs = self.codes.len().checked_div(old).unwrap_or(self.series.min(1) as usize);
        let code =
            |run: usize, place: &Option<usize>| place.map_or(0, |at| self.codes[run * old + at]);
        let codes = (0..runs).flat_map(|run| places.iter().map(move |it| code(run, it))).collect();
        let values = |place: &Option<usize>| match *place {
            Some(at) => std::mem::take(&mut self.values[at]),
            None => empty.clone(),
        };
        let values = places.iter().map(values).collect();
        Some(Self { values, codes, ..self })
    }
}

impl Series {
    /// Takes in a file's series, unless they make no sense. It must be empty.
    fn fill(&mut self, Stored { series, values, codes, lengths }: &Stored) -> Option<()> {
        let (width, series) = (self.tags.len(), *series as usize);
        let runs = if lengths.is_empty() { series } else { lengths.len() };
        let listed: u64 = lengths.iter().copied().map(u64::from).sum();
        let adds_up = lengths.is_empty() || listed == series as u64;
        (values.len() == width && codes.len() == runs * width && adds_up).then_some(())?;
        // Without tags there is only one series.
        (width > 0 || series <= 1).then_some(())?;
        for (tag, values) in self.tags.iter_mut().zip(values) {
            tag.codes.reserve(values.len());
            values.iter().for_each(|value| _ = tag.intern(value));
            (tag.values.len() == values.len()).then_some(())?;
        }
        let run =
            |at: usize| (&codes[at * width..][..width], lengths.get(at).copied().unwrap_or(1));
        for (key, length) in (0..runs).map(run) {
            (length > 0).then_some(())?;
            for (at, (tag, &code)) in self.tags.iter_mut().zip(key).enumerate() {
                let counts = tag.counts.get_mut(code as usize..)?;
                match at + 1 == width {
                    true => counts.get_mut(..length as usize)?.iter_mut().for_each(|it| *it += 1),
                    false => *counts.first_mut()? += length,
                }
            }
        }
        self.stems.reserve(series);
        let added = (0..runs).map(run).map(|(key, length)| self.stems.add_run(key, length));
        match runs * LONG_RUN <= series {
            true => self.runs = Some(added.collect()),
            false => added.for_each(drop),
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use trefoil_model::{Column, ColumnType, Filter, TableDefinition, TagSet};

    use super::super::{Selection, SeriesGrouping};
    use super::*;

    /// Its cohorts are by site and sensor.
    fn table() -> Arc<Table> {
        let column = |name: &str| {
            let ty = if name == "time" { ColumnType::Timestamp } else { ColumnType::Int64 };
            Column { name: name.into(), ty }
        };
        let key = ["time", "site", "machine", "sensor"];
        let definition = TableDefinition {
            name: "readings".into(),
            columns: key.into_iter().chain(["value"]).map(column).collect(),
            primary_key: key.map(String::from).into(),
            layouts: vec![("by_sensor".into(), vec!["sensor".into(), "time".into()])],
            shard_by: vec!["site".into()],
            ..TableDefinition::default()
        };
        Table::new(definition).unwrap().into()
    }

    /// All that can be asked of a dictionary.
    fn described(dictionary: &Dictionary) -> impl PartialEq + std::fmt::Debug + use<> {
        let (table, len) = (&dictionary.table, dictionary.len());
        let having = |&column: &usize| {
            let tags = [(column, TagSet::of([Tag::Integer(2)]))].into();
            Selection::matching(dictionary, &Filter { tags, ..Filter::default() })
                .map(|it| it.sorted().to_vec())
        };
        let selections = Vec::from_iter(table.tags.iter().map(having));
        let series = dictionary.read();
        let one = |id| {
            let leaders = [SeriesGrouping::Stem, SeriesGrouping::Cohort(table.cohort_tags())]
                .map(|it| series.leader(it, id));
            (series.hash(id), leaders)
        };
        (selections, Vec::from_iter((0..len as u32).map(one)))
    }

    fn add(dictionary: &Dictionary, numbers: std::ops::Range<i64>) -> Vec<u32> {
        let series = &mut *dictionary.series.write();
        let one = |number: i64| {
            let (machine, sensor) = (number / 9 * 7 % 23, (number + number / 50) % 11);
            let values = [machine % 3, machine, sensor].map(Tag::Integer);
            let key =
                Vec::from_iter(series.tags.iter_mut().zip(&values).map(|(tag, it)| tag.intern(it)));
            series.intern(&key)
        };
        numbers.map(one).collect()
    }

    #[test]
    fn a_dictionary_is_the_same_however_late_its_indexes_are_made() {
        let (table, folder) = (table(), tempfile::tempdir().unwrap());
        let (kept_up, path) = (Dictionary::new(table.clone()), folder.path().join("1.series"));
        described(&kept_up);
        add(&kept_up, 0..150);
        let (bytes, series) = kept_up.to_file();
        std::fs::write(&path, bytes).unwrap();
        assert!(unseal::<Stored>(&path).unwrap().lengths.len() < series / 3);

        let load = || Dictionary::load(table.clone(), &path, series).unwrap();
        assert_eq!(described(&load()), described(&kept_up));
        for order in [[0, 1, 2, 3], [3, 0, 1, 2], [1, 3, 2, 0], [1, 0, 3, 2], [2, 1, 0, 3]] {
            let loaded = load();
            let (outline, ranking) =
                (loaded.outline(&order, 0).unwrap(), loaded.ranking(&order, 0));
            let places =
                Vec::from_iter(ranking.series.iter().map(|&id| outline.places(id).unwrap()));
            for (pair, groups) in places.windows(2).zip(ranking.groups.windows(2)) {
                assert!(
                    pair[0][0] < pair[1][0]
                        && pair[0][1].cmp(&pair[1][1]) == groups[0].cmp(&groups[1])
                );
            }
        }
        let late = load();
        assert_eq!(add(&late, 100..400), add(&kept_up, 100..400));
        assert_eq!(described(&late), described(&kept_up));
        assert!(Dictionary::load(table.clone(), &path, series + 1).is_err());
    }
}
