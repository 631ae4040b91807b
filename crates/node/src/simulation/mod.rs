//! Whole nodes in a simulated world, where a seed decides everything.
//!
//! Three to five nodes run all the code that lies below SQL, as it is: the log's driver, the catalog
//! with its stamps and its rebalancer, writes, fences, sealing, cuts, and stores in real files. The
//! `clients` write and read through them while `faults` strike, and the `checker` sees only what the
//! clients see. Then the faults end, and the cluster must serve again.
//!
//! In storms of another kind, an operator is `replacing` disks as soon as the cluster says that it is safe.
//! In a third kind there are `failing_calls` on files too. In a fourth, writes come in `parts`.
//! In a fifth, whole `zones` are lost. In a sixth, tables keep getting other `layouts`. In a seventh, the coordinators of
//! `transactions` crash.
//!
//! | replaced | by |
//! | --- | --- |
//! | threads | a runtime for each `machine`, stepped in turn on one thread |
//! | clocks and entropy | `ambient` |
//! | connections | `network` |
//! | the write-ahead log's files | [`trefoil_log::SimulatedDisk`] |
//!
//! So it cannot show a race between two threads, a fault of the connections' own code, or a crash in
//! the middle of a flush. Old disks in the midst of other faults are left to the log's own simulation, and those
//! that an operator restores are in `recoveries`.
//!
//! ```sh
//! TREFOIL_SEEDS=0..5000 cargo test --release -p trefoil-node promises -- --nocapture
//! TREFOIL_SEEDS=17..18 RUST_LOG=debug cargo test --release -p trefoil-node promises -- --nocapture
//! ```

mod alterations;
mod ambient;
mod checker;
mod clients;
mod clocks;
mod coordinators;
mod failing_calls;
mod faults;
mod laggards;
mod layouts;
mod machine;
mod network;
mod orders;
mod overdue;
mod parts;
mod poison;
mod presumptions;
mod proxies;
mod recoveries;
mod replacing;
mod restores;
mod transactions;
mod weather;
mod world;
mod zones;

use std::collections::BTreeSet;
use std::ops::Range;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicU64, Ordering};
use std::{env, thread};

use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

use self::checker::Tally;
pub(crate) use self::machine::here;
pub(crate) use self::poison::panic_if_poisoned;
pub(crate) use self::recoveries::{check_is_no_last_copy, note_removal};
pub(crate) use self::zones::pretend_sizes;

/// What the storms must have brought about, and how often in ten of them at the least.
const COVERAGE: [(&str, u64); 29] = [
    ("writes saved", 500),
    ("writes refused", 1),
    ("writes of unknown outcome", 1),
    ("unsynced writes lost", 1),
    ("new leaders of the catalog", 5),
    ("new leaders of partitions", 20),
    ("answers from sealed partitions", 200),
    ("answers sought from sealed partitions", 50),
    ("reopenings", 50),
    ("stale answers", 200),
    ("pinned answers", 200),
    ("clocks set wrong", 5),
    ("wipes", 1),
    ("replicas moved", 5),
    ("checkpoints asked for", 5),
    ("orders carried out", 20),
    ("late copies of petitions", 20),
    ("commits: Blind", 20),
    ("commits: Insert", 20),
    ("commits: Update", 3),
    ("commits: RepeatableRead", 3),
    ("commits: Serializable", 2),
    ("commits with definitions", 5),
    ("commits that met a conflict", 10),
    ("transactions given up", 10),
    ("statements rolled back", 20),
    ("own rows deleted", 20),
    ("branches read", 20),
    ("unacknowledged writes that took effect", 2),
];
const SEEDS_BY_DEFAULT: Range<u64> = 0..60;

/// Set in a process that is there to run one seed, with the directory for its disks.
const SEED: &str = "TREFOIL_SIMULATED_SEED";
const DISKS: &str = "TREFOIL_SIMULATED_DISKS";

/// Runs a seed in a process of its own, since tokio numbers things for a whole process.
fn endure(seed: u64, prepare: fn(&mut Command)) -> Result<Tally, String> {
    // Stores fsync, which costs nothing in memory.
    let disks = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
    let mut command = Command::new(env::current_exe().unwrap());
    command
        .args(["--exact", "simulation::the_promises_hold_in_every_storm", "--nocapture"])
        .env(SEED, seed.to_string())
        .env(DISKS, disks.path())
        .stderr(Stdio::inherit());
    prepare(&mut command);
    let output = command.output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    let told = |prefix| said.lines().filter_map(move |line| line.strip_prefix(prefix));
    if !output.status.success() {
        let why = told("broken: ").next().map_or(output.status.to_string(), String::from);
        return Err(format!("seed {seed}: {why}"));
    }
    let counts = told("counted: ").filter_map(|line| line.split_once(' '));
    Ok(counts.map(|(times, what)| (what.to_owned(), times.parse().unwrap())).collect())
}

/// The other side of [`endure`]. The first panic, in whichever task, ends the process.
fn endure_here(seed: u64, disks: String) {
    if let Ok(filter) = EnvFilter::try_from_default_env() {
        // Reading a clock would move it, and make another run of this one.
        let time: fn(&mut Writer) -> _ =
            |out| write!(out, "{:>9.3}", ambient::elapsed().as_secs_f64());
        let log = tracing_subscriber::fmt().with_env_filter(filter).with_timer(time);
        log.with_writer(std::io::stderr).init();
    }
    std::panic::set_hook(Box::new(|panic| {
        let (what, place) = (panic.payload_as_str().unwrap_or_default(), panic.location().unwrap());
        println!("\nbroken: {} ({place})", what.replace('\n', " "));
        std::process::exit(1);
    }));
    let tally = thread::spawn(move || world::run(seed, disks.as_ref())).join().unwrap();
    tally.iter().for_each(|(what, times)| println!("\ncounted: {times} {what}"));
}

/// Panics if any seed fails, once all have run.
fn endure_all(seeds: Range<u64>, prepare: fn(&mut Command)) -> Vec<Tally> {
    let next = AtomicU64::new(seeds.start);
    let share = || {
        let mine = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        mine.take_while(|seed| seeds.contains(seed))
            .map(|seed| endure(seed, prepare))
            .collect::<Vec<_>>()
    };
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let outcomes: Vec<_> = thread::scope(|scope| {
        let threads: Vec<_> = (0..cores).map(|_| scope.spawn(share)).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    let failures = Vec::from_iter(outcomes.iter().filter_map(|outcome| outcome.clone().err()));
    assert_eq!(failures.len(), 0, "seeds that failed:\n{}", failures.join("\n"));
    outcomes.into_iter().flatten().collect()
}

fn times_of(what: &str, outcomes: &[Tally]) -> u64 {
    outcomes.iter().filter_map(|tally| tally.get(what)).sum()
}

/// Runs storms of one kind, by default with the `usual` seeds. Those must bring about all that is `wanted`.
fn endure_some(usual: Range<u64>, prepare: fn(&mut Command), wanted: &[&str]) {
    let seeds =
        if std::env::var_os("TREFOIL_SEEDS").is_some() { seeds_to_run() } else { usual.clone() };
    let outcomes = endure_all(seeds, prepare);
    for &what in wanted {
        let times = times_of(what, &outcomes);
        println!("{times:>9} {what}");
        assert!(times > 0 || outcomes.len() < usual.clone().count(), "the storms had no {what}");
    }
}

fn seeds_to_run() -> Range<u64> {
    env::var("TREFOIL_SEEDS").map_or(SEEDS_BY_DEFAULT, |range| {
        let (from, to) = range.split_once("..").expect("a range, such as 17..18");
        from.parse().unwrap()..to.parse().unwrap()
    })
}

#[test]
fn the_promises_hold_in_every_storm() {
    if let (Ok(seed), Ok(disks)) = (env::var(SEED), env::var(DISKS)) {
        return endure_here(seed.parse().unwrap(), disks);
    }
    let seeds = seeds_to_run();
    let outcomes = endure_all(seeds, |_| {});
    let storms = outcomes.len() as u64;
    let total = |what: &str| times_of(what, &outcomes);
    for (what, in_ten) in COVERAGE {
        let times = total(what);
        println!("{times:>9} {what}");
        let are_few = storms < SEEDS_BY_DEFAULT.end;
        assert!(are_few || times * 10 >= in_ten * storms, "the storms had too few {what}");
    }
}

#[test]
fn a_seed_replays_exactly_also_with_its_log_turned_on() {
    let once = BTreeSet::from_iter(endure_all(0..8, |_| {}));
    let logged = |command: &mut Command| _ = command.env("RUST_LOG", "debug").stderr(Stdio::null());
    let again = BTreeSet::from_iter(endure_all(0..8, logged));
    assert_eq!(once, again);
    let checksums = once.iter().map(|tally| tally["checksum"]);
    assert_eq!(BTreeSet::from_iter(checksums).len(), 8, "each seed is another storm");
}
