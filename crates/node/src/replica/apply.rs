//! From the log to the store.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::FutureExt;
use tokio::time::{sleep, sleep_until, timeout_at};
use trefoil_log::Entry;
use trefoil_model::{
    EncodedRows, Error, ErrorKind, LogIndex, LogPosition, PART_BYTES, Parts, Result, Rows, Stamp,
    WriteId,
};
use trefoil_resources::Charge;
use trefoil_store::{Publish, Write};

use super::backup::Installation;
use super::delay::Delay;
use super::local::ReplicaContext;
use super::read_ahead;
use super::retry::Backoff;
use super::salvage::Salvager;
use super::{Command, Replica};
use crate::net::leaders::why_stopped;
use crate::runtime::executor::in_place;
use crate::runtime::threads::blocking;

/// So many bytes of rows are applied before the memtable is looked at again. A larger write waits for
/// its [turn](super::memtables::Memtables::turn).
const APPLY_BYTES: usize = 4 << 20;
/// The most room that an entry takes at a time, since its parts are applied until they pass [`APPLY_BYTES`].
const MOST_ROOM: usize = APPLY_BYTES + PART_BYTES;
/// A replica that cannot flush must not keep the others from their turns.
const LONGEST_TURN: Duration = Duration::from_secs(30);
/// After this long it gives way to queries, if the node's overdraft can take its rows.
const SHORTEST_TURN: Duration = Duration::from_secs(1);
/// A marked view pins files, so one that nobody comes for is let go.
const MARKS_KEPT: usize = 16;
const MARKS_KEPT_FOR: Duration = Duration::from_secs(60);

/// An entry that cannot simply be applied.
enum Obstacle {
    Installation(Installation),
    LargeWrite,
    /// It stands where a write or a commit did, of which the store has some parts. A forced recovery has lost the rest.
    LostWrite,
    /// It would wake a store whose series take so many bytes.
    Dormant(u64),
    /// It needs so many bytes of the node's [room](super::room) for memtables.
    NoRoom(usize),
}

impl Replica {
    /// Applies committed entries for as long as the store can take them. For an executor's thread.
    pub(super) async fn keep_applying(self: &Arc<Self>, context: &ReplicaContext) -> Result<()> {
        let mut status = self.group.status();
        let mut flushes = self.flushes.subscribe();
        let mut backoff = Backoff::default();
        let mut delay = Delay::default();
        let (mut salvager, mut committed_when_quarantined) = (Salvager::default(), None);
        let (mut turn, mut idle_since) = (None, tokio::time::Instant::now());
        let (mut overdue, mut overdraft) =
            (self.overdue.subscribe(), context.memtables.overdraft());
        loop {
            let mut now = status.borrow_and_update().clone();
            flushes.mark_unchanged();
            let applied = self.store.applied().index;
            // What is set aside must have all that has committed here.
            now.needs_checkpoint
                .take_if(|_| now.is_unproven && applied < now.committed && !self.is_quarantined());
            self.apply_lag.lock().note(applied, now.committed, Instant::now());
            let is_full = context.memtables.is_full(&self.store);
            // Its share of the budget may have shrunk since the flushing task last looked.
            if self.awaits_flush.swap(is_full, Ordering::Relaxed) != is_full {
                self.progress.send_modify(|_| {});
            }
            let may_overdraw = overdraft.has_room(is_full.then(|| self.store.buffer_bytes()));
            let is_overdue = applied < *overdue.borrow_and_update();
            let is_stopped = self.is_quarantined()
                || self.store.poison().is_some()
                || now.needs_checkpoint.is_some();
            // Others get their turns between the parts of a write, unless its entry itself takes much memory.
            let holds_much = {
                let mut unfinished = self.unfinished.lock();
                unfinished.take_if(|entry| is_stopped || entry.position.index.0 != applied.0 + 1);
                unfinished.as_ref().is_some_and(|entry| entry.data.len() > read_ahead::MOST_BYTES)
            };
            if is_stopped || now.stopped.is_some() || applied >= now.committed {
                self.read_ahead.lock().forget();
            }
            turn.take_if(|_| is_stopped || !(is_full || holds_much));
            let is_quarantined = self.is_quarantined();
            committed_when_quarantined.take_if(|_| !is_quarantined);
            let outcome = if is_quarantined {
                // What looks like damage may be a file of another version, which must be left alone.
                let dir = self.store.dir().to_owned();
                blocking(move || trefoil_store::check_format(&dir, usize::MAX)).await?;
                self.save_finding().await;
                // A member that needs a checkpoint cannot lead, and its log may be the only one with the last
                // entries. No peer could then ever have applied those.
                // Nor could peers that are always a little behind ever reach an aim that moved with the log.
                let aim = *committed_when_quarantined.get_or_insert(now.committed);
                let at_least = now
                    .needs_checkpoint
                    .unwrap_or(aim.max(LogIndex(now.first_index.0.saturating_sub(1))));
                match self.copy_checkpoint(at_least, context).await {
                    Err(_) if salvager.attempt(self, context).await => Ok(()),
                    outcome => outcome,
                }
            } else if applied.0 + 1 < now.first_index.0 {
                // The log lets go only of what the store has held.
                let dir = self.store.dir().display();
                Err(ErrorKind::Corrupt.error(format!("{dir} has lost the entries after {applied}")))
            } else if let Some(at_least) = now.needs_checkpoint {
                self.copy_checkpoint(at_least, context).await
            } else if applied < now.committed && (!is_full || (is_overdue && may_overdraw)) {
                let last = delay.wait(context, applied, now.committed).await;
                let (marks, series) =
                    (self.store.replacements_made(), trefoil_store::written_series_bytes());
                let (mut waking, no_room) = (None, || context.memtables.account.open());
                let mut outcome = self.apply_next(last, turn.is_some(), false, no_room()).await;
                if let Ok(Some(Obstacle::Dormant(bytes))) = outcome {
                    // It may have been evicted in the middle of a write, by a replica that now waits for the turn.
                    turn = None;
                    self.unfinished.lock().take();
                    let ReplicaContext { eviction, flushes, .. } = context;
                    waking = Some(eviction.make_room_for_series(bytes, flushes).await);
                    outcome = self.apply_next(last, false, true, no_room()).await;
                }
                if let Ok(Some(Obstacle::LargeWrite)) = outcome {
                    drop(turn.take());
                    let is_awaited = overdue.wait_for(|&last| applied < last).map(drop);
                    turn = Some(self.await_turn(is_awaited, context).await);
                    outcome = self.apply_next(last, true, waking.is_some(), no_room()).await;
                }
                if let Ok(Some(Obstacle::NoRoom(bytes))) = outcome {
                    // Only a turn covers the memory of an entry, and any number of replicas may wait here.
                    self.unfinished.lock().take_if(|_| turn.is_none());
                    let applied = self.store.applied().index;
                    if let Some(room) = self.await_room(bytes, applied, &context.memtables).await {
                        outcome =
                            self.apply_next(last, turn.is_some(), waking.is_some(), room).await;
                    }
                }
                drop(waking);
                // An error may last, and each attempt would prolong the turn.
                if outcome.is_err() {
                    turn = None;
                    self.unfinished.lock().take();
                    // A deletion may name a tag that it has yet to hear of.
                    self.show_added_columns(&context.peers.catalog()).await;
                }
                // Not from each wake-up, since queries and new entries may never cease to come.
                idle_since = tokio::time::Instant::now();
                context.make_room_for_new_series(series).await;
                if self.store.replacements_made() > marks {
                    context.make_room_for_replacements().await;
                }
                match outcome {
                    Ok(Some(Obstacle::Installation(it))) => self.install_backup(it, context).await,
                    Ok(Some(Obstacle::LostWrite)) => self.take_back_lost_write(context).await,
                    outcome => outcome.map(drop),
                }
            } else {
                let turn_ends = async {
                    let is_awaited = async {
                        sleep_until(idle_since + SHORTEST_TURN).await;
                        context.memtables.until_a_query_awaits_a_turn().await;
                        while !overdraft.take_over(&self.store) {
                            sleep(SHORTEST_TURN).await;
                        }
                    };
                    let _ = timeout_at(idle_since + LONGEST_TURN, is_awaited).await;
                };
                tokio::select! {
                    changed = status.changed() => changed.map_err(|_| why_stopped(&self.group)),
                    _ = flushes.changed() => Ok(()),
                    _ = overdue.changed() => Ok(()),
                    () = turn_ends, if turn.is_some() => {
                        turn = None;
                        self.unfinished.lock().take();
                        Ok(())
                    }
                    () = self.quarantined.notified() => Ok(()),
                }
            };
            self.cope(outcome, &mut backoff).await?;
        }
    }

    /// Tells its store of the columns that its table has gained.
    pub(super) async fn show_added_columns(self: &Arc<Self>, catalog: &trefoil_catalog::Catalog) {
        let table = self.partition.lock().table;
        if let Some(entry) = catalog.tables.get(&table)
            && !entry.columns_added.is_empty()
            && !self.store.knows_columns_of(&entry.table)
        {
            let (replica, table) = (self.clone(), entry.table.clone());
            blocking(move || replica.store.add_columns_of(&table)).await;
        }
    }

    async fn apply_next(
        self: &Arc<Self>,
        last: LogIndex,
        has_turn: bool,
        may_wake: bool,
        mut room: Charge,
    ) -> Result<Option<Obstacle>> {
        let (_applying, replica) = (self.applying.lock().await, self.clone());
        if self.is_quarantined() {
            return Ok(None);
        }
        let apply = move || {
            let outcome =
                replica.activity.during(|| replica.apply_some(last, has_turn, may_wake, &mut room));
            replica.recharge();
            outcome
        };
        in_place(apply).await
    }

    /// Stops at an entry that takes too long for this thread, or memory that it has not been given.
    fn apply_some(
        &self,
        last: LogIndex,
        has_turn: bool,
        may_wake: bool,
        room: &mut Charge,
    ) -> Result<Option<Obstacle>> {
        let next = LogIndex(self.store.applied().index.0 + 1);
        let begun = self.unfinished.lock().clone().filter(|entry| entry.position.index == next);
        let mut read_ahead = self.read_ahead.lock();
        let read = |bytes| begun.map_or_else(|| self.group.read(next, bytes), |it| Ok(vec![it]));
        let entries = read_ahead.take(next, read)?;
        let due = entries.iter().take_while(|entry| entry.position.index <= last);
        let obstacle = self.apply_entries(due, has_turn, may_wake, room)?;
        read_ahead.keep(entries, self.store.applied().index);
        Ok(obstacle)
    }

    fn apply_entries<'a>(
        &self,
        entries: impl Iterator<Item = &'a Entry>,
        has_turn: bool,
        may_wake: bool,
        room: &mut Charge,
    ) -> Result<Option<Obstacle>> {
        let (mut bytes, mut charged, grown) = (0, 0, self.growth());
        for entry in entries {
            let at_entry = |error: Error| error.context(format!("entry {}", entry.position.index));
            let (position, command) = (entry.position, decode(entry).map_err(at_entry)?);
            if let Some(last) = self.store.view().unfinished_write()
                && !matches!(command, Some(Command::Write { stamp, .. } | Command::Publish { stamp, .. }) if stamp == last)
            {
                return Ok(Some(Obstacle::LostWrite));
            }
            if let Some(Command::Install { stamp, content }) = command
                && self.store.view().is_unwritten()
            {
                return Ok(Some(Obstacle::Installation(Installation { position, stamp, content })));
            }
            if let (
                Some(
                    Command::Write { .. }
                    | Command::Delete { .. }
                    | Command::DeleteAsCounted { .. }
                    | Command::Publish { .. },
                ),
                false,
            ) = (&command, may_wake)
                && let view = self.store.view()
                && view.is_dormant()
            {
                return Ok(Some(Obstacle::Dormant(view.series_bytes())));
            }
            let size = match &command {
                Some(Command::Write { rows, .. }) => rows.decoded_bytes(),
                // One that has been prepared needs no room in the memtable.
                Some(Command::Publish { transaction, parts, .. })
                    if !self.store.has_prepared(*transaction) =>
                {
                    self.store.view().staged_bytes(*transaction, parts)
                }
                _ => 0,
            };
            if size > APPLY_BYTES && !has_turn {
                return Ok((bytes == 0).then_some(Obstacle::LargeWrite));
            }
            let needed = match &command {
                // A prepared commit may prove void, so it too waits while the account is overdrawn.
                Some(Command::Write { .. } | Command::Publish { .. }) => size.clamp(1, MOST_ROOM),
                Some(Command::Stage { .. }) => entry.data.len().min(MOST_ROOM),
                _ => 0,
            };
            if !room.try_raise_to(charged + needed) {
                return Ok((charged == 0).then_some(Obstacle::NoRoom(needed)));
            }
            (bytes, charged) = (bytes + size, charged + needed);
            #[cfg(all(test, target_os = "linux"))]
            crate::simulation::panic_if_poisoned(self.id);
            let written = match command {
                Some(Command::Write { id, stamp, rows }) => {
                    if !self.apply_parts(position, id, stamp, &rows).map_err(at_entry)? {
                        *self.unfinished.lock() = Some(entry.clone());
                        self.progress.send_modify(|_| {});
                        break;
                    }
                    Some(stamp)
                }
                Some(Command::Publish { transaction, stamp, parts, tables }) => {
                    let publish = Publish { transaction, stamp, parts: &parts, tables: &tables };
                    let is_done = self.publish_parts(position, publish, size).map_err(at_entry)?;
                    let reached = self.store.view().last_write();
                    if !is_done {
                        *self.unfinished.lock() = Some(entry.clone());
                        self.progress.send_modify(|progress| progress.advances += 1);
                        break;
                    }
                    Some(reached)
                }
                command => self.apply(position, command).map_err(at_entry)?,
            };
            self.progress.send_modify(|progress| {
                progress.applied = entry.position;
                progress.last_write = written.unwrap_or(progress.last_write);
            });
            if grown(bytes) > APPLY_BYTES {
                break;
            }
        }
        Ok(None)
    }

    /// Tells how much memory the store has taken since now, given the size of the rows that it has applied. A short
    /// row can replace a wide one, or keep its text.
    fn growth(&self) -> impl Fn(usize) -> usize {
        let (memtable, marks) = (self.store.buffer_bytes(), self.store.replacements_made());
        move |rows| {
            let buffered = self.store.buffer_bytes().saturating_sub(memtable);
            rows.max(buffered) + (self.store.replacements_made() - marks) as usize
        }
    }

    /// Applies the next parts of a write, and says whether that was all. The store's last stamp tells which
    /// those are, also after a crash, or once it has copied a peer that was in the middle of the write.
    fn apply_parts(
        &self,
        at: LogPosition,
        id: WriteId,
        last: Stamp,
        parts: &Parts,
    ) -> Result<bool> {
        let (reached, mut bytes) = (self.store.view().last_write(), 0);
        let (is_first, grown) = (reached.0 <= last.0 - parts.len() as i64, self.growth());
        if parts.len() > 1 && is_first && !self.store.admit_parts(at, (id, last), parts)? {
            return Ok(true);
        }
        for (part, stamp) in parts.iter().zip((last.0 + 1 - parts.len() as i64..).map(Stamp)) {
            if bytes > 0 && grown(bytes) > APPLY_BYTES {
                return Ok(false);
            } else if stamp < last && stamp <= reached {
                continue;
            }
            if !self.store.apply_sheets(at, (id, stamp), part, last)? {
                let write = Write { id, stamp, rows: rows_of(part)? };
                match stamp == last {
                    true => self.store.apply(at, Some(&write))?,
                    false => self.store.apply_part(at, &write, last)?,
                }
            }
            bytes += part.decoded_bytes();
        }
        Ok(true)
    }

    /// Applies the next parts of a commit, all of which take so many decoded bytes. Says whether that was all.
    fn publish_parts(&self, at: LogPosition, publish: Publish, size: usize) -> Result<bool> {
        let (mut bytes, grown) = (0, self.growth());
        let Publish { transaction, stamp, parts, .. } = publish;
        if self.store.view().last_write() < stamp
            && !self.store.view().has_staged(transaction, parts)
        {
            tracing::warn!("partition {} has lost its share of transaction {transaction}", self.id);
        }
        while !self.store.publish_next(at, publish)? {
            bytes += size.div_ceil(publish.parts.len());
            if grown(bytes) > APPLY_BYTES {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn take_back_lost_write(self: &Arc<Self>, context: &ReplicaContext) -> Result<()> {
        let (_applying, replica) = (self.applying.lock().await, self.clone());
        context.installs.run(move || replica.store.take_back_unfinished_write()).await?;
        tracing::warn!("partition {} took back part of a write that its log has lost", self.id);
        self.flushes.send_replace(());
        Ok(())
    }

    /// Applies an entry that has no rows. Returns its stamp, if it has one.
    fn apply(&self, position: LogPosition, command: Option<Command>) -> Result<Option<Stamp>> {
        match command {
            None => self.store.apply(position, None).map(|()| None),
            Some(Command::Write { .. } | Command::Publish { .. }) => {
                unreachable!("rows are applied in parts")
            }
            Some(Command::Stage { transaction, parts }) => {
                self.store.stage(position, transaction, &parts).map(|()| None)
            }
            Some(Command::Discard { transaction }) => {
                self.store.discard(position, transaction).map(|()| None)
            }
            Some(Command::Delete { stamp, delete }) => {
                self.store.apply_delete(position, stamp, &delete).map(|()| Some(stamp))
            }
            Some(Command::DeleteAsCounted { stamp, delete }) => {
                self.store.apply_delete_as_counted(position, stamp, &delete).map(|()| Some(stamp))
            }
            // It has been sent again, and only the first counts.
            Some(Command::Install { stamp, .. }) => {
                self.store.apply(position, None).map(|()| Some(stamp))
            }
            Some(Command::Verify) => {
                self.store.apply(position, None)?;
                let mut marked = self.marked.lock();
                if marked.len() == MARKS_KEPT {
                    marked.pop_front();
                }
                marked.push_back((self.store.view(), Instant::now()));
                Ok(None)
            }
        }
    }

    /// Lets go of the marked views that nobody came for.
    pub(super) async fn keep_dropping_marks(&self) {
        loop {
            sleep(MARKS_KEPT_FOR).await;
            self.marked.lock().retain(|(_, taken)| taken.elapsed() < MARKS_KEPT_FOR);
        }
    }
}

/// Rows that have their checksum and do not decode are the same on every replica, so no repair would help.
fn rows_of(part: &EncodedRows) -> Result<Rows> {
    let blame = |error| part.check().err().unwrap_or(Error { kind: ErrorKind::Internal, ..error });
    part.decode().map_err(blame)
}

/// `None` for an entry of the log's own.
pub(super) fn decode(Entry { data, .. }: &Entry) -> Result<Option<Command>> {
    let command = (!data.is_empty()).then(|| trefoil_model::decode_sharing(data)).transpose();
    command.map_err(|error| ErrorKind::Corrupt.error(error.to_string()))
}
