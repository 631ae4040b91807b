//! Holds a node's workers to their memory, keeps them from crowding out panels, and reaps them.
//!
//! DataFusion's operators ask the memory pool before they grow, but its planner and its functions
//! do not. So a thread reads from the kernel what each worker really holds, a hundred times a second
//! while any is busy. When they hold too much together, it kills the one that holds the most without
//! having asked. That thread can be late, so a worker that is over the limit alone also ends itself.
//! Both need `/proc`: on other systems only the pool limits memory.

use std::path::{Path, PathBuf};
use std::process::{Child, ExitStatus};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rustix::process::{Pid, setpriority_process};
use trefoil_cluster::WorkerUsage;
use trefoil_model::{Error, ErrorKind};
use trefoil_resources::{Budget, Share, note_worker_bytes, page_bytes, resident_memory};

use super::spilling::SpillWatch;

const TICK: Duration = Duration::from_millis(10);
const IDLE_TICK: Duration = Duration::from_secs(5);
/// Threads are looked at this often.
const SLOW_TICK: Duration = Duration::from_millis(100);
/// What a worker takes by merely existing, which does not count against the limit.
pub(super) const OWN_BYTES: u64 = 8 << 20;
/// A killed worker that holds less is left to give it back by itself.
const WORTH_FREEING: u64 = 32 << 20;
/// A statement that has used this much processor time at a panel's priority gets an analyst's.
const PROMPT_CPU: Duration = Duration::from_millis(200);
/// The unit of the times in `/proc`, on every kernel that Rust supports.
const CLOCK_TICK: Duration = Duration::from_millis(10);
/// `PF_FORKNOEXEC`, among the flags in `/proc/PID/stat`.
const FORKED_FLAG: u64 = 0x40;

/// A node's worker processes. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct WorkerProcesses(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    /// Those that have not been reaped.
    all: Mutex<Vec<Arc<Watched>>>,
    /// Whether the watchdog is in its long sleep, and the means to wake it.
    alarm: Arc<(Mutex<bool>, Condvar)>,
    peak_bytes: AtomicU64,
    spilling: SpillWatch,
}

/// One worker, until it has been reaped.
#[derive(Debug)]
pub(super) struct Watched {
    pub pid: u32,
    child: Mutex<Child>,
    pub spill_dir: PathBuf,
    alarm: Arc<(Mutex<bool>, Condvar)>,
    /// What it has borrowed from the memory pool.
    pub borrowed: AtomicUsize,
    statement: Mutex<Option<Progress>>,
    /// Whether its priority has been lowered, which cannot be undone.
    is_demoted: AtomicBool,
    has_own_memory: AtomicBool,
    is_being_freed: AtomicBool,
    /// What it held when it was last looked at. That does not grow while it is idle.
    last_bytes: AtomicU64,
    /// Once it has been killed: what its client is to hear, if anything.
    killed: Mutex<Option<Option<Error>>>,
}

#[derive(Debug)]
struct Progress {
    looked: Instant,
    /// The time that its threads of a high priority had used, when they were first looked at.
    first_cpu: Option<Duration>,
}

pub(super) fn out_of_memory() -> Error {
    ErrorKind::OutOfMemory.error("the query needs more memory than this node's queries may have")
}

/// The most that all workers may hold, given the size of the pool. The rest is for what the pool
/// does not count: plans, batches on their way, and what the allocator has yet to give back.
pub(super) fn memory_limit(pool_bytes: usize) -> u64 {
    let uncounted = pool_bytes as u64 / 4 + (256 << 20);
    pool_bytes as u64 + uncounted.min(Share::Workers.bytes())
}

impl WorkerProcesses {
    /// What they have used so far.
    pub fn usage(&self) -> WorkerUsage {
        // While this is held none is reaped, so each counts once: as a child, or by itself.
        let all = self.0.all.lock();
        let living = all.iter().filter_map(|worker| Stat::read(format!("/proc/{}", worker.pid)));
        let dead = Stat::read("/proc/self").map(|own| own.children_cpu);
        WorkerUsage {
            cpu: living.map(|stat| stat.cpu).chain(dead).sum(),
            memory_bytes: all.iter().map(|worker| worker.private_bytes()).sum(),
            peak_total_bytes: self.0.peak_bytes.load(Relaxed),
        }
    }

    /// Starts the watchdog, which ends when these are dropped.
    pub(super) fn supervise(&self, limit: u64) -> std::io::Result<()> {
        let (shared, alarm) = (Arc::downgrade(&self.0), self.0.alarm.clone());
        let watch = move || keep_watching(&shared, &alarm, limit);
        std::thread::Builder::new().name("watchdog".into()).spawn(watch).map(drop)
    }

    pub(super) fn watch(&self, child: Child, spill_dir: PathBuf) -> Arc<Watched> {
        let watched = Arc::new(Watched {
            pid: child.id(),
            child: child.into(),
            spill_dir,
            alarm: self.0.alarm.clone(),
            borrowed: AtomicUsize::default(),
            statement: Mutex::default(),
            is_demoted: AtomicBool::default(),
            has_own_memory: AtomicBool::default(),
            is_being_freed: AtomicBool::default(),
            last_bytes: AtomicU64::default(),
            killed: Mutex::default(),
        });
        self.0.all.lock().push(watched.clone());
        watched
    }
}

fn keep_watching(shared: &Weak<Shared>, (is_asleep, alarm): &(Mutex<bool>, Condvar), limit: u64) {
    while let Some(shared) = shared.upgrade() {
        shared.inspect(limit);
        let mut is_asleep = is_asleep.lock();
        let is_busy = shared.all.lock().iter().any(|worker| !worker.is_idle());
        drop(shared);
        *is_asleep = !is_busy;
        alarm.wait_for(&mut is_asleep, if is_busy { TICK } else { IDLE_TICK });
    }
}

impl Shared {
    fn inspect(&self, limit: u64) {
        let (dead, living): (Vec<_>, Vec<_>) = {
            let mut all = self.all.lock();
            (all.extract_if(.., |worker| worker.reap()).collect(), all.clone())
        };
        let holding = |worker: &Arc<Watched>| Holding {
            bytes: if worker.is_idle() {
                worker.last_bytes.load(Relaxed)
            } else {
                worker.private_bytes()
            },
            borrowed: worker.borrowed.load(Relaxed) as u64,
            is_dying: worker.killed.lock().is_some(),
        };
        let holdings: Vec<_> = living.iter().map(holding).collect();
        let (own, held) =
            (resident_memory().unwrap_or(0), holdings.iter().map(|it| it.bytes).sum());
        note_worker_bytes(held);
        // If the node has outgrown its own shares, the workers get only what it leaves of the budget.
        let left = (Budget::current().total() / 20 * 19)
            .saturating_sub(own + OWN_BYTES * living.len() as u64);
        if let Some(victim) = victim(&holdings, limit.min(left.max(Share::Workers.bytes()))) {
            let (worker, mib) = (&living[victim], holdings[victim].bytes >> 20);
            tracing::warn!("killing worker {}, which holds {mib} MiB", worker.pid);
            worker.kill(Some(out_of_memory()));
        }
        self.peak_bytes.fetch_max(own + held, Relaxed);
        living.iter().for_each(|worker| worker.free_if_killed());
        living.iter().for_each(|worker| worker.demote_if_slow());
        self.spilling.look(living.iter().filter(|worker| !worker.is_idle()));
        for worker in dead.into_iter().filter(|worker| worker.spill_dir.exists()) {
            // Removing a large file takes long, and meanwhile nobody would be watching.
            let remove = move || std::fs::remove_dir_all(&worker.spill_dir);
            let _ = std::thread::Builder::new().name("unspill".into()).spawn(remove);
        }
    }
}

#[derive(Clone, Copy)]
struct Holding {
    bytes: u64,
    borrowed: u64,
    is_dying: bool,
}

/// The worker to kill, if together they hold more than `limit`.
fn victim(holdings: &[Holding], limit: u64) -> Option<usize> {
    let living = || holdings.iter().enumerate().filter(|(_, holding)| !holding.is_dying);
    let total: u64 = living().map(|(_, holding)| holding.bytes.saturating_sub(OWN_BYTES)).sum();
    // An honest operator holds somewhat more than it has asked for.
    let excess = |holding: &Holding| holding.bytes as i64 - (holding.borrowed / 4 * 5) as i64;
    living().max_by_key(|(_, holding)| excess(holding)).filter(|_| total > limit).map(|(at, _)| at)
}

impl Watched {
    pub fn set_busy(&self, is_busy: bool) {
        *self.statement.lock() =
            is_busy.then(|| Progress { looked: Instant::now(), first_cpu: None });
        if is_busy {
            self.wake_watchdog();
        }
    }

    /// Kills it, unless it is dead. The first `verdict` stands.
    pub fn kill(&self, verdict: Option<Error>) {
        self.killed.lock().get_or_insert(verdict);
        let _ = self.child.lock().kill();
        self.wake_watchdog();
    }

    pub fn verdict(&self) -> Option<Error> {
        self.killed.lock().clone().flatten()
    }

    /// How it ended, if it has.
    pub fn exit_status(&self) -> Option<ExitStatus> {
        self.child.lock().try_wait().ok()?
    }

    /// Whether it is alive, and as prompt as a new one.
    pub fn is_sound(&self) -> bool {
        let is_killed = self.killed.lock().is_some();
        !is_killed && !self.is_demoted.load(Relaxed) && self.exit_status().is_none()
    }

    pub fn private_bytes(&self) -> u64 {
        // For a moment after it is spawned it still has its node's memory, and would be killed for that.
        if !self.has_own_memory.load(Relaxed) {
            if Stat::read(format!("/proc/{}", self.pid)).is_none_or(|stat| stat.is_only_forked) {
                return 0;
            }
            self.has_own_memory.store(true, Relaxed);
        }
        let bytes = pages(self.pid).map_or(0, |(resident, shared)| resident.saturating_sub(shared));
        self.last_bytes.store(bytes, Relaxed);
        bytes
    }

    fn wake_watchdog(&self) {
        if std::mem::take(&mut *self.alarm.0.lock()) {
            self.alarm.1.notify_one();
        }
    }

    fn is_idle(&self) -> bool {
        self.statement.lock().is_none() && self.killed.lock().is_none()
    }

    /// Whether it has ended, and is now gone.
    fn reap(&self) -> bool {
        let has_ended = !matches!(self.child.lock().try_wait(), Ok(None));
        if has_ended {
            self.killed.lock().get_or_insert(None);
        }
        has_ended
    }

    /// Its room goes to other workers at once, and at its own priority it may wait long for a core to die on.
    fn free_if_killed(&self) {
        if self.killed.lock().is_some()
            && self.last_bytes.load(Relaxed) > WORTH_FREEING
            && !self.is_being_freed.swap(true, Relaxed)
        {
            #[cfg(target_os = "linux")]
            let _ = std::thread::Builder::new().name("free-worker".into()).spawn({
                let pid = self.pid;
                move || trefoil_resources::free_memory_of_killed(pid)
            });
        }
    }

    /// A statement is planned at the priority of panels, since it may be one. If it goes on computing
    /// there, it is not. The main thread only moves messages, and is left as it is.
    fn demote_if_slow(&self) {
        let mut statement = self.statement.lock();
        let Some(progress) = statement.as_mut().filter(|it| it.looked.elapsed() > SLOW_TICK) else {
            return;
        };
        progress.looked = Instant::now();
        let threads = std::fs::read_dir(format!("/proc/{}/task", self.pid)).into_iter().flatten();
        let threads = threads.filter_map(|thread| Stat::read(thread.ok()?.path()));
        let niceness = trefoil_resources::Priority::Analysts.niceness();
        let prompt: Vec<_> =
            threads.filter(|it| it.id != self.pid && it.niceness < niceness).collect();
        let cpu = prompt.iter().map(|thread| thread.cpu).sum::<Duration>();
        if cpu.saturating_sub(*progress.first_cpu.get_or_insert(cpu)) >= PROMPT_CPU {
            self.is_demoted.store(true, Relaxed);
            for thread in prompt.iter().filter_map(|thread| Pid::from_raw(thread.id as i32)) {
                let _ = setpriority_process(Some(thread), niceness);
            }
        }
    }
}

/// A process's resident bytes, and those of them that are backed by files.
fn pages(process: u32) -> Option<(u64, u64)> {
    let text = std::fs::read_to_string(format!("/proc/{process}/statm")).ok()?;
    let mut pages = text.split(' ').skip(1).map(str::parse::<u64>);
    let mut bytes = || Some(pages.next()?.ok()? * page_bytes());
    Some((bytes()?, bytes()?))
}

/// Some fields of the `stat` file of a process or a thread.
struct Stat {
    id: u32,
    cpu: Duration,
    /// That of the children which it has reaped.
    children_cpu: Duration,
    niceness: i32,
    /// Whether it has yet to start a program of its own.
    is_only_forked: bool,
}

impl Stat {
    fn read(folder: impl AsRef<Path>) -> Option<Self> {
        let text = std::fs::read_to_string(folder.as_ref().join("stat")).ok()?;
        // The name before these is in brackets, and may hold anything. They begin with the third field.
        let fields: Vec<&str> = text.rsplit_once(") ")?.1.split(' ').collect();
        let ticks = |field: usize| Some(CLOCK_TICK * fields.get(field - 3)?.parse().ok()?);
        Some(Self {
            id: text.split(' ').next()?.parse().ok()?,
            cpu: ticks(14)? + ticks(15)?,
            children_cpu: ticks(16)? + ticks(17)?,
            niceness: fields.get(19 - 3)?.parse().ok()?,
            is_only_forked: fields.get(9 - 3)?.parse::<u64>().ok()? & FORKED_FLAG != 0,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_worker_that_holds_the_most_without_asking_is_killed() {
        for (case, workers, expected) in [
            ("there is room", &[(600, 0, false), (300, 0, false)][..], None),
            ("one has taken it all", &[(20, 0, false), (1100, 0, false)], Some(1)),
            ("the larger has asked", &[(800, 700, false), (300, 0, false)], Some(1)),
            ("one death is enough", &[(900, 0, true), (300, 0, false)], None),
        ] {
            let holding = |&(mib, borrowed, is_dying): &(u64, u64, bool)| Holding {
                bytes: mib << 20,
                borrowed: borrowed << 20,
                is_dying,
            };
            let holdings: Vec<_> = workers.iter().map(holding).collect();
            assert_eq!(victim(&holdings, 1000 << 20), expected, "{case}");
        }
    }
}
