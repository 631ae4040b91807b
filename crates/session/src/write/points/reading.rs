//! Reads a request's points into rows of their tables, and notes what those tables lack.

use std::fmt::Write;

use trefoil_cluster::{Snapshot, find_table};
use trefoil_model::{Error, ErrorKind, MAX_PART_BYTES, OnDuplicate, Privilege, Result, Table};
use trefoil_resources::Budget;
use trefoil_sql::off_the_reactor;
use trefoil_sql::statement::TableName;

use super::source::{Points, Source};
use super::undated::Undated;
use super::{Pushed, Target, at_line, shares_a_name};
use crate::Session;
use crate::write::growth::Growth;
use crate::write::line_protocol::{Point, Precision};
use crate::write::{BATCH_BYTES, Refusals, Reservation, Unsaved};

/// Memory is reserved for this many lines at a time, or for fewer that make this much text.
const LINES_AT_ONCE: usize = 2048;
const TEXT_AT_ONCE: usize = 1 << 20;

/// A short line makes a whole row however wide its table is, so the rows need a limit of their own. They
/// are all held at once, and copied on their way, whatever the share of loads has left.
fn max_row_bytes() -> usize {
    (Budget::current().total() as usize / 8).clamp(MAX_PART_BYTES, 4 * BATCH_BYTES)
}

/// A request that has been read.
pub(super) struct Reading {
    pub targets: Vec<Target>,
    pub refusals: Refusals,
    /// Why some of those are not final, so that the request must be sent again.
    pub postponed: Option<Error>,
    pub memory: Reservation,
}

/// A request that is being read.
struct Request<'a, 'b> {
    session: &'a Session,
    snapshot: Snapshot,
    precision: Precision,
    rule: Option<OnDuplicate>,
    source: Source<'a>,
    /// The last point, if it waits for its table's defaults to be worked out.
    waiting: Option<Point<'a>>,
    targets: Vec<Target>,
    /// The measurements whose tables the user may not write.
    denied: Vec<(String, Error)>,
    refusals: Refusals,
    growth: &'a mut Growth,
    undated: &'a mut Undated<'b>,
}

impl Session {
    pub(super) async fn read_points(
        &self,
        (points, precision, rule): (Points<'_>, Precision, Option<OnDuplicate>),
        growth: &mut Growth,
        undated: &mut Undated<'_>,
    ) -> Result<Reading, Unsaved> {
        let snapshot = self.engine.cluster().snapshot_to_write().await?;
        growth.begin(snapshot.catalog.clone());
        let (source, (targets, denied, refusals)) = (Source::new(points), Default::default());
        let mut request = Request {
            session: self,
            snapshot,
            precision,
            rule,
            source,
            waiting: None,
            targets,
            denied,
            refusals,
            growth,
            undated,
        };
        let (mut memory, mut has_more) = (self.loads.reservation(), true);
        while has_more {
            has_more = off_the_reactor(points.bytes() / 8, || request.read_some())?;
            if let Some(target) = request.targets.last_mut().filter(|_| request.waiting.is_some()) {
                Box::pin(target.work_out_defaults(self)).await?;
            }
            let bytes: usize = request.targets.iter().map(|target| target.rows.bytes()).sum();
            // Text that was sent as it is stored has the limit of the request.
            let made: usize = request.targets.iter().map(|target| target.rows.made_bytes()).sum();
            if bytes - made.min(points.bytes()) > max_row_bytes() {
                let most = max_row_bytes() >> 20;
                let message = format!("the request's rows take over {most} MiB in memory");
                let error = ErrorKind::TooLarge.error(message);
                return Err(Unsaved::Refused(error.with_hint("Send fewer lines at a time.")));
            }
            memory.grow_to(bytes).await?;
            // Bad lines take no memory, so nothing else here need wait, and a time-out must be seen.
            tokio::task::consume_budget().await;
        }

        let Request { targets, mut denied, refusals, growth, .. } = request;
        let has_table = !targets.is_empty() || growth.is_wanted() || growth.postponed.is_some();
        match denied.pop() {
            // Telegraf keeps a request that gets this error, and a grant may let it in.
            Some((_, error)) if !has_table => Err(Unsaved::Refused(error)),
            _ => Ok(Reading { targets, refusals, postponed: growth.postponed.take(), memory }),
        }
    }
}

impl Request<'_, '_> {
    /// Says whether there may be more.
    fn read_some(&mut self) -> Result<bool, Unsaved> {
        // The target of the line above, if that was a good one.
        let (mut point, mut made, mut above) = (Point::default(), 0, None);
        for _ in 0..LINES_AT_ONCE {
            if made > TEXT_AT_ONCE {
                break;
            }
            let is_table = |name: &str| find_table(&self.snapshot, name).is_ok();
            let alike = above.take().and_then(|at| Some((at, self.source.next_alike(&mut point)?)));
            let has_point = alike.is_some() || self.waiting.take().map(|it| point = it).is_some();
            let read = if has_point { Ok(true) } else { self.source.next(&mut point, &is_table) };
            let outcome = match read {
                Ok(false) => return Ok(false),
                Ok(true) => match alike.map_or_else(|| self.target_of(&point), |(at, _)| Ok(at)) {
                    Ok(at) if self.targets[at].defaults.are_unknown => {
                        self.waiting = Some(point);
                        return Ok(true);
                    }
                    Ok(at) => {
                        let before = self.targets[at].rows.made_bytes();
                        let outcome = self.push(at, &mut point, alike.map(|(_, tags)| tags));
                        above = outcome.is_ok().then_some(at);
                        made += self.targets[at].rows.made_bytes() - before;
                        outcome
                    }
                    Err(error) => Err(self.without_table(&point, error)?),
                },
                Err(error) => Err(error),
            };
            if let Err(mut error) = outcome {
                let (line, last_line) = self.source.lines();
                self.refusals.add(line, || {
                    if last_line > line {
                        let _ = write!(error.message, " (its quotes go on to line {last_line})");
                    }
                    at_line(error, line)
                });
            }
        }
        Ok(true)
    }

    #[inline]
    fn time_of(&mut self, point: &Point) -> (i64, i16) {
        match point.timestamp {
            Some(ticks) => self.precision.split(ticks),
            None => (self.undated.time(self.snapshot.now()), 0),
        }
    }

    /// Adds the last point to a target, or gives the error that it is left out with.
    #[inline]
    fn push(&mut self, target: usize, point: &mut Point, same_tags: Option<usize>) -> Result<()> {
        let time = self.time_of(point);
        let (target, stream) = (&mut self.targets[target], self.source.stream());
        let entry =
            stream.and_then(|it| it.keep_apart(point, [&target.feeds.names, &target.names]));
        let pushed = target.push(point, same_tags, time, self.source.lines().0)?;
        if let Pushed::Lacking(lack) = pushed {
            return Err(self.growth.note(point, Some(&target.load.table), lack));
        }
        target.names.extend(entry);
        Ok(())
    }

    /// The error for a point that has got this one in place of a target. It fails if the whole request must.
    fn without_table(&mut self, point: &Point, error: Error) -> Result<Error, Unsaved> {
        use ErrorKind::*;
        match error.kind {
            // A user who may write nothing is refused for any name, and each refusal is recorded.
            Forbidden if self.denied.len() > self.snapshot.catalog.tables.len() => {
                Err(Unsaved::Refused(error))
            }
            BadData | Unsupported | WrongObjectType | Forbidden => Ok(error),
            UndefinedTable
                if Table::default_times(self.snapshot.now()).contains(self.time_of(point).0) =>
            {
                Ok(self.growth.note(point, None, error))
            }
            UndefinedTable => Ok(TimeOutOfRange
                .error(format!("{error}, and a new one would refuse this time"))
                .with_hint("Check its clock, and the precision.")),
            _ => Err(Unsaved::Failed(error)),
        }
    }

    fn target_of(&mut self, point: &Point) -> Result<usize> {
        let known = self.targets.iter().position(|target| target.measurement == point.measurement);
        if known.is_none() {
            let name = TableName::new("public", &point.measurement);
            if let Some((_, error)) = self.denied.iter().find(|it| it.0 == point.measurement) {
                return Err(error.clone());
            }
            let load = self.session.load_at(self.snapshot.clone(), &name, Privilege::Insert);
            let target = load.and_then(|load| Target::new(load, &point.measurement, self.rule));
            let target = target.inspect_err(|error| {
                if error.kind == ErrorKind::Forbidden {
                    self.denied.push((point.measurement.to_string(), error.clone()));
                }
            })?;
            if target.load.is_keyless() {
                let message = format!("table \"{name}\" has no key, which a point needs");
                return Err(ErrorKind::Unsupported.error(message).with_hint("Use INSERT or COPY."));
            }
            if self.targets.iter().any(|it| it.load.id == target.load.id) {
                return Err(shares_a_name("another line's"));
            }
            self.targets.push(target);
        }
        Ok(known.unwrap_or(self.targets.len() - 1))
    }
}
