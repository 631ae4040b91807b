//! Writes that are applied a part at a time, and that leave out columns.

use rand::prelude::*;
use trefoil_model::{ErrorKind, Filter, Stamp};
use trefoil_store::{Replica, Write};

use crate::aggregates::{aggregate, rows};
use crate::groupings::{expected, panel};
use crate::histories::seeds;
use crate::model::{Cell, EPOCH, Model, Row, SECOND, open, position, scan, stage};
use crate::random::Random;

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
fn apply(replica: &Replica, index: usize, parts: &[Write], until: Stamp) {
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
            for _ in 0..random.rng.random_range(1..6) {
                let rows = part(&mut random, &model);
                model.write(1, &rows);
            }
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
