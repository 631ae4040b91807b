//! Adding [strips](crate::strip) to a partial aggregate, with vector instructions.
//!
//! A condition leaves a mask of the lanes that pass in each row, and an operand is worked out for whole
//! rows. Each state then takes one pass over the strip, and is updated once for each of its
//! [bands](super::bands). A part that has no kernel, or whose values are too odd for it, is added
//! [row by row](super::rows).

use std::ops::Range;
use std::sync::Arc;

use trefoil_exact::Moments;
use trefoil_kernels::lanes::{
    Arithmetic, Isa, LANES, Order, Row, SQUARE_PARTS, SUM_PARTS, lanes_in,
};
use trefoil_model::{ColumnType, Condition, Operand, Result, TimeRange};

use super::backlog::Backlog;
use super::bands::Bands;
use super::formulas::Outline;
use super::groups::{Groups, Resolved};
use super::members::Members;
use super::partial::Partial;
use super::parts::{Kind, Part};
use super::question::Question;
use super::rows::Adder;
use super::sheet::{Column, Latest};
use super::stretches::Stretches;
use crate::rowset::RowSet;
use crate::strip::{Strip, TimeOf};
use crate::value_column::{is_float, key};

/// Formulas are given about so many rows at a time.
const BATCH_ROWS: usize = 4096;

/// Neighbouring parts that have one condition and one operand.
struct Job {
    parts: Range<usize>,
    only: Option<usize>,
    input: Input,
}

enum Input {
    /// The readings themselves, their series or their times.
    Keys,
    /// One of the values that are read, after some arithmetic.
    Value(usize, Arithmetic),
    /// One of the values that are read, which is all that some other formula reads.
    Formula(usize, Backlog),
    /// What only [`Adder`] can work out.
    Rows,
}

/// Adds strips for one question.
pub struct StripAdder {
    question: Arc<Question>,
    resolved: Arc<Resolved>,
    jobs: Vec<Job>,
    /// For each part that is a call with such states: those of each cell, once it has had a row.
    moments: Vec<Vec<Moments>>,
    /// How many rows it has left to formulas.
    pub slow_rows: usize,
}

/// The memory in which strips are added.
#[derive(Default)]
pub struct Room {
    bands: Bands,
    masks: Vec<u16>,
    computed: Vec<Row>,
    /// The readings of each portion, and those that a job takes.
    all: Vec<u32>,
    counts: Vec<u32>,
    keys: Vec<i64>,
    sums: Vec<f64>,
    squares: Vec<f64>,
    /// The parts that the strip at hand is still to be added to.
    left: Vec<usize>,
}

impl StripAdder {
    /// For a question that [suits](Question::suits_strips) them.
    pub fn new(question: &Arc<Question>, resolved: &Arc<Resolved>) -> Self {
        let (table, grouping) = (&*question.version.table, question.grouping());
        let input = |parts: &[Part]| match (parts[0].kind, parts[0].of) {
            _ if parts[0].only.is_some_and(|at| grouping.conditions[at].on_rows.is_some()) => {
                Input::Rows
            }
            (Kind::Members, _) | (_, Operand::Row) => Input::Keys,
            (_, Operand::Column(column)) if column == table.time => Input::Keys,
            (_, Operand::Column(column)) => {
                Input::Value(question.position_of(column), Arithmetic::default())
            }
            (_, Operand::Formula(at)) => {
                let &[column] = &grouping.formulas[at].columns[..] else { return Input::Rows };
                if table.columns[column].ty != ColumnType::Float64
                    || !table.values.contains(&column)
                {
                    return Input::Rows;
                }
                let value = question.position_of(column);
                match question.aggregate.formulas[at].outline() {
                    Some(Outline::Value(it) | Outline::Moments(it)) => {
                        Input::Value(value, it.clone())
                    }
                    None if parts.iter().any(|it| matches!(it.kind, Kind::First | Kind::Last)) => {
                        Input::Rows
                    }
                    None => Input::Formula(value, Backlog::default()),
                }
            }
        };
        let mut start = 0;
        let job = |parts: &[Part]| {
            start += parts.len();
            Job { parts: start - parts.len()..start, only: parts[0].only, input: input(parts) }
        };
        let jobs = Vec::from_iter(
            question.parts.chunk_by(|a, b| (a.only, a.of) == (b.only, b.of)).map(job),
        );

        Self {
            question: Arc::clone(question),
            resolved: Arc::clone(resolved),
            jobs,
            moments: Vec::new(),
            slow_rows: 0,
        }
    }

    /// About the memory that its own states take.
    pub fn bytes(&self) -> usize {
        let waiting = self.jobs.iter().map(|job| match &job.input {
            Input::Formula(_, backlog) => backlog.bytes(),
            _ => 0,
        });
        waiting.chain(self.moments.iter().map(|all| 4 * size_of_val(&all[..]))).sum()
    }

    /// Adds the readings that a strip has in `time`, which the intervals of `partial` cover. If they
    /// `are_counted` already, they are added only to the parts that can take a row any number of times.
    pub fn add(
        &mut self,
        (strip, time_of): (&mut Strip, TimeOf),
        (time, are_counted): (TimeRange, bool),
        (partial, adder): (&mut Partial, &mut Adder),
        room: &mut Room,
    ) -> Result<()> {
        let Self { question, resolved, jobs, moments, .. } = self;
        let (isa, grouping) = (Isa::chosen(), question.grouping());
        let Room { bands, masks, computed, all, counts, keys, sums, squares, left } = room;
        bands.find((strip, time_of), time, (partial, &resolved.groups));
        let mut present = std::mem::take(&mut strip.present);
        keep_passing(question, &grouping.condition, strip, &mut present);
        strip.present = present;
        let (strip, sheet, len) = (&*strip, &mut partial.sheet, strip.present.len());
        isa.count(bands.portions(&strip.present), all);
        if all.iter().all(|&count| count == 0) {
            return Ok(());
        }
        if !are_counted {
            bands.for_each(all, 1, |cell, count, _| sheet.rows[cell] += u64::from(count[0]));
        }

        left.clear();
        for Job { parts, only, input } in &mut *jobs {
            let is_wanted = |&at: &usize| !are_counted || question.parts[at].kind.ignores_repeats();
            let parts = parts.clone().filter(is_wanted);
            if matches!(input, Input::Rows) || parts.clone().next().is_none() {
                left.extend(parts);
                continue;
            }
            let mut passing = &strip.present[..];
            if let Some(at) = *only {
                let passes =
                    |&series: &u32| resolved.tests[at].as_ref().is_none_or(|it| it.passes(series));
                let lanes =
                    strip.series.iter().rfold(0, |all, it| all << 1 | u16::from(passes(it)));
                if lanes == 0 {
                    continue;
                }
                masks.clear();
                masks.extend(passing.iter().map(|mask| mask & lanes));
                keep_passing(question, &grouping.conditions[at], strip, masks);
                passing = masks;
            }
            if let Input::Formula(at, backlog) = input {
                let numbers = &strip.columns[*at];
                match numbers.nulls.is_empty() && !are_counted {
                    true => backlog.push(bands, &numbers.rows[..len], passing),
                    false => left.extend(parts),
                }
                continue;
            }
            let (mut rows, mut nulls, mut ty) = (&[][..], &[][..], ColumnType::Timestamp);
            if let Input::Value(at, arithmetic) = input {
                let numbers = &strip.columns[*at];
                (rows, nulls, ty) = (&numbers.rows[..len], &numbers.nulls, numbers.ty);
                if !arithmetic.is_empty() {
                    computed.resize(computed.len().max(len), Row::default());
                    if !nulls.is_empty() || !isa.compute(arithmetic, rows, passing, computed) {
                        left.extend(parts);
                        continue;
                    }
                    rows = &computed[..len];
                }
            }
            let not_null =
                Vec::from_iter(passing.iter().zip(nulls).map(|(mask, nulls)| mask & !nulls));
            let portions = bands.portions(if nulls.is_empty() { passing } else { &not_null });
            let counts = if only.is_none() && nulls.is_empty() {
                &*all
            } else {
                isa.count(portions, counts);
                &*counts
            };

            let order = Order::new(is_float(ty));
            for at in parts {
                match &mut sheet.columns[at] {
                    Column::Counts(own) => {
                        bands
                            .for_each(counts, 1, |cell, count, _| own[cell] += u64::from(count[0]));
                    }
                    Column::Sums(own) if isa.sum(rows, portions, sums) => {
                        bands.for_each(sums, SUM_PARTS, |cell, parts, stride| {
                            own[cell].add_pair(parts[0], parts[stride]);
                        });
                    }
                    Column::IntegerSums(own) => add_integers(own, bands, rows, portions.masks),
                    Column::Least(own) => {
                        isa.greatest(order, !0, rows, portions, keys);
                        bands.for_each(keys, 1, |cell, key, _| own[cell] = own[cell].min(!key[0]));
                    }
                    Column::Greatest(own) => {
                        isa.greatest(order, 0, rows, portions, keys);
                        bands.for_each(keys, 1, |cell, key, _| own[cell] = own[cell].max(key[0]));
                    }
                    Column::Latest(own) => {
                        let ty = if is_float(ty) { ColumnType::Float64 } else { ty };
                        let key_of = |row: usize, lane: usize, time: i64| match rows.get(row) {
                            _ if nulls.get(row).is_some_and(|it| it >> lane & 1 == 1) => None,
                            Some(numbers) => Some(key(ty, numbers.0[lane])),
                            None => Some(time),
                        };
                        let flip = -i64::from(question.parts[at].kind == Kind::First);
                        add_latest(own, bands, (strip, time_of, passing), flip, key_of);
                    }
                    Column::Members(own) => {
                        add_members(own, bands, (strip, passing), resolved.members(at));
                    }
                    Column::Calls(_, cells)
                        if isa.sum(rows, portions, sums)
                            && isa.sum_squares(rows, portions, squares) =>
                    {
                        moments.resize(question.parts.len(), Vec::new());
                        let own = &mut moments[at];
                        own.resize(cells.len(), Moments::default());
                        bands.for_each(counts, 1, |cell, it, _| own[cell].add_count(it[0].into()));
                        bands.for_each(sums, SUM_PARTS, |cell, parts, stride| {
                            (0..SUM_PARTS).for_each(|at| own[cell].add_to_sum(parts[at * stride]));
                        });
                        bands.for_each(squares, SQUARE_PARTS, |cell, parts, stride| {
                            let parts = (0..SQUARE_PARTS).map(|at| parts[at * stride]);
                            parts.for_each(|part| own[cell].add_to_squares(part));
                        });
                    }
                    Column::Sums(_) | Column::Calls(..) => left.push(at),
                }
            }
        }
        if !left.is_empty() {
            self.add_by_rows((strip, time_of), room, (partial, adder))?;
        }
        self.drain_backlogs(Backlog::is_full, partial, adder)
    }

    fn drain_backlogs(
        &mut self,
        is_due: fn(&Backlog) -> bool,
        partial: &mut Partial,
        adder: &mut Adder,
    ) -> Result<()> {
        for Job { parts, input, .. } in &mut self.jobs {
            if let Input::Formula(at, backlog) = input
                && is_due(backlog)
            {
                let blank = RowSet::of(self.question.blank_values());
                backlog.drain((blank, *at), |rows, stretches| {
                    self.slow_rows += stretches.rows();
                    adder.add_passed(rows, stretches, partial, parts.clone())
                })?;
            }
        }
        Ok(())
    }

    /// Adds a strip to the parts that are left, with each cell's rows together.
    fn add_by_rows(
        &mut self,
        (strip, time_of): (&Strip, TimeOf),
        Room { bands, left, .. }: &Room,
        (partial, adder): (&mut Partial, &mut Adder),
    ) -> Result<()> {
        let Question { parts, version, .. } = &*self.question;
        let grouping = self.question.grouping();
        let wants_times =
            grouping.formulas.iter().any(|it| it.columns.contains(&version.table.time))
                || left.iter().any(|&at| matches!(parts[at].kind, Kind::First | Kind::Last));
        let mut rows = RowSet::of(self.question.blank_values());
        // Each is a row and a lane.
        let (mut picks, mut stretches) = (Vec::<(u32, u8)>::new(), Stretches::default());
        for (at, (band, first)) in bands.all.iter().zip(&bands.firsts).enumerate() {
            for (set, group) in bands.sets.iter().zip(&bands.set_groups) {
                for row in band.rows.clone() {
                    let lanes = lanes_in(strip.present[row as usize] & band.lanes & set);
                    picks.extend(lanes.map(|lane| (row, lane as u8)));
                }
                if picks.len() > stretches.rows() {
                    stretches.extend(*first as u32 + group, picks.len());
                }
            }
            if picks.len() < BATCH_ROWS && at + 1 < bands.all.len() {
                continue;
            }
            let each =
                || picks.iter().map(|&(row, lane)| (row as usize, usize::from(lane) % LANES));
            rows.series.extend(each().map(|(_, lane)| strip.series[lane]));
            rows.times
                .extend(each().take_while(|_| wants_times).map(|(row, lane)| time_of(row, lane)));
            for (cells, numbers) in rows.values.iter_mut().zip(&strip.columns) {
                cells.bits.extend(each().map(|(row, lane)| numbers.rows[row].0[lane]));
                if cells.ty == ColumnType::Float32 {
                    let single = |bits: u64| u64::from((f64::from_bits(bits) as f32).to_bits());
                    cells.bits.iter_mut().for_each(|bits| *bits = single(*bits));
                }
                let all = each().enumerate().take_while(|_| !numbers.nulls.is_empty());
                let nulls = all.filter(|(_, (row, lane))| numbers.nulls[*row] >> lane & 1 == 1);
                nulls.for_each(|(at, _)| cells.set_null(at));
            }
            adder.add_to_parts(&rows, std::mem::take(&mut stretches), partial, left)?;
            self.slow_rows += rows.len();
            rows.clear();
            picks.clear();
        }
        Ok(())
    }

    /// Moves its own states into `partial`, and gives `adder` the values that wait.
    pub fn finish(&mut self, partial: &mut Partial, adder: &mut Adder) -> Result<()> {
        let mut bytes = Vec::new();
        for (all, column) in self.moments.drain(..).zip(&mut partial.sheet.columns) {
            let Column::Calls(_, cells) = column else { continue };
            for (moments, states) in all.iter().zip(cells).filter(|it| it.0.count() > 0) {
                bytes.clear();
                postcard::to_io(moments, &mut bytes).expect("plain data serialises");
                states.push(&bytes);
            }
        }
        self.drain_backlogs(|_| true, partial, adder)
    }
}

/// Leaves in `masks` only the readings that pass a condition's tests of values.
fn keep_passing(question: &Question, condition: &Condition, strip: &Strip, masks: &mut [u16]) {
    for set in &condition.on_values {
        let numbers = &strip.columns[question.position_of(set.column)];
        Isa::chosen().keep_within(
            Order::new(is_float(numbers.ty)),
            &set.keys,
            &numbers.rows,
            masks,
        );
        masks.iter_mut().zip(&numbers.nulls).for_each(|(mask, nulls)| *mask &= !nulls);
    }
}

fn add_integers(sums: &mut [i128], bands: &Bands, rows: &[Row], masks: &[u16]) {
    for (band, first) in bands.all.iter().zip(&bands.firsts) {
        for (set, &group) in bands.sets.iter().zip(&bands.set_groups) {
            let each = band.rows.clone().flat_map(|row| {
                let (numbers, mask) = (&rows[row as usize], masks[row as usize]);
                lanes_in(mask & band.lanes & set).map(|lane| i128::from(numbers.0[lane] as i64))
            });
            sums[first + group as usize] += each.sum::<i128>();
        }
    }
}

/// The lanes that have any reading in some rows.
#[inline]
fn any_in(masks: &[u16], rows: &Range<u32>) -> u16 {
    masks[rows.start as usize..rows.end as usize].iter().fold(0, |any, mask| any | mask)
}

/// `flip` has all its bits set for a first value, and none for a last. Only the last reading of each lane
/// in a band is looked at, and its time only if its row is late enough.
#[inline]
fn add_latest(
    all: &mut [Latest],
    bands: &Bands,
    (strip, time_of, masks): (&Strip, TimeOf, &[u16]),
    flip: i64,
    key_of: impl Fn(usize, usize, i64) -> Option<i64>,
) {
    for (band, first) in bands.all.iter().zip(&bands.firsts) {
        let (mut rows, mut unseen) = (band.rows.clone(), any_in(masks, &band.rows) & band.lanes);
        while unseen != 0
            && let Some(row) = if flip == 0 { rows.next_back() } else { rows.next() }
        {
            let (row, span) = (row as usize, strip.spans[row as usize]);
            let bound = (span.first ^ flip).max(span.last ^ flip);
            for lane in lanes_in(masks[row] & unseen) {
                let best = &mut all[first + bands.groups[lane] as usize];
                if bound >= best.0 {
                    let time =
                        if span.first == span.last { span.first } else { time_of(row, lane) };
                    *best = (*best).max((time ^ flip, key_of(row, lane, time).map(|it| it ^ flip)));
                }
            }
            unseen &= !masks[row];
        }
    }
}

/// Neighbouring lanes mostly have neighbouring members, which are added as one range.
fn add_members(all: &mut [Members], bands: &Bands, (strip, masks): (&Strip, &[u16]), of: &Groups) {
    let (mut members, mut follow) = ([0; LANES], 0u16);
    for (lane, &series) in strip.series.iter().enumerate() {
        members[lane] = of.of(series);
        let follows = lane > 0
            && bands.groups[lane] == bands.groups[lane - 1]
            && members[lane].wrapping_sub(members[lane - 1]) <= 1;
        follow |= u16::from(follows) << lane;
    }
    for (band, first) in bands.all.iter().zip(&bands.firsts) {
        let seen = any_in(masks, &band.rows) & band.lanes;
        let joined = seen & seen << 1 & follow;
        for (start, end) in lanes_in(seen & !joined).zip(lanes_in(seen & !(joined >> 1))) {
            all[first + bands.groups[start] as usize].add([members[start], members[end]]);
        }
    }
}
