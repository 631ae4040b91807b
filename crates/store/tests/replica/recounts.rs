//! Deletions that must find their rows as they were counted. Replicas whose verdicts differed would diverge.

use rand::prelude::*;
use trefoil_model::{Deletion, Filter, OnConflict, Rows, Stamp, WriteId};
use trefoil_store::{Delete, Replica, Verdict};

use crate::model::{Model, Row, open, position};
use crate::random::{Random, every_type};

const KEY: usize = 4;

/// Applies the log to replicas of each order that never flush, always do, and flush and merge at random.
fn catch_up(model: &Model, replicas: &[Replica], random: &mut Random) {
    for (at, replica) in replicas.iter().enumerate() {
        model.catch_up(replica);
        if random.rng.random_bool([0.0, 1.0, 0.5][at / 3]) {
            replica.flush().unwrap();
            if at / 3 == 2 {
                replica.come_to_rest();
                while replica.merge().unwrap() {}
                replica.doze();
            }
        }
    }
}

/// Counts a deletion, and then saves a commit's own rows if it `refills`, and perhaps others' changes.
/// Says whether the deletion is let through.
fn recount(seed: u64, refills: bool) -> bool {
    let (table, mut random) = (every_type(), Random::new(seed));
    random.tag_values = 2;
    let (mut model, options) = (Model::new(&table), random.options());
    let dirs = [(); 9].map(|()| tempfile::tempdir().unwrap());
    let replicas =
        Vec::from_iter((0..9).map(|at| open(dirs[at].path(), &table, at, &options).unwrap()));
    while model.log.len() < 4 || random.sent.len() < 20 {
        random.write_or_delete(&mut model);
    }
    catch_up(&model, &replicas, &mut random);

    let filter = if seed.is_multiple_of(2) { Filter::default() } else { random.filter(&table) };
    let rows = Deletion { time: filter.time, tags: filter.tags.clone(), ..Deletion::default() };
    let counted = model.stamp();
    let content = replicas[0].view().content_of(&rows, counted, || true).unwrap();
    let columns = Vec::from_iter(0..table.columns.len());
    let mut commit = Model::new(&table);
    while refills && commit.log.len() < 8 {
        random.write(&mut commit);
    }
    let own = commit.expected(commit.stamp(), &filter, &columns);
    // Some keys come twice.
    let mut parts = Vec::new();
    for rows in [&own[..], &own[..own.len() / 2]].into_iter().filter(|it| !it.is_empty()) {
        model.write(1, rows);
        parts.push(model.log.last().unwrap().rows.clone());
    }
    catch_up(&model, &replicas, &mut random);
    for _ in 0..random.rng.random_range(0..3) {
        random.write_or_delete(&mut model);
        catch_up(&model, &replicas, &mut random);
    }

    let others_at = |stamp| -> Vec<Row> {
        let all = model.expected(stamp, &filter, &columns).into_iter();
        all.filter(|row| !own.iter().any(|it| it[..KEY] == row[..KEY])).collect()
    };
    let is_as_counted = others_at(counted) == others_at(model.stamp());
    let id = WriteId { writer: 9, sequence: 0, settled_below: 0 };
    let (next, stamp) = (position(model.log.len() + 1), Stamp(model.stamp().0 + 9));
    if let Some(first) = parts.first() {
        let on_conflict = OnConflict::Clear(rows.clone().into(), counted, content.into());
        parts.insert(0, Rows { on_conflict, ..first.select(vec![0]) });
    }
    let parts = Vec::from_iter(parts.iter().map(|it| it.encode().unwrap()));
    let delete = Delete { id, rows, counted: (counted, content) };
    let before = replicas[0].view().digest();
    for (at, replica) in replicas.iter().enumerate() {
        if parts.is_empty() {
            replica.apply_delete_as_counted(next, stamp, &delete).unwrap();
        } else {
            replica.admit_parts(next, (id, stamp), &parts).unwrap();
        }
        let is_refused = replica.verdict(id) == Some(Verdict::Unexpected);
        assert_eq!(is_refused, !is_as_counted, "seed {seed}, replica {at}");
        assert_eq!(replica.view().digest(), replicas[0].view().digest());
    }
    let deletes = is_as_counted && parts.is_empty() && content.rows > 0;
    assert_eq!(replicas[0].view().digest() != before, deletes, "seed {seed}");
    is_as_counted
}

#[test]
fn replicas_of_every_order_give_a_deletion_one_verdict_whatever_they_have_flushed() {
    let verdicts = Vec::from_iter((0..24).map(|seed| recount(seed, false)));
    assert!(verdicts.contains(&true) && verdicts.contains(&false));
}

#[test]
fn so_they_do_if_its_own_rows_follow_it() {
    let verdicts = Vec::from_iter((0..24).map(|seed| recount(seed, true)));
    assert!(verdicts.contains(&true) && verdicts.contains(&false));
}
