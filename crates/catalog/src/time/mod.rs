//! The cluster's time, which `now()` and retention go by.
//!
//! Stamps measure how long the cluster has been running, on monotonic clocks, so no wall clock can make
//! them jump. The time of a stamp is the stamp plus an *offset* that the catalog keeps. The offset is
//! changed at a stamp like anything else in the catalog, so it can go down while stamps go on
//! increasing, and a pinned snapshot keeps the time that it had.
//!
//! The catalog's leader compares that time with the voters' wall clocks, and [`Timekeeping::correction`]
//! says what to do about a difference:
//!
//! - A small one is slewed away, by running stamps a little faster or slower.
//! - A large one is left to an operator, because the cluster has measured that so much time did not pass.
//! - After all voters were down, nobody has measured anything. The clocks are believed, so that current
//!   rows are taken. But a month's rest and a wrong clock look the same, so the [`Outage`] is recorded:
//!   retention waits for an operator's word, and the time follows the clocks if they take it back.

mod problems;
#[cfg(test)]
mod tests;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_model::format::Until15;
use trefoil_model::{Stamp, Table, TimeRange};

use crate::Catalog;

const SECOND: i64 = 1_000_000;
/// The largest difference that stamps themselves make up for. It is the slack that the horizon has
/// beyond the ten minutes for which a snapshot is promised.
const SMALL: i64 = 300 * SECOND;
/// While slewing, stamps run faster or slower by one part in this many.
const SLEW_PARTS: i64 = 10;
/// Clocks that are this close to one another agree.
const AGREEMENT: i64 = 60 * SECOND;
/// How much of an outage retention believes without an operator's word...
const BELIEVED_OUTAGE: i64 = 3600 * SECOND;
/// ...and how long the cluster must then run, before it believes another.
const OUTAGE_REMEMBERED: Duration = Duration::from_secs(86_400);
/// Offsets are kept beyond the horizon too, up to this many, to say when a table was created or dropped.
const OFFSETS_KEPT: usize = 256;

/// How stamps translate into times, in microseconds since 1970.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timekeeping {
    /// Each offset, with the stamp from which it holds, oldest first. Before the first it was zero.
    offsets: Vec<(Stamp, i64)>,
    outage: Option<Outage>,
    /// The recent pairs of stamps between which none was issued.
    skipped: Vec<(Stamp, Stamp)>,
    halves: Until15<(Option<Stamp>, bool)>,
    /// Whether the time rests on more than the clock of the node that founded the cluster.
    is_corroborated: bool,
}

/// Time that is said to have passed while no voter was there to measure it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outage {
    ended: Stamp,
    /// The offset if none of it has passed...
    least: i64,
    /// ...and if all of it has.
    most: i64,
}

/// A new offset, and what is known about it. Only the catalog's leader makes one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeSetting {
    offset: i64,
    outage: Option<Outage>,
    is_corroborated: bool,
}

/// The wall clocks of those of the catalog's voters that answer.
#[derive(Clone, Debug)]
pub struct Clocks {
    /// In ascending order.
    readings: Vec<i64>,
    voters: usize,
}

/// What the catalog's leader should do to keep the time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Correction {
    /// Nothing, because the clocks are unknown or are not believed.
    Hold,
    /// Move the running clock by so many microseconds, either way.
    Adjust(i64),
    /// Change the offset.
    Set(TimeSetting),
}

impl Clocks {
    /// The clocks that are known, of so many `voters`.
    pub fn new(mut readings: Vec<i64>, voters: usize) -> Self {
        readings.sort_unstable();
        Self { readings, voters }
    }

    /// The latest time that a majority has reached, and the earliest that a majority has not passed.
    /// No minority of wrong clocks can put both on the same side of the right time.
    fn majority_range(&self) -> Option<(i64, i64)> {
        let reached = *self.readings.iter().rev().nth(self.voters / 2)?;
        let not_passed = self.readings[self.voters / 2];
        Some((reached.min(not_passed), reached.max(not_passed)))
    }

    /// Whether a majority of the clocks is known.
    pub fn have_majority(&self) -> bool {
        self.majority_range().is_some()
    }

    /// The time on which a majority agrees, if there is one.
    pub fn agreed(&self) -> Option<i64> {
        let (time, _) = self.majority_range()?;
        let near = self.readings.iter().filter(|reading| (**reading - time).abs() <= AGREEMENT);
        (near.count() > self.voters / 2).then_some(time)
    }
}

impl Timekeeping {
    /// What is added to a new stamp to give its time.
    pub fn offset(&self) -> i64 {
        self.offsets.last().map_or(0, |&(_, offset)| offset)
    }

    /// The time of a stamp.
    pub fn at(&self, stamp: Stamp) -> i64 {
        let holding = self.offsets.iter().rev().find(|&&(from, _)| from <= stamp);
        stamp.0.saturating_add(holding.map_or(0, |&(_, offset)| offset))
    }

    /// The time that retention goes by. What is unconfirmed is a part of the latest offset, which an
    /// earlier stamp may not have.
    pub fn for_retention(&self, stamp: Stamp) -> i64 {
        let believed = self.offset().saturating_sub(self.unconfirmed().as_micros() as i64);
        self.at(stamp).min(stamp.0.saturating_add(believed))
    }

    /// How far retention is behind the time, until an operator confirms an outage.
    pub fn unconfirmed(&self) -> Duration {
        let jump = self.outage.map_or(0, |it| self.offset().saturating_sub(it.least));
        let beyond = jump.saturating_sub(BELIEVED_OUTAGE);
        Duration::from_micros(beyond.max(0) as u64)
    }

    /// The setting with which an operator vouches that it is `time` when the running clock says `running`.
    pub fn accepting(&self, running: Stamp, time: i64) -> TimeSetting {
        TimeSetting { offset: time - running.0, outage: None, ..self.setting() }
    }

    /// What to do when the running clock says `running`, and has been left alone for `since`.
    /// `has_gap` says that it may have stood still, as it does while every voter is down.
    pub fn correction(
        &self,
        running: Stamp,
        has_gap: bool,
        clocks: &Clocks,
        since: Duration,
    ) -> Correction {
        let Some((earliest, latest)) = clocks.majority_range() else { return Correction::Hold };
        let now = running.0 + self.offset();
        let outage = self.recent_outage(running);
        let least = outage.map_or(self.offset(), |outage| outage.least);

        if let Some(time) = clocks.agreed().filter(|_| !self.is_corroborated && clocks.voters >= 3)
        {
            let is_near = (time - now).abs() <= SMALL;
            let setting = if is_near { self.setting() } else { self.following(running, time) };
            // What a gap leaves to be done is done at the next turn.
            if !(has_gap && is_near) {
                return Correction::Set(TimeSetting { is_corroborated: true, ..setting });
            }
        }
        if has_gap {
            // A clock that is behind a time which the cluster has seen is known to be wrong.
            let floor = earliest.max(running.0 + least - SMALL);
            return match clocks.readings.iter().find(|&&reading| reading >= floor) {
                None => Correction::Hold,
                Some(time) if (time - now).abs() <= SMALL => {
                    Correction::Adjust((time - now).max(0))
                }
                Some(&time) => Correction::Set(self.following(running, time)),
            };
        }

        let behind = now.clamp(earliest, latest) - now;
        if behind.abs() <= SMALL {
            let most = since.as_micros() as i64 / SLEW_PARTS;
            return Correction::Adjust(behind.clamp(-most, most));
        }
        let is_within_outage = |time: &i64| {
            outage.is_some_and(|it| {
                (it.least - SMALL..=it.most + SMALL).contains(&(time - running.0))
            })
        };
        match clocks.agreed().filter(is_within_outage) {
            Some(time) => Correction::Set(self.following(running, time)),
            None => Correction::Hold,
        }
    }

    /// The setting that follows the clocks to `time`, with nobody's word for it.
    fn following(&self, running: Stamp, time: i64) -> TimeSetting {
        let offset = time - running.0;
        let none = Outage { ended: running, least: self.offset(), most: self.offset() };
        let Outage { least, most, .. } = self.recent_outage(running).unwrap_or(none);
        // Once the clocks have taken a long outage back, they are not believed again.
        let most = if offset - least <= BELIEVED_OUTAGE { offset } else { most.max(offset) };
        let outage = (offset - least > SMALL).then_some(Outage { ended: running, least, most });
        TimeSetting { offset, outage, ..self.setting() }
    }

    fn recent_outage(&self, now: Stamp) -> Option<Outage> {
        self.outage
            .filter(|it| !self.unconfirmed().is_zero() || now < it.ended.plus(OUTAGE_REMEMBERED))
    }

    fn setting(&self) -> TimeSetting {
        let Self { outage, is_corroborated, .. } = *self;
        TimeSetting { offset: self.offset(), outage, is_corroborated }
    }

    /// Notes that stamps jump ahead, and keeps the time from jumping with them. The next leader then
    /// judges the difference like any outage. A small jump is what it would have done itself.
    pub(crate) fn skip(&mut self, from: Stamp, to: Stamp) {
        let by = to.0 - from.0;
        if by <= SMALL {
            return;
        }
        let shifted = |Outage { ended, least, most }| Outage {
            ended: Stamp(ended.0 + by),
            least: least - by,
            most: most - by,
        };
        let (offset, outage) = (self.offset() - by, self.outage.map(shifted));
        self.set(to, TimeSetting { offset, outage, ..self.setting() });
    }

    pub(crate) fn note_skipped(&mut self, after: Stamp, before: Stamp) {
        self.skipped.retain(|&(_, end)| end > before.horizon());
        self.skipped.push((after, before));
    }

    /// Whether a recent stamp is from a time in which nobody led, as far as the disks remember.
    pub(crate) fn has_skipped(&self, stamp: Stamp) -> bool {
        self.skipped.iter().any(|&(after, before)| after < stamp && stamp < before)
    }

    fn set(&mut self, stamp: Stamp, setting: TimeSetting) {
        if setting.offset != self.offset() {
            self.offsets.push((stamp, setting.offset));
        }
        while self.offsets.len() > OFFSETS_KEPT && self.offsets[1].0 < stamp.horizon() {
            self.offsets.remove(0);
        }
        (self.outage, self.is_corroborated) = (setting.outage, setting.is_corroborated);
    }
}

impl Catalog {
    pub(crate) fn set_time(&mut self, stamp: Stamp, mut setting: TimeSetting) {
        // A founder that is overruled before any row was written leaves nothing to be careful of.
        if setting.is_corroborated && !self.time.is_corroborated && self.partitions_placed == 0 {
            setting.outage = None;
        }
        self.time.set(stamp, setting);
        self.restore_unexpired(stamp);
    }

    /// The times that a row of `table` may have if it is written at `stamp`. While an outage is
    /// unconfirmed, that includes the present whether or not the outage was real.
    pub fn accepted_times(&self, table: &Table, stamp: Stamp) -> TimeRange {
        let first = table.accepted_times(self.time.for_retention(stamp)).first;
        TimeRange { first, ..table.accepted_times(self.time.at(stamp)) }
    }
}
