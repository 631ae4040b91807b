//! Random tables, writes and filters, with the awkward cases made common.

use std::ops::Bound;
use std::sync::Arc;

use rand::prelude::*;
use trefoil_model::ColumnType::{self, *};
use trefoil_model::{Assignment, Deletion, Filter, OnConflict, Stamp, Table, TagSet, TimeRange};
use trefoil_store::{Options, Replica, View};

use crate::model::{Cell, EPOCH, Model, Row, SECOND, table};

/// A table with a column of every type.
pub fn every_type() -> Arc<Table> {
    let columns = [
        ("time", Timestamp),
        ("a", Text),
        ("b", Int16),
        ("c", Int64),
        ("double", Float64),
        ("note", Text),
        ("real", Float32),
        ("flag", Boolean),
        ("small", Int16),
        ("medium", Int32),
        ("big", Int64),
    ];
    table(&columns, 4, &[("x", &["time", "b"]), ("y", &["a", "time"]), ("z", &["c", "b", "time"])])
}

pub struct Random {
    pub rng: StdRng,
    /// The distinct values of each tag.
    pub tag_values: i64,
    /// The time of the latest rows that were on time.
    now: i64,
    pub sent: Vec<Row>,
}

impl Random {
    pub fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let tag_values = *[2, 4, 9].choose(&mut rng).unwrap();
        Self { rng, tag_values, now: EPOCH - 30 * SECOND, sent: Vec::new() }
    }

    pub fn table(&mut self) -> Arc<Table> {
        match self.rng.random_range(0..6) {
            0 => table(&[("time", Timestamp), ("value", Float64)], 1, &[]),
            1 => table(&[("time", Timestamp), ("a", Int32), ("b", Text)], 3, &[]),
            2 => table(
                &[("time", Timestamp), ("a", Text), ("b", Text), ("c", Text), ("value", Float64)],
                4,
                &[("x", &["time"]), ("y", &["c", "a", "b"]), ("z", &["b", "time"])],
            ),
            _ => every_type(),
        }
    }

    pub fn options(&mut self) -> Options {
        let mut one_of = |sizes: &[usize]| *sizes.choose(&mut self.rng).unwrap();
        let block_rows = one_of(&[3, 16, 100, 4096]);
        let segment_bytes = one_of(&[20_000, 300_000, 80 << 20]);
        Options {
            block_rows,
            segment_bytes,
            buffer_bytes: 10_000,
            // Few of these tables have enough like series for the default to give them pages.
            page_lanes: if segment_bytes == 300_000 { Options::default().page_lanes } else { 0 },
            ..Options::default()
        }
    }

    /// Appends a write to the log, or now and then a retry of one.
    pub fn write(&mut self, model: &mut Model) {
        if !model.log.is_empty() && self.rng.random_bool(0.08) {
            let back = self.rng.random_range(0..model.log.len().min(20));
            return model.retry(model.log.len() - 1 - back);
        }
        let (table, mut rows) = (&model.table, Vec::new());
        self.now += [1, SECOND, SECOND, SECOND, 200 * SECOND].choose(&mut self.rng).unwrap();
        if self.rng.random_bool(0.25) {
            // Nearly every series reports, so that spans are long.
            for series in 0..self.tag_values.pow(table.tags.len() as u32) {
                let row = self.row(table, self.now, series);
                rows.extend(self.rng.random_bool(0.97).then_some(row));
            }
        }
        for _ in 0..*[0, 1, 2, 5, 40].choose(&mut self.rng).unwrap() {
            let (series, late) = (self.rng.random_range(0..1000), self.rng.random_range(0..5000));
            let mut row = self.row(table, self.now, series);
            let key = ..=table.tags.len();
            let recent = *[3, 50, usize::MAX].choose(&mut self.rng).unwrap();
            let earlier = self.sent[self.sent.len().saturating_sub(recent)..].choose(&mut self.rng);
            match (self.rng.random_range(0..10), earlier) {
                (0..=2, Some(earlier)) => row[key].clone_from_slice(&earlier[key]),
                (3, Some(earlier)) => row.clone_from(earlier),
                (4, _) => row[0] = Cell::Integer(self.now - late * SECOND),
                _ => {}
            }
            self.sent.push(row.clone());
            rows.push(row);
        }
        self.sent.extend(rows.iter().step_by(7).cloned());
        let on_conflict = self.on_conflict(table);
        if self.rng.random_bool(0.3) {
            for &column in &table.values {
                let share = *[0.0, 0.0, 0.5, 1.0].choose(&mut self.rng).unwrap();
                let lacking = rows.iter_mut().filter(|_| self.rng.random_bool(share));
                lacking.for_each(|row| row[column] = Cell::Null);
            }
        }
        model.upsert(*[1, SECOND, 100 * SECOND].choose(&mut self.rng).unwrap(), &rows, on_conflict);
    }

    /// Any rule. It may have been made before the last column was added.
    pub fn on_conflict(&mut self, table: &Table) -> OnConflict {
        use Assignment::*;
        let rng = &mut self.rng;
        let choices: &[Assignment] = match rng.random_range(0..8) {
            0 | 1 => return OnConflict::Replace,
            2 => return OnConflict::Nothing,
            3 | 4 => &[New],
            5 => &[New, Old],
            6 => &[NewUnlessNull],
            _ => &[New, Old, NewUnlessNull, OldUnlessNull],
        };
        let known = table.values.len().saturating_sub(rng.random_bool(0.1).into());
        OnConflict::Update((0..known).map(|_| *choices.choose(rng).unwrap()).collect())
    }

    /// The same, or now and then a deletion.
    pub fn write_or_delete(&mut self, model: &mut Model) {
        if !self.rng.random_bool(0.15) {
            return self.write(model);
        }
        let (table, mut filter) = (model.table.clone(), self.filter(&model.table));
        if filter == Filter::default() && self.rng.random_bool(0.8) {
            filter = self.filter(&table);
        }
        let mut rows = Deletion { time: filter.time, tags: filter.tags, ..Deletion::default() };
        if self.rng.random_bool(0.3) {
            rows.listed = table.tags.iter().copied().take(2).collect();
            for row in self.sent.choose_multiple(&mut self.rng, 3) {
                rows.combinations.insert(rows.listed.iter().map(|&at| row[at].tag()).collect());
            }
        }
        let later = *[1, SECOND, 100 * SECOND].choose(&mut self.rng).unwrap();
        model.delete(later, rows, *[0, 1, 5, 40].choose(&mut self.rng).unwrap());
    }

    /// Adds a column of any type.
    pub fn add_column(&mut self, model: &mut Model) {
        model.add_column(*[Float64, Text, Int16, Boolean].choose(&mut self.rng).unwrap());
        self.sent.iter_mut().for_each(|row| row.push(Cell::Null));
    }

    /// Checks a random scan at a random stamp that the view must still serve.
    pub fn check(&mut self, model: &Model, view: &View) {
        let stamp = self.stamp(model, view);
        let width = model.table.columns.len();
        let columns: Vec<usize> = (0..self.rng.random_range(0..=width))
            .map(|_| self.rng.random_range(0..width))
            .collect();
        model.check(view, stamp, &self.filter(&model.table), &columns);
    }

    /// Mostly the replica as it is, at a fresh stamp, and now and then an old view or an earlier stamp.
    pub fn snapshot(&mut self, model: &Model, replica: &Replica, old: &View) -> (View, Stamp) {
        let view = if self.rng.random_bool(0.1) { old.clone() } else { replica.view() };
        let stamp = match self.rng.random_bool(0.2) {
            true => self.stamp(model, &view),
            false => Stamp(model.stamp().0 + 1),
        };
        (view, stamp)
    }

    /// A stamp that the view must still serve.
    pub fn stamp(&mut self, model: &Model, view: &View) -> Stamp {
        let entries = view.position().index.0 as usize;
        let near = model.stamp_at(entries.saturating_sub(self.rng.random_range(0..40)));
        Stamp(near.0 + self.rng.random_range(-1..=1)).max(model.stamp_at(entries).horizon())
    }

    pub fn filter(&mut self, table: &Table) -> Filter {
        let mut filter = Filter::default();
        if self.rng.random_bool(0.6) {
            let mut time = || {
                let sent = self.sent.choose(&mut self.rng).and_then(|row| row[0].integer());
                sent.unwrap_or(0) + self.rng.random_range(-1..=1)
            };
            let (a, b) = (time(), time());
            let (first, last) =
                [(a.min(b), a.max(b)), (a, b), (a, a), (a, i64::MAX)][self.rng.random_range(0..4)];
            filter.time = TimeRange { first, last };
        }
        for &column in &table.tags {
            let mut any = || {
                let number = self.rng.random_range(0..=self.tag_values);
                tag(table.columns[column].ty, number).tag()
            };
            let (a, b) = (any(), any());
            let set = match self.rng.random_range(0..8) {
                0 => TagSet::of([a]),
                1 => TagSet::of([a, b]),
                2 => TagSet(vec![(Bound::Excluded(a), Bound::Included(b))]),
                3 => TagSet(vec![(Bound::Unbounded, Bound::Excluded(a))]),
                _ => continue,
            };
            filter.tags.insert(column, set);
        }
        filter
    }

    pub fn row(&mut self, table: &Table, time: i64, series: i64) -> Row {
        let mut row = vec![Cell::Integer(time)];
        for (power, &column) in (0..).zip(&table.tags) {
            let number = series / self.tag_values.pow(power) % self.tag_values;
            row.push(tag(table.columns[column].ty, number));
        }
        row.extend(table.values.iter().map(|&column| self.value(table.columns[column].ty, series)));
        row
    }

    fn value(&mut self, ty: ColumnType, series: i64) -> Cell {
        let rng = &mut self.rng;
        let small: i64 = rng.random_range(-3..40);
        let decimal = small as f64 / 10f64.powi(series as i32 % 4);
        let odd = [f64::NAN, -0.0, 0.0, f64::INFINITY, f64::MIN, f64::MIN_POSITIVE, 1e19];
        let odd = *odd.choose(rng).unwrap();
        let wild = rng.random_bool(if series % 5 == 4 { 0.5 } else { 0.01 });
        match ty {
            _ if rng.random_bool(0.03) => Cell::Null,
            Float64 | Int64 if wild && rng.random() => Cell::Integer(rng.random()),
            Float64 if wild && rng.random() => Cell::Integer(0x7ff0_0000_0000_0001 + small.abs()),
            Float64 if wild => Cell::double(odd),
            Float64 if series % 7 == 3 => Cell::double((rng.random::<f32>() - 0.3).into()),
            Float64 if series % 2 == 0 => Cell::double((decimal as f32).into()),
            Float64 => Cell::double(decimal),
            Float32 if wild && rng.random() => Cell::Integer(rng.random::<u32>().into()),
            Float32 => Cell::Integer((if wild { odd } else { decimal } as f32).to_bits().into()),
            Int64 if wild => Cell::Integer(*[i64::MIN, i64::MAX].choose(rng).unwrap()),
            Int32 if wild => Cell::Integer(rng.random::<i32>().into()),
            Int16 if wild => Cell::Integer(rng.random::<i16>().into()),
            Boolean => Cell::Integer(small & 1),
            Text => Cell::Text("ü".repeat(small.max(0) as usize)),
            _ => Cell::Integer(small),
        }
    }
}

/// Tag values whose order is not that of `number`, nor, for integers, that of their text.
fn tag(ty: ColumnType, number: i64) -> Cell {
    let shuffled = number * 7 % 11;
    match ty {
        Text if number == 1 => Cell::Text(String::new()),
        Text => Cell::Text(format!("{shuffled}{}", "é".repeat(number as usize * 2))),
        _ => Cell::Integer(shuffled * 5 - 20),
    }
}
