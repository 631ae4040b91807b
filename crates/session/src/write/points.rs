//! Writes a request in InfluxDB's [line protocol](super::line_protocol).
//!
//! A measurement names a table, and its tags and fields name columns. A request may name several tables.
//! A collector puts the points of many sources in one request, and drops it if it is refused. So each line is
//! judged by itself, and the good ones are saved.

mod defaults;
#[cfg(test)]
mod fake;
mod feed;
mod loose;
mod reading;
mod room;
mod source;
mod streams;
#[cfg(test)]
mod tests;
mod undated;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use foldhash::HashMap;
use trefoil_catalog::Feeds;
use trefoil_cluster::recency;
use trefoil_model::{
    Collisions, ColumnType, EMPTY_TEXT, Error, ErrorKind, NAME_BYTES, OnDuplicate, Result, Rounded,
    Rows, Scope, ShardKey, SqlType, Table, TableKind,
};
use trefoil_scalar::quote_name;
use trefoil_sql::literal::excerpt;
use trefoil_sql::off_the_reactor;

use self::defaults::Defaults;
use self::feed::{is_long, long_name};
use self::reading::Reading;
use self::room::Saving;
pub use self::source::Points;
pub use self::streams::{Label, Labels, Sample};
use self::undated::Undated;
use super::builder::{Field, RowsBuilder, in_column};
use super::collisions::{self, collision_with};
use super::growth::{Growth, is_of_integers};
use super::line_protocol::{Point, Precision};
use super::{
    Load, Numbering, Refusals, Unsaved, most_text_in_a_row, no_such_column, too_much_text,
};
use crate::Session;

/// A request is read again each time that its tables have grown. Others may be changing them too.
const MOST_READINGS: usize = 12;

/// Where a row came from.
#[derive(Clone, Copy)]
struct Origin {
    line: u32,
    /// What was rounded off its time.
    nanoseconds: i16,
    /// Tells its [loose tags](loose) from those of other lines. It is 0 if no line of its series has had any.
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
    /// What the catalog has noted of the table's points, and what its good lines add to those [names](Feeds::names).
    feeds: Arc<Feeds>,
    names: BTreeMap<ShardKey, ShardKey>,
    /// Whether some line has had loose tags.
    has_loose_series: bool,
    /// Whether a line may have some just by the values of its tags.
    respells_tags: bool,
    /// The series that the feeds have not noted as loose, each with its lines that have loose tags.
    new_loose_series: BTreeMap<ShardKey, Vec<u32>>,
    /// The columns of integers for which a line has one that a double would round.
    long_integers: BTreeSet<usize>,
    /// Those that each of its rows must lie in.
    scopes: Vec<Scope>,
    /// Which columns the current line has filled.
    filled: Vec<bool>,
    /// One for each of `rows`.
    origins: Vec<Origin>,
    /// A number for the hash of each set of loose tags so far.
    loose_tags: HashMap<u64, i16>,
    most_text: usize,
    defaults: Defaults,
}

/// What has come of a point that nothing is wrong with.
enum Pushed {
    Whole,
    /// It is left out with this error, since the table lacks a column for it, or a type that takes its fraction.
    Lacking(Error),
}

impl Session {
    /// Saves the good points of one request, and returns the others. Those without a time get `now()`.
    /// `bucket` has the parts of their bucket's name, which are empty if they have none. A `rule` takes the place of
    /// their tables' own.
    pub async fn write_points(
        &mut self,
        points: Points<'_>,
        precision: Precision,
        bucket: &[&str],
        rule: Option<OnDuplicate>,
    ) -> Result<Refusals, Unsaved> {
        self.check_writable().map_err(Unsaved::Refused)?;
        let text = if let Points::Lines(text) = points { text } else { &[] };
        let cluster = self.engine.cluster().clone();
        let mut undated = Undated::new(cluster, (self.client.user_id, bucket, text));
        let outcome = async {
            let reading = self.read_and_grow((points, precision, rule), &mut undated).await?;
            let bucket = bucket.iter().any(|it| !it.is_empty()).then(|| feed::hash(bucket));
            Ok(self.save_reading(reading, points.bytes(), bucket, &mut undated).await?)
        };
        let outcome = outcome.await;
        undated.finish(outcome.is_err()).await;
        outcome
    }

    /// Reads a request until its tables have all that they can be given for it.
    async fn read_and_grow(
        &self,
        request: (Points<'_>, Precision, Option<OnDuplicate>),
        undated: &mut Undated<'_>,
    ) -> Result<Reading, Unsaved> {
        let (mut growth, mut readings, mut passes) = (Growth::new(self, request.0), 0, Vec::new());
        loop {
            let mut reading = self.read_points(request, &mut growth, undated).await?;
            if let Some(turn) = reading.targets.iter().find_map(|target| target.load.next_turn()) {
                drop(reading);
                passes.push(turn.await);
                continue;
            }
            readings += 1;
            if !growth.is_wanted() {
                return Ok(reading);
            } else if readings == MOST_READINGS {
                reading.postponed = Some(ErrorKind::Conflict.error("its tables keep changing"));
                return Ok(reading);
            }
            let long_integers = reading.targets.iter().flat_map(Target::fields_with_long_integers);
            let long_integers = long_integers.collect();
            drop((reading, std::mem::take(&mut passes)));
            Box::pin(growth.carry_out(self, long_integers)).await;
        }
    }

    async fn save_reading(
        &self,
        Reading { targets, mut refusals, mut postponed, mut memory }: Reading,
        bytes: usize,
        bucket: Option<ShardKey>,
        undated: &mut Undated<'_>,
    ) -> Result<Refusals> {
        let (mut without_window, mut has_table_with_room) = (Vec::new(), false);
        // Each load carries on the count of the one before, so that a failure reports all that was saved.
        for mut target in targets {
            let cut = Vec::from_iter(
                target.origins.iter().filter(|it| it.has_cut_name).map(|it| it.line as usize),
            );
            let (rows, origins) = off_the_reactor(bytes / 8, || target.take(&mut refusals));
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
            let mut saving = Saving {
                bucket,
                names: &target.names,
                refusals: &mut refusals,
                postponed: &mut postponed,
                shared: Vec::new(),
                written: Vec::new(),
                without_window: Vec::new(),
                is_full: false,
            };
            for (rows, lines, rule) in target.defaults.writes(&load.table, rows, &origins) {
                (load.on_conflict, undated.may_have_saved) = (rule, true);
                if let Err(error) = load.save_what_fits(rows, lines, &mut saving).await {
                    undated.may_have_saved =
                        load.saved > 0 || error.kind == ErrorKind::OutcomeUnknown;
                    return Err(to_be_resent(recency::for_unpinned(error)));
                }
            }
            let Saving { mut shared, mut written, without_window: waiting, .. } = saving;
            shared.sort_unstable();
            let Collisions { count, first } = load.collisions.take().unwrap_or_default();
            let has_saved = load.saved > refusals.saved;
            if has_saved && !target.new_loose_series.is_empty() {
                written.retain(|it| !first.contains(it));
                let noting =
                    load.note_loose_series(&target.feeds, target.new_loose_series, written);
                let in_doubt = |error| Error { kind: ErrorKind::OutcomeUnknown, ..error };
                Box::pin(noting).await.map_err(in_doubt)?;
            }
            has_table_with_room |= has_saved && waiting.is_empty();
            without_window.extend(waiting);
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
        // To wait for a table's window is right only if that holds up no other table's points.
        for (lines, error) in without_window {
            if has_table_with_room {
                room::refuse(&mut refusals, lines, &error);
            } else {
                postponed = Some(error);
            }
        }
        self.progress.lock().unfinished = None;
        undated.may_have_saved = refusals.saved > 0;
        if let Some(mut error) = postponed {
            error.message += &format!("; {} other points were saved", refusals.saved);
            error.kind = if refusals.saved > 0 { ErrorKind::OutcomeUnknown } else { error.kind };
            return Err(to_be_resent(error));
        }
        if let Some((_, error)) = refusals.lines.iter().find(|it| it.1.kind == ErrorKind::Forbidden)
        {
            self.record_refusal(error);
        }
        Ok(refusals)
    }
}

/// A line that was good when it was read may have expired since, or lost its table. When the request is sent again, that
/// line is refused by itself. The status does not depend on this, but some clients go by the SQLSTATE.
fn to_be_resent(error: Error) -> Error {
    use ErrorKind::*;
    match error.kind {
        TimeOutOfRange | UndefinedTable | Conflict | LockNotAvailable => {
            Error { kind: Unavailable, ..error }.with_hint("Send it again.")
        }
        _ => error,
    }
}

impl Target {
    fn new(mut load: Load, measurement: &str, rule: Option<OnDuplicate>) -> Result<Self> {
        load.on_conflict = defaults::rule(&load.table, &[]);
        load.collisions = Some(Collisions::default());
        load.follow_rule(rule);
        let all = Vec::from_iter(0..load.table.columns.len());
        let feeds = load.snapshot.catalog.tables[&load.id].lineage.feeds.clone();
        Ok(Self {
            defaults: Defaults::of(&load.table),
            measurement: measurement.into(),
            rows: load.builder(&all),
            scopes: load.scopes()?,
            respells_tags: load
                .table
                .tags
                .iter()
                .any(|&it| !load.table.hides(it) && loose::respells(&load.table, it)),
            has_loose_series: loose::are_noted_in(&feeds),
            load,
            feeds,
            columns: Vec::new(),
            names: BTreeMap::new(),
            new_loose_series: BTreeMap::new(),
            long_integers: BTreeSet::new(),
            filled: vec![false; all.len()],
            origins: Vec::new(),
            loose_tags: HashMap::default(),
            most_text: most_text_in_a_row(),
        })
    }

    /// With `same_tags`, the point has the names of the good one above, and so many of its first tags too.
    fn push(
        &mut self,
        point: &Point,
        same_tags: Option<usize>,
        (time, nanoseconds): (i64, i16),
        line: usize,
    ) -> Result<Pushed> {
        let (in_key, nanoseconds) = if self.is_ordinary() { (0, 0) } else { (time, nanoseconds) };
        let above = self.origins.last().filter(|_| same_tags.is_some()).copied();
        if above.is_none() || self.rows.times().last() != Some(&in_key) {
            self.load.first_bad_time(&[in_key]).map_or(Ok(()), |(_, error)| Err(error))?;
        }
        if point.text_bytes() > self.most_text {
            return Err(too_much_text());
        }
        let names = above.is_none().then(|| self.long_names(point)).transpose()?;
        let mut outcome = self.push_fields(point, same_tags, time, in_key);
        if outcome.is_err() {
            // A builder takes nothing back, so the row is completed and then left out.
            for column in (0..self.filled.len()).filter(|&column| !self.filled[column]) {
                let any = if self.rows.is_key(column) { Field::Integer(0) } else { Field::Null };
                self.rows.push_stored(column, any).expect("a tag of any type can be 0");
            }
        } else if !self.scopes.iter().all(|it| it.contains(|tag| self.rows.last_tag(tag))) {
            outcome = Err(self.load.violation());
        }
        let (line, is_refused) = (line as u32, !matches!(outcome, Ok(Pushed::Whole)));
        if let Some(names) = names.filter(|_| !is_refused) {
            self.names.extend(names);
        }
        let is_like_a_plain_one = above.is_some_and(|it| it.loose_tags == 0)
            && !self.has_loose_series
            && !self.respells_tags;
        let has_none = is_refused || self.is_ordinary() || is_like_a_plain_one;
        let loose_tags = if has_none { 0 } else { self.number_loose_tags(point, line) };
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

    /// Each with the name of its table.
    fn fields_with_long_integers(&self) -> impl Iterator<Item = [String; 2]> {
        let table = &self.load.table;
        self.long_integers.iter().map(|&at| [table.name.clone(), table.columns[at].name.clone()])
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
            match self.feeds.names.get(&cut).or(self.names.get(&cut)).is_none_or(|it| *it == whole)
            {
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

    /// Takes the rows of the good lines, and where each came from.
    fn take(&mut self, refusals: &mut Refusals) -> (Rows, Vec<Origin>) {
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
        for (row, error) in self.load.in_kept_groups(&rows) {
            let line = origins[row].line as usize;
            if !std::mem::replace(&mut origins[row].is_refused, true) {
                refusals.add(line, || at_line(error, line));
            }
        }
        self.load.spare_stored_values(&mut rows, |row| origins[row].line);
        rows.rounded.skips_collisions = !rows.rounded.is_empty();
        if origins.iter().any(|origin| origin.is_refused) {
            rows = rows.select(good_rows(&origins).map(|row| row as u32).collect());
        }
        origins.retain(|it| !it.is_refused);
        (rows, origins)
    }

    fn push_fields(
        &mut self,
        point: &Point,
        same_tags: Option<usize>,
        time: i64,
        in_key: i64,
    ) -> Result<Pushed> {
        let (table, mut lack) = (&*self.load.table, None);
        self.filled.fill(false);
        match self.rows.times().last() == Some(&in_key) {
            true => self.rows.repeat(table.time),
            false => self.rows.push(table.time, Field::Time(in_key))?,
        }
        self.filled[table.time] = true;
        self.columns.resize(point.pairs.len(), 0);
        for (at, ((name, value), column)) in point.pairs.iter().zip(&mut self.columns).enumerate() {
            if same_tags.is_none() && table.columns[*column].name != *name {
                let Some(found) = table.column(name) else {
                    lack.get_or_insert_with(|| no_such_column(table, &excerpt(name.as_bytes())));
                    continue;
                };
                *column = found;
            }
            if self.filled[*column] {
                return Err(in_column(ErrorKind::BadData.error("the line gives it twice"), name));
            }
            if value.is_rounded_by_doubles() && table.converted(*column).is_none() {
                match table.columns[*column].ty {
                    ColumnType::Float64 => return Err(would_round(name)),
                    _ => self.long_integers.insert(*column),
                };
            }
            if Some(at) < same_tags && self.rows.is_key(*column) {
                self.rows.repeat(*column);
            } else if let Err(error) = self.rows.push(*column, value.as_field()) {
                if !(value.is_fraction() && is_of_integers(table, *column)) {
                    return Err(error);
                }
                lack.get_or_insert(error);
                self.rows.push(*column, Field::Integer(0))?;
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
        Ok(lack.map_or(Pushed::Whole, Pushed::Lacking))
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
        .error(format!(
            "it would replace {other}, since a tag is not in the table's key, or a field is, or a tag is stored with another spelling"
        ))
        .with_hint("Send the columns of the key as tags, and the others as fields. To keep 7 and 07 apart, make their tag a text. Correct such rows with SQL.")
}

pub(super) fn would_round(column: &str) -> Error {
    let error = ErrorKind::BadData.error("a double precision would round this integer");
    // A plain cast keeps only 15 digits of the stored values, and one through text only 17.
    let it = quote_name(column);
    in_column(error, column).with_hint(format!(
        "Change its type with: ALTER {it} TYPE numeric USING CASE WHEN {it} = trunc({it}) AND \
         abs({it}) < 2^63 THEN {it}::bigint::numeric ELSE {it}::text::numeric END"
    ))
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
