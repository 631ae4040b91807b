//! A statement's rows, from the node that took them to their partitions' leaders.
//!
//! The rows are split into one write for each partition, and all are sent at once, as far as the memory allows. A write is sent
//! again until a leader confirms it, always under the same [`WriteId`], so that a late copy can never
//! undo a correction that came after it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use trefoil_catalog::{Partition, TableEntry, table_was_dropped, window_has_expired};
use trefoil_model::{
    Attempt, EncodedRows, ErrorKind, Gathered, MAX_ENCODED_BYTES, PART_BYTES, Parts, Result, Rows,
    Stamp, TableId, TimeRange, WriteId, too_large_for_the_log,
};
use trefoil_resources::Share;

use crate::catalog::client::CatalogClient;
use crate::net::leaders::{Electorate, Leaders, Unconfirmed, log_is_overloaded};
use crate::replica::delete::LogDelete;
use crate::replica::lead::{AwaitApplying, LARGE_WRITE, Save};
use crate::replica::repeats::may_be_repeats;
use crate::replica::strain::stores_are_catching_up;
use crate::threads::blocking;

const WRITES_AT_ONCE: usize = 256;
/// Fewer rows than this are encoded in about the time that it takes to find a thread for it, and back.
const ENCODE_IN_PLACE_BELOW: usize = 32 << 10;
/// How long before a window ends, at most, the next one is opened.
const OPEN_AHEAD: Duration = Duration::from_secs(600);
/// For how long a large write is sent again to a leader whose log is overloaded, and after what pauses.
const OVERLOAD_PATIENCE: Duration = Duration::from_secs(20);
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

pub(crate) struct Writer {
    catalog: Arc<CatalogClient>,
    leaders: Arc<Leaders>,
    ledger: Mutex<Ledger>,
    /// One window is opened at a time, so that a crowd of writers asks for it once.
    opening: tokio::sync::Mutex<()>,
}

impl Writer {
    pub fn new(catalog: Arc<CatalogClient>, leaders: Arc<Leaders>) -> Arc<Self> {
        let ledger = Mutex::new(Ledger { writer: rand::random(), ..Ledger::default() });
        Arc::new(Self { catalog, leaders, ledger, opening: Default::default() })
    }

    /// Saves rows whose times the table accepts at `stamp`. Once the statement is `abandoned`, a write that a
    /// leader turns down is not sent again, since its client may have gone on to correct those rows.
    pub async fn write(
        self: Arc<Self>,
        stamp: Stamp,
        table: TableId,
        mut rows: Gathered,
        abandoned: CancellationToken,
    ) -> Result<()> {
        let _room = rows.room.take();
        let entry = self.table(table)?;
        let windows = rows.windows(&entry.table);
        let entry = self.open_windows(entry, &windows, stamp).await?;
        let now = self.catalog.copy.get().time.at(stamp);
        self.open_ahead(&entry, &windows, stamp, now);

        let (total, attempt) = (rows.rows(), rows.attempt);
        let writes = if total < ENCODE_IN_PLACE_BELOW && rows.earlier.is_empty() {
            encode(&entry, rows, now)?
        } else {
            blocking(move || encode(&entry, rows, now)).await?
        };
        // Each is copied several times on its way, also by this node if it has a replica.
        let most = (Share::Log.bytes() / 2) as usize;
        let (in_flight, writer, abandoned) = (&Semaphore::new(most), &self, &abandoned);
        let save = |write: Write| async move {
            let _room = in_flight.acquire_many(write.rows.size().min(most) as u32).await;
            writer.clone().save(write, attempt, abandoned).await
        };
        let outcomes = futures::stream::iter(writes).map(save).buffer_unordered(WRITES_AT_ONCE);
        outcome_of_statement(outcomes.collect().await, total, "saved")
    }

    fn table(&self, table: TableId) -> Result<Arc<TableEntry>> {
        let entry = self.catalog.copy.get().tables.get(&table).cloned();
        entry.ok_or_else(table_was_dropped)
    }

    /// The table once it has all these windows.
    async fn open_windows(
        &self,
        mut entry: Arc<TableEntry>,
        windows: &[TimeRange],
        stamp: Stamp,
    ) -> Result<Arc<TableEntry>> {
        let mut missing = windows.to_vec();
        missing.retain(|window| !entry.windows.contains_key(&window.first));
        if missing.is_empty() {
            return Ok(entry);
        }
        // Checked as a whole, so that a statement which cannot fit does not use up the room.
        self.catalog.copy.get().check_room(entry.id, &missing, stamp)?;
        for window in missing {
            let _turn = self.opening.lock().await;
            if !self.table(entry.id)?.windows.contains_key(&window.first) {
                self.catalog.open_window(entry.id, window.first).await?;
            }
            entry = self.table(entry.id)?;
        }
        // One that was there at first, or was only just opened, may have expired meanwhile.
        if !windows.iter().all(|window| entry.windows.contains_key(&window.first)) {
            return Err(window_has_expired());
        }
        Ok(entry)
    }

    /// Opens the next window while the present one is being written, so that midnight is no event.
    fn open_ahead(
        self: &Arc<Self>,
        entry: &Arc<TableEntry>,
        written: &[TimeRange],
        stamp: Stamp,
        now: i64,
    ) {
        let table = &entry.table;
        let soon = table.window_of(now + OPEN_AHEAD.min(table.time_window / 4).as_micros() as i64);
        if written.contains(&table.window_of(now))
            && !entry.windows.contains_key(&soon.first)
            && self.opening.try_lock().is_ok()
        {
            let (writer, entry) = (self.clone(), entry.clone());
            // If it fails, the first write that needs the window will try again, and hear why.
            tokio::spawn(async move { writer.open_windows(entry, &[soon], stamp).await });
        }
    }

    /// Returns the number of rows saved.
    async fn save(
        self: Arc<Self>,
        write: Write,
        attempt: Option<Attempt>,
        abandoned: &CancellationToken,
    ) -> Result<usize, Unconfirmed> {
        let Write { partition, count, rows, may_be_repeats } = write;
        let (electorate, is_long) = (Electorate::from(&*partition), is_long(&rows));
        let own = self.ledger.lock().begin();
        let id =
            attempt.map_or(own, |it| it.write_id(own.writer.wrapping_add(own.sequence) as u32));
        let save = Save { partition: partition.id, id, rows, may_be_repeats };
        let outcome = self.send(&electorate, &save, abandoned).await;
        self.ledger.lock().settle(own);
        drop(save);
        if outcome.is_ok() && is_long {
            while let Ok(true) = self.leaders.ask(&electorate, &AwaitApplying(partition.id)).await {
            }
        }
        outcome.map(|()| count)
    }

    /// The writes of one large statement can fill a small node's log for a moment, and must not refuse one another.
    /// Nor is a write refused for a backlog that is getting shorter.
    async fn send(
        &self,
        electorate: &Electorate,
        save: &Save,
        abandoned: &CancellationToken,
    ) -> Result<(), Unconfirmed> {
        let (began, mut pause, mut maybe_done) = (Instant::now(), FIRST_PAUSE, false);
        loop {
            let Err(failure) = self.leaders.ask(electorate, save).await else { return Ok(()) };
            maybe_done |= failure.maybe_done;
            if abandoned.is_cancelled() {
                return Err(Unconfirmed { maybe_done, ..failure });
            }
            if failure.error == stores_are_catching_up() {
                continue;
            }
            if failure.error != log_is_overloaded()
                || save.rows.size() < LARGE_WRITE
                || began.elapsed() > OVERLOAD_PATIENCE
            {
                return Err(Unconfirmed { maybe_done, ..failure });
            }
            tokio::time::sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }

    /// Has a partition log a deletion, given the content that its rows had at a stamp.
    pub async fn log_delete(
        &self,
        partition: &Partition,
        rows: trefoil_model::Deletion,
        counted: (Stamp, trefoil_model::Content),
    ) -> Result<(), Unconfirmed> {
        let id = self.ledger.lock().begin();
        let call = LogDelete(partition.id, trefoil_store::Delete { id, rows, counted });
        let outcome = self.leaders.ask(&Electorate::from(partition), &call).await;
        self.ledger.lock().settle(id);
        outcome
    }
}

/// Whether a write is confirmed only once its leader has applied it. Or else the writer's next query could give up
/// waiting for that, and a small node would hold the next large write beside this one.
fn is_long(rows: &Parts) -> bool {
    rows.decoded_bytes() > 4 * PART_BYTES || rows.size() as u64 > Share::Loads.bytes()
}

/// The rows of a statement that fall in one partition.
struct Write {
    partition: Arc<Partition>,
    count: usize,
    rows: Parts,
    may_be_repeats: bool,
}

fn encode(entry: &TableEntry, rows: Gathered, now: i64) -> Result<Vec<Write>> {
    let partitions = |window: i64| &entry.windows[&window].partitions;
    let shards = |window| (partitions(window).len() as u32, &*entry.windows[&window].map);
    let (mut writes, mut bytes) = (BTreeMap::new(), 0);
    let mut deal = |rows: Rows, encoded: Option<&EncodedRows>| {
        let split = rows.split(&entry.table, shards);
        let whole = encoded.filter(|_| split.len() == 1);
        for ((window, shard), rows) in split {
            let write = writes.entry((window, shard)).or_insert_with(|| {
                let partition = partitions(window)[shard as usize].clone();
                Write { partition, count: 0, rows: Parts::default(), may_be_repeats: false }
            });
            let part = whole.map_or_else(|| rows.encode(), |whole| Ok(whole.clone()))?;
            // A tag or a text that many rows share is now in each of their partitions.
            bytes += part.size();
            if bytes > 2 * MAX_ENCODED_BYTES {
                return Err(too_large_for_the_log());
            }
            write.rows.push(part)?;
            write.count += rows.len();
            write.may_be_repeats |= may_be_repeats(&rows, now);
        }
        Ok(())
    };
    // Each part is let go once it has been dealt.
    for part in rows.earlier {
        deal(part.decode()?, Some(&part))?;
    }
    rows.last.map_or(Ok(()), |rows| deal(rows, None))?;
    Ok(writes.into_values().collect())
}

/// A statement is refused only if none of its writes can have been saved.
pub fn outcome_of_statement(
    writes: Vec<Result<usize, Unconfirmed>>,
    rows: usize,
    done: &str,
) -> Result<()> {
    let saved: usize = writes.iter().flatten().sum();
    let failures = writes.into_iter().filter_map(Result::err);
    match failures.max_by_key(|failure| failure.maybe_done) {
        None => Ok(()),
        Some(failure) if saved == 0 => Err(failure.into_outcome()),
        Some(failure) => Err(ErrorKind::OutcomeUnknown
            .error(format!("at least {saved} of {rows} rows are {done}, but {}", failure.error))),
    }
}

/// Numbers this node's writes, and knows which of them it is still waiting for.
#[derive(Default)]
struct Ledger {
    writer: u64,
    next: u64,
    waiting: BTreeSet<u64>,
}

impl Ledger {
    fn begin(&mut self) -> WriteId {
        let sequence = self.next;
        self.next += 1;
        self.waiting.insert(sequence);
        let settled_below = *self.waiting.first().expect("one was just added");
        WriteId { writer: self.writer, sequence, settled_below }
    }

    fn settle(&mut self, id: WriteId) {
        self.waiting.remove(&id.sequence);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_statement_is_refused_only_if_nothing_can_have_been_saved() {
        use ErrorKind::{OutcomeUnknown, Unavailable};
        let failed = |maybe_done| Err(Unconfirmed { maybe_done, error: Unavailable.error("gone") });
        for (writes, expected) in [
            (vec![], None),
            (vec![Ok(1), Ok(2)], None),
            (vec![failed(false), failed(false)], Some(Unavailable)),
            (vec![failed(true), failed(false)], Some(OutcomeUnknown)),
            (vec![failed(false), Ok(2)], Some(OutcomeUnknown)),
        ] {
            assert_eq!(
                outcome_of_statement(writes, 3, "saved").err().map(|error| error.kind),
                expected
            );
        }
    }

    #[test]
    fn a_write_that_is_still_waited_for_is_never_declared_settled() {
        let mut ledger = Ledger::default();
        let (slow, quick) = (ledger.begin(), ledger.begin());
        ledger.settle(quick);
        let next = ledger.begin();
        assert_eq!(next.settled_below, slow.sequence);
        ledger.settle(slow);
        assert_eq!(ledger.begin().settled_below, next.sequence);
    }
}
