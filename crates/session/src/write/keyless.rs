//! Gives the rows of a table without a primary key the key that they are stored under: a tag that names their
//! writer, and a time that it counts up.
//!
//! That happens once, before they are sent. So a write that a node sends again duplicates nothing.

use std::sync::LazyLock;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use trefoil_cluster::require_on;
use trefoil_model::{Attempt, Keys, Privilege, Result, Rows, Stamp, TableId, Tag, TagColumn};

use super::Load;
use super::keys::only;

/// The time from one row to the next. Replicas cut their segments by time, and one window has room for 3e11 rows.
const STEP_MICROS: u64 = 1000;
const MOST_ROWS: u64 = 300_000_000_000;
/// After a longer one, the machine may have been resumed from an old image.
const LONGEST_PAUSE: Duration = Duration::from_secs(10);
/// How far a paced name's times may lead its clock: half a second of stamps, in which no machine takes another's place.
const LEAD_MICROS: u64 = 500_000;
/// The rows that its clock goes on by in that time, at least. A slow one keeps few rows in few segments.
const LEAST_LEAD: u64 = 5000;
const PACED_FOR: Duration = Duration::from_secs(8 * 3600);
/// A name is used for no more rows, so that they spread over the shards, and no name sees its numbers start over. Each name is a series.
const NAME_ROWS: u64 = 1_000_000;
const MAX_TABLES: usize = 10_000;

/// Where the keys of some rows begin.
#[derive(Clone, Copy)]
pub(super) struct Numbers {
    name: u64,
    time: u64,
    step: u64,
}

impl Numbers {
    /// Those from a row that its client has numbered.
    pub fn of_client(name: u64, row: u64) -> Self {
        Self { name, time: row % MOST_ROWS * STEP_MICROS, step: STEP_MICROS }
    }
}

/// This process, as the writer of one table.
///
/// A machine that is resumed from an old image has an old copy of this, and must repeat no key. All that it can see is a
/// pause. So a name outlasts one only if it is *paced*: its times never get far ahead of a slow clock that goes
/// by the stamps, and after a pause they go on from that clock.
struct Writer {
    next: Numbers,
    last_write: Stamp,
    rows: u64,
    /// The rows since the last pause, and between that and the one before.
    bursts: [u64; 2],
    /// If it is paced, the stamp and the time with which the name began, and by how many rows it may lead.
    pace: Option<(Stamp, u64, u64)>,
}

static WRITERS: LazyLock<Mutex<HashMap<TableId, Writer>>> = LazyLock::new(Mutex::default);

/// The keys for so many rows that are written at about `now`.
pub(super) fn reserve(table: TableId, rows: usize, now: Stamp) -> Numbers {
    let mut writers = WRITERS.lock();
    if writers.len() > MAX_TABLES {
        writers.clear();
    }
    writers.entry(table).or_insert_with(|| Writer::new(0, now, None)).reserve(rows as u64, now)
}

impl Writer {
    fn new(time: u64, now: Stamp, lead: Option<u64>) -> Self {
        let (name, step) = (rand::random::<u64>() ^ now.0 as u64, lead.map_or(STEP_MICROS, |_| 1));
        let next = Numbers { name, time: time.next_multiple_of(step), step };
        Self {
            next,
            last_write: now,
            rows: 0,
            bursts: [0; 2],
            pace: lead.map(|it| (now, time, it)),
        }
    }

    fn reserve(&mut self, rows: u64, now: Stamp) -> Numbers {
        let now = now.max(self.last_write);
        let has_paused = self.last_write.plus(LONGEST_PAUSE) < now;
        let [this, last] = self.bursts;
        let bursts = if has_paused { [rows, this] } else { [this + rows, last] };
        let mut goes_on = !has_paused;
        if let Some((began, first, lead)) = self.pace {
            let age = now.0.abs_diff(began.0);
            let clock = first + age.saturating_mul(lead) / LEAD_MICROS;
            goes_on = now < began.plus(PACED_FOR);
            if has_paused && goes_on {
                self.next.time = self.next.time.max(clock);
            }
            goes_on &= self.next.time + rows <= clock + lead;
        }
        if !goes_on || self.rows >= NAME_ROWS {
            let lead = (2 * bursts[0].max(bursts[1])).clamp(LEAST_LEAD, LEAD_MICROS);
            let is_paced = (has_paused || self.pace.is_some()) && bursts[0] <= lead;
            *self = Self::new(self.next.time, now, is_paced.then_some(lead));
        }
        self.bursts = bursts;
        let numbers = self.next;
        self.next.time += rows * numbers.step;
        (self.last_write, self.rows) = (now, self.rows + rows);
        numbers
    }
}

/// Gives rows their keys.
pub(super) fn number(rows: &mut Rows, first: Numbers) {
    rows.keys = keys(rows.len(), first);
}

fn keys(rows: usize, Numbers { name: writer, time, step }: Numbers) -> Keys {
    let time = |row| ((time + row * step) % (MOST_ROWS * STEP_MICROS)) as i64;
    let name = TagColumn { dictionary: vec![Tag::Integer(writer as i64)], codes: vec![0; rows] };
    Keys::new(&Vec::from_iter((0..rows as u64).map(time)), vec![name])
}

impl Load {
    /// An attempt under a name that only its user can come by. So it can neither take the keys of another's rows, nor
    /// call off another's attempts.
    pub(super) fn own_attempt(&mut self, attempt: Attempt) -> Attempt {
        if self.is_keyless()
            && self.table.hides(self.table.time)
            && self.snapshot.catalog.tables[&self.id].lineage.upgraded.is_some()
        {
            self.former_attempt = Some(attempt);
        }
        let parts = [self.client.user_id.0, attempt.client].map(u64::to_le_bytes);
        let digest = Sha256::digest(parts.as_flattened());
        let name = digest[..8].try_into().expect("these are eight bytes");
        Attempt { client: u64::from_le_bytes(name), ..attempt }
    }

    /// Leaves out those of the rows that it holds which were saved before the upgrade, under other keys.
    pub(super) async fn skip_rows_of(&mut self, former: Attempt) -> Result<()> {
        let (Some(first), count @ 1..) = (former.first_row, self.held.rows()) else {
            return Ok(());
        };
        let first = Numbers::of_client(former.client, first.wrapping_add(self.saved as u64));
        let (old, stamp) = (|rows| Rows::new(keys(rows, first), Vec::new()), self.snapshot.stamp);
        // A client's rows are saved in order.
        if !self.cluster.find_stored(stamp, self.id, &old(1)).await?[0] {
            return Ok(());
        }
        let mut stored = self.cluster.find_stored(stamp, self.id, &old(count)).await?.into_iter();
        let all = std::mem::take(&mut self.held);
        trefoil_sql::off_the_reactor(count, || {
            all.earlier.iter().map(|it| it.decode()).chain(all.last.map(Ok)).try_for_each(|rows| {
                let new = only(&rows?, |_| stored.next() == Some(false));
                if new.is_empty() { Ok(()) } else { self.held.push(&new) }
            })
        })?;
        self.saved += count - self.held.rows();
        Ok(())
    }

    /// Whether the client chooses its rows' keys, and so can send them twice.
    pub(super) fn has_clients_keys(&self) -> bool {
        self.is_keyless() && self.attempt.is_some_and(|it| it.first_row.is_some())
    }

    /// Whether rows that it sends a second time must leave the stored ones as they are.
    pub(super) fn may_only_append(&self) -> bool {
        let update =
            || require_on(&self.snapshot.catalog, &self.client, &self.table, Privilege::Update);
        self.has_clients_keys() && !matches!(update(), Ok(None))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// How many names a thousand writes take.
    fn names(table: u64, rows: usize, seconds_apart: i64) -> usize {
        let write =
            |nth| reserve(TableId(table), rows, Stamp(nth * seconds_apart * 1_000_000)).name;
        BTreeSet::from_iter((0..1000).map(write)).len()
    }

    #[test]
    fn a_steady_writer_takes_one_series_for_a_million_rows() {
        assert_eq!([names(u64::MAX, 1, 5), names(u64::MAX - 1, 5000, 5)], [1, 5]);
    }

    #[test]
    fn one_that_writes_once_a_minute_takes_three_a_day() {
        assert_eq!([names(u64::MAX - 2, 1, 60), names(u64::MAX - 3, 1000, 60)], [4, 4]);
    }

    #[test]
    fn one_whose_writes_are_large_and_far_apart_takes_about_one_for_a_million_rows() {
        for (parts, rows) in [(1, 6000), (10, 1000), (1, 100_000), (3, 100_000)] {
            let mut writer = Writer::new(0, Stamp(0), None);
            let write = |nth| writer.reserve(rows, Stamp((nth / parts) as i64 * 15_000_000)).name;
            let names = BTreeSet::from_iter((0..1000 * parts).map(write)).len() as u64;
            assert!(names <= parts * rows / 1000 + 2, "{names} for {parts} parts of {rows}");
        }
    }

    #[test]
    fn a_machine_that_is_resumed_from_an_image_repeats_no_key() {
        use rand::prelude::*;
        let rng = &mut SmallRng::seed_from_u64(0);
        let (mut now, mut ends) = (Stamp(0), HashMap::default());
        let (mut writer, mut image) = (Writer::new(0, now, None), None::<Writer>);
        for _ in 0..100_000 {
            now.0 += [1, 1000, 1_000_000, 60_000_000].choose(rng).unwrap();
            if rng.random_bool(0.1) {
                match image.take().filter(|it| it.last_write.plus(LONGEST_PAUSE) < now) {
                    Some(image) => (writer, now) = (image, Stamp(now.0 + 500_000)),
                    None => image = Some(Writer { ..writer }),
                }
            }
            let rows = *[1, 1, 100, 2000, 5000, 9000, 200_000, 600_000].choose(rng).unwrap();
            let Numbers { name, time, step } = writer.reserve(rows, now);
            assert!(ends.insert(name, time + rows * step).is_none_or(|end| end <= time));
        }
    }
}
