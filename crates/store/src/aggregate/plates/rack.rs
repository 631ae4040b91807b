//! The [plates](super::plate) that a replica keeps of some [lanes](super::lanes), and how long they stay true.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use trefoil_kernels::lanes::number;
use trefoil_model::{Grid, Stamp, Table, TimeRange};

use super::lanes::{Lanes, Shelf};
use super::plate::Plate;
use crate::aggregate::Cache;
use crate::aggregate::partial::intervals;
use crate::aggregate::question::Question;
use crate::aggregate::tiles::{SECOND, SECONDS, add_gaps};
use crate::changes::Touch;
use crate::version::Version;

/// A plate lies within one *span* of time. A run is decoded from its start, so a plate is made for all the rest of its span. That of
/// a rack with so many lanes ends with a bucket of the second grid, so that no query waits long for it.
const MANY_LANES: usize = 4 << 10;
const SPANS: Grid = Grid { width: 60 * SECOND, origin: 0 };
const AHEAD: Grid = Grid { width: 30 * SECOND, origin: 0 };
/// A plate is made for an edge once each of its lanes has lately been wanted so many times, on average, as by one panel
/// that wants them all. It takes more with many lanes, whose plates are shorter and do not fit the processor's cache.
const USES_AT_EDGE: f32 = 4.5;
const USES_OF_MANY: f32 = 11.0;
/// The same for a first sight, while the cache is empty. It takes ever more as that nears this share of its capacity.
const USES_AT_SIGHT: f32 = 4.0;
const FULL: f32 = 0.9;
/// A use counts half as much after so long.
const HALF_LIFE: i64 = 60 * SECOND;
const MAX_DEMANDS: usize = 128;
/// A first sight makes plates in at most so many spans of a rack, times the share of its lanes that it wants. So a
/// small one is not held up.
const MADE_AT_ONCE: f32 = 3.0;
/// After rows that made no plate, none is tried for so long.
const PAUSE: i64 = 300 * SECOND;

/// Names a rack.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Label {
    pub replica: u64,
    pub shelf: Shelf,
    /// How many series that has.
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
    /// In order.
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

/// What a rack has of some of one span, and the times of the plates that would make up the rest.
pub struct Found {
    pub time: TimeRange,
    pub pieces: Vec<Piece>,
    pub missing: Vec<TimeRange>,
    how: Use,
}

impl Found {
    /// Gives it the last that is missing.
    pub fn supply(&mut self, piece: Piece) {
        self.missing.pop();
        self.pieces.push(piece);
    }
}

/// What plates are wanted for.
#[derive(Clone, Copy, PartialEq)]
pub enum Use {
    Edge,
    /// With the uses that a span must have.
    Sight(f32),
}

impl Use {
    pub fn sight(cache: &Cache) -> Self {
        Self::Sight(USES_AT_SIGHT / (1.0 - cache.fullness_of_plates() / FULL).max(0.0))
    }

    /// What has not been wanted for so long is dropped.
    fn idle(self) -> i64 {
        if self == Self::Edge { 12 * SECOND } else { 45 * SECOND }
    }
}

/// How many times over the lanes of a span had lately been wanted, at a time.
struct Demand {
    span: i64,
    uses: f32,
    at: i64,
}

impl Demand {
    fn uses_at(&self, now: i64) -> f32 {
        self.uses * (-(now.saturating_sub(self.at).max(0) as f32) / HALF_LIFE as f32).exp2()
    }
}

impl State {
    /// Notes some more uses of a span. Returns its uses, and those of the span before.
    fn want(&mut self, span: i64, more: f32, now: i64) -> [f32; 2] {
        if self.demands.len() >= MAX_DEMANDS {
            let oldest = self.demands.iter().map(|it| it.at).min();
            self.demands.retain(|it| Some(it.at) != oldest && it.uses_at(now) > 0.1);
        }
        let at = self.demands.binary_search_by_key(&span, |it| it.span).unwrap_or_else(|at| {
            self.demands.insert(at, Demand { span, uses: 0.0, at: now });
            at
        });
        self.demands[at] = Demand { span, uses: self.demands[at].uses_at(now) + more, at: now };
        let before = self.demands[..at].last().filter(|it| it.span + SPANS.width == span);
        [self.demands[at].uses, before.map_or(0.0, |it| it.uses_at(now))]
    }

    /// The positions of its pieces that have some of `time`.
    fn within(&self, time: TimeRange) -> Range<usize> {
        self.pieces.partition_point(|it| it.time.last < time.first)
            ..self.pieces.partition_point(|it| it.time.first <= time.last)
    }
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

    /// The end of `time` that is worth reading from plates, span by span, the latest first, for a question that wants so
    /// many of its `lanes`. Of an edge that is all or nothing. No plate is to go beyond `settled`.
    pub(super) fn find(
        &self,
        question: &Question,
        (time, lanes, how): (TimeRange, usize, Use),
        settled: i64,
    ) -> Vec<Found> {
        let (stamp, now, state) =
            (question.effective_stamp(), question.now(), &mut *self.state.lock());
        if state.checked < stamp {
            self.bring_up(&question.version, [state.checked, stamp], &mut state.pieces);
            state.checked = stamp;
        }
        let (ahead, least_at_edge) = match self.lanes.len() {
            ..MANY_LANES => (SPANS, USES_AT_EDGE),
            _ => (AHEAD, USES_OF_MANY),
        };
        let share = lanes as f32 / self.lanes.len() as f32;
        let want = |it: TimeRange| (it, state.want(SPANS.bucket(it.first).first, share, now));
        let (spans, mut all, mut made) =
            (Vec::from_iter(intervals(time, Some(SPANS)).map(want)), Vec::new(), 0.0);
        for (time, [uses, uses_before]) in spans.into_iter().rev() {
            let (seconds, mut missing) = (whole_seconds(time), Vec::new());
            let within = state.within(seconds);
            let used = |piece: &mut Piece| {
                piece.expires = piece.expires.max(now.saturating_add(how.idle()));
                Piece { time: piece.time.intersect(seconds), ..piece.clone() }
            };
            // The edges that were in the span before will come to this one.
            let is_wanted = match how {
                Use::Edge => uses + uses_before >= least_at_edge,
                Use::Sight(least) if uses < least / 2.0 => break,
                Use::Sight(least) => uses >= least && made + 1.0 <= MADE_AT_ONCE * share,
            };
            let pieces = Vec::from_iter(
                state.pieces[within].iter_mut().filter(|it| it.since <= stamp).map(used),
            );
            add_gaps(seconds, pieces.iter().map(|it| it.time), &mut missing);
            if let Some(gap) = missing.last_mut() {
                made += 1.0;
                if !is_wanted || now < state.paused_until {
                    return if how == Use::Edge { Vec::new() } else { all };
                }
                let next =
                    state.pieces.get(state.pieces.partition_point(|it| it.time.last <= gap.last));
                let last = next.map_or(settled, |it| settled.min(it.time.first - 1));
                gap.last = gap.last.max(last.min(ahead.bucket(time.last).last));
            }
            all.push(Found { time, pieces, missing, how });
        }
        all
    }

    /// A piece of just this time, if another question has made one since this one found it missing.
    pub(super) fn made_meanwhile(&self, question: &Question, time: TimeRange) -> Option<Piece> {
        let state = self.state.lock();
        let fits =
            |it: &&Piece| it.time.intersect(time) == time && it.since <= question.effective_stamp();
        Some(Piece { time, ..state.pieces[state.within(time)].iter().find(fits)?.clone() })
    }

    /// Keeps a plate of `time` that a question has made, since it was `found` missing.
    pub(super) fn keep(
        &self,
        question: &Question,
        plate: &Arc<Plate>,
        time: TimeRange,
        found: &Found,
    ) -> Piece {
        let (since, now) = (question.effective_stamp(), question.now());
        let expires = now.saturating_add(found.how.idle() + (time.last - found.time.last).max(0));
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
            let is_ours = |_: &usize| self.label.shelf.may_have(&version.dictionary, series);
            let Some(at) = first_in(pieces, time).filter(is_ours) else {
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
