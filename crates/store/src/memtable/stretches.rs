//! A sequence of series as stretches of consecutive ones.
//!
//! A source sends its series in about the order in which they were numbered. So there are few stretches, and
//! a scan tests a whole one against the series that it wants with one mask.

use crate::series::Selection;

/// The most series in a stretch: the bits of a mask.
const MAX_STRETCH: usize = 64;

/// The first series, and how many.
pub type Stretch = (u32, u32);

/// The least and the greatest of their series.
#[inline]
pub fn ends(stretches: &[Stretch]) -> [u32; 2] {
    stretches.iter().fold([u32::MAX, 0], |[least, greatest], &(first, len)| {
        [least.min(first), greatest.max(first + len - 1)]
    })
}

/// Whether all the series of some stretches are wanted.
pub fn are_all_wanted(stretches: &[Stretch], wanted: &Selection) -> bool {
    stretches.iter().all(|&(first, len)| wanted.window(first).trailing_ones() >= len)
}

/// Gives `visit` the position, counting from `row`, and the id of each wanted series of some stretches.
#[inline(always)]
pub fn for_each_member(
    mut row: usize,
    stretches: &[Stretch],
    wanted: Option<&Selection>,
    mut visit: impl FnMut(usize, u32),
) {
    for &(first, len) in stretches {
        let mut found =
            wanted.map_or(u64::MAX, |wanted| wanted.window(first)) & u64::MAX >> (u64::BITS - len);
        while found != 0 {
            visit(row + found.trailing_zeros() as usize, first + found.trailing_zeros());
            found &= found - 1;
        }
        row += len as usize;
    }
}

/// Cuts `series` wherever one does not follow the last. The cuts are found a mask at a time, since a
/// branch for each row would be mispredicted at every one.
pub fn add_stretches(series: &[u32], stretches: &mut Vec<Stretch>) {
    for series in series.chunks(MAX_STRETCH) {
        let breaks = series.iter().zip(&series[1..]).map(|(&id, &next)| id + 1 != next);
        let mut ends = (breaks.enumerate())
            .fold(1 << (series.len() - 1), |ends, (at, breaks)| ends | u64::from(breaks) << at);
        let mut start = 0;
        while ends != 0 {
            let end = ends.trailing_zeros() + 1;
            stretches.push((series[start as usize], end - start));
            (start, ends) = (end, ends & (ends - 1));
        }
    }
}
