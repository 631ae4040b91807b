//! Repairing a damaged store from peers that are damaged too, when there is no sound one to copy.
//!
//! The replica fetches those of its peers' segments that cover the time of its own damaged ones, and
//! the store puts together what can be read. Only a peer that has flushed as far can help, so the
//! replica that is furthest behind succeeds first. It catches up from its log, and the others then
//! copy it as usual.
//!
//! A store may also have been quarantined for an error that has passed. Then nothing is found damaged, no
//! peer is needed, and it is back in service once it has passed the audit with which every salvage ends.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use trefoil_model::{LogIndex, Result};
use trefoil_store::Damage;

use super::Replica;
use super::local::ReplicaContext;
use super::logged::Logged;
use crate::runtime::threads::blocking;

/// An attempt reads the whole store, so a failed one is followed by a pause this many times as long.
const PAUSE_FACTOR: u32 = 10;
const READ_BYTES: usize = 4 << 20;
const LEAST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_RELAPSE_PAUSE: Duration = Duration::from_secs(16);

/// When a replica may next try to salvage its store.
#[derive(Default)]
pub(super) struct Salvager {
    not_before: Option<Instant>,
    /// Where the store was when it was last salvaged, and the pause after that. The pause doubles while it
    /// gets no further, as when the fault is in an entry of the log.
    last: Option<(LogIndex, Duration)>,
}

impl Salvager {
    /// Says whether the store is back in service.
    pub async fn attempt(&mut self, replica: &Arc<Replica>, context: &ReplicaContext) -> bool {
        let started = Instant::now();
        if self.not_before.is_some_and(|moment| started < moment) {
            return false;
        }
        if let Err(error) = replica.reopen().await {
            tracing::warn!("cannot open partition {} yet: {error}", replica.id);
            self.not_before = Some(Instant::now() + LEAST_PAUSE);
            return false;
        }
        if !replica.may_salvage() {
            return false;
        }
        let outcome = replica.salvage(context).await;
        let mut pause = LEAST_PAUSE;
        if outcome.is_ok() {
            let applied = replica.store.applied().index;
            if let Some((_, last)) = self.last.filter(|&(index, _)| index == applied) {
                pause = LONGEST_RELAPSE_PAUSE.min(2 * last);
            }
            self.last = Some((applied, pause));
        }
        self.not_before = Some(Instant::now() + pause.max(PAUSE_FACTOR * started.elapsed()));
        match &outcome {
            Ok(()) => tracing::info!("salvaged partition {}", replica.id),
            Err(error) => tracing::warn!("cannot salvage partition {} yet: {error}", replica.id),
        }
        outcome.is_ok()
    }
}

impl Replica {
    /// Tries again to open a store whose manifest, or note of damage, could not be read.
    async fn reopen(self: &Arc<Self>) -> Result<()> {
        self.reread_finding().await?;
        let replica = self.clone();
        if self.has_corrupt_files() && blocking(move || replica.store.reopen()).await? {
            self.group.restore(self.store.applied()).await?;
        }
        Ok(())
    }

    /// A store that the others have outvoted has a wrong digest, which would vouch for wrong rows.
    /// And one that the log has left behind could not catch up.
    fn may_salvage(&self) -> bool {
        let status = self.group.status().borrow().clone();
        let can_catch_up = self.store.applied().index.0 + 1 >= status.first_index.0;
        self.has_corrupt_files() && can_catch_up && status.needs_checkpoint.is_none()
    }

    /// A quarantined store applies nothing, so it looks ahead in the log for the end of a transaction whose parts are damaged.
    fn damage_to_mend(&self) -> Result<Damage> {
        let (mut damage, mut ended) = (self.store.damage()?, HashSet::new());
        let (mut read, committed) =
            (self.store.stats().flushed, self.group.status().borrow().committed);
        while damage.has_parts() && read < committed {
            let entries = self.group.read(LogIndex(read.0 + 1), READ_BYTES)?;
            let Some(last) = entries.last() else { break };
            read = last.position.index;
            for entry in entries.iter().take_while(|it| it.position.index <= committed) {
                if let Some(Logged::Ended(transaction, parts)) = Logged::of(self.id, entry)?
                    && ended.insert(transaction)
                {
                    damage.note_end(transaction, &parts);
                }
            }
        }
        Ok(damage)
    }

    async fn salvage(self: &Arc<Self>, context: &ReplicaContext) -> Result<()> {
        let _turn = context.copies.acquire().await;
        let replica = self.clone();
        let damage = Arc::new(context.installs.run(move || replica.damage_to_mend()).await?);
        let donors = match damage.is_empty() {
            true => Vec::new(),
            false => self.fetch_donors(&damage, context).await,
        };
        let replica = self.clone();
        context.installs.run(move || replica.store.salvage(&damage, &donors)).await?;
        self.remove_staging().await;
        self.absolve().await;
        self.flushes.send_replace(());
        Ok(())
    }
}
