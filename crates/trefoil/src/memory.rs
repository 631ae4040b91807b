//! The setting `--memory`, and the thread that holds a node to it.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use trefoil_resources::{Budget, Governor, Share, available_memory, metrics, resident_memory};

use crate::allocator;
use crate::settings::{Size, Tuning};

const MIB: u64 = 1 << 20;
/// With less, the program and one worker would leave nothing for rows.
const LEAST: Size = Size(512 * MIB);
/// The nodes of a large local cluster are mostly idle, so together they may be promised more than there is.
const LEAST_LOCAL: u64 = 1024 * MIB;
/// What a machine is taken to have if it does not say.
const ASSUMED: u64 = 8192 * MIB;

/// The budget of a node with these settings.
pub fn budget(tuning: &Tuning) -> Result<Budget> {
    let total = tuning.memory.unwrap_or_else(|| Size(by_default().max(LEAST.0)));
    ensure!(total.0 >= LEAST.0, "--memory must be at least {LEAST}");
    let budget = Budget::new(total.0);
    let most = Size((total.0 - budget.of(Share::Runtime)) / MIB * MIB);
    ensure!(
        tuning.query_memory.is_none_or(|queries| queries.0 <= most.0),
        "--query-memory comes out of --memory, and so can be {most} at most"
    );
    Ok(budget)
}

/// For how long a heap that is not kept whole keeps free memory while there is room. Sites write once a second, and their buffers should not be
/// unmapped, and faulted in again, each time.
const KEEP_FREE_MS: isize = 10_000;
/// A smaller heap, such as an idle node's, would be several times as large in huge pages.
const LEAST_WHOLE_HEAP: u64 = 96 * MIB;
/// How often the heap is measured, and relieved of what it has kept for that long.
const TENDING: Duration = Duration::from_millis(500);

/// Starts the thread that keeps the process within the budget that it has installed.
pub fn start_governor() -> std::io::Result<()> {
    trefoil_resources::before_stepping_aside(allocator::set_apart);
    let (mut governor, mut tended) = (Governor::new(Budget::current()), None::<Instant>);
    let govern = move || {
        let (mut heap, mut free, mut has_been_whole) = (0, 0, false);
        loop {
            if tended.is_none_or(|it| it.elapsed() > TENDING) {
                tended = Some(Instant::now());
                allocator::decay();
                let states @ [(_, live), _, (_, kept), _] = allocator::heap();
                for (state, bytes) in states {
                    metrics::HEAP.with([state]).set(bytes as f64);
                }
                for (name, account) in trefoil_resources::accounts::all() {
                    metrics::ACCOUNT_USED.with([name]).set(account.used() as f64);
                }
                (heap, free) = (live + kept, kept);
            }
            if trefoil_resources::is_overfull() {
                trefoil_store::drop_large_dormant_series();
            }
            let pause = governor.step(
                || resident_memory().unwrap_or(0),
                free,
                |bytes| {
                    allocator::purge(bytes);
                    // A whole heap gives back only some, so it is measured again.
                    (free, tended) = (0, tended.filter(|_| bytes >= free));
                },
            );
            let is_whole = heap >= LEAST_WHOLE_HEAP && governor.keeps_heap_whole();
            allocator::use_huge_pages(is_whole);
            if is_whole && !std::mem::replace(&mut has_been_whole, true) {
                drop(std::thread::Builder::new().spawn(allocator::put_code_in_huge_pages));
            }
            allocator::keep_free_memory(match governor.is_tight() {
                true => Some(0),
                false => (!is_whole).then_some(KEEP_FREE_MS),
            });
            std::thread::sleep(pause);
        }
    };
    std::thread::Builder::new().name("governor".into()).spawn(govern).map(drop)
}

/// The memory of each of so many nodes on this host.
pub fn default_for_one_of(nodes: usize) -> Size {
    Size((by_default() / nodes as u64 / MIB * MIB).max(LEAST_LOCAL))
}

/// The rest is left to the kernel, which caches the replicas' files in it.
fn by_default() -> u64 {
    available_memory().unwrap_or(ASSUMED) / 4 * 3
}
