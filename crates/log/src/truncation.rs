//! Which entries a member drops.
//!
//! Only those that its own state machine has released. Of these, the ones that every member has are
//! of no use to anyone. The rest are kept for whoever lacks them, up to a bounded tail.
//!
//! A follower that is copying a checkpoint will need the log from there on. If the leader dropped
//! that meanwhile, the follower could start over for ever, so the leader keeps a much longer tail
//! for a follower that answers than for one that is away.

use crate::Options;
use crate::storage::Storage;

/// How much longer the tail may be for a follower that answers.
const CATCH_UP_FACTOR: u64 = 8;
/// Dropping costs a write, so it waits until this fraction of a tail can go.
const STEPS_PER_TAIL: u64 = 64;

/// How far the members of a group have got.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Marks {
    /// This member's state machine holds the entries up to here.
    pub released: u64,
    /// So does the log of every member.
    pub everyone: u64,
    /// So does the log of every member that answers, if this one leads.
    pub everyone_answering: Option<u64>,
    /// The write-ahead log will have to copy the entries up to here, unless they are dropped.
    pub overdue: u64,
}

/// The last entry to drop now, if any.
pub(crate) fn cut(storage: &Storage, marks: Marks, options: &Options) -> Option<u64> {
    let (bytes, entries) = (options.tail_bytes as u64, options.tail_entries);
    let base_for = |tails: u64| {
        storage.base_for_tail(
            marks.released,
            bytes.saturating_mul(tails),
            entries.saturating_mul(tails),
        )
    };
    let mut cut = base_for(1).max(marks.everyone.min(marks.released));
    if let Some(needed) = marks.everyone_answering {
        cut = cut.min(needed).max(base_for(CATCH_UP_FACTOR));
    }
    let step = storage.base_for_tail(cut, bytes / STEPS_PER_TAIL, entries / STEPS_PER_TAIL);
    (step.max(cut.min(marks.overdue)) > storage.base()).then_some(cut)
}

#[cfg(test)]
mod tests {
    use raft::eraftpb::Entry;
    use trefoil_model::PartitionId;

    use super::*;
    use crate::cache::weight;
    use crate::disk::Ballot;

    #[test]
    fn the_tail_is_kept_only_for_those_who_lack_it() {
        let entry = |index| Entry { index, term: 1, data: vec![0; 900].into(), ..Entry::default() };
        let mut storage = Storage::default();
        storage.update(PartitionId(1), Ballot::default(), 200, (1..=200).map(entry).collect());
        let by_count = Options { tail_entries: 10, ..Options::default() };
        let by_size = Options { tail_bytes: 10 * weight(&entry(1)), ..Options::default() };

        let cases = [
            ("nothing released", 0, 200, None, None),
            ("all have it", 100, 200, Some(200), Some(100)),
            ("one is a little behind", 100, 95, Some(95), Some(95)),
            ("one is away", 100, 20, Some(200), Some(90)),
            ("a follower's view of that", 100, 20, None, Some(90)),
            ("it is back", 100, 50, Some(50), Some(50)),
            ("it is copying a checkpoint", 60, 0, Some(0), None),
            ("and takes too long", 100, 0, Some(0), Some(20)),
        ];
        for (case, released, everyone, everyone_answering, expected) in cases {
            let marks = Marks { released, everyone, everyone_answering, overdue: 0 };
            assert_eq!(cut(&storage, marks, &by_count), expected, "{case}");
            assert_eq!(cut(&storage, marks, &by_size), expected, "{case}");
        }
        let marks = Marks { released: 100, everyone: 200, everyone_answering: None, overdue: 0 };
        assert_eq!(
            cut(&storage, marks, &Options::default()),
            None,
            "too little to be worth a write"
        );
        assert_eq!(cut(&storage, Marks { overdue: 1, ..marks }, &Options::default()), Some(100));
    }
}
