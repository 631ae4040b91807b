//! Whether the cores that this process may use have lately had time to spare.
//!
//! A thread loses time to more than the want of a core: to locks, to a disk, to a hypervisor. So the
//! [scheduler](super::scheduler) holds threads back only while the kernel confirms that the cores are full.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The kernel counts in hundredths of a second.
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// The cores are full once under one part in so many of their time has been idle, at so many looks in a row.
const FULL: (u64, u32) = (10, 4);

#[derive(Default)]
pub(super) struct IdleCores(Mutex<Looks>);

#[derive(Default)]
struct Looks {
    last: Option<Instant>,
    ticks: Ticks,
    full_in_a_row: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Ticks {
    idle: u64,
    all: u64,
}

impl IdleCores {
    /// Whether the cores are full, if it is time to look again. Where the system does not say, they never are.
    pub fn look(&self, now: Instant) -> Option<bool> {
        let mut looks = self.0.try_lock()?;
        looks.last.is_none_or(|last| now - last >= LOOK_EVERY).then(|| looks.last = Some(now))?;
        let read = |path| std::fs::read_to_string(path).ok();
        Some(looks.note(ticks_in(&read("/proc/stat")?, &read("/proc/self/status")?)?))
    }
}

impl Looks {
    fn note(&mut self, ticks: Ticks) -> bool {
        let old = std::mem::replace(&mut self.ticks, ticks);
        let (idle, all) = (ticks.idle.saturating_sub(old.idle), ticks.all.saturating_sub(old.all));
        self.full_in_a_row =
            if idle * FULL.0 < all { FULL.1.min(self.full_in_a_row + 1) } else { 0 };
        self.full_in_a_row == FULL.1
    }
}

/// The sums in `/proc/stat` of the cores that a process's `status` allows.
fn ticks_in(stat: &str, status: &str) -> Option<Ticks> {
    let mask = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed:"))?;
    let mask = Vec::from_iter(mask.chars().rev().filter_map(|digit| digit.to_digit(16)));
    let mut sums = Ticks::default();
    for line in stat.lines().skip(1).map_while(|line| line.strip_prefix("cpu")) {
        let numbers = Vec::from_iter(line.split(' ').map_while(|it| it.parse::<u64>().ok()));
        let &[core, ref times @ ..] = numbers.first_chunk::<9>()?;
        if mask.get(core as usize / 4).is_some_and(|digit| digit >> (core % 4) & 1 == 1) {
            let [_user, _nice, _system, idle, waiting_for_disk, ..] = times;
            sums.idle += idle + waiting_for_disk;
            sums.all += times.iter().sum::<u64>();
        }
    }
    Some(sums)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_cores_that_are_allowed_count() {
        let stat = "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 0 0 0 900 0 0 0 0 0 0\n\
            cpu33 10 20 30 4 1 0 0 5 0 0\nintr 7 0\n";
        let found = ticks_in(stat, "Name:\tx\nCpus_allowed:\t02,00000002\n");
        assert_eq!(found, Some(Ticks { idle: 5, all: 70 }));
    }

    #[test]
    fn cores_are_slow_to_count_as_full_and_quick_not_to() {
        let mut looks = Looks::default();
        let found = [0, 9, 0, 0, 0, 10, 0].map(|idle| {
            looks.note(Ticks { idle: looks.ticks.idle + idle, all: looks.ticks.all + 100 })
        });
        assert_eq!(found, [false, false, false, true, true, false, false]);
    }
}
