//! Runs the driver behind a real [`Log`] without threads or files, for a simulation of whole nodes.
//!
//! The caller decides when a tick passes, when an fsync ends and what a crash leaves of one that had
//! not. Given the same seed and the same calls, the log does the same.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use raft::eraftpb::Entry;
use tokio::sync::mpsc::UnboundedReceiver;
use trefoil_model::{MemberId, PartitionId, Result};

use crate::disk::{Batch, Disk, Record};
use crate::driver::{Driver, Input};
use crate::membership::Membership;
use crate::memory::MemoryDisk;
use crate::threads::{Event, Threads};
use crate::{Log, Options, Transport, history};

/// What a [`SteppedLog`] has synced. It outlives the log, as a disk does a process.
#[derive(Default)]
pub struct SimulatedDisk(Mutex<MemoryDisk>);

impl SimulatedDisk {
    /// Puts every group in doubt, as starting without a mark does.
    pub fn reboot(&self) {
        let mut disk = self.0.lock();
        disk.reboots = disk.reboots.one_more(rand::random());
    }

    /// The groups that have such voters, or will once a change that is synced here takes effect.
    pub fn groups_with_voters(&self, is_wanted: impl Fn(&[MemberId]) -> bool) -> Vec<PartitionId> {
        let disk = self.0.lock();
        let groups = disk.groups.iter().filter(|(_, (record, entries))| {
            let later = entries.range(record.membership.since + 1..);
            let mut changes = later.filter_map(|(_, entry)| Membership::from_entry(entry));
            is_wanted(&record.membership.voters) || changes.any(|it| is_wanted(&it.voters))
        });
        groups.map(|(&group, _)| group).collect()
    }

    /// The last entry of a group that is known here to be committed, and the last that is synced.
    pub fn ends_of(&self, group: PartitionId) -> (u64, u64) {
        self.0.lock().groups.get(&group).map_or((0, 0), |(record, _)| (record.commit, record.last))
    }

    /// The term of a group's entry, if that is synced here and is not before the base.
    pub fn term_at(&self, group: PartitionId, index: u64) -> Option<u64> {
        let disk = self.0.lock();
        let (Record { base, .. }, entries) = disk.groups.get(&group)?;
        if index == base.index.0 { Some(base.term.0) } else { Some(entries.get(&index)?.term) }
    }

    /// A copy of all that is synced.
    pub fn copy(&self) -> Self {
        Self(self.0.lock().clone().into())
    }
}

impl Disk for SimulatedDisk {
    fn record(&self, group: PartitionId) -> Result<Option<Record>> {
        self.0.lock().record(group)
    }

    fn history(&self, group: PartitionId) -> Result<history::Saved> {
        self.0.lock().history(group)
    }

    fn entry(&self, group: PartitionId, index: u64) -> Result<Option<Entry>> {
        self.0.lock().entry(group, index)
    }
}

/// The driver of a [`Log`] that moves only when it is told to. Dropping it is a loss of power.
pub struct SteppedLog {
    driver: Driver,
    events: UnboundedReceiver<Event>,
    disk: Arc<SimulatedDisk>,
    transport: Arc<dyn Transport>,
    unsynced: Option<Batch>,
    /// How often it expects [`tick`](Self::tick).
    pub tick_every: Duration,
}

impl SteppedLog {
    /// Stands in for [`Log::open`].
    pub fn open(
        disk: Arc<SimulatedDisk>,
        me: MemberId,
        options: Options,
        transport: Arc<dyn Transport>,
        seed: u64,
    ) -> (Log, Self) {
        let (threads, events, _) = Threads::none();
        let (log, tick_every) = (Log::new(threads, disk.clone(), &options), options.tick());
        let saved = disk.0.lock();
        let (receipt, lineage) = (saved.receipt.clone(), saved.lineage.clone());
        let driver = Driver::new(me, options, saved.reboots, receipt, lineage, seed);
        drop(saved);
        (log, Self { driver, events, disk, transport, unsynced: None, tick_every })
    }

    /// Lets the driver's unit of time pass.
    pub fn tick(&mut self) {
        self.driver.handle(Input::Tick);
    }

    /// Whether a batch has been written and not yet synced.
    pub fn is_syncing(&self) -> bool {
        self.unsynced.is_some()
    }

    /// Makes that batch durable. The driver hears of it, but does nothing before the next round.
    pub fn sync(&mut self) {
        if let Some(batch) = self.unsynced.take() {
            self.disk.0.lock().write(&batch);
            self.driver.handle(Input::Saved(batch));
        }
    }

    /// Takes all that waits in the inbox, and sends what comes of it. Fails if the log has.
    pub fn run_round(&mut self) -> Result<()> {
        while let Ok(event) = self.events.try_recv() {
            match event {
                Event::Input(input, _permit) => self.driver.handle(input),
                Event::Failed(error) => return Err(error),
                Event::Close => {}
            }
        }
        let output = self.driver.finish_round()?;
        self.unsynced = self.unsynced.take().or(output.batch);
        for read in output.reads {
            self.driver.handle(read.perform(&*self.disk));
        }
        for packet in output.packets {
            self.transport.send(packet.to.node, packet.lane(), &packet.pieces());
        }
        Ok(())
    }
}
