//! The steady beat that the times of a [vector](super::vectors) mostly keep.
//!
//! A machine that reports every second stamps each reading with some millisecond of its own. Yet each second
//! has at most one of them, so its series line up with those of other machines, second by second. Such a
//! step of time is a *tick*. Ticks are counted from the epoch, so a bucket nearly always begins with one.

use std::ops::Range;

const MILLISECOND: i64 = 1_000;
const SECOND: i64 = 1_000_000;
/// The lengths of tick to try, for times that are not evenly spaced.
const STEPS: [(i64, &[i64]); 2] = [
    (SECOND, &[3_600, 1_800, 900, 600, 300, 120, 60, 30, 20, 15, 10, 5, 2, 1]),
    (MILLISECOND, &[500, 250, 200, 100, 50, 40, 25, 20, 10, 5, 2, 1]),
];
/// A vector has at most so many ticks for each of its times, and in all.
const MAX_SPARSENESS: usize = 32;
const MAX_TICKS: usize = 8192;

/// Ticks of one length, of which none has two of a vector's times.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Beat {
    pub step: i64,
    /// That of the first time.
    pub first_tick: i64,
    /// Bounds on the distance of a time from the start of its tick.
    pub phases: [i64; 2],
    /// Where its jumps are, among those of its page.
    pub jumps: Range<u32>,
}

/// A time that follows some ticks which have none: its position in the vector, and its tick, counted from
/// the first.
#[derive(Clone, Copy, Debug)]
pub struct Jump {
    pub position: u32,
    pub tick: u32,
}

impl Beat {
    /// That of times which are evenly spaced.
    #[inline]
    pub fn regular(first: i64, step: i64) -> Self {
        let phases = [first.rem_euclid(step); 2];
        Self { step, first_tick: first.div_euclid(step), phases, jumps: 0..0 }
    }

    /// The slowest that some rising times keep, if there is one. It appends its jumps.
    pub fn find(times: &[i64], jumps: &mut Vec<Jump>) -> Option<Self> {
        let length = times.last()?.checked_sub(times[0])?;
        // So many ticks hold all the times only if two fewer are shorter than those.
        let longest = length.checked_div(times.len() as i64 - 2)?;
        let steps = STEPS.iter().flat_map(|(unit, counts)| counts.iter().map(move |it| it * unit));
        let most = MAX_TICKS.min(MAX_SPARSENESS * times.len()) as i64;
        let steps = steps.skip_while(|&step| step > longest);
        steps.take_while(|step| length / step < most).find_map(|step| Self::of(times, step, jumps))
    }

    fn of(times: &[i64], step: i64, jumps: &mut Vec<Jump>) -> Option<Self> {
        let (mut beat, before) = (Self::regular(times[0], step), jumps.len());
        let (start, mut tick) = (times[0].wrapping_sub(beat.phases[0]), 0);
        for (position, time) in (0..).zip(times) {
            let mut phase = time.wrapping_sub(start).wrapping_sub(tick * step);
            if phase < 0 {
                jumps.truncate(before);
                return None;
            } else if phase >= step {
                (tick, phase) = (tick + phase / step, phase % step);
                jumps.push(Jump { position, tick: tick as u32 });
            }
            (beat.phases, tick) =
                ([beat.phases[0].min(phase), beat.phases[1].max(phase)], tick + 1);
        }
        // Most of a site's machines then have the very same beat.
        if beat.phases[1] - beat.phases[0] > step / 2 {
            beat.phases = [0, step - 1];
        }
        if jumps.len() > before {
            beat.jumps = before as u32..jumps.len() as u32;
        }
        Some(beat)
    }
}

/// The tick of the time at a position, counted from the first.
#[inline]
pub fn tick_at(jumps: &[Jump], position: u32) -> u32 {
    match jumps.last() {
        None => position,
        Some(last) if last.position <= position => last.tick + (position - last.position),
        Some(_) => match jumps[..jumps.partition_point(|it| it.position <= position)].last() {
            Some(jump) => jump.tick + (position - jump.position),
            None => position,
        },
    }
}

/// How many times lie before a tick, if the vector went on without end.
#[inline]
pub fn times_before(jumps: &[Jump], tick: u32) -> u32 {
    let (earlier, later) = jumps.split_at(jumps.partition_point(|it| it.tick <= tick));
    let count = earlier.last().map_or(tick, |jump| jump.position + (tick - jump.tick));
    later.first().map_or(count, |next| count.min(next.position))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_with_milliseconds_of_their_own_keep_a_beat_of_seconds() {
        let seconds = [-3, -2, -1, 0, 4, 5, 6, 7, 8, 50, 52, 53];
        let times = seconds.map(|it: i64| it * SECOND + (it * 377).rem_euclid(1000) * MILLISECOND);
        let mut jumps = Vec::new();
        let beat = Beat::find(&times, &mut jumps).unwrap();
        assert_eq!((beat.step, beat.first_tick, jumps.len()), (SECOND, -3, 3));
        for (position, second) in (0..).zip(seconds) {
            assert_eq!(i64::from(tick_at(&jumps, position)), second + 3);
        }
        for tick in 0..=56 {
            let before = seconds.iter().filter(|&&it| it + 3 < i64::from(tick)).count();
            assert_eq!(times_before(&jumps, tick) as usize, before);
        }
    }

    #[test]
    fn bursts_that_lie_far_apart_keep_no_beat() {
        let (times, mut jumps) = ([0, 1, 2, 3, 4, 5, 6, 60 * SECOND], Vec::new());
        assert!(Beat::find(&times, &mut jumps).is_none() && jumps.is_empty());
    }
}
