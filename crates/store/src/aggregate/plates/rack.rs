//! The [plates](super::plate) that a replica keeps of some [lanes](super::lanes), and how long they stay true.

use std::sync::Arc;

use parking_lot::Mutex;
use trefoil_kernels::lanes::number;
use trefoil_model::{Grid, Stamp, Table, TimeRange};

use super::lanes::Lanes;
use super::plate::Plate;
use crate::aggregate::partial::intervals;
use crate::aggregate::question::Question;
use crate::aggregate::tiles::{SECOND, SECONDS, add_gaps};
use crate::changes::Touch;
use crate::version::Version;

/// A plate lies within one *span* of time, and is made for all the rest of that.
const SPANS: Grid = Grid { width: 30 * SECOND, origin: 0 };
/// What has not been wanted for so long is dropped.
const IDLE: i64 = 12 * SECOND;
/// A plate is made once each of its lanes is likely to be wanted so many times, on average.
const USES: usize = 4;
const MAX_DEMANDS: usize = 128;
/// After rows that made no plate, none is tried for so long.
const PAUSE: i64 = 300 * SECOND;

/// Names a rack.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Label {
    pub replica: u64,
    /// That which its series have as their last tag's, unless it has them all.
    pub code: Option<u32>,
    /// How many they are.
    pub series: usize,
    /// The one value that it has, by its position among the table's.
    pub value: Option<usize>,
}

pub struct Rack {
    pub label: Label,
    pub lanes: Lanes,
    state: Mutex<State>,
}

struct State {
    /// Its pieces are true up to this stamp.
    checked: Stamp,
    /// In order, and apart.
    pieces: Vec<Piece>,
    /// For some spans, how many lanes have been wanted of them.
    demands: Vec<Demand>,
    paused_until: i64,
}

/// Some whole seconds of a plate.
#[derive(Clone)]
pub struct Piece {
    pub time: TimeRange,
    pub plate: Arc<Plate>,
    /// From when it is true.
    since: Stamp,
    expires: i64,
}

struct Demand {
    span: i64,
    lanes: usize,
    expires: i64,
}

/// The whole seconds that have some of `time`.
fn whole_seconds(time: TimeRange) -> TimeRange {
    TimeRange { first: SECONDS.bucket(time.first).first, last: SECONDS.bucket(time.last).last }
}

impl Rack {
    pub fn new(label: Label, lanes: Lanes) -> Self {
        let (pieces, demands) = Default::default();
        let state = State { checked: Stamp(i64::MIN), pieces, demands, paused_until: i64::MIN };
        Self { label, lanes, state: Mutex::new(state) }
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        let state = self.state.lock();
        let plates = state.pieces.chunk_by(|a, b| Arc::ptr_eq(&a.plate, &b.plate));
        size_of::<Self>() + self.lanes.bytes() + plates.map(|it| it[0].plate.bytes()).sum::<usize>()
    }

    /// Appends what it has of `time` for a question that wants so many of its `lanes`, and the times of the plates that would
    /// make up the rest. None of those goes beyond `settled`. Says whether they are worth making.
    pub fn find(
        &self,
        (question, lanes): (&Question, usize),
        (time, settled): (TimeRange, i64),
        (found, missing): (&mut Vec<Piece>, &mut Vec<TimeRange>),
    ) -> bool {
        let (stamp, now, time) = (question.effective_stamp(), question.now(), whole_seconds(time));
        let (state, expires) = (&mut *self.state.lock(), now.saturating_add(IDLE));
        if state.checked < stamp {
            self.bring_up(&question.version, [state.checked, stamp], &mut state.pieces);
            state.checked = stamp;
        }
        let (start, mut gaps) = (found.len(), Vec::new());
        let first = state.pieces.partition_point(|it| it.time.last < time.first);
        let within = state.pieces[first..].iter_mut().take_while(|it| it.time.first <= time.last);
        for piece in within.filter(|it| it.since <= stamp) {
            piece.expires = piece.expires.max(expires);
            found.push(Piece { time: piece.time.intersect(time), ..piece.clone() });
        }
        add_gaps(time, found[start..].iter().map(|it| it.time), &mut gaps);

        let mut are_worth_it = gaps.is_empty() || now >= state.paused_until;
        state.demands.retain(|it| it.expires >= now);
        for span in intervals(time, Some(SPANS)).map(|it| SPANS.bucket(it.first).first) {
            let expires = now.saturating_add(2 * SPANS.width);
            match state.demands.iter_mut().find(|it| it.span == span) {
                Some(demand) => *demand = Demand { span, lanes: demand.lanes + lanes, expires },
                None => state.demands.push(Demand { span, lanes, expires }),
            }
        }
        state.demands.drain(..state.demands.len().saturating_sub(MAX_DEMANDS));
        for gap in gaps.into_iter().flat_map(|gap| intervals(gap, Some(SPANS))) {
            let span = SPANS.bucket(gap.first);
            let next = state.pieces.iter().find(|it| it.time.last > gap.last);
            let last = next.map_or(i64::MAX, |it| it.time.first - 1).min(span.last).min(settled);
            missing.push(TimeRange { last: last.max(gap.last), ..gap });
            // The edges that were in the span before will come to this one.
            let near = state
                .demands
                .iter()
                .filter(|it| (0..=SPANS.width).contains(&(span.first - it.span)));
            are_worth_it &= near.map(|it| it.lanes).sum::<usize>() >= USES * self.lanes.len();
        }
        are_worth_it
    }

    /// Keeps a plate of `time` that was made for a question, which wanted it up to `wanted`.
    pub fn keep(
        &self,
        question: &Question,
        plate: &Arc<Plate>,
        time: TimeRange,
        wanted: i64,
    ) -> Piece {
        let (since, now) = (question.effective_stamp(), question.now());
        let expires = now.saturating_add(IDLE + (time.last - wanted).max(0));
        let piece = Piece { time, plate: Arc::clone(plate), since, expires };
        let (state, mut own) = (&mut *self.state.lock(), vec![piece.clone()]);
        self.bring_up(&question.version, [since, state.checked], &mut own);
        state
            .pieces
            .retain(|it| it.expires >= now && !own.iter().any(|own| own.time.overlaps(it.time)));
        state.pieces.append(&mut own);
        state.pieces.sort_by_key(|it| it.time.first);
        piece
    }

    /// Notes that its rows do not suit plates.
    pub fn pause(&self, question: &Question) {
        self.state.lock().paused_until = question.now().saturating_add(PAUSE);
    }

    /// A plate after a write, if that gave one of its readings another value.
    fn amended(&self, table: &Table, plate: &Plate, touch: &Touch) -> Option<Plate> {
        let (edit, value) = touch.edit.as_ref().zip(self.label.value)?;
        let new = number(table.columns[table.values[value]].ty, (*edit.new.get(value)?)?);
        let lane = self.lanes.series.iter().position(|&id| id == touch.series[0])?;
        plate.amended(lane, touch.time.first, new)
    }

    /// Makes some pieces that are true at one stamp true at a later one. A single row's new value is put in. Any other
    /// second in which its series may have been written to is taken out.
    fn bring_up(&self, version: &Version, stamps: [Stamp; 2], pieces: &mut Vec<Piece>) {
        if pieces.is_empty() {
            return;
        }
        let first_in = |pieces: &[Piece], time: TimeRange| {
            let at = pieces.partition_point(|it| it.time.last < time.first);
            pieces.get(at).is_some_and(|it| it.time.overlaps(time)).then_some(at)
        };
        let mut touches = Vec::new();
        let is_known = version.changes.visit(stamps, |stamp, touch| {
            touches.extend(first_in(pieces, touch.time).map(|_| (stamp, touch.clone())));
        });
        pieces.retain(|_| is_known);
        for (stamp, touch @ Touch { time, series, .. }) in touches {
            let is_ours = |code| version.dictionary.read().may_have_last_code(series, code);
            let Some(at) = first_in(pieces, time).filter(|_| self.label.code.is_none_or(is_ours))
            else {
                continue;
            };
            if let Some(plate) = self.amended(&version.table, &pieces[at].plate, &touch) {
                (pieces[at].plate, pieces[at].since) = (Arc::new(plate), stamp);
                continue;
            }
            let time = whole_seconds(time);
            let before = TimeRange { first: i64::MIN, last: time.first.saturating_sub(1) };
            let after = TimeRange { first: time.last.saturating_add(1), last: i64::MAX };
            let sides = |it: &Piece| {
                [before, after].map(|side| Piece { time: side.intersect(it.time), ..it.clone() })
            };
            let touched = at..pieces.partition_point(|it| it.time.first <= time.last);
            let rest = pieces[touched.clone()].iter().flat_map(sides);
            let rest = Vec::from_iter(rest.filter(|it| !it.time.is_empty()));
            pieces.splice(touched, rest);
        }
    }
}
