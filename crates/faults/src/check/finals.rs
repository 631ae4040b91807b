//! Checks the buckets of the continuous aggregate that have outlived their raw rows.
//!
//! No later snapshot may change or lack such a bucket. And since the rows of site 0 are only ever added, a bucket
//! counts at least as many as any earlier snapshot had in the raw table. Their tally bounds that from above.

use std::collections::BTreeMap;

use super::{Report, Violation};
use crate::derived::Sight;
use crate::history::Recovery;

/// What a snapshot showed of a bucket, the line that says so, and that sight.
type Known<'a, T> = BTreeMap<i64, (T, usize, &'a Sight)>;

/// Takes the first sight of the buckets at each stamp, with its line, in the order of the stamps.
pub fn check<'a>(
    sights: impl Iterator<Item = (usize, &'a Sight)>,
    recoveries: &[&Recovery],
    report: &mut Report,
) {
    let (mut finals, mut added) = (Known::<&str>::new(), Known::<u64>::new());
    for (line, sight) in sights {
        let still_holds = |earlier: &Sight| {
            let mut since = recoveries.iter().filter(|it| it.start < sight.call.end);
            !since.any(|it| it.may_lose(&earlier.call, [Recovery::OTHER_TABLES].into_iter()))
        };
        finals.retain(|_, (.., earlier)| still_holds(earlier));
        added.retain(|_, (.., earlier)| still_holds(earlier));

        let stored = BTreeMap::from_iter(sight.aggregate.iter().map(|(at, rows)| (*at, &**rows)));
        let rows_of = |bucket| stored.get(bucket).copied().unwrap_or_default();
        let changed = finals.iter().filter(|(at, it)| rows_of(*at) != it.0);
        let short = added.iter().filter(|(at, it)| added_rows(rows_of(*at)) < it.0);
        let mut wrong = changed.map(|(at, it)| (at, it.1)).chain(short.map(|(at, it)| (at, it.1)));
        if let Some((bucket, earlier)) = wrong.next() {
            let evidence = format_args!("line {line}: bucket {bucket}, after line {earlier}");
            report.add(Violation::LostBucket, evidence);
        }

        let oldest_raw = sight.raw.first().map_or(i64::MAX, |(at, _)| *at);
        for (&bucket, &rows) in stored.range(..oldest_raw) {
            finals.entry(bucket).or_insert((rows, line, sight));
        }
        for (bucket, rows) in &sight.raw {
            let count = added_rows(rows);
            if added.get(bucket).is_none_or(|known| known.0 < count) {
                added.insert(*bucket, (count, line, sight));
            }
        }
    }
}

/// The count of site 0, whose row is a bucket's first.
fn added_rows(rows: &str) -> u64 {
    rows.strip_prefix("0 ").and_then(|it| it.split(' ').next()?.parse().ok()).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::derived::Subject;
    use crate::history::{Call, Snapshot};

    fn sight(start: u64, aggregate: &[(i64, &str)], raw: &[(i64, &str)]) -> Sight {
        let own = |rows: &[(i64, &str)]| rows.iter().map(|&(at, it)| (at, it.into())).collect();
        Sight {
            subject: Subject::Buckets,
            snapshot: Snapshot::Fresh,
            stamp: Some(start as i64),
            numbers: Vec::new(),
            aggregate: own(aggregate),
            raw: own(raw),
            call: Call { start, end: start + 1, ..Call::default() },
        }
    }

    #[test]
    fn a_bucket_may_lose_nothing_unless_a_recovery_may_have_lost_it() {
        let (old, young) = ((0, "0 2 1.5; 1 4 0.5"), (3, "0 5 1.5"));
        let recovery = |kept_before| {
            Some(Recovery { start: 10, end: 20, kept_before, emptied: 0, accepted: None })
        };
        for (later, recovery, passes) in [
            (&[old, young][..], None, true),
            (&[old, (3, "0 6 1.5")], None, true),
            (&[young], None, false),
            (&[(0, "0 2 1.5; 1 4 0.7"), young], None, false),
            (&[old, (3, "0 4 1.5")], None, false),
            (&[old], None, false),
            (&[young], recovery(8), false),
            (&[young], recovery(4), true),
        ] {
            let sights = [sight(5, &[old, young], &[young]), sight(30, later, &[])];
            let mut report = Report::default();
            check((1..).zip(&sights), &Vec::from_iter(&recovery), &mut report);
            assert_eq!(report.passed(), passes, "{later:?} after {recovery:?}");
        }
    }
}
