//! Adding [strips](crate::strip) to a partial aggregate, with vector instructions.
//!
//! A condition leaves a mask of the lanes that pass in each row, and an operand is worked out for whole
//! rows. Each state then takes one pass over the strip, which adds to the [subtotals](super::subtotals) of its
//! [bands](super::bands). A part that has no kernel, or whose values are too odd for it, is added
//! [row by row](super::rows).

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;

use trefoil_exact::{Moments, rank, unrank};
use trefoil_kernels::lanes::{Arithmetic, Digits, Isa, LANES, Order, Portions, Row, lanes_in};
use trefoil_model::{ColumnType, Condition, Operand, Result, TimeRange};

use super::bands::Bands;
use super::constants::{Chain, ranks_equal_to};
use super::feed::Feed;
use super::formulas::Outline;
use super::groups::{Groups, Resolved};
use super::members::Members;
use super::own_states;
use super::partial::Partial;
use super::parts::{Kind, Part};
use super::question::Question;
use super::rows::Adder;
use super::sheet::{Column, Latest, Sheet};
use super::stretches::Stretches;
use super::subtotals::Subtotals;
use super::walks::Walker;
use crate::rowset::RowSet;
use crate::series::Tags;
use crate::strip::{Strip, TimeOf, lanes_within};
use crate::value_column::is_float;

/// Formulas are given about so many rows at a time.
const BATCH_ROWS: usize = 4096;
/// A thread keeps the memory for the subtotals of so many parts.
const MAX_SPARE_PARTS: usize = 16;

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
    /// The same, with the constants of the formula at the second position.
    WithConstants(usize, usize, Chain),
    /// One of the values that are read, which is all that some other formula reads.
    Formula(usize, Box<Feed>),
    /// What only [`Adder`] can work out.
    Rows,
}

impl Input {
    /// Whether kernels can read it from a strip. They pass over null readings, which is right only if those give null.
    #[inline]
    fn suits(&self, strip: &Strip) -> bool {
        let has_no_null = |at: &usize| strip.columns[*at].nulls.is_empty();
        match self {
            Self::Rows => false,
            Self::Keys => true,
            Self::Formula(at, _) => has_no_null(at),
            Self::Value(at, arithmetic) => arithmetic.is_empty() || has_no_null(at),
            Self::WithConstants(at, _, chain) => has_no_null(at) || chain.gives_null_for_null(),
        }
    }
}

/// Adds strips for one question.
pub struct StripAdder {
    question: Arc<Question>,
    resolved: Arc<Resolved>,
    jobs: Vec<Job>,
    walkers: Vec<Walker>,
    /// The tags by which the question tells its series apart.
    telling: Tags,
    /// What takes their place, if it takes a formula to find a reading's cell.
    whole: Option<Box<Feed>>,
    /// For each part that is a call with such states: those of each cell, once it has had a row.
    moments: Vec<Vec<Moments>>,
    held: Option<Box<Held>>,
    /// How many rows it has left to formulas in this step, and how many rows of strips it has passed over for its parts.
    pub slow_rows: usize,
    pub passes: usize,
}

/// What some strips have come to that is not in any cell yet.
#[derive(Default)]
struct Held {
    bands: Bands,
    subtotals: AllSubtotals,
}

#[derive(Default)]
struct AllSubtotals {
    /// The counts of all readings, and the parts that count just those.
    rows: Vec<Row>,
    counting_rows: Vec<usize>,
    /// At least one for each part.
    parts: Vec<Subtotals>,
}

thread_local! {
    static SPARE: Cell<Option<Box<Held>>> = const { Cell::new(None) };
}

/// The memory in which strips are added.
#[derive(Default)]
pub struct Room {
    masks: Vec<u16>,
    not_null: Vec<u16>,
    computed: Vec<Row>,
    /// The parts that the strip at hand is still to be added to.
    left: Vec<usize>,
    /// Those of the job at hand that digits have not served.
    undone: Vec<usize>,
}

impl AllSubtotals {
    fn settle(&mut self, bands: &Bands, sheet: &mut Sheet, moments: &mut [Vec<Moments>]) {
        for column in &sheet.columns {
            if let Column::Sums(all) = column {
                bands.prefetch(all);
            }
        }
        bands.reduce_counts(&mut self.rows);
        let rows = &mut sheet.rows[..];
        bands.for_each_count(&self.rows, |cell, count| rows[cell] += count);
        for &at in &self.counting_rows {
            if let Column::Counts(all) = &mut sheet.columns[at] {
                let all = &mut all[..];
                bands.for_each_count(&self.rows, |cell, count| all[cell] += count);
            }
        }
        self.rows.clear();
        for (at, (own, column)) in self.parts.iter_mut().zip(&mut sheet.columns).enumerate() {
            own.settle(bands, column, moments.get_mut(at).map_or(&mut [], |it| it));
        }
    }
}

impl StripAdder {
    /// For a question that [suits](Question::suits_strips) them.
    pub fn new(question: &Arc<Question>, resolved: &Arc<Resolved>) -> Self {
        let (table, grouping) = (&*question.version.table, question.grouping());
        let input = |parts: &[Part], positions: Range<usize>| match (parts[0].kind, parts[0].of) {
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
                    None | Some(Outline::WithConstants(_))
                        if parts.iter().any(|it| matches!(it.kind, Kind::First | Kind::Last)) =>
                    {
                        Input::Rows
                    }
                    Some(Outline::WithConstants(it)) => Input::WithConstants(value, at, it.clone()),
                    _ if !grouping.formulas[at].constants.is_empty() => Input::Rows,
                    outline => Input::Formula(value, Feed::of_parts(positions, outline, value)),
                }
            }
        };
        let mut start = 0;
        let job = |parts: &[Part]| {
            start += parts.len();
            let positions = start - parts.len()..start;
            Job { parts: positions.clone(), only: parts[0].only, input: input(parts, positions) }
        };
        let whole = question.sorts_rows_by_formulas().then(Feed::of_question);
        let parts = if whole.is_some() { &[] } else { &question.parts[..] };
        let jobs = Vec::from_iter(parts.chunk_by(|a, b| (a.only, a.of) == (b.only, b.of)).map(job));

        Self {
            question: Arc::clone(question),
            resolved: Arc::clone(resolved),
            jobs,
            walkers: Walker::all_for(question, resolved),
            telling: question.telling_tags(),
            whole,
            moments: Vec::new(),
            held: None,
            slow_rows: 0,
            passes: 0,
        }
    }

    /// About the memory that its own states take.
    pub fn bytes(&self) -> usize {
        let waiting = self.jobs.iter().map(|job| match &job.input {
            Input::Formula(_, feed) => feed.bytes(),
            _ => 0,
        });
        let waiting = waiting.chain(self.whole.iter().map(|it| it.bytes()));
        waiting.chain(self.moments.iter().map(|all| 4 * size_of_val(&all[..]))).sum()
    }

    /// Whether values wait for the others of their cell, so that strips had better come in order of time.
    pub fn has_backlog(&self) -> bool {
        self.whole.is_some() || self.jobs.iter().any(|it| matches!(it.input, Input::Formula(..)))
    }

    /// Has subtotals ready, in which some parts take the counts of all readings if they `may_share` those.
    #[inline]
    fn hold(&mut self, may_share: bool, partial: &mut Partial) {
        if self.held.as_ref().is_some_and(|it| may_share || it.subtotals.counting_rows.is_empty()) {
            return;
        }
        self.settle(partial);
        let Held { bands, subtotals } = &mut **self.held.insert(SPARE.take().unwrap_or_default());
        let (AllSubtotals { counting_rows, parts, .. }, all) = (subtotals, &self.question.parts);
        bands.clear();
        parts.resize_with(parts.len().max(all.len()), Subtotals::default);
        parts[..all.len()].iter_mut().for_each(Subtotals::reset);
        let takes_all = |job: &&Job| match &job.input {
            Input::Keys => true,
            Input::Value(_, arithmetic) => arithmetic.is_empty(),
            _ => false,
        };
        let sharing =
            self.jobs.iter().filter(|it| may_share && it.only.is_none()).filter(takes_all);
        counting_rows.clear();
        counting_rows.extend(
            sharing.flat_map(|it| it.parts.clone()).filter(|&at| all[at].kind == Kind::Count),
        );
    }

    /// Moves its subtotals into the cells.
    pub fn settle(&mut self, partial: &mut Partial) {
        if let Some(mut held) = self.held.take() {
            held.subtotals.settle(&held.bands, &mut partial.sheet, &mut self.moments);
            held.subtotals.parts.truncate(MAX_SPARE_PARTS);
            SPARE.set(Some(held));
        }
    }

    /// For when the thread may go on to other work.
    pub fn end_step(&mut self, partial: &mut Partial) {
        self.settle(partial);
        (self.slow_rows, self.passes) = (0, 0);
    }

    /// Adds the readings that a strip has in `time`, which the intervals of `partial` cover. If they
    /// `are_counted` already, they are added only to the parts that can take a row any number of times.
    /// The cells may lack them until it has [settled](Self::settle).
    pub fn add(
        &mut self,
        (strip, time_of): (&mut Strip, TimeOf),
        (time, are_counted): (TimeRange, bool),
        (partial, adder): (&mut Partial, &mut Adder),
        room: &mut Room,
    ) -> Result<()> {
        let has_nulls = strip.columns.iter().any(|it| !it.nulls.is_empty());
        self.hold(!has_nulls, partial);
        self.passes += strip.present.len() * (1 + self.question.parts.len());
        let wants_rows = |job: &Job| matches!(job.input, Input::Rows);
        let has_constants = !self.question.grouping().constants.is_empty();
        if has_nulls || are_counted || has_constants || self.jobs.iter().any(wants_rows) {
            strip.columns.iter_mut().for_each(|it| it.widen(strip.present.len()));
        }
        let Self {
            question,
            resolved,
            jobs,
            walkers,
            whole,
            moments,
            held: Some(held),
            slow_rows,
            telling,
            ..
        } = self
        else {
            unreachable!("it holds some")
        };
        let (isa, grouping) = (Isa::chosen(), question.grouping());
        let (Held { bands, subtotals }, Room { masks, not_null, computed, left, undone }) =
            (&mut **held, room);
        let settle = |bands: &Bands, partial: &mut Partial| {
            subtotals.settle(bands, &mut partial.sheet, moments)
        };
        let is_one_group = strip.is_stack() || *telling & !strip.shared_tags == 0;
        bands.find((strip, time_of), time, (partial, &resolved.groups, is_one_group), settle);
        resolved.spans.iter().for_each(|spans| spans.keep_wanted(strip, time_of));
        let mut present = std::mem::take(&mut strip.present);
        let kept =
            keep_passing((question, strip, time_of), resolved, &grouping.condition, &mut present);
        strip.present = present;
        kept?;
        let (strip, len) = (&*strip, strip.present.len());
        if strip.present.iter().all(|&mask| mask == 0) {
            return Ok(());
        }
        if let (Some(feed), [numbers]) = (whole, &strip.columns[..]) {
            if !numbers.nulls.is_empty() {
                return self.add_by_rows((strip, time_of, &strip.present), &[], (partial, adder));
            }
            *slow_rows +=
                feed.add(bands, (numbers, &strip.present), computed, (question, partial, adder))?;
            return Ok(());
        }
        if !are_counted {
            bands.count(bands.portions(&strip.present), &mut subtotals.rows);
        }

        left.clear();
        for Job { parts, only, input } in &mut *jobs {
            let is_wanted = |&at: &usize| !are_counted || question.parts[at].kind.ignores_repeats();
            let parts = parts.clone().filter(is_wanted);
            if !input.suits(strip) || parts.clone().next().is_none() {
                left.extend(parts);
                continue;
            }
            let mut passing = &strip.present[..];
            if let Some(at) = *only {
                let passes =
                    |&series: &u32| resolved.tests[at].as_ref().is_none_or(|it| it.passes(series));
                let lanes = match is_one_group {
                    true => u16::from(passes(&strip.series[0])).wrapping_neg(),
                    false => {
                        strip.series.iter().rfold(0, |all, it| all << 1 | u16::from(passes(it)))
                    }
                };
                if lanes == 0 {
                    continue;
                }
                masks.clear();
                masks.extend(passing.iter().map(|mask| mask & lanes));
                keep_passing(
                    (question, strip, time_of),
                    resolved,
                    &grouping.conditions[at],
                    masks,
                )?;
                passing = masks;
            }
            if let Input::Formula(at, feed) = input {
                let numbers = &strip.columns[*at];
                let suits = !feed.computes()
                    || numbers.are_decimals
                    || isa.are_usual(&numbers.rows[..len], passing);
                match suits && !are_counted {
                    true => {
                        let target = (&**question, &mut *partial, &mut *adder);
                        *slow_rows += feed.add(bands, (numbers, passing), computed, target)?;
                    }
                    false => left.extend(parts),
                }
                continue;
            }
            let (mut rows, mut nulls, mut ty) = (&[][..], &[][..], ColumnType::Timestamp);
            let (mut are_ordered, mut portions) = (false, bands.portions(passing));
            undone.clear();
            undone.extend(parts);
            if let Input::Value(at, arithmetic) = input {
                let numbers = &strip.columns[*at];
                (rows, nulls, ty) = (&numbers.rows[..len], &numbers.nulls, numbers.ty);
                are_ordered = numbers.are_decimals && !arithmetic.may_negate_zero();
                portions.magnitudes = numbers.magnitudes.and_then(|it| arithmetic.magnitudes(it));
                if let Some(digits) = numbers.digits(len) {
                    portions.are_short = arithmetic.is_empty() && digits.scale.has_floats();
                    undone.retain(|&at| {
                        let state = (&mut partial.sheet.columns[at], &mut subtotals.parts[at]);
                        let readings = (bands as &Bands, (strip, time_of), portions);
                        !add_digits(state, question.parts[at].kind, (digits, arithmetic), readings)
                    });
                    if undone.iter().any(|&at| question.parts[at].kind != Kind::Count) {
                        rows = computed_from(digits, arithmetic, computed);
                    }
                } else if !arithmetic.is_empty() {
                    if !(numbers.are_decimals || isa.are_usual(rows, passing)) {
                        left.extend(&*undone);
                        continue;
                    }
                    computed.resize(computed.len().max(len), Row::default());
                    isa.compute(arithmetic, rows, computed);
                    rows = &computed[..len];
                }
            }
            if let Input::WithConstants(at, formula, chain) = input {
                let (numbers, own) = (&strip.columns[*at], &grouping.formulas[*formula].constants);
                not_null.clear();
                not_null.extend_from_slice(passing);
                not_null.iter_mut().zip(&numbers.nulls).for_each(|(mask, nulls)| *mask &= !nulls);
                computed.resize(computed.len().max(len), Row::default());
                computed[..len].copy_from_slice(&numbers.rows[..len]);
                let (of, constant) =
                    ((&**question, strip, time_of), |it| &resolved.constants[own[it]]);
                if !((numbers.are_decimals || isa.are_usual(&computed[..len], not_null))
                    && chain.apply(of, constant, (&mut computed[..len], &mut not_null[..]))?)
                {
                    left.extend(&*undone);
                    continue;
                }
                (rows, ty, portions.masks) = (&computed[..len], numbers.ty, &not_null[..]);
            } else if !nulls.is_empty() {
                not_null.clear();
                not_null.extend(passing.iter().zip(nulls).map(|(mask, nulls)| mask & !nulls));
                portions.masks = not_null;
            }

            for &at in &*undone {
                let own = &mut subtotals.parts[at];
                let flip = -i64::from(matches!(question.parts[at].kind, Kind::Least | Kind::First));
                match &mut partial.sheet.columns[at] {
                    Column::Counts(_) if subtotals.counting_rows.contains(&at) => {}
                    Column::Counts(_) => bands.count(portions, &mut own.integers),
                    Column::Sums(all) => {
                        own.add_to_sums(bands, (rows, portions), |cell, it| all[cell].add(it));
                    }
                    Column::IntegerSums(_) => isa.sum_integers(rows, portions, &mut own.integers),
                    Column::Least(_) | Column::Greatest(_) if are_ordered => {
                        isa.greatest_number(flip, rows, portions, &mut own.integers);
                    }
                    Column::Least(_) | Column::Greatest(_) => {
                        isa.greatest(
                            Order::new(is_float(ty)),
                            flip,
                            rows,
                            portions,
                            &mut own.integers,
                        );
                    }
                    Column::Latest(own) => {
                        let numbers_of =
                            |row: usize| Some((*rows.get(row)?, *nulls.get(row).unwrap_or(&0)));
                        add_latest(
                            own,
                            bands,
                            (strip, time_of, passing),
                            (flip, is_float(ty)),
                            numbers_of,
                        );
                    }
                    Column::Members(own) => {
                        add_members(own, bands, (strip, passing), resolved.members(at));
                    }
                    Column::Calls(_, cells) => {
                        moments.resize(question.parts.len(), Vec::new());
                        moments[at].resize_with(cells.len(), Moments::default);
                        own.add_to_moments(bands, (rows, portions), &mut moments[at]);
                    }
                }
            }
        }
        for walker in walkers {
            if let Some(at) = left.iter().position(|&it| it == walker.part)
                && let Some(given) = walker.add((strip, time_of, bands), (question, adder))?
            {
                left.remove(at);
                *slow_rows += given;
            }
        }
        if !left.is_empty() {
            masks.clone_from(&strip.present);
            keep_best(question, (strip, bands), left, (masks, computed));
            self.add_by_rows((strip, time_of, masks), left, (partial, adder))?;
        }
        Ok(())
    }

    /// Adds a strip to the parts that are left, or else as a whole, with each cell's rows together.
    fn add_by_rows(
        &mut self,
        (strip, time_of, masks): (&Strip, TimeOf, &[u16]),
        left: &[usize],
        (partial, adder): (&mut Partial, &mut Adder),
    ) -> Result<()> {
        let Question { parts, version, .. } = &*self.question;
        let grouping = self.question.grouping();
        let wants_times =
            grouping.formulas.iter().any(|it| it.columns.contains(&version.table.time))
                || left.iter().any(|&at| matches!(parts[at].kind, Kind::First | Kind::Last));
        let mut rows = RowSet::of(self.question.blank_values());
        let mut all = Vec::new();
        if let Some(Held { bands, .. }) = self.held.as_deref() {
            let pick = |cell, row, lane| all.push((cell as u32, row as u32, lane as u8));
            bands.for_each_reading(masks, pick);
        }
        for picks in all.chunks(BATCH_ROWS) {
            let each =
                || picks.iter().map(|&(_, row, lane)| (row as usize, usize::from(lane) % LANES));
            rows.series.extend(each().map(|(_, lane)| strip.series[lane]));
            rows.times.extend(
                each().take_while(|_| wants_times).map(|(row, lane)| time_of.of(row, lane)),
            );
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
            let cells = Stretches::of_cells(picks.iter().map(|it| it.0));
            match left {
                [] => adder.add_placed((&rows, cells, None), partial, false)?,
                _ => adder.add_to_parts(&rows, cells, partial, left)?,
            }
            self.slow_rows += rows.len();
            rows.clear();
        }
        Ok(())
    }

    /// Moves its own states into `partial`, and gives `adder` the values that wait.
    pub fn finish(&mut self, partial: &mut Partial, adder: &mut Adder) -> Result<()> {
        self.settle(partial);
        let mut bytes = Vec::new();
        for (all, column) in self.moments.drain(..).zip(&mut partial.sheet.columns) {
            let Column::Calls(_, cells) = column else { continue };
            for (moments, states) in all.iter().zip(cells).filter(|it| it.0.count() > 0) {
                own_states::encode(moments, &mut bytes);
                states.push(&bytes);
            }
        }
        self.whole.iter_mut().try_for_each(|it| it.finish((&self.question, partial, adder)))?;
        for Job { input, .. } in &mut self.jobs {
            if let Input::Formula(_, feed) = input {
                feed.finish((&self.question, partial, adder))?;
            }
        }
        Ok(())
    }
}

/// What some arithmetic makes of the numbers that digits stand for.
#[inline]
fn computed_from<'a>(digits: Digits, arithmetic: &Arithmetic, room: &'a mut Vec<Row>) -> &'a [Row] {
    room.resize(room.len().max(digits.rows.len()), Row::default());
    Isa::chosen().compute_from_digits(arithmetic, digits, room);
    &room[..digits.rows.len()]
}

/// Adds what some arithmetic makes of digits to a part, and says so, unless that takes all their doubles.
#[inline]
fn add_digits(
    (column, own): (&mut Column, &mut Subtotals),
    kind: Kind,
    (digits, arithmetic): (Digits, &Arithmetic),
    (bands, (strip, time_of), portions): (&Bands, (&Strip, TimeOf), Portions),
) -> bool {
    let (isa, flip) = (Isa::chosen(), -i64::from(matches!(kind, Kind::Least | Kind::First)));
    match column {
        Column::Sums(all) if arithmetic.is_empty() => {
            return own.add_digits_to_sums(bands, (digits, portions), |at, it| all[at].add(it));
        }
        Column::Least(_) | Column::Greatest(_) if arithmetic.keeps_order() => {
            own.add_digits_to_extremes(flip, (digits, portions), arithmetic);
        }
        Column::Latest(all) => {
            let numbers_of = |row: usize| {
                let mut numbers = [Row::default()];
                isa.compute_from_digits(arithmetic, digits.only(row..row + 1), &mut numbers);
                Some((numbers[0], 0))
            };
            add_latest(all, bands, (strip, time_of, portions.masks), (flip, true), numbers_of);
        }
        _ => return false,
    }
    true
}

/// Leaves in `masks` only the readings that pass a condition's tests of values.
fn keep_passing(
    of @ (question, strip, _): (&Question, &Strip, TimeOf),
    resolved: &Resolved,
    condition: &Condition,
    masks: &mut [u16],
) -> Result<()> {
    for set in &condition.on_values {
        let numbers = &strip.columns[question.position_of(set.column)];
        let (isa, order) = (Isa::chosen(), Order::new(is_float(numbers.ty)));
        match numbers.digits(masks.len()) {
            Some(digits) => isa.keep_digits_within(&set.keys, digits, masks),
            None => isa.keep_within(order, &set.keys, &numbers.rows, masks),
        }
        masks.iter_mut().zip(&numbers.nulls).for_each(|(mask, nulls)| *mask &= !nulls);
    }
    let mut limits = condition.on_limits.iter();
    limits.try_for_each(|&limit| resolved.constants[limit.constant].keep_within(limit, of, masks))
}

/// If some parts are all calls that [pick a row](super::Compiled::picks_by) by one float, leaves in `masks` only the readings
/// that may be picked.
fn keep_best(
    question: &Question,
    (strip, bands): (&Strip, &Bands),
    parts: &[usize],
    (masks, best): (&mut [u16], &mut Vec<Row>),
) -> Option<()> {
    let way = |&at: &usize| {
        let Part { kind: Kind::Call(call), only: None, .. } = question.parts[at] else {
            return None;
        };
        let (column, is_greatest) = question.aggregate.formulas[call].picks_by()?;
        Some((*question.grouping().formulas[call].columns.get(column)?, is_greatest))
    };
    let first @ (column, is_greatest) = way(parts.first()?)?;
    let is_of_floats = is_float(question.version.table.columns[column].ty);
    (is_of_floats && parts.iter().all(|it| way(it) == Some(first))).then_some(())?;
    let numbers =
        Some(&strip.columns[question.position_of(column)]).filter(|it| it.nulls.is_empty())?;
    let (isa, flip, rows) =
        (Isa::chosen(), i64::from(is_greatest) - 1, &numbers.rows[..masks.len()]);
    best.clear();
    isa.greatest(Order::new(true), flip, rows, bands.portions(masks), best);
    for ((band, _), best) in bands.iter().zip(&*best).filter(|it| it.0.0.lanes == u16::MAX) {
        let ranks = best.0.map(|key| ranks_equal_to(unrank(key as i64 ^ flip)));
        let (ends, own) = (
            [0, 1].map(|end| Row(ranks.map(|it| it[end] as u64))),
            band.rows.start as usize..band.rows.end as usize,
        );
        isa.keep_between(&ends, &rows[own.clone()], &mut masks[own]);
    }
    Some(())
}

/// The lanes that have any reading in some rows.
#[inline]
fn any_in(masks: &[u16], rows: &Range<u32>) -> u16 {
    masks[rows.start as usize..rows.end as usize].iter().fold(0, |any, mask| any | mask)
}

/// `flip` has all its bits set for a first value, and none for a last. Only the last reading of each lane
/// in a band is looked at, and only if its row is late enough for its set. `numbers_of` gives a row's numbers and its null lanes,
/// unless the operand is the time.
#[inline(never)]
fn add_latest(
    all: &mut [Latest],
    bands: &Bands,
    (strip, time_of, masks): (&Strip, TimeOf, &[u16]),
    (flip, are_floats): (i64, bool),
    numbers_of: impl Fn(usize) -> Option<(Row, u16)>,
) {
    let (isa, mut sets, mut times) = (Isa::chosen(), [0; LANES], Row::default());
    for &set in &bands.sets {
        lanes_in(set).for_each(|lane| sets[lane] = set);
    }
    let used = u16::MAX.unbounded_shr((LANES - strip.series.len()) as u32);
    for (band, first) in bands.iter() {
        let (mut rows, mut unseen) = (band.rows.clone(), band.lanes & used);
        let only_cell =
            (strip.is_stack() || bands.sets.len() == 1).then_some(first + bands.groups[0] as usize);
        while unseen != 0
            && let Some(row) = if flip == 0 { rows.next_back() } else { rows.next() }
        {
            let (row, span) = (row as usize, strip.span(row as usize));
            let (bound, mut left) =
                ((span.first ^ flip).max(span.last ^ flip), masks[row] & unseen);
            if !strip.is_stack() {
                unseen &= !left;
            }
            if only_cell.is_some_and(|cell| bound < all[cell].0) {
                continue;
            }
            let (present, mut has_times, mut numbers) = (left, false, None);
            while let Some(lane) = lanes_in(left).next() {
                let (best, mut lanes) =
                    (&mut all[first + bands.groups[lane] as usize], left & sets[lane]);
                left &= !lanes;
                let mut latest = bound;
                if bound >= best.0 && span.first != span.last {
                    if !std::mem::replace(&mut has_times, true) {
                        time_of.of_row(row, present, &mut times);
                    }
                    latest = times.0[lane] as i64 ^ flip;
                    if !lanes.is_power_of_two() {
                        latest = isa.greatest_in(Order::new(false), flip, &times, lanes);
                        let instant = TimeRange { first: latest ^ flip, last: latest ^ flip };
                        lanes = lanes_within(&times, lanes, instant);
                    }
                }
                if latest < best.0 {
                    continue;
                }
                let key = match numbers.get_or_insert_with(|| numbers_of(row)) {
                    None => Some(latest),
                    Some((_, nulls)) if lanes & !*nulls == 0 => None,
                    Some((numbers, _)) if lanes.is_power_of_two() => {
                        let bits = numbers.0[lanes.trailing_zeros() as usize % LANES];
                        Some(
                            flip ^ if are_floats {
                                rank(f64::from_bits(bits))
                            } else {
                                bits as i64
                            },
                        )
                    }
                    Some((numbers, nulls)) => Some(isa.greatest_in(
                        Order::new(are_floats),
                        flip,
                        numbers,
                        lanes & !*nulls,
                    )),
                };
                *best = (*best).max((latest, key));
            }
        }
    }
}

/// Neighbouring lanes mostly have neighbouring members, which are added as one range.
#[inline(never)]
fn add_members(all: &mut [Members], bands: &Bands, (strip, masks): (&Strip, &[u16]), of: &Groups) {
    let (mut members, mut follow) = ([0; LANES], 0u16);
    for (lane, &series) in strip.series.iter().enumerate() {
        members[lane] = of.of(series);
        let follows = lane > 0
            && bands.groups[lane] == bands.groups[lane - 1]
            && members[lane].wrapping_sub(members[lane - 1]) <= 1;
        follow |= u16::from(follows) << lane;
    }
    for (band, first) in bands.iter() {
        let seen = any_in(masks, &band.rows) & band.lanes;
        let joined = seen & seen << 1 & follow;
        for (start, end) in lanes_in(seen & !joined).zip(lanes_in(seen & !(joined >> 1))) {
            all[first + bands.groups[start] as usize].add([members[start], members[end]]);
        }
    }
}
