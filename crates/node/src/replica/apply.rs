//! From the log to the store.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use trefoil_log::Entry;
use trefoil_model::{Error, ErrorKind, LogIndex, LogPosition, Result, Stamp};
use trefoil_store::Write;

use super::backup::Installation;
use super::delay::Delay;
use super::host::Workshop;
use super::retry::Backoff;
use super::salvage::Salvager;
use super::{Command, Replica};
use crate::crew::in_place;
use crate::net::leaders::why_stopped;
use crate::threads::blocking;

const READ_BYTES: usize = 4 << 20;
/// A marked view pins files, so one that nobody comes for is let go.
const MARKS_KEPT: usize = 16;
const MARKS_KEPT_FOR: Duration = Duration::from_secs(60);

impl Replica {
    /// Applies committed entries for as long as the store can take them. For a crew's thread.
    pub(super) async fn keep_applying(self: &Arc<Self>, workshop: &Workshop) -> Result<()> {
        let mut status = self.group.status();
        let mut flushes = self.flushes.subscribe();
        let mut backoff = Backoff::default();
        let mut delay = Delay::default();
        let mut salvager = Salvager::default();
        loop {
            let now = status.borrow_and_update().clone();
            flushes.mark_unchanged();
            let applied = self.store.applied().index;
            self.arrears.lock().note(applied, now.committed, Instant::now());
            let is_full = workshop.buffers.is_full(&self.store);
            // Its share of the budget may have shrunk since the flushing task last looked.
            if self.awaits_flush.swap(is_full, Ordering::Relaxed) != is_full {
                self.progress.send_modify(|_| {});
            }
            let outcome = if self.is_condemned() {
                // What looks like damage may be a file of another version, which must be left alone.
                let dir = self.store.dir().to_owned();
                blocking(move || trefoil_store::check_format(&dir, usize::MAX)).await?;
                self.save_finding().await;
                let at_least = now.committed.max(now.needs_checkpoint.unwrap_or_default());
                match self.copy_checkpoint(at_least, workshop).await {
                    Err(_) if salvager.attempt(self, workshop).await => Ok(()),
                    outcome => outcome,
                }
            } else if applied.0 + 1 < now.first_index.0 {
                // The log lets go only of what the store has held.
                let dir = self.store.dir().display();
                Err(ErrorKind::Corrupt.error(format!("{dir} has lost the entries after {applied}")))
            } else if let Some(at_least) = now.needs_checkpoint {
                self.copy_checkpoint(at_least, workshop).await
            } else if applied < now.committed && !is_full {
                let last = delay.wait(workshop, applied, now.committed).await;
                let replica = self.clone();
                match in_place(move || replica.apply_some(last)).await {
                    Ok(Some(installation)) => self.install_backup(installation, workshop).await,
                    outcome => outcome.map(drop),
                }
            } else {
                tokio::select! {
                    changed = status.changed() => changed.map_err(|_| why_stopped(&self.group)),
                    _ = flushes.changed() => Ok(()),
                    () = self.condemned.notified() => Ok(()),
                }
            };
            self.cope(outcome, &mut backoff).await?;
        }
    }

    /// Stops at an entry that takes too long for this thread, and returns it.
    fn apply_some(&self, last: LogIndex) -> Result<Option<Installation>> {
        let next = LogIndex(self.store.applied().index.0 + 1);
        let entries = self.group.read(next, READ_BYTES)?;
        for entry in entries.into_iter().take_while(|entry| entry.position.index <= last) {
            let at_entry = |error: Error| error.context(format!("entry {}", entry.position.index));
            let (position, command) = (entry.position, decode(&entry).map_err(at_entry)?);
            if let Some(Command::Install { stamp, content }) = command
                && self.store.view().is_unwritten()
            {
                return Ok(Some(Installation { position, stamp, content }));
            }
            let written = self.apply(position, command).map_err(at_entry)?;
            self.progress.send_modify(|progress| {
                progress.applied = entry.position;
                progress.last_write = written.unwrap_or(progress.last_write);
            });
        }
        Ok(None)
    }

    /// Returns the entry's stamp, if it is a write.
    fn apply(&self, position: LogPosition, command: Option<Command>) -> Result<Option<Stamp>> {
        match command {
            None => self.store.apply(position, None).map(|()| None),
            Some(Command::Write { id, stamp, rows }) => {
                self.store.apply(position, Some(&Write { id, stamp, rows: rows.decode()? }))?;
                Ok(Some(stamp))
            }
            Some(Command::Delete { stamp, delete }) => {
                self.store.apply_delete(position, stamp, &delete).map(|()| Some(stamp))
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
            tokio::time::sleep(MARKS_KEPT_FOR).await;
            self.marked.lock().retain(|(_, taken)| taken.elapsed() < MARKS_KEPT_FOR);
        }
    }
}

/// `None` for an entry of the log's own.
fn decode(Entry { data, .. }: &Entry) -> Result<Option<Command>> {
    let command = (!data.is_empty()).then(|| postcard::from_bytes(data)).transpose();
    command.map_err(|error| ErrorKind::Corrupt.error(error.to_string()))
}
