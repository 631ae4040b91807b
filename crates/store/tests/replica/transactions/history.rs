//! A partition's log with transactions in it, and the model of what that log makes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::prelude::*;
use tempfile::TempDir;
use trefoil_model::{
    Deletion, Filter, NodeId, OnConflict, Part, PartChange, PartNumbers, Stamp, Table,
    TransactionId, WriteId,
};
use trefoil_store::{Delete, Options, Publish, Replica, View, Write};

use crate::model::{EPOCH, Model, Row, SECOND, open, position, scan, to_rows};
use crate::random::Random;

/// A change of rows, as the model takes it.
#[derive(Clone, Debug)]
pub enum Edit {
    Rows(Vec<Row>, OnConflict),
    Range(Deletion),
}

impl Edit {
    /// Rows that are new, change stored ones, repeat them or delete them. Now and then a range deletion.
    pub fn random(random: &mut Random, model: &Model) -> Self {
        let (table, stored) = (&model.table, rows_of(model));
        if random.rng.random_bool(0.12) {
            let Filter { time, tags, .. } = random.filter(table);
            return Self::Range(Deletion { time, tags, ..Deletion::default() });
        }
        let time = |random: &mut Random| EPOCH + random.rng.random_range(0..12) * 20 * SECOND;
        let mut rows = Vec::new();
        if random.rng.random_bool(0.3) {
            let (time, all) = (time(random), random.tag_values.pow(table.tags.len() as u32));
            rows.extend((0..all.min(60)).map(|series| random.row(table, time, series)));
        }
        for _ in 0..*[1, 2, 5, 30].choose(&mut random.rng).unwrap() {
            let (time, series) = (time(random), random.rng.random_range(0..1000));
            let (mut row, key) = (random.row(table, time, series), ..=table.tags.len());
            match (random.rng.random_range(0..10), stored.choose(&mut random.rng)) {
                (0..5, Some(old)) => row[key].clone_from_slice(&old[key]),
                (5, Some(old)) => row.clone_from(old),
                _ => {}
            }
            rows.push(row);
        }
        random.sent.extend(rows.iter().step_by(5).cloned());
        let rule = match (random.rng.random_range(0..10), random.on_conflict(table)) {
            (0 | 1, _) => OnConflict::DeleteAsRead(Stamp(EPOCH)),
            (2, _) => OnConflict::Fail,
            (3, OnConflict::Update(rules)) => OnConflict::UpdateAsRead(Stamp(EPOCH), rules),
            (_, rule) => rule,
        };
        Self::Rows(rows, rule)
    }

    /// Appends it to a model, testing no expectation.
    pub fn perform(&self, model: &mut Model, later: i64) {
        match self.clone() {
            Self::Range(rows) => model.delete(later, rows, 0),
            Self::Rows(rows, OnConflict::DeleteAsRead(_)) => model.delete_keys(later, &rows),
            Self::Rows(rows, OnConflict::Fail) => model.write(later, &rows),
            Self::Rows(rows, OnConflict::UpdateAsRead(_, rules)) => {
                model.upsert(later, &rows, OnConflict::Update(rules));
            }
            Self::Rows(rows, rule) => model.upsert(later, &rows, rule),
        }
    }
}

/// The rows that a model has now.
pub fn rows_of(model: &Model) -> Vec<Row> {
    model.expected(model.stamp(), &Filter::default(), &Vec::from_iter(0..model.table.columns.len()))
}

/// All the rows of a view at a stamp.
pub fn rows_in(table: &Table, view: &View, stamp: Stamp) -> Vec<Row> {
    scan(table, view, stamp, &Filter::default(), &Vec::from_iter(0..table.columns.len())).unwrap()
}

/// A transaction that has neither committed nor been discarded.
#[derive(Clone)]
pub struct Open {
    pub id: TransactionId,
    /// The parts that have not been rolled back, by their numbers.
    pub live: BTreeMap<u32, Edit>,
    next: u32,
}

impl Open {
    pub fn numbers(&self) -> PartNumbers {
        self.live.keys().copied().collect()
    }
}

#[derive(Clone)]
pub enum Entry {
    Write(Write),
    Delete(Stamp, Delete),
    Stage(TransactionId, Vec<Part>),
    Publish(TransactionId, Stamp, PartNumbers),
    Discard(TransactionId),
}

pub struct History {
    pub model: Model,
    pub entries: Vec<Entry>,
    /// Every stamp at which a query could have been, ascending.
    pub snapshots: Vec<Stamp>,
    /// The keys that each write has added, written again or deleted, with its stamp.
    pub touched: Vec<(Stamp, BTreeSet<Row>)>,
    /// It applies each entry at once, and counts the rows of deletions.
    counter: Home,
    transactions: i64,
}

impl History {
    pub fn new(table: &Arc<Table>) -> Self {
        let (model, counter) = (Model::new(table), Home::new(table, 0, Options::default()));
        let (entries, touched) = Default::default();
        Self { snapshots: vec![model.stamp()], model, entries, touched, counter, transactions: 0 }
    }

    pub fn begin(&mut self) -> Open {
        self.transactions += 1;
        let id = TransactionId { began: Stamp(self.transactions), node: NodeId(1) };
        Open { id, live: BTreeMap::new(), next: 0 }
    }

    /// Logs an edit outside any transaction. Its expectation is met.
    pub fn write(&mut self, edit: &Edit, later: i64) {
        let (read, sequence) = (self.model.stamp(), self.entries.len() as u64);
        let (id, change) = (WriteId { writer: 1, sequence, settled_below: 0 }, self.change(edit));
        self.perform(edit, later);
        let stamp = self.model.stamp();
        self.snapshots.push(stamp);
        self.log(match change {
            PartChange::Deletion { rows, counted } => {
                Entry::Delete(stamp, Delete { id, rows, counted })
            }
            PartChange::Rows(rows) => {
                let mut rows = rows.decode().unwrap();
                rows.on_conflict = match rows.on_conflict {
                    OnConflict::Fail => OnConflict::Replace,
                    OnConflict::UpdateAsRead(_, rules) => OnConflict::Update(rules),
                    OnConflict::DeleteAsRead(_) => {
                        OnConflict::DeleteAsRead(read.plus(Stamp::HORIZON_LAG))
                    }
                    rule => rule,
                };
                Entry::Write(Write { id, stamp, rows })
            }
        });
    }

    /// Logs some edits as a transaction's next parts.
    pub fn stage(&mut self, transaction: &mut Open, edits: &[Edit], guard: Option<Stamp>) {
        let mut parts = Vec::new();
        for edit in edits {
            parts.push(Part { number: transaction.next, change: self.change(edit), guard });
            transaction.live.insert(transaction.next, edit.clone());
            transaction.next += 1;
        }
        self.log(Entry::Stage(transaction.id, parts));
    }

    /// Commits a transaction that has a live part.
    pub fn commit(&mut self, transaction: &Open) {
        transaction.live.values().for_each(|edit| self.perform(edit, 1));
        self.snapshots.push(self.model.stamp());
        self.log(Entry::Publish(transaction.id, self.model.stamp(), transaction.numbers()));
    }

    pub fn log(&mut self, entry: Entry) {
        self.entries.push(entry);
        self.catch_up(&self.counter.replica);
    }

    /// The model of a transaction's branch.
    pub fn branch(&self, transaction: &Open, snapshot: Stamp) -> Model {
        let mut model = self.model.until(snapshot);
        transaction.live.values().for_each(|edit| edit.perform(&mut model, 1));
        model
    }

    /// One of the last few snapshots that are above the horizon.
    pub fn snapshot(&self, random: &mut Random) -> Stamp {
        let back = *[1, 3, 30].choose(&mut random.rng).unwrap();
        let recent = self.snapshots.iter().rev().take(back);
        *recent.filter(|&&it| it >= self.model.stamp().horizon()).choose(&mut random.rng).unwrap()
    }

    /// Applies the next entry, or the next part of it. Says whether there was one.
    pub fn step(&self, replica: &Replica) -> bool {
        let index = replica.applied().index.0 as usize;
        let (Some(entry), at) = (self.entries.get(index), position(index + 1)) else {
            return false;
        };
        match *entry {
            Entry::Write(ref write) => replica.apply(at, Some(write)),
            Entry::Delete(stamp, ref delete) => replica.apply_delete(at, stamp, delete),
            Entry::Stage(transaction, ref parts) => replica.stage(at, transaction, parts),
            Entry::Publish(transaction, stamp, ref parts) => replica
                .publish_next(at, Publish { transaction, stamp, parts, tables: &[] })
                .map(drop),
            Entry::Discard(transaction) => replica.discard(at, transaction),
        }
        .unwrap();
        true
    }

    pub fn catch_up(&self, replica: &Replica) {
        while self.step(replica) {}
    }

    fn change(&self, edit: &Edit) -> PartChange {
        match edit {
            Edit::Rows(rows, rule) => {
                PartChange::Rows(to_rows(&self.model.table, rows, rule.clone()).encode().unwrap())
            }
            Edit::Range(rows) => {
                let (view, stamp) = (self.counter.replica.view(), self.model.stamp());
                let counted = (stamp, view.content_of(rows, stamp, || true).unwrap());
                PartChange::Deletion { rows: rows.clone(), counted }
            }
        }
    }

    fn perform(&mut self, edit: &Edit, later: i64) {
        let width = 1 + self.model.table.tags.len();
        let keys = |rows: &[Row]| BTreeSet::from_iter(rows.iter().map(|row| row[..width].to_vec()));
        let before = keys(&rows_of(&self.model));
        edit.perform(&mut self.model, later);
        let touched = match edit {
            Edit::Range(_) | Edit::Rows(_, OnConflict::Nothing | OnConflict::DeleteAsRead(_)) => {
                &before ^ &keys(&rows_of(&self.model))
            }
            Edit::Rows(rows, _) => keys(rows),
        };
        self.touched.push((self.model.stamp(), touched));
    }
}

/// A replica with its folder.
pub struct Home {
    pub replica: Replica,
    pub dir: TempDir,
    definition: (Arc<Table>, usize, Options),
}

impl Home {
    pub fn new(table: &Arc<Table>, layout: usize, options: Options) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let replica = open(dir.path(), table, layout, &options).unwrap();
        Self { replica, dir, definition: (Arc::clone(table), layout, options) }
    }

    /// One for each of three layouts.
    pub fn three(table: &Arc<Table>, random: &mut Random) -> [Self; 3] {
        [0, 1, 2].map(|layout| Self::new(table, layout, random.options()))
    }

    /// Loses all that has not been flushed.
    pub fn crash(&mut self) {
        let (table, layout, options) = &self.definition;
        self.replica = open(self.dir.path(), table, *layout, options).unwrap();
    }

    pub fn copy(&self, peer: &Self) {
        crate::differences::take_what_differs(&self.replica, &peer.replica);
    }

    /// May pack, flush, merge or doze.
    pub fn maintain(&self, random: &mut Random) {
        match random.rng.random_range(0..8) {
            0 | 1 => drop(self.replica.flush().unwrap()),
            2 => {
                self.replica.flush().unwrap();
                self.replica.come_to_rest();
                while self.replica.merge().unwrap() {}
                self.replica.doze();
            }
            3 => drop(self.replica.absorb_replacements().unwrap()),
            4 | 5 => _ = self.replica.pack().unwrap(),
            _ => {}
        }
    }

    /// The files in its folder that have an extension.
    pub fn files(&self, extension: &str) -> Vec<std::path::PathBuf> {
        let all = std::fs::read_dir(self.dir.path()).unwrap().map(|it| it.unwrap().path());
        all.filter(|path| path.extension().is_some_and(|it| it == extension)).collect()
    }
}

/// May flush, merge, crash or replace by a copy one of three replicas.
pub fn disturb(homes: &mut [Home; 3], at: usize, random: &mut Random) {
    match random.rng.random_range(0..10) {
        0 => homes[at].crash(),
        1 => homes[at].copy(&homes[(at + 1) % 3]),
        _ => homes[at].maintain(random),
    }
}
