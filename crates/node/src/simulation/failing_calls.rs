//! Storms in which calls on files fail now and then as well, as when descriptors or room run out for a while.
//!
//! The test program defines these calls itself, as it does [the clocks](super::ambient). They fail only for a
//! node that has started, and never for its log, which has no files here. No such error may end a node, or
//! leave a replica out of service once it has passed.

#![allow(unsafe_code)]

use std::cell::Cell;

use libc::{AT_FDCWD, EMFILE, ENOSPC, c_char, c_int, c_long, c_void, mode_t, syscall};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::machine::Machine;
use super::weather::{any, ms, up_to};
use super::world::{World, world};
use super::{endure_all, seeds_to_run, times_of};

/// Set in a process whose seed is to be such a storm.
const WANTED: &str = "TREFOIL_SIMULATED_FAILING_CALLS";
const COUNTED: &str = "calls on files failed";

thread_local! {
    /// The error that calls on this thread may get now, and how likely that is.
    static FAILING: Cell<Option<(c_int, f64)>> = const { Cell::new(None) };
}

pub fn are_wanted() -> bool {
    std::env::var_os(WANTED).is_some()
}

pub fn set(failing: Option<(c_int, f64)>) {
    FAILING.set(failing);
}

/// Does some of the simulation's own work, which must not fail.
pub fn suspended<T>(work: impl FnOnce() -> T) -> T {
    let failing = FAILING.take();
    let outcome = work();
    FAILING.set(failing);
    outcome
}

/// Whether an error is one of those that were made up here.
pub fn explain(message: &str) -> bool {
    let texts = [EMFILE, ENOSPC].map(|error| std::io::Error::from_raw_os_error(error).to_string());
    are_wanted() && texts.iter().any(|text| message.contains(text))
}

pub fn start(world: &'static World, tasks: &mut JoinSet<()>) {
    /// Ends the errors, also when the storm does.
    struct Spell(&'static Machine);
    impl Drop for Spell {
        fn drop(&mut self) {
            self.0.condition.lock().failing_calls = None;
        }
    }
    for machine in world.machines.iter().filter(|_| are_wanted()) {
        tasks.spawn(async move {
            loop {
                sleep(up_to(ms(6000))).await;
                let (_spell, failing) =
                    (Spell(machine), (any(&[EMFILE, ENOSPC]), any(&[0.05, 0.3, 1.0])));
                tracing::info!("calls fail on node {}: {failing:?}", machine.id);
                machine.condition.lock().failing_calls = Some(failing);
                sleep(up_to(ms(any(&[100, 3000])))).await;
            }
        });
    }
}

/// Makes a call, unless it is to fail with one of the `errors` that it can have.
fn attempt(errors: &[c_int], call: impl FnOnce() -> c_long) -> c_long {
    // Drawing a number must not come back here.
    let failing = FAILING.take();
    let error =
        failing.filter(|&(error, chance)| errors.contains(&error) && rand::random_bool(chance));
    FAILING.set(failing);
    let Some((error, _)) = error else { return call() };
    world().checker.count(COUNTED, 1);
    // SAFETY: the C library has this place for each thread.
    unsafe { libc::__errno_location().write(error) };
    -1
}

#[unsafe(no_mangle)]
unsafe extern "C" fn open64(path: *const c_char, flags: c_int, mode: mode_t) -> c_int {
    let errors: &[_] = if flags & libc::O_CREAT != 0 { &[EMFILE, ENOSPC] } else { &[EMFILE] };
    // SAFETY: the system call has this function's contract, and reads `mode` only if it was given.
    attempt(errors, || unsafe { syscall(libc::SYS_openat, AT_FDCWD, path, flags, mode) }) as c_int
}

#[unsafe(no_mangle)]
unsafe extern "C" fn mkdir(path: *const c_char, mode: mode_t) -> c_int {
    // SAFETY: the system call has this function's contract.
    attempt(&[ENOSPC], || unsafe { syscall(libc::SYS_mkdirat, AT_FDCWD, path, mode) }) as c_int
}

#[unsafe(no_mangle)]
unsafe extern "C" fn rename(old: *const c_char, new: *const c_char) -> c_int {
    // SAFETY: the system call has this function's contract.
    let call = || unsafe { syscall(libc::SYS_renameat2, AT_FDCWD, old, AT_FDCWD, new, 0) };
    attempt(&[ENOSPC], call) as c_int
}

#[unsafe(no_mangle)]
unsafe extern "C" fn write(file: c_int, bytes: *const c_void, length: usize) -> isize {
    let errors: &[_] = if file > libc::STDERR_FILENO { &[ENOSPC] } else { &[] };
    // SAFETY: the system call has this function's contract.
    attempt(errors, || unsafe { syscall(libc::SYS_write, file, bytes, length) }) as isize
}

#[test]
fn no_error_that_passes_ends_a_node_or_outlasts_itself() {
    let outcomes = endure_all(seeds_to_run(), |command| _ = command.env(WANTED, "1"));
    let times = times_of(COUNTED, &outcomes);
    println!("{times:>9} {COUNTED}");
    assert!(times >= outcomes.len() as u64 || outcomes.len() < 60, "too few {COUNTED}");
}
