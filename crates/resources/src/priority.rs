//! Threads that give way to others.

use std::sync::OnceLock;

static PREPARE: OnceLock<fn(i32)> = OnceLock::new();

/// Has every thread call this with its niceness just before it [steps aside](step_aside).
pub fn before_stepping_aside(prepare: fn(i32)) {
    let _ = PREPARE.set(prepare);
}

/// Lowers the priority of this thread for good.
pub fn step_aside(niceness: i32) {
    // Only Linux has a priority for each thread; elsewhere this would lower the whole process.
    if cfg!(target_os = "linux") {
        PREPARE.get().inspect(|prepare| prepare(niceness));
        let _ = rustix::process::nice(niceness);
    }
}
