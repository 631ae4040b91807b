//! Which entries a member drops.
//!
//! Only those that its own state machine has released. Of these, the ones that every member has are
//! of no use to anyone. The rest are kept for whoever lacks them, up to a bounded tail.
//!
//! A follower that is copying a checkpoint will need the log from there on. If that were dropped
//! meanwhile, the follower could start over for ever. So the tail does not limit what is kept for a member that
//! answers, and every member keeps it, since any may be the next leader.
//!
//! What all of a node's groups keep for others has one bound, so that it cannot fill the disk.

use crate::Options;
use crate::storage::Storage;

/// The most entries that are kept for a member that answers, since each takes some memory.
const CATCH_UP_ENTRIES: u64 = 1 << 19;
/// Dropping costs a write, so it waits until this fraction of a tail can go, or so many bytes.
const STEPS_PER_TAIL: u64 = 64;
const LONGEST_STEP: u64 = 512 << 10;

/// How far the members of a group have got.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Marks {
    /// This member's state machine holds the entries up to here.
    pub released: u64,
    /// So does the log of every member.
    pub everyone: u64,
    /// So does the log of every member that answers the leader.
    pub everyone_answering: u64,
    /// The write-ahead log will have to copy the entries up to here, unless they are dropped.
    pub overdue: u64,
}

/// The most bytes that any group may keep, if all together may keep `room` and now keep these.
pub(crate) fn allowance(mut kept: Vec<u64>, mut room: u64) -> u64 {
    kept.sort_unstable_by(|a, b| b.cmp(a));
    while let [_, .., least] = kept[..]
        && least <= room / kept.len() as u64
    {
        room -= least;
        kept.pop();
    }
    room / kept.len().max(1) as u64
}

/// The last entry to drop now, if any, given the group's [`allowance`].
pub(crate) fn cut(
    storage: &Storage,
    marks: Marks,
    allowance: u64,
    options: &Options,
) -> Option<u64> {
    let (bytes, entries) = (allowance.min(options.tail_bytes as u64), options.tail_entries);
    let base_for = |bytes, entries| storage.base_for_tail(marks.released, bytes, entries);
    let cut = base_for(bytes, entries)
        .max(marks.everyone.min(marks.released))
        .min(marks.everyone_answering)
        .max(base_for(allowance, entries.max(CATCH_UP_ENTRIES)));
    let step_bytes = LONGEST_STEP.min(bytes / STEPS_PER_TAIL);
    let step = storage.base_for_tail(cut, step_bytes, entries / STEPS_PER_TAIL);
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

        let room = 80 * weight(&entry(1)) as u64;
        let cases = [
            ("nothing released", 0, 200, 200, None),
            ("all have it", 100, 200, 200, Some(100)),
            ("one is a little behind", 100, 95, 95, Some(95)),
            ("one is away", 100, 20, 200, Some(90)),
            ("it is back", 100, 50, 50, Some(50)),
            ("it is copying a checkpoint", 80, 0, 0, None),
            ("and the disk has no more room for that", 100, 0, 0, Some(20)),
        ];
        for (case, released, everyone, everyone_answering, expected) in cases {
            let marks = Marks { released, everyone, everyone_answering, overdue: 0 };
            assert_eq!(cut(&storage, marks, room, &by_count), expected, "{case}");
            assert_eq!(cut(&storage, marks, room, &by_size), expected, "{case}");
        }
        let copying = Marks { released: 200, everyone: 0, everyone_answering: 0, overdue: 0 };
        assert_eq!(cut(&storage, copying, u64::MAX, &by_count), None, "it may take many tails");
        let away = Marks { everyone_answering: 200, ..copying };
        assert_eq!(cut(&storage, away, room, &Options::default()), Some(120), "the disk is small");

        let marks = Marks { released: 100, everyone: 200, everyone_answering: 200, overdue: 0 };
        let cut = |marks| cut(&storage, marks, u64::MAX, &Options::default());
        assert_eq!(cut(marks), None, "too little to be worth a write");
        assert_eq!(cut(Marks { overdue: 1, ..marks }), Some(100));
    }

    #[test]
    fn only_the_longest_tails_are_cut_to_fit_the_room() {
        for (kept, expected) in [
            (&[][..], 100),
            (&[500], 100),
            (&[10, 20], 90),
            (&[10, 70, 500], 45),
            (&[40, 40, 40, 40], 25),
        ] {
            assert_eq!(allowance(kept.into(), 100), expected, "{kept:?}");
        }
    }
}
