use arrow::array::Float64Array;
use rand::prelude::*;
use trefoil_exact::Digest;
use trefoil_model::{Column, ColumnType, Keys, Rows, Table, TableDefinition, Tag, TagColumn};

use super::*;
use crate::memtable::Part;
use crate::predicate::Predicate;
use crate::replacements::WithReplacements;

const SECOND: i64 = 1_000_000;

/// A time, a machine and a sensor.
type Key = (i64, u32, u32);

struct Source {
    table: Arc<Table>,
    dictionary: Dictionary,
    seating: Seating,
    rng: StdRng,
}

impl Source {
    fn new() -> Self {
        use ColumnType::*;
        let columns = [("time", Timestamp), ("machine", Int64), ("sensor", Int64), ("v", Float64)];
        let table = Table::new(TableDefinition {
            name: "t".into(),
            columns: columns.map(|(name, ty)| Column { name: name.into(), ty }).into(),
            primary_key: columns[..3].iter().map(|it| it.0.into()).collect(),
            ..TableDefinition::default()
        });
        let table = Arc::new(table.unwrap());
        let (dictionary, rng) = (Dictionary::new(Arc::clone(&table)), StdRng::seed_from_u64(1));
        Self { table, dictionary, seating: Seating::default(), rng }
    }

    /// A share of the readings of 50 machines with 40 sensors.
    fn batch(&mut self, share: f64, time: impl Fn(u32, u32) -> i64) -> Vec<Key> {
        let all = (0..2000).map(|at| (time(at / 40, at % 40), at / 40, at % 40));
        all.filter(|_| self.rng.random_bool(share)).collect()
    }

    /// Each row's value is its position.
    fn rows(&self, keys: &[Key]) -> (Rows, RowSet) {
        let tag = |of: fn(&Key) -> u32| TagColumn {
            dictionary: (0..50).map(Tag::Integer).collect(),
            codes: keys.iter().map(of).collect(),
        };
        let values = Float64Array::from_iter_values((0..keys.len()).map(|row| row as f64));
        let times = Vec::from_iter(keys.iter().map(|key| key.0));
        let sent =
            Rows::new(Keys::new(&times, vec![tag(|key| key.1), tag(|key| key.2)]), Vec::new());
        let mut rows =
            RowSet { series: self.dictionary.intern(&sent), times, ..RowSet::new(&self.table) };
        rows.values[0].extend_from_arrow(&values);
        (sent, rows)
    }

    fn send_bursts(&mut self, keys: &[Key], last_wins: bool) -> Option<(Vec<Chunk>, Vec<u32>)> {
        let (sent, rows) = self.rows(keys);
        self.seating.frame_bursts(
            (&sent.keys, || rows.values),
            last_wins,
            Stamp(1),
            &self.dictionary,
        )
    }

    /// Checks that the chunks hold just these rows. Returns the roster of each frame, and the rows that are listed.
    fn send(&mut self, keys: &[Key]) -> (Vec<Arc<Roster>>, usize) {
        let (_, rows) = self.rows(keys);
        let noted = rows.series.iter().copied().zip(rows.times.iter().copied());
        self.seating.note(noted, self.dictionary.len());
        let chunks = self.seating.chunks((rows.clone(), true), Stamp(1), &self.dictionary, 4096);
        let digest: Digest = chunks.iter().map(|chunk| chunk.digest).sum();
        assert_eq!(digest, rows.digest(&self.dictionary));
        let rosters =
            chunks.iter().filter_map(|it| Some(Arc::clone(&it.frame()?.roster))).collect();
        let listed = chunks.iter().filter(|it| it.frame().is_none()).map(Chunk::len).sum();
        let mut back = rows.emptied();
        chunks.into_iter().for_each(|it| {
            WithReplacements::new(it).read((&Predicate::ALL, Part::WHOLE), &mut back)
        });
        assert_eq!((back.len(), back.digest(&self.dictionary)), (rows.len(), digest));
        (rosters, listed)
    }
}

#[test]
fn a_batch_is_one_frame_of_a_lasting_roster_whatever_its_order_and_clocks() {
    type Offset = fn(u32, u32) -> u32;
    let clocks: [(Offset, usize); 3] = [
        (|_, _| 0, 50),
        (|machine, _| machine * 7919, 50),
        (|machine, sensor| machine * 40 + sensor, 2000),
    ];
    for (is_shuffled, (offset, lines)) in
        [false, true].into_iter().flat_map(|a| clocks.map(|b| (a, b)))
    {
        let (mut source, mut ids) = (Source::new(), Vec::new());
        for second in 0..20 {
            let mut keys = source.batch(0.95, |a, b| second * SECOND + i64::from(offset(a, b)));
            keys[..].partial_shuffle(&mut source.rng, if is_shuffled { 2000 } else { 0 });
            let (rosters, listed) = source.send(&keys);
            assert_eq!((rosters.len(), listed), (1, 0));
            ids.extend((second >= 5).then(|| (rosters[0].id, rosters[0].lines)));
        }
        assert!(ids.iter().all(|&id| id == (ids[0].0, lines)), "{ids:?}");
    }
}

#[test]
fn history_has_a_frame_for_each_second_and_its_corrections_are_listed() {
    let (mut source, mut keys) = (Source::new(), Vec::new());
    for second in 100..130 {
        keys.push(((second - 50) * SECOND, second as u32 % 50, 3));
        let is_silent = |machine| machine == 0 && second % 2 == 0;
        keys.extend(
            source.batch(0.95, |_, _| second * SECOND).iter().filter(|it| !is_silent(it.1)),
        );
    }
    let (rosters, listed) = source.send(&keys);
    assert_eq!((rosters.len(), listed), (30, 30));
}

#[test]
fn a_source_that_sends_other_series_each_time_gets_few_rosters() {
    let mut source = Source::new();
    let mut rosters = |second: i64| {
        let keys = source.batch(0.2, |_, _| second * SECOND);
        source.send(&keys).0.len()
    };
    assert!((0..200).map(&mut rosters).sum::<usize>() < 60);
    // Once it sends them all, they are framed again.
    let mut listed = |second: i64| {
        let keys = source.batch(1.0, |_, _| second * SECOND);
        source.send(&keys).1
    };
    assert_eq!((200..220).map(&mut listed).last(), Some(0));
}

#[test]
fn new_bursts_are_framed_by_their_names_and_the_last_of_a_key_wins() {
    let mut source = Source::new();
    let whole = |source: &mut Source, second: i64| source.batch(1.0, |_, _| second * SECOND);
    let mut first = whole(&mut source, 0);
    first.retain(|key| (key.1, key.2) != (9, 9));
    source.send(&first);
    let at = |second: i64| first.iter().map(move |key| (second * SECOND, key.1, key.2));

    // A correction of an earlier write, and one of this write.
    let keys = Vec::from_iter(at(1).chain([(0, 3, 4)]).chain(at(2)).chain([(SECOND, 0, 1)]));
    assert!(source.send_bursts(&keys, false).is_none());
    let (frames, others) = source.send_bursts(&keys, true).unwrap();
    assert_eq!(
        (Vec::from_iter(frames.iter().map(Chunk::len)), others),
        (vec![1999; 2], vec![1999])
    );
    let mut back = RowSet::new(&source.table);
    let [first_frame, _] = <[Chunk; 2]>::try_from(frames).ok().unwrap().map(WithReplacements::new);
    first_frame.read((&Predicate::ALL, Part::WHOLE), &mut back);
    assert_eq!(back.digest(&source.dictionary), first_frame.data.digest);
    let has = |row: usize| back.values[0].bits.contains(&(row as f64).to_bits());
    assert!(has(keys.len() - 1) && !has(1) && has(2));

    assert!(source.seating.may_have(0, 2 * SECOND) && !source.seating.may_have(0, 2 * SECOND + 1));
    assert!(source.send_bursts(&Vec::from_iter(at(2)), true).is_none(), "it may be a repeat");
    let with_stranger = whole(&mut source, 3);
    assert!(source.send_bursts(&with_stranger, true).is_none());
    // A new roster knows how far its series have got.
    source.send(&with_stranger);
    assert!(source.send_bursts(&with_stranger, true).is_none());
    let next = whole(&mut source, 4);
    assert!(source.send_bursts(&next, false).is_some());
}

#[test]
fn a_source_takes_back_the_series_that_one_write_of_corrections_has_taken() {
    let mut source = Source::new();
    let batch =
        |source: &mut Source, share, second: i64| source.batch(share, |_, _| second * SECOND);
    for (share, second) in [(1.0, 10), (1.0, 11), (0.15, 5), (1.0, 12)] {
        let keys = batch(&mut source, share, second);
        assert_eq!(source.send(&keys).1, 0);
    }
    let keys = batch(&mut source, 1.0, 13);
    assert!(source.send_bursts(&keys, true).is_some());
}
