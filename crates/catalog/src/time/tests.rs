//! Stories of wrong clocks, told to a leader that follows [`Timekeeping::correction`].

use super::*;

const HOUR: i64 = 3600;
const DAY: i64 = 24 * HOUR;
const START: i64 = 1000 * DAY;

/// A leader that looks at the clocks once a second. All figures are seconds from the start.
struct Leader {
    time: Timekeeping,
    running: Stamp,
    has_gap: bool,
    elapsed: i64,
}

impl Leader {
    fn of_new_cluster() -> Self {
        let (time, running) = (Timekeeping::default(), Stamp(START * SECOND));
        Self { time, running, has_gap: false, elapsed: 0 }
    }

    fn of_three() -> Self {
        let mut leader = Self::of_new_cluster();
        leader.run(1, &[0, 0, 0]);
        leader
    }

    /// Runs with the clocks that are known of three, each of which is wrong by so much.
    fn run(&mut self, seconds: i64, errors: &[i64]) {
        for _ in 0..seconds {
            (self.elapsed, self.running) = (self.elapsed + 1, Stamp(self.running.0 + SECOND));
            let read = |error: &i64| (START + self.elapsed + error) * SECOND;
            let clocks = Clocks::new(errors.iter().map(read).collect(), 3);
            let since = Duration::from_secs(1);
            match self.time.correction(self.running, self.has_gap, &clocks, since) {
                Correction::Hold => continue,
                Correction::Adjust(by) => self.running.0 += by,
                Correction::Set(setting) => self.time.set(self.running, setting),
            }
            self.has_gap = false;
        }
    }

    fn restart_after(&mut self, seconds: i64, errors: &[i64]) {
        (self.elapsed, self.has_gap) = (self.elapsed + seconds, true);
        self.run(1, errors);
    }

    fn accept(&mut self, error: i64) {
        let time = (START + self.elapsed + error) * SECOND;
        self.time.set(self.running, self.time.accepting(self.running, time));
    }

    /// How wrong the stamps are, the time, and the time for retention.
    fn errors(&self) -> [i64; 3] {
        let Self { time, running, .. } = self;
        [running.0, time.at(*running), time.for_retention(*running)]
            .map(|micros| micros / SECOND - START - self.elapsed)
    }
}

#[test]
fn clocks_that_jump_together_move_nothing_and_a_small_error_is_slewed_at_a_tenth() {
    for (errors, moved) in [
        (&[100 * DAY; 3][..], 0),
        (&[-100 * DAY; 3], 0),
        (&[0, 2 * HOUR, 2 * HOUR], 0),
        (&[0, 0, 200], 0),
        (&[0, -DAY], 0),
        (&[0, -200], 0),
        (&[200], 0),
        (&[200, 200, 200], 10),
        (&[-200, -200], -10),
        (&[4, 4, 4], 4),
    ] {
        let mut leader = Leader::of_three();
        leader.run(100, errors);
        assert_eq!(leader.errors(), [moved; 3], "{errors:?}");
    }
}

#[test]
fn after_a_restart_the_time_is_right_and_retention_believes_only_an_hour() {
    for (down, errors, expected) in [
        (20, &[0, 0, 0][..], [0, 0, 0]),
        (20, &[0, -DAY], [0, 0, 0]),
        (20, &[0, DAY], [0, 0, 0]),
        (1000, &[0, 0, 0], [-1000, 0, 0]),
        (30 * DAY, &[0, 0, 0], [-30 * DAY, 0, HOUR - 30 * DAY]),
        (0, &[100 * DAY; 3], [0, 100 * DAY, HOUR]),
        (20, &[-DAY; 3], [-20, -20, -20]),
    ] {
        let mut leader = Leader::of_three();
        leader.restart_after(down, errors);
        assert_eq!(leader.errors(), expected, "{down} {errors:?}");
    }
}

#[test]
fn clocks_that_were_wrong_at_a_restart_are_followed_back_once() {
    for error in [100 * DAY, 1000, -100 * DAY] {
        let mut leader = Leader::of_three();
        leader.restart_after(2 * HOUR, &[error; 3]);
        leader.run(1, &[0; 3]);
        assert_eq!(leader.errors(), [-2 * HOUR, 0, -HOUR], "{error}");
    }
    let mut leader = Leader::of_three();
    leader.restart_after(0, &[100 * DAY; 3]);
    leader.run(1, &[0; 3]);
    leader.run(5, &[50 * DAY; 3]);
    assert_eq!(leader.errors(), [0; 3]);
}

#[test]
fn many_short_outages_in_a_day_are_believed_for_an_hour_in_all() {
    let mut leader = Leader::of_three();
    (1..=10).for_each(|restart| leader.restart_after(0, &[restart * 1000; 3]));
    assert_eq!(leader.errors(), [0, 10_000, HOUR]);
}

#[test]
fn an_operator_sets_the_time_either_way_and_older_stamps_keep_theirs() {
    let mut leader = Leader::of_three();
    let (pinned, then) = (leader.running, leader.time.at(leader.running));
    for error in [100 * DAY, 0, -DAY] {
        leader.run(1, &[error; 3]);
        leader.accept(error);
        assert_eq!(leader.errors(), [0, error, error]);
        assert_eq!(leader.time.at(pinned), then);
    }
}

#[test]
fn the_first_three_voters_overrule_the_founder_once() {
    let mut leader = Leader::of_new_cluster();
    leader.run(1, &[0, -100 * DAY, -100 * DAY]);
    leader.run(5, &[0; 3]);
    assert_eq!(leader.errors(), [0, -100 * DAY, -100 * DAY]);
}

#[test]
fn no_minority_of_wild_clocks_moves_the_time_however_many_voters_there_are() {
    for (errors, voters) in [
        (&[0][..], 1),
        (&[0, 0, 0, 200, 200], 5),
        (&[0, 0, DAY, DAY], 5),
        (&[-DAY, -200, 0, 0, 0], 5),
    ] {
        let Leader { time, running, .. } = Leader::of_three();
        let clocks =
            Clocks::new(errors.iter().map(|error| running.0 + error * SECOND).collect(), voters);
        let correction = time.correction(running, false, &clocks, Duration::from_secs(1));
        assert_eq!(correction, Correction::Adjust(0), "{errors:?}");
    }
}

/// A write's stamp can be older than the catalog that it is checked against.
#[test]
fn a_stamp_from_just_before_the_time_changes_puts_retention_no_further_ahead() {
    let mut leader = Leader::of_three();
    leader.restart_after(0, &[1000 * DAY; 3]);
    let (stamp, believed) = (leader.running, leader.time.for_retention(leader.running));
    leader.run(1, &[0; 3]);
    assert_eq!(leader.errors(), [0; 3]);
    assert!(leader.time.for_retention(stamp) <= believed, "the wrong time is believed");

    let stamp = leader.running;
    leader.run(1, &[0; 3]);
    leader.accept(1000 * DAY);
    assert_eq!(leader.time.for_retention(stamp), leader.time.at(stamp));
}
