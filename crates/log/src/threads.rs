//! Runs the driver against a real clock, disk and network.
//!
//! The driver's thread does nothing that takes long. Four others do: one writes batches, one reads
//! old entries, one deletes old files, and one checksums and sends large packets. If any of them fails or
//! panics (raft-engine panics on a failed fsync), the driver stops every group, for good.
//!
//! To wake a thread costs more than a round does. So the driver's thread waits in a runtime, on which the node reads its
//! peers' packets and [proposes its writes](crate::Log::runtime). And the writer itself runs the round that follows an fsync.

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, SyncSender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::watch;
use tokio::time::Instant;
use trefoil_model::{Error, ErrorKind, MemberId, Result};

use crate::budget::Permit;
use crate::disk::Batch;
use crate::driver::{Driver, Input, Read};
use crate::election::HEARTBEAT_TICKS;
use crate::lost_time::raw_millis;
use crate::mark::boot_id;
use crate::packet::Packet;
use crate::wal::Wal;
use crate::{Lane, Options, Transport};

const THREAD_NAME: &str = "writes";
/// A round ends after this many inputs, so that a flood cannot hold back the answers.
const INPUTS_PER_ROUND: usize = 512;
/// Beyond this many, packets that wait to be encoded are dropped, as the network may.
const QUEUED_PACKETS: usize = 1024;
/// Up to this many bytes of entries are sent in about the time that it takes to wake a thread for it.
const SENT_IN_PLACE: usize = 256 << 10;
/// raft-engine moves a busy group's entries after nine purges in which they were not released.
const TICKS_PER_PURGE: u32 = 100;
/// How often the writer looks for room on the disk, when it has nothing to write or no room for it.
const TICKS_PER_LOOK: u32 = 5;

pub(crate) enum Event {
    /// With the room that it takes in the inbox.
    Input(Input, Option<Permit>),
    Failed(Error),
    Close,
}

/// The way to the driver. Senders bound what they put in with a budget, or by waiting for an answer.
#[derive(Clone)]
pub(crate) struct Inbox(UnboundedSender<Event>);

impl Inbox {
    /// Says whether the driver was still there.
    pub fn send(&self, input: Input, permit: Option<Permit>) -> bool {
        self.0.send(Event::Input(input, permit)).is_ok()
    }

    /// Has the driver stop every group, for good.
    pub fn fail(&self, why: Error) {
        let _ = self.0.send(Event::Failed(why));
    }
}

pub(crate) fn closed() -> Error {
    ErrorKind::Unavailable.error("the log has stopped")
}

/// Dropping this stops the threads and waits for them.
pub(crate) struct Threads {
    pub inbox: Inbox,
    pub failure: watch::Receiver<Option<Error>>,
    /// The driver's own.
    pub runtime: Option<Handle>,
    handles: Vec<JoinHandle<()>>,
}

/// The driver's ends of the channels to the other threads, which end when these are dropped.
struct Outlets {
    transport: Arc<dyn Transport>,
    batches: Sender<Batch>,
    reads: Sender<Read>,
    bulk: SyncSender<Packet>,
    /// The packets that have been put in `bulk`, and have yet to leave.
    unsent: Arc<AtomicUsize>,
    _purger: Sender<()>,
}

impl Outlets {
    fn send(&self, packet: Packet) {
        let lane = packet.lane();
        // Entries that overtook others would be rejected.
        if lane == Lane::Control
            || (packet.payload() <= SENT_IN_PLACE && self.unsent.load(SeqCst) == 0)
        {
            return self.transport.send(packet.to.node, lane, &packet.pieces());
        }
        self.unsent.fetch_add(1, SeqCst);
        if self.bulk.try_send(packet).is_err() {
            self.unsent.fetch_sub(1, SeqCst);
        }
    }
}

/// The driver with its outlets. The driver's thread and the writer take turns at it, and the former removes it in the end.
#[derive(Clone)]
struct Rounds(Arc<Mutex<Option<Running>>>);

struct Running {
    driver: Driver,
    outlets: Outlets,
    /// No round may follow one that has failed, on either thread.
    failure: Option<Error>,
}

impl Rounds {
    /// Has the driver take some inputs, and sends what comes of them. Says whether it needs ticks.
    fn run(&self, take_inputs: impl FnOnce(&mut Driver) -> Result<()>) -> Result<bool> {
        let mut running = self.0.lock();
        let Running { driver, outlets, failure } = running.as_mut().ok_or_else(closed)?;
        failure.clone().map_or(Ok(()), Err)?;
        let outcome = without_panic(|| {
            take_inputs(driver)?;
            // A thread that is gone has put its failure in the inbox.
            let output = driver.finish_round()?;
            output.batch.into_iter().for_each(|batch| drop(outlets.batches.send(batch)));
            output.reads.into_iter().for_each(|read| drop(outlets.reads.send(read)));
            output.packets.into_iter().for_each(|packet| outlets.send(packet));
            Ok(driver.needs_ticks())
        });
        outcome.inspect_err(|error| *failure = Some(error.clone()))
    }
}

impl Threads {
    /// No threads yet, and the driver's ends of the inbox and of the news of its failure.
    pub fn none() -> (Self, UnboundedReceiver<Event>, watch::Sender<Option<Error>>) {
        let (inbox, events) = unbounded_channel();
        let (report, failure) = watch::channel(None);
        (Self { inbox: Inbox(inbox), failure, runtime: None, handles: Vec::new() }, events, report)
    }

    pub fn spawn(
        me: MemberId,
        options: Options,
        wal: &Arc<Wal>,
        transport: Arc<dyn Transport>,
    ) -> Result<Self> {
        let (mut threads, events, report) = Self::none();
        let tick = options.tick();

        let (reads, queue) = mpsc::channel::<Read>();
        let disk = wal.clone();
        threads.assist("log-reader", move |inbox| {
            queue.iter().all(|read| inbox.send(read.perform(&*disk), None));
            Ok(())
        })?;

        let (_purger, end) = mpsc::channel();
        let disk = wal.clone();
        threads.assist("log-purger", move |inbox| {
            while end.recv_timeout(tick * TICKS_PER_PURGE) == Err(RecvTimeoutError::Timeout) {
                disk.purge()?.into_iter().all(|group| inbox.send(Input::Shorten(group), None));
            }
            Ok(())
        })?;

        let (bulk, queue) = mpsc::sync_channel::<Packet>(QUEUED_PACKETS);
        let unsent = Arc::<AtomicUsize>::default();
        let (network, left) = (transport.clone(), unsent.clone());
        threads.assist("log-sender", move |_| {
            for packet in queue {
                network.send(packet.to.node, Lane::Bulk, &packet.pieces());
                left.fetch_sub(1, SeqCst);
            }
            Ok(())
        })?;

        let (reboots, receipt, lineage) = (wal.reboots()?, wal.receipt()?, wal.lineage()?);
        let mark = options.mark.clone();
        let mut driver = Driver::new(me, options, reboots, receipt, lineage, rand::random());
        driver.keep_time_by(Arc::new(raw_millis), boot_id());
        let (batches, queue) = mpsc::channel();
        let outlets = Outlets { transport, batches, reads, bulk, unsent, _purger };
        let rounds = Rounds(Arc::new(Some(Running { driver, outlets, failure: None }).into()));

        let ((started, start), disk, own_rounds) = (mpsc::channel(), wal.clone(), rounds.clone());
        threads.assist(THREAD_NAME, move |_| {
            let runtime =
                Builder::new_current_thread().enable_all().thread_name(THREAD_NAME).build()?;
            let _ = started.send(runtime.handle().clone());
            // Unanswered requests outlive the report of the failure, where their senders look for its cause.
            let (mut events, mut round) = (events, Vec::new());
            let driving = drive(&own_rounds, &mut events, &mut round, tick);
            let failure = without_panic(|| runtime.block_on(driving)).err();
            let Running { driver, .. } = own_rounds.0.lock().take().expect("only this takes it");
            if let Some(error) = &failure {
                tracing::error!("the log has failed, and all its groups stop: {error}");
            }
            if let Some(Err(error)) =
                mark.filter(|_| driver.has_lost_time).map(std::fs::remove_file)
            {
                tracing::error!("cannot remove the mark: {error}");
            }
            report.send_replace(failure.clone());
            driver.stop(&failure.unwrap_or_else(closed));
            disk.stop_waiting();
            runtime.shutdown_background();
            Ok(())
        })?;
        threads.runtime = Some(start.recv().map_err(|_| closed())?);

        let disk = wal.clone();
        threads.assist("log-writer", move |inbox| {
            write(&disk, &queue, (inbox, &rounds), tick * TICKS_PER_LOOK)
        })?;
        Ok(threads)
    }

    fn assist(
        &mut self,
        name: &str,
        work: impl FnOnce(&Inbox) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let inbox = self.inbox.clone();
        self.handles.push(thread::Builder::new().name(name.to_owned()).spawn(move || {
            if let Err(error) = without_panic(|| work(&inbox)) {
                inbox.fail(error);
            }
        })?);
        Ok(())
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        let _ = self.inbox.0.send(Event::Close);
        // A transport may hold the last reference to the log, and let go of it on one of these.
        if self.handles.iter().all(|handle| handle.thread().id() != thread::current().id()) {
            self.handles.drain(..).for_each(|handle| drop(handle.join()));
        }
    }
}

pub(crate) fn without_panic<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|panic| {
        Err(ErrorKind::Internal.error(format!("the log panicked: {}", reason_of(&*panic))))
    })
}

pub(crate) fn reason_of(panic: &dyn Any) -> &str {
    let text = panic.downcast_ref::<String>().map(String::as_str);
    text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("no reason given")
}

/// A batch that does not fit even in the reserve waits for room, and the disk then seems to hang.
fn write(
    wal: &Wal,
    queue: &Receiver<Batch>,
    (inbox, rounds): (&Inbox, &Rounds),
    patience: Duration,
) -> Result<()> {
    let (mut reserve, mut was_full, mut waiting) = (wal.reserve.lock(), false, None::<Batch>);
    loop {
        let fits = reserve.make_room(waiting.as_ref().map_or(0, Batch::bytes));
        if std::mem::replace(&mut was_full, reserve.is_full()) != was_full {
            inbox.send(Input::Full(was_full), None);
        }
        if let Some(batch) = waiting.take_if(|_| fits) {
            match wal.write(&batch) {
                Ok(()) => {
                    reserve.take_back();
                    // The driver's thread has been ticking since the batch was given out, so it need not hear of this.
                    rounds.run(|driver| {
                        driver.handle(Input::Saved(batch));
                        Ok(())
                    })?;
                }
                Err(error) if error.kind == ErrorKind::DiskFull => waiting = Some(batch),
                Err(error) => return Err(error),
            }
        }
        match queue.recv_timeout(patience) {
            Ok(batch) => waiting = Some(batch),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        }
    }
}

/// How long after tick number `ticks`, which came at this time of the `wall` clock, the next one is due.
///
/// Nodes whose clocks agree thus come to send their heartbeats together, and each handles all its peers' in one or two
/// wake-ups. No tick is stretched or cut by more than a tenth for that, whatever the clock does.
fn until_next_tick(tick: Duration, ticks: usize, wall: Duration) -> Duration {
    let (tick, count) = (tick.as_micros() as i64, HEARTBEAT_TICKS as i64);
    let beat = count * tick;
    let ahead = (ticks as i64 % count * tick - wall.as_micros() as i64 + beat / 2).rem_euclid(beat)
        - beat / 2;
    Duration::from_micros((tick + ahead.clamp(-tick / 10, tick / 10)) as u64)
}

async fn drive(
    rounds: &Rounds,
    events: &mut UnboundedReceiver<Event>,
    round: &mut Vec<Event>,
    tick: Duration,
) -> Result<()> {
    let (mut next_tick, mut needs_ticks) = (pin!(tokio::time::sleep(tick)), true);
    loop {
        tokio::select! {
            biased;
            1.. = events.recv_many(round, INPUTS_PER_ROUND) => {}
            () = &mut next_tick, if needs_ticks => {}
        }
        if round.iter().any(|event| matches!(event, Event::Close)) {
            return Ok(());
        }
        let is_flooded = round.len() == INPUTS_PER_ROUND;
        round.reverse();
        needs_ticks = rounds.run(|driver| {
            while let Some(event) = round.pop() {
                match event {
                    Event::Input(input, _permit) => driver.handle(input),
                    Event::Failed(error) => return Err(error),
                    Event::Close => unreachable!("the round would not have begun"),
                }
            }
            let now = Instant::now();
            if now >= next_tick.deadline() {
                // Missed ticks are not made up for: the silence was this process's, not its peers'.
                driver.handle(Input::Tick);
                let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
                next_tick.as_mut().reset(now + until_next_tick(tick, driver.ticks(), wall));
            }
            Ok(())
        })?;
        if is_flooded {
            // The sockets must have their turn.
            tokio::task::yield_now().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ticks_drift_to_the_wall_clocks_beat_by_small_steps() {
        let tick = Duration::from_millis(50);
        for start in 0..200 {
            let mut wall = Duration::from_millis(1_800_000_000_000 + start);
            for ticks in 0..12 {
                let pause = until_next_tick(tick, ticks, wall);
                assert!((45..=55).contains(&pause.as_millis()));
                wall += pause;
            }
            assert_eq!(wall.as_millis() % 100, 0);
        }
    }
}
