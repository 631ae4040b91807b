//! Writes that are applied a part at a time, and that leave out columns.

use std::ops::Range;

use rand::prelude::*;
use trefoil_model::{ColumnType, Deletion, ErrorKind, Filter, Stamp};
use trefoil_store::{Cache, Delete, Options, Replica, Verdict, Write};

use crate::aggregates::{aggregate, rows};
use crate::groupings::{expected, panel, total_of};
use crate::histories::seeds;
use crate::model::{Cell, EPOCH, Model, Row, SECOND, open, position, scan, stage};
use crate::random::{Random, every_type};

/// Rows of few keys, so that parts replace one another's. Some columns are null in all of them.
fn part(random: &mut Random, model: &Model) -> Vec<Row> {
    let (table, time) = (&model.table, EPOCH + random.rng.random_range(0..4) * SECOND);
    let left_out = Vec::from_iter(table.values.iter().filter(|_| random.rng.random()));
    let series = 0..*[1, 5, 100].choose(&mut random.rng).unwrap();
    let row = |series| {
        let mut row = random.row(table, time, series);
        left_out.iter().for_each(|&&column| row[column] = Cell::Null);
        row
    };
    series.map(row).collect()
}

/// Applies the parts that it lacks of the entry at `index`, up to a stamp.
pub fn apply(replica: &Replica, index: usize, parts: &[Write], until: Stamp) {
    let (reached, last) = (replica.view().last_write(), parts.last().unwrap());
    for part in parts.iter().filter(|part| reached < part.stamp && part.stamp <= until) {
        let part = &Write { id: last.id, ..part.clone() };
        match part.stamp == last.stamp {
            true => replica.apply(position(index), Some(part)).unwrap(),
            false => replica.apply_part(position(index), part, last.stamp).unwrap(),
        }
    }
}

#[test]
fn a_write_in_parts_is_applied_whole_and_once_whatever_happens_between_them() {
    for seed in seeds(0..12) {
        println!("seed {seed}");
        let mut random = Random::new(seed);
        let table = random.table();
        let (mut model, columns) = (Model::new(&table), Vec::from_iter(0..table.columns.len()));
        let homes = [(); 2].map(|()| (tempfile::tempdir().unwrap(), random.options()));
        let reopen = |at: usize| open(homes[at].0.path(), &table, at, &homes[at].1).unwrap();
        let (mut replica, peer) = (reopen(0), reopen(1));
        let mut entries = Vec::<Vec<Write>>::new();
        for index in 1..=8 {
            let (before, first) = (model.stamp(), model.log.len());
            let on_conflict = random.on_conflict(&table);
            for _ in 0..random.rng.random_range(1..6) {
                let rows = part(&mut random, &model);
                model.upsert(1, &rows, on_conflict.clone());
            }
            let added = model.added.range(first as u64..).map(|(_, added)| added).sum();
            entries.push(model.log[first..].to_vec());
            let catch_up = |replica: &Replica, until| {
                (1..).zip(&entries).for_each(|(index, parts)| apply(replica, index, parts, until));
            };
            for Write { stamp, .. } in &model.log[first..] {
                catch_up(&replica, *stamp);
                let reached = index - usize::from(*stamp < model.stamp());
                assert_eq!(replica.applied().index, position(reached).index);
                match random.rng.random_range(0..6) {
                    0 => assert_eq!(replica.flush().unwrap().index, position(reached).index),
                    1 => drop(replica.merge().unwrap()),
                    2 => {
                        drop(replica);
                        replica = reopen(0);
                    }
                    3 => {
                        catch_up(&peer, *stamp);
                        replica.install(stage(&peer.checkpoint().unwrap()).path()).unwrap();
                    }
                    _ => {}
                }
            }
            for replica in [&replica, &peer] {
                catch_up(replica, model.stamp());
                let id = model.log[model.log.len() - 1].id;
                assert_eq!(replica.verdict(id), Some(Verdict::Applied { added }));
                let (view, all) = (replica.view(), Filter::default());
                for stamp in [before, model.stamp()] {
                    let found = scan(&table, &view, stamp, &all, &columns).unwrap();
                    assert_eq!(found, model.expected(stamp, &all, &columns));
                    let (filter, grouping, _) = panel(&mut random, &table);
                    let totals = aggregate(&view, stamp, &filter, &grouping, None).unwrap().0;
                    let wanted = expected(&model, stamp, &filter, &grouping);
                    assert_eq!(rows(totals, &table, &grouping), wanted);
                }
            }
            assert_eq!(replica.stats().digest, peer.stats().digest);
        }

        // A gateway's retry of the first entry.
        let (digest, mut again) = (replica.stats().digest, entries[0].clone());
        (1..).zip(&mut again).for_each(|(nth, part)| part.stamp = Stamp(model.stamp().0 + nth));
        apply(&replica, entries.len() + 1, &again, Stamp(i64::MAX));
        assert_eq!(replica.stats().digest, digest);
    }
}

#[test]
fn no_snapshot_has_some_parts_of_a_write_even_if_the_rest_is_lost() {
    for seed in seeds(0..24) {
        println!("seed {seed}");
        let mut random = Random::new(seed);
        let table = random.table();
        let (mut model, columns) = (Model::new(&table), Vec::from_iter(0..table.columns.len()));
        let (home, options) = (tempfile::tempdir().unwrap(), random.options());
        let reopen = || open(home.path(), &table, 0, &options).unwrap();
        let (mut replica, all, earlier) = (reopen(), Filter::default(), seed as usize % 3);
        let mut entries = Vec::new();
        for _ in 0..=earlier {
            let first = model.log.len();
            for _ in 0..4 {
                let rows = part(&mut random, &model);
                model.write(1, &rows);
            }
            entries.push(model.log[first..].to_vec());
        }
        let lost = &entries[earlier];
        for (index, parts) in (1..).zip(&entries) {
            for part in parts.iter().filter(|part| part.stamp < model.stamp()) {
                apply(&replica, index, parts, part.stamp);
                if random.rng.random() {
                    replica.flush().unwrap();
                    replica.merge().unwrap();
                }
            }
        }
        if random.rng.random() {
            replica.flush().unwrap();
            drop(replica);
            replica = reopen();
        }
        for part in entries.iter().flat_map(|parts| &parts[..3]) {
            let refusal = scan(&table, &replica.view(), part.stamp, &all, &columns).unwrap_err();
            assert_eq!(refusal.kind, ErrorKind::InvalidParameter);
        }
        assert_eq!(replica.view().unfinished_write(), Some(model.stamp()));

        replica.take_back_unfinished_write().unwrap();
        drop(replica);
        let (replica, before) = (reopen(), Stamp(lost[0].stamp.0 - 1));
        assert_eq!(replica.view().unfinished_write(), None);
        assert_eq!(replica.applied().index, position(earlier).index);
        let found = |stamp| scan(&table, &replica.view(), stamp, &all, &columns).unwrap();
        assert_eq!(found(model.stamp()), model.expected(before, &all, &columns));

        // The lost write may be sent again, and a retry of an earlier one is still ignored.
        let mut stamp = model.stamp();
        for (index, parts) in (earlier + 1..).zip([lost, &entries[0]]) {
            let mut again = parts.clone();
            for part in &mut again {
                stamp.0 += 1;
                part.stamp = stamp;
            }
            apply(&replica, index, &again, stamp);
            assert_eq!(found(stamp), model.expected(model.stamp(), &all, &columns));
        }
    }
}

/// A log in which an entry is a deletion or a write in parts.
struct Log {
    model: Model,
    /// Each entry's writes in the model.
    entries: Vec<Range<usize>>,
}

impl Log {
    /// Appends a write, some of whose parts have more text than a batch, a block or a plot may take.
    fn write(&mut self, random: &mut Random) {
        let first = self.model.log.len();
        for _ in 0..random.rng.random_range(1..4) {
            let mut rows = part(random, &self.model);
            let (share, longest) =
                *[(0.0, 1), (0.9, 200_000), (0.04, 3_000_000)].choose(&mut random.rng).unwrap();
            for cell in rows.iter_mut().map(|row| &mut row[NOTE]) {
                if let (Cell::Text(text), true) = (cell, random.rng.random_bool(share)) {
                    text.push_str(&"x".repeat(random.rng.random_range(0..longest)));
                }
            }
            random.sent.extend(rows.iter().step_by(10).cloned());
            self.model.write(1, &rows);
        }
        self.entries.push(first..self.model.log.len());
    }

    fn delete(&mut self, random: &mut Random) {
        let Filter { time, tags, .. } = random.filter(&self.model.table);
        let counted_before = self.entries.last().map_or(0, Range::len);
        self.model.delete(1, Deletion { time, tags, ..Deletion::default() }, counted_before);
        self.entries.push(self.model.log.len() - 1..self.model.log.len());
    }

    fn apply(&self, replica: &Replica, until: Stamp) {
        for (index, entry) in (1..).zip(&self.entries).skip(replica.applied().index.0 as usize) {
            let parts = &self.model.log[entry.clone()];
            match (self.model.deletions.get(&parts[0].id.sequence).cloned(), &parts[0]) {
                (None, _) => apply(replica, index, parts, until),
                (Some((rows, at)), &Write { id, stamp, .. }) if stamp <= until => {
                    let counted = (at, replica.view().content_of(&rows, at, || true).unwrap());
                    replica
                        .apply_delete(position(index), stamp, &Delete { id, rows, counted })
                        .unwrap();
                }
                _ => {}
            }
        }
        replica.add_columns_of(&self.model.table);
    }

    /// Reads it as of any entry that it has finished.
    fn check(&self, random: &mut Random, replica: &Replica, cache: &Cache) {
        let (model, view, table) = (&self.model, replica.view(), &self.model.table);
        let finished = &self.entries[..view.position().index.0 as usize];
        let any = finished.choose(&mut random.rng);
        for stamp in any.into_iter().chain(finished.last()).map(|it| model.stamp_at(it.end)) {
            let (filter, columns) = (random.filter(table), Vec::from_iter(0..table.columns.len()));
            let found = scan(table, &view, stamp, &filter, &columns).unwrap();
            assert!(found == model.expected(stamp, &filter, &columns), "{stamp} {filter:?}");

            let (filter, grouping, _) = panel(random, table);
            for (filter, grouping) in [(filter, grouping), (Filter::default(), total_of(NOTE))] {
                let totals = aggregate(&view, stamp, &filter, &grouping, Some(cache)).unwrap().0;
                let wanted = expected(model, stamp, &filter, &grouping);
                assert!(
                    rows(totals, table, &grouping) == wanted,
                    "{stamp} {filter:?} {grouping:?}"
                );
            }
        }
    }
}

/// The column of text in [`every_type`].
const NOTE: usize = 5;

#[test]
fn long_texts_in_parts_follow_the_model_through_deletions_and_added_columns() {
    for seed in seeds(0..4) {
        println!("seed {seed}");
        let (mut random, table) = (Random::new(seed), every_type());
        let mut log = Log { model: Model::new(&table), entries: Vec::new() };
        let homes = [(); 3].map(|()| {
            let segment_bytes = *[2 << 20, 80 << 20].choose(&mut random.rng).unwrap();
            (tempfile::tempdir().unwrap(), Options { segment_bytes, ..random.options() })
        });
        let reopen = |at: usize| open(homes[at].0.path(), &table, at, &homes[at].1).unwrap();
        let (mut replicas, caches) =
            ([0, 1, 2].map(reopen), [(); 3].map(|()| Cache::new(16 << 20)));
        for _ in 0..16 {
            match random.rng.random_range(0..10) {
                0 => log.delete(&mut random),
                1 => {
                    let ty = [ColumnType::Float64, ColumnType::Text].choose(&mut random.rng);
                    log.model.add_column(*ty.unwrap());
                }
                _ => log.write(&mut random),
            }
            for at in 0..3 {
                log.apply(
                    &replicas[at],
                    Stamp(log.model.stamp().0 - random.rng.random_range(0..3)),
                );
                match random.rng.random_range(0..10) {
                    0..3 => drop(replicas[at].flush().unwrap()),
                    3 => {
                        replicas[at].flush().unwrap();
                        replicas[at].doze();
                    }
                    4 => while replicas[at].merge().unwrap() {},
                    5 => drop(replicas[at].absorb_replacements().unwrap()),
                    6 => replicas[at] = reopen(at),
                    7 => {
                        let checkpoint = replicas[(at + 1) % 3].checkpoint().unwrap();
                        replicas[at].install(stage(&checkpoint).path()).unwrap();
                    }
                    _ => log.check(&mut random, &replicas[at], &caches[at]),
                }
            }
        }
        for (replica, cache) in replicas.iter().zip(&caches) {
            log.apply(replica, log.model.stamp());
            log.check(&mut random, replica, cache);
            assert_eq!(replica.view().audit().unwrap(), replicas[0].view().audit().unwrap());
        }
    }
}
