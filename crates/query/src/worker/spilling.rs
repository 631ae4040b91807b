//! Bounds what a node's workers spill together. Each worker bounds only its own statement.

use std::path::Path;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use trefoil_model::ErrorKind;

use super::watchdog::Watched;

/// All statements together may spill one part in so many of the room that the disk has without them.
const SHARE: u64 = 4;
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// When the last look began, and its thread. A look reads the disk, which the watchdog must not wait for.
#[derive(Debug, Default)]
pub(super) struct SpillWatch(Mutex<Option<(Instant, JoinHandle<()>)>>);

impl SpillWatch {
    /// Has the busy workers' folders measured, if that is due, and the largest spillers killed if they are too large.
    pub fn look<'a>(&self, busy: impl Iterator<Item = &'a Arc<Watched>>) {
        let mut last = self.0.lock();
        if last.as_ref().is_some_and(|(at, it)| at.elapsed() < LOOK_EVERY || !it.is_finished()) {
            return;
        }
        let busy = Vec::from_iter(busy.cloned());
        if busy.len() > 1 {
            let thread = std::thread::Builder::new().name("spills".into());
            *last = thread.spawn(move || enforce(&busy)).ok().map(|it| (Instant::now(), it));
        }
    }
}

fn enforce(busy: &[Arc<Watched>]) {
    let spilled = Vec::from_iter(busy.iter().map(|worker| bytes_in(&worker.spill_dir)));
    let Some(disk) = busy.iter().find_map(|it| rustix::fs::statvfs(&it.spill_dir).ok()) else {
        return;
    };
    for at in victims(&spilled, disk.f_bavail * disk.f_frsize) {
        let message = "this node's queries have together spilled a quarter of its disk's free room";
        busy[at].kill(Some(ErrorKind::OutOfMemory.error(message)));
    }
}

/// The fewest workers without which the others are within their share, given the disk's `free` bytes.
fn victims(spilled: &[u64], free: u64) -> Vec<usize> {
    let mut total: u64 = spilled.iter().sum();
    let (most, mut largest_first) = ((total + free) / SHARE, Vec::from_iter(0..spilled.len()));
    largest_first.sort_by_key(|&at| std::cmp::Reverse(spilled[at]));
    largest_first.retain(|&at| {
        let is_over = total > most;
        total -= if is_over { spilled[at] } else { 0 };
        is_over
    });
    largest_first
}

fn bytes_in(dir: &Path) -> u64 {
    let size = |entry: std::fs::DirEntry| match entry.metadata() {
        Ok(found) if found.is_dir() => bytes_in(&entry.path()),
        found => found.map_or(0, |it| it.len()),
    };
    std::fs::read_dir(dir).into_iter().flatten().flatten().map(size).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_spillers_go_until_the_rest_take_a_quarter_of_the_room() {
        for (spilled, free, expected) in [
            (&[10, 12][..], 78, &[][..]),
            (&[10, 12, 0, 11], 67, &[1]),
            (&[9, 12, 10, 11, 8], 50, &[1, 3, 2]),
            (&[0, 0], 0, &[]),
        ] {
            assert_eq!(victims(spilled, free), expected, "{spilled:?}");
        }
    }
}
