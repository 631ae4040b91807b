//! Putting many values into the buckets of a [sketch](crate::Sketch) at once, without sorting them.
//!
//! Each value goes to its *bin* in an array, which is its bucket at a shift that is guessed from the values' range. A sketch
//! must have the least shift at which its values fit. So the guess counts only if the bins show that no smaller shift would do.

use std::cell::RefCell;

use crate::order::rank;
use crate::sketch::{Bucket, Sketch, join};

/// There are so many bins from the least value up, and as many from the greatest down. Values near zero have ranks that are
/// far apart, so some may lie between those.
const SIDE: u64 = 2 * Sketch::BUCKETS as u64;
/// No greater shift is guessed. The bins of a side are then eight powers of two.
const WIDEST: u8 = 43;
const EMPTY: Bucket = Bucket { count: 0, least: i64::MAX, greatest: i64::MIN };

thread_local! {
    static BINS: RefCell<Vec<Bucket>> = const { RefCell::new(Vec::new()) };
}

/// A shift that is no greater than that of the sketch of some buckets, and those buckets in order, joined at that shift.
/// They may still be too many. None is wider than the shift `known`, and the sketch's is at least that.
///
/// It gives nothing if the values crowd into few bins, or one is not finite.
pub fn binned(all: impl Iterator<Item = Bucket> + Clone, known: u8) -> Option<(u8, Vec<Bucket>)> {
    let widen = |[least, most]: [i64; 2], it: Bucket| [least.min(it.least), most.max(it.greatest)];
    let [least, most] = all.clone().fold([i64::MAX, i64::MIN], widen);
    (rank(f64::MIN) <= least && least <= most && most <= rank(f64::MAX)).then_some(())?;
    let fits = (most.abs_diff(least) / (2 * SIDE - 1)).checked_ilog2().map_or(0, |it| it + 1);
    let shift = (fits as u8).min(WIDEST).max(known);
    let (first, mut between) = (least >> shift, Vec::new());
    let span = (most >> shift).abs_diff(first) + 1;
    let skipped = span.saturating_sub(2 * SIDE);
    let buckets = BINS.with_borrow_mut(|bins| {
        bins.clear();
        bins.resize((span - skipped) as usize, EMPTY);
        let own = &mut bins[..];
        all.for_each(|it| {
            let at = (it.least >> shift).wrapping_sub(first) as u64;
            if at.wrapping_sub(SIDE) < skipped {
                return between.push(it);
            }
            own[(at - u64::from(at >= SIDE) * skipped) as usize].take_in(it);
        });
        between.sort_unstable_by_key(|it| it.least);
        join(&mut between, shift);
        let (lower, upper) = own.split_at_mut(own.len().min(SIDE as usize));
        [used(lower), &between, used(upper)].concat()
    });
    let halves = |it: &Bucket| 1 + usize::from((it.least ^ it.greatest) >> (shift - 1) != 0);
    let is_needed = shift == known || buckets.iter().map(halves).sum::<usize>() > Sketch::BUCKETS;
    is_needed.then_some((shift, buckets))
}

/// Moves the bins that have values to the start.
fn used(bins: &mut [Bucket]) -> &[Bucket] {
    let mut len = 0;
    for at in 0..bins.len() {
        let own = bins[at];
        (bins[len], len) = (own, len + usize::from(own.count > 0));
    }
    &bins[..len]
}
