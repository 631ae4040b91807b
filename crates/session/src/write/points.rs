//! Writes a request in InfluxDB's [line protocol](super::line_protocol).
//!
//! A measurement names a table, and its tags and fields name columns. A request may name several tables.
//! A collector puts the points of many sources in one request, and drops it if it is refused. So each line is
//! judged by itself, and the good ones are saved.

mod defaults;
mod feed;
mod source;

use std::collections::BTreeMap;
use std::fmt::Write;
use std::hash::BuildHasher;

use foldhash::HashMap;
use trefoil_cluster::{Snapshot, find_table, recency};
use trefoil_model::{
    Collisions, ColumnType, EMPTY_TEXT, Error, ErrorKind, MAX_PART_BYTES, NAME_BYTES, Privilege,
    Result, Rounded, Rows, ShardKey, SqlType, Table, TableKind,
};
use trefoil_resources::Budget;
use trefoil_sql::literal::excerpt;
use trefoil_sql::off_the_reactor;
use trefoil_sql::statement::TableName;

use self::defaults::Defaults;
use self::feed::{is_long, long_name};
use self::source::Source;
pub use self::source::{Labels, Points, Sample};
use super::builder::{Field, RowsBuilder, in_column};
use super::collisions::{self, collision_with};
use super::growth::Growth;
use super::line_protocol::{Point, Precision, Value};
use super::{
    BATCH_BYTES, Load, Numbering, Refusals, Reservation, most_text_in_a_row, no_such_column,
    too_much_text,
};
use crate::Session;

/// Memory is reserved for this many lines at a time, or for fewer that make this much text.
const LINES_AT_ONCE: usize = 2048;
const TEXT_AT_ONCE: usize = 1 << 20;
/// A request is read again once its tables have grown. Another may have made one of them first, with other columns.
const MOST_READINGS: usize = 4;

/// A short line makes a whole row however wide its table is, so the rows need a limit of their own. They
/// are all held at once, and copied on their way, whatever the share of loads has left.
fn max_row_bytes() -> usize {
    (Budget::current().total() as usize / 8).clamp(MAX_PART_BYTES, 4 * BATCH_BYTES)
}

/// Where a row came from.
#[derive(Clone, Copy)]
struct Origin {
    line: u32,
    /// What was rounded off its time.
    nanoseconds: i16,
    /// Tells its tags that name value columns from those of other lines. It is 0 if it has none.
    loose_tags: i16,
    /// Whether one of its names was cut to a table's or a column's, as another name may be too.
    has_cut_name: bool,
    /// The [set](Defaults::number) of its values that are defaults.
    defaults: u32,
    is_refused: bool,
}

fn good_rows(origins: &[Origin]) -> impl Iterator<Item = usize> {
    (0..origins.len()).filter(|&row| !origins[row].is_refused)
}

/// The rows of one table.
struct Target {
    measurement: String,
    load: Load,
    rows: RowsBuilder,
    /// The column of each tag and field of the line before, which the next most likely repeats.
    columns: Vec<usize>,
    /// The [long names](trefoil_catalog::Feeds::names) of its good lines.
    names: BTreeMap<ShardKey, ShardKey>,
    /// Which columns the current line has filled.
    filled: Vec<bool>,
    /// One for each of `rows`.
    origins: Vec<Origin>,
    /// A number for the hash of each set of loose tags so far.
    loose_tags: HashMap<u64, i16>,
    most_text: usize,
    defaults: Defaults,
}

/// A request that is being read.
struct Request<'a> {
    session: &'a Session,
    snapshot: Snapshot,
    precision: Precision,
    source: Source<'a>,
    /// The last point, if it waits for its table's defaults to be worked out.
    waiting: Option<Point<'a>>,
    targets: Vec<Target>,
    /// The measurements whose tables the user may not write.
    denied: Vec<(String, Error)>,
    refusals: Refusals,
    growth: &'a mut Growth,
}

impl Session {
    /// Saves the good points of one request, and returns the others. Those without a time get `now()`.
    /// `bucket` has the parts of their bucket's name, which are empty if they have none.
    ///
    /// An error is about the request as a whole, and good points may then be unsaved.
    pub async fn write_points(
        &mut self,
        points: Points<'_>,
        precision: Precision,
        bucket: &[&str],
    ) -> Result<Refusals> {
        self.check_writable()?;
        let bucket = bucket.iter().any(|it| !it.is_empty()).then(|| feed::hash(bucket));
        let (mut growth, mut readings, mut passes) = (Growth::new(self, points), 0, Vec::new());
        let (targets, mut refusals, mut memory) = loop {
            let read = self.read_points(points, precision, &mut growth).await?;
            if let Some(turn) = read.0.iter().find_map(|target| target.load.next_turn()) {
                drop(read);
                passes.push(turn.await);
                growth = Growth::new(self, points);
                continue;
            }
            readings += 1;
            if !growth.is_wanted() || readings == MOST_READINGS {
                break read;
            }
            drop(read);
            growth.carry_out(self).await.map_err(worth_resending)?;
        };

        // Each load carries on the count of the one before, so that a failure reports all that was saved.
        for mut target in targets {
            let cut = Vec::from_iter(
                target.origins.iter().filter(|it| it.has_cut_name).map(|it| it.line as usize),
            );
            let (rows, origins) =
                off_the_reactor(points.bytes() / 8, || target.take(&mut refusals))?;
            // The rows of an ordinary table are there to be changed.
            let bucket = bucket.filter(|_| !target.is_ordinary());
            let mut load = target.load;
            // A null leaves its column as it is, so that column may be dropped meanwhile.
            let unused = load
                .table
                .values
                .iter()
                .zip(&rows.values)
                .filter(|it| trefoil_model::is_all_null(it.1));
            let unused = Vec::from_iter(unused.map(|it| *it.0));
            load.columns.retain(|it| !unused.contains(it));
            (load.saved, load.numbering) = (refusals.saved, Numbering::Rows);
            // Or else the load could wait for an overdraft that this request holds.
            std::mem::swap(&mut load.memory, &mut memory);
            let mut shared = Vec::new();
            for (rows, lines, rule) in target.defaults.writes(&load.table, rows, &origins) {
                load.on_conflict = rule;
                let saving = load.save_points(rows, &lines, bucket, &target.names);
                shared.extend(saving.await.map_err(worth_resending)?);
            }
            shared.sort_unstable();
            let Collisions { count, first } = load.collisions.take().unwrap_or_default();
            refusals.refused += count - first.len();
            for line in first.into_iter().map(|line| line as usize) {
                let error = || match load.collision() {
                    it if it.kind == ErrorKind::BadData && shared.binary_search(&line).is_ok() => {
                        may_replace_another_buckets()
                    }
                    it if it.kind == ErrorKind::BadData && cut.contains(&line) => {
                        shares_a_name("another field's")
                    }
                    it if it.kind == ErrorKind::BadData && !target.loose_tags.is_empty() => {
                        would_replace("a stored row")
                    }
                    other => other,
                };
                refusals.add(line, || at_line(error(), line));
            }
            (refusals.saved, memory) = (load.saved, load.memory);
        }
        self.progress.lock().unfinished = None;
        if let Some((_, error)) = refusals.lines.iter().find(|it| it.1.kind == ErrorKind::Forbidden)
        {
            self.record_refusal(error);
        }
        Ok(refusals)
    }

    async fn read_points(
        &self,
        points: Points<'_>,
        precision: Precision,
        growth: &mut Growth,
    ) -> Result<(Vec<Target>, Refusals, Reservation)> {
        let snapshot = self.engine.cluster().snapshot_to_write().await?;
        let (source, (targets, denied, refusals)) = (Source::new(points), Default::default());
        let mut request = Request {
            session: self,
            snapshot,
            precision,
            source,
            waiting: None,
            targets,
            denied,
            refusals,
            growth,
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
                return Err(error.with_hint("Send fewer lines at a time."));
            }
            memory.grow_to(bytes).await?;
            // Bad lines take no memory, so nothing else here need wait, and a time-out must be seen.
            tokio::task::consume_budget().await;
        }

        // A collector keeps a request that gets this error, and a grant may let it in.
        if let (true, Some((_, error))) = (request.targets.is_empty(), request.denied.pop()) {
            return Err(error);
        }
        Ok((request.targets, request.refusals, memory))
    }
}

/// A line that was good when it was read may have expired since, or lost its table. If the request is sent again, that
/// line is refused by itself.
fn worth_resending(error: Error) -> Error {
    match error.kind {
        ErrorKind::TimeOutOfRange | ErrorKind::UndefinedTable | ErrorKind::Conflict => {
            Error { kind: ErrorKind::Unavailable, ..error }.with_hint("Send it again.")
        }
        _ => recency::for_unpinned(error),
    }
}

impl Request<'_> {
    /// Says whether there may be more.
    fn read_some(&mut self) -> Result<bool> {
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
                        let target = &mut self.targets[at];
                        let before = target.rows.made_bytes();
                        let same_tags = alike.map(|(_, tags)| tags);
                        let outcome =
                            target.push(&point, same_tags, self.precision, self.source.lines().0);
                        above = outcome.is_ok().then_some(at);
                        made += target.rows.made_bytes() - before;
                        outcome
                    }
                    // A user who may write nothing is refused for any name, and each refusal is recorded.
                    Err(error) if self.denied.len() > self.snapshot.catalog.tables.len() => {
                        return Err(error);
                    }
                    Err(error)
                        if matches!(
                            error.kind,
                            ErrorKind::UndefinedTable
                                | ErrorKind::BadData
                                | ErrorKind::Unsupported
                                | ErrorKind::WrongObjectType
                                | ErrorKind::Forbidden
                        ) =>
                    {
                        Err(error)
                    }
                    Err(error) => return Err(error),
                },
                Err(error) => Err(error),
            };
            let (line, last_line) = self.source.lines();
            if let Err(mut error) = outcome {
                if matches!(error.kind, ErrorKind::UndefinedTable | ErrorKind::UndefinedColumn) {
                    let target = self.targets.iter().find(|it| it.measurement == point.measurement);
                    let time = point.timestamp.map_or(0, |it| self.precision.split(it).0);
                    error = match target {
                        None if !Table::default_times(self.snapshot.now()).contains(time) => {
                            ErrorKind::TimeOutOfRange
                                .error(format!(
                                    "{}, and a new one would refuse this time",
                                    error.message
                                ))
                                .with_hint("Check its clock, and the precision.")
                        }
                        _ => self.growth.note(&point, target.map(|it| &*it.load.table), error),
                    };
                } else if error.kind == ErrorKind::InvalidText
                    && let Some(target) =
                        self.targets.iter().find(|it| it.measurement == point.measurement)
                {
                    error = self.growth.note_fractions(&point, &target.load.table, error);
                }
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

    fn target_of(&mut self, point: &Point) -> Result<usize> {
        let known = self.targets.iter().position(|target| target.measurement == point.measurement);
        if known.is_none() {
            let name = TableName::new("public", &point.measurement);
            if let Some((_, error)) = self.denied.iter().find(|it| it.0 == point.measurement) {
                return Err(error.clone());
            }
            let load = self.session.load_at(self.snapshot.clone(), &name, Privilege::Insert);
            let target = load.map(|load| Target::new(load, &point.measurement));
            let target =
                target.and_then(|it| it.load.scopes().map(|_| it)).inspect_err(|error| {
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

impl Target {
    fn new(mut load: Load, measurement: &str) -> Self {
        load.on_conflict = defaults::rule(&load.table, &[]);
        load.collisions = Some(Collisions::default());
        let all = Vec::from_iter(0..load.table.columns.len());
        let rows = load.builder(&all);
        let (filled, most_text) = (vec![false; all.len()], most_text_in_a_row());
        let measurement = measurement.into();
        Self {
            defaults: Defaults::of(&load.table),
            measurement,
            load,
            rows,
            columns: Vec::new(),
            names: BTreeMap::new(),
            filled,
            origins: Vec::new(),
            loose_tags: HashMap::default(),
            most_text,
        }
    }

    /// With `same_tags`, the point has the names of the good one above, and so many of its first tags too.
    fn push(
        &mut self,
        point: &Point,
        same_tags: Option<usize>,
        precision: Precision,
        line: usize,
    ) -> Result<()> {
        let now = || (self.load.snapshot.now(), 0);
        let (time, nanoseconds) = point.timestamp.map_or_else(now, |ticks| precision.split(ticks));
        let (in_key, nanoseconds) = if self.is_ordinary() { (0, 0) } else { (time, nanoseconds) };
        let above = self.origins.last().filter(|_| same_tags.is_some()).copied();
        if above.is_none() || self.rows.times().last() != Some(&in_key) {
            self.load.first_bad_time(&[in_key]).map_or(Ok(()), |(_, error)| Err(error))?;
        }
        if point.text_bytes() > self.most_text {
            return Err(too_much_text());
        }
        let names = above.is_none().then(|| self.long_names(point)).transpose()?;
        let outcome = self.push_fields(point, same_tags, time, in_key);
        if let (Ok(()), Some(names)) = (&outcome, names) {
            self.names.extend(names);
        } else if outcome.is_err() {
            // A builder takes nothing back, so the row is completed and then left out.
            for column in (0..self.filled.len()).filter(|&column| !self.filled[column]) {
                let any = if self.rows.is_key(column) { Field::Integer(0) } else { Field::Null };
                self.rows.push_stored(column, any).expect("a tag of any type can be 0");
            }
        }
        let (line, is_refused) = (line as u32, outcome.is_err());
        let has_none =
            is_refused || self.is_ordinary() || above.is_some_and(|it| it.loose_tags == 0);
        let loose_tags = if has_none { 0 } else { self.number_loose_tags(point) };
        let names = point.pairs.iter().map(|it| &*it.0).zip(self.columns.iter().copied());
        let has_cut_name =
            !is_refused && above.map_or_else(|| self.is_any_cut(names), |it| it.has_cut_name);
        let defaults = self.defaults.number();
        self.origins.push(Origin {
            line,
            nanoseconds,
            loose_tags,
            has_cut_name,
            defaults,
            is_refused,
        });
        outcome
    }

    /// Fails if other lines have had another name that is cut to the same.
    fn long_names(&self, point: &Point) -> Result<Vec<(ShardKey, ShardKey)>> {
        let table = &self.load.table;
        let columns = point
            .pairs
            .iter()
            .filter(|it| is_long(&it.0))
            .filter_map(|it| Some((Some(table.column(&it.0)?), &it.0)));
        let own = is_long(&point.measurement).then_some((None, &point.measurement));
        let checked = columns.chain(own).map(|(column, name)| {
            let (cut, whole) = long_name(column, name);
            let noted = &self.load.snapshot.catalog.tables[&self.load.id].lineage.feeds.names;
            match noted.get(&cut).or(self.names.get(&cut)).is_none_or(|it| *it == whole) {
                true => Ok((cut, whole)),
                false => Err(shares_a_name("another line's")),
            }
        });
        checked.collect()
    }

    /// Whether the measurement is longer than its table's name, or one of these than its column's.
    fn is_any_cut<'a>(&self, mut names: impl Iterator<Item = (&'a str, usize)>) -> bool {
        let table = &self.load.table;
        self.measurement.len() > table.name.len()
            || names.any(|(name, at)| name.len() > table.columns[at].name.len())
    }

    fn is_ordinary(&self) -> bool {
        matches!(self.load.table.declaration.kind, TableKind::Keyed)
    }

    /// For the point that was just pushed. To its sender those tags tell series apart, though the key does not.
    fn number_loose_tags(&mut self, point: &Point) -> i16 {
        let tags = point.pairs[..point.tags].iter().zip(&self.columns);
        let hashes = tags.filter_map(|((_, value), &column)| match value {
            Value::Text(text) if !self.rows.is_key(column) => {
                Some(self.loose_tags.hasher().hash_one((column, text)))
            }
            _ => None,
        });
        let Some(hash) = hashes.reduce(u64::wrapping_add) else { return 0 };
        let next = (self.loose_tags.len() % usize::from(u16::MAX) + 1) as i16;
        *self.loose_tags.entry(hash).or_insert(next)
    }

    /// Takes the rows of the good lines, and where each came from.
    fn take(&mut self, refusals: &mut Refusals) -> Result<(Rows, Vec<Origin>)> {
        let (mut rows, mut origins) = (self.rows.take(), std::mem::take(&mut self.origins));
        // Such a row may be another reading than the one that has its key, and so must change nothing of that.
        let is_doubtful =
            |it: &Origin| (it.nanoseconds, it.loose_tags) != (0, 0) || it.has_cut_name;
        if origins.iter().any(is_doubtful) {
            let numbers = origins.iter().map(|it| if is_doubtful(it) { it.line } else { 0 });
            rows.rounded = Rounded { numbers: numbers.collect(), skips_collisions: true };
            let trace = collisions::tracer(&rows);
            let traces = |origins: &[Origin], mark: fn(&Origin) -> i16| {
                Vec::from_iter(good_rows(origins).map(|row| trace(row, row, mark(&origins[row]))))
            };
            let mut refuse =
                |origins: &mut [Origin], row: usize, other: usize, error: fn(&str) -> Error| {
                    origins[row].is_refused = true;
                    let (line, other) = (origins[row].line as usize, origins[other].line);
                    refusals.add(line, || at_line(error(&format!("line {other}")), line));
                };
            collisions::find(traces(&origins, |it| it.nanoseconds), |row, other| {
                refuse(&mut origins, row, other, collision_with)
            });
            if !self.loose_tags.is_empty() {
                collisions::find_changes(
                    traces(&origins, |it| it.loose_tags),
                    &rows,
                    |row, other| refuse(&mut origins, row, other, would_replace),
                );
            }
        }
        if self.load.must_match() {
            self.load.duplicates.has_rounded = origins.iter().any(|it| it.nanoseconds != 0);
            let trace = collisions::tracer(&rows);
            let traces = good_rows(&origins).map(|row| trace(row, row, 0).apart()).collect();
            collisions::find_changes(traces, &rows, |row, other| {
                origins[row].is_refused = true;
                let (line, other) = (origins[row].line as usize, origins[other].line);
                refusals
                    .add(line, || at_line(self.load.mismatch_with(&format!("line {other}")), line));
            });
        }
        for row in self.load.outside(&rows, &self.load.scopes()?) {
            let line = origins[row].line as usize;
            if !std::mem::replace(&mut origins[row].is_refused, true) {
                refusals.add(line, || at_line(self.load.violation(), line));
            }
        }
        self.load.spare_stored_values(&mut rows, |row| origins[row].line);
        rows.rounded.skips_collisions = !rows.rounded.is_empty();
        if origins.iter().any(|origin| origin.is_refused) {
            rows = rows.select(good_rows(&origins).map(|row| row as u32).collect());
        }
        origins.retain(|it| !it.is_refused);
        Ok((rows, origins))
    }

    fn push_fields(
        &mut self,
        point: &Point,
        same_tags: Option<usize>,
        time: i64,
        in_key: i64,
    ) -> Result<()> {
        let table = &*self.load.table;
        self.filled.fill(false);
        match self.rows.times().last() == Some(&in_key) {
            true => self.rows.repeat(table.time),
            false => self.rows.push(table.time, Field::Time(in_key))?,
        }
        self.filled[table.time] = true;
        self.columns.resize(point.pairs.len(), 0);
        for (at, ((name, value), column)) in point.pairs.iter().zip(&mut self.columns).enumerate() {
            if same_tags.is_none() && table.columns[*column].name != *name {
                *column = table
                    .column(name)
                    .ok_or_else(|| no_such_column(table, &excerpt(name.as_bytes())))?;
            }
            if self.filled[*column] {
                return Err(in_column(ErrorKind::BadData.error("the line gives it twice"), name));
            }
            if value.is_rounded_by_doubles()
                && table.columns[*column].ty == ColumnType::Float64
                && table.converted(*column).is_none()
            {
                let error = ErrorKind::BadData.error("a double precision would round this integer");
                return Err(in_column(error, name).with_hint("Change its type to numeric."));
            }
            match Some(at) < same_tags && self.rows.is_key(*column) {
                true => self.rows.repeat(*column),
                false => self.rows.push(*column, value.as_field())?,
            }
            self.filled[*column] = true;
        }
        for (column, filled) in self.filled.iter_mut().enumerate().filter(|(_, filled)| !**filled) {
            let declared = table.declaration.columns.get(&column).and_then(Option::as_ref);
            let (default, is_tag) =
                (declared.and_then(|it| it.default.as_deref()), self.rows.is_key(column));
            match default {
                _ if table.hides(table.time) && table.columns[column].name == "time" && !is_tag => {
                    self.rows.push(column, Field::Time(time))?
                }
                // To InfluxDB, a tag that is left out is empty.
                None | Some(EMPTY_TEXT) if is_tag && takes_any_text(table, column) => {
                    self.rows.push(column, Field::Text(b""))?
                }
                None => self.rows.push(column, Field::Null)?,
                Some(_) => {
                    self.rows.push_default(column)?;
                    self.defaults.note((!is_tag).then_some(column));
                }
            }
            *filled = true;
        }
        Ok(())
    }
}

/// Whether a line may leave out a tag. An ordinary table's key names a row, and so must be given.
fn takes_any_text(table: &Table, column: usize) -> bool {
    let is_string = |it: &SqlType| ["text", "varchar"].contains(&&*it.name);
    table.declaration.kind == TableKind::Readings
        && table.columns[column].ty == ColumnType::Text
        && table.converted(column).is_none_or(is_string)
}

fn would_replace(other: &str) -> Error {
    ErrorKind::BadData
        .error(format!("it would replace {other}, since a tag is not in the table's key"))
        .with_hint("Give the tag a name that no value has, or send it as a field.")
}

fn shares_a_name(whose: &str) -> Error {
    ErrorKind::BadData
        .error(format!(
            "it could replace {whose} value, since only {NAME_BYTES} bytes of a name count"
        ))
        .with_hint("Send shorter names.")
}

fn may_replace_another_buckets() -> Error {
    ErrorKind::BadData
        .error("it would change a value of a stored point, which may be of another bucket")
        .with_hint(
            "All buckets share the tables, so give them different measurements or tags. To \
             correct a point, use SQL, or name no bucket.",
        )
}

fn at_line(error: Error, line: usize) -> Error {
    Numbering::Lines(0).locate(error, line - 1)
}
