//! Runs of equal items.

use std::ops::Range;

/// Where `items` are the same as their neighbours. Runs tend to be long, so they are compared many
/// at a time.
pub fn runs<T: Copy + Eq>(items: &[T]) -> impl Iterator<Item = Range<usize>> + '_ {
    const STRIDE: usize = 16;
    let mut end = 0;
    std::iter::from_fn(move || {
        let (start, &first) = (end, items.get(end)?);
        let is_same = |some: &&[T; STRIDE]| some.iter().fold(true, |all, &it| all & (it == first));
        end += STRIDE * items[end..].as_chunks().0.iter().take_while(is_same).count();
        end += items[end..].iter().take_while(|&&item| item == first).count();
        Some(start..end)
    })
}

/// All the [`runs`], if they are so long that to work on each whole is quicker than on each item.
pub fn if_long<T: Copy + Eq>(items: &[T]) -> Option<Vec<Range<usize>>> {
    let most = items.len() / 32;
    Some(Vec::from_iter(runs(items).take(most + 1))).filter(|all| all.len() <= most)
}
