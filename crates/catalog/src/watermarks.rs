//! Which partitions have lately been given stamps for writes.
//!
//! Every write gets its stamp from the catalog's leader, which therefore knows the last write that a
//! query must see in each partition, and says so along with the query's stamp. A log is in stamp
//! order, so a replica that has applied that write has all the others. Nobody need ask the
//! partition's leader, which may even be dead.
//!
//! It keeps the same for the few writes that may bring a partition a new value of a tag. That tells a
//! query whether a [listing](crate::Coverage) of those values is still whole.
//!
//! A watermark table only gives upper bounds. It forgets by raising its *floor*, which stands for every
//! partition that it does not name, and a new leader starts with its floor at the old ceiling.

use std::collections::BTreeSet;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use trefoil_model::{PartitionId, Stamp, Threshold};

/// Bounds what a stamp's reply carries, however many partitions take writes.
const PARTITIONS: usize = 1024;

/// The writes for which a partition's leader wants stamps.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stamped {
    /// The only partition that may log them.
    pub partition: PartitionId,
    /// False only if each value of each of their tags is in a write that the leader has applied.
    pub may_add_tags: bool,
}

/// For each partition, a stamp that none of its writes is above.
#[derive(Debug, Default)]
pub struct WriteWatermarks {
    all: LastStamps,
    adding_tags: LastStamps,
}

/// What a watermark table has noted since some stamp.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct WatermarkDelta {
    all: Delta,
    adding_tags: Delta,
}

impl WriteWatermarks {
    /// A watermark table that knows only that no write is stamped above `floor`.
    pub fn above(floor: Stamp) -> Self {
        let empty = || LastStamps { floor, ..LastStamps::default() };
        Self { all: empty(), adding_tags: empty() }
    }

    /// Notes that consecutive stamps from `first` on were issued: so many to each partition, or to
    /// none, in turn.
    pub fn note_writes(&mut self, first: Stamp, counts: &[(Option<Stamped>, u32)]) {
        let mut last = Stamp(first.0 - 1);
        for &(writes, count) in counts.iter().filter(|&&(_, count)| count > 0) {
            last.0 += i64::from(count);
            let Some(Stamped { partition, may_add_tags }) = writes else { continue };
            self.all.note(partition, last);
            if may_add_tags {
                self.adding_tags.note(partition, last);
            }
        }
    }

    /// Notes a commit as a write to each of its partitions.
    pub fn note_commit(&mut self, stamp: Stamp, record: &crate::CommitRecord) {
        for share in &record.shares {
            let stamped =
                Stamped { partition: share.partition.id(), may_add_tags: share.may_add_tags };
            self.note_writes(stamp, &[(Some(stamped), 1)]);
        }
    }

    /// What a watermark table that covers the stamps up to `known` lacks of this one.
    pub fn since(&self, known: Stamp) -> WatermarkDelta {
        WatermarkDelta { all: self.all.since(known), adding_tags: self.adding_tags.since(known) }
    }

    /// Takes in a delta, which must begin no later than this watermark table ends.
    pub fn absorb(&mut self, delta: WatermarkDelta) {
        self.all.absorb(delta.all);
        self.adding_tags.absorb(delta.adding_tags);
    }

    /// How far a replica must be to answer at `stamp`, which this watermark table must cover.
    pub fn threshold(&self, partition: PartitionId, stamp: Stamp) -> Threshold {
        self.all.threshold(partition, stamp)
    }

    /// A stamp that none of a partition's writes is above.
    pub fn last_write(&self, partition: PartitionId) -> Stamp {
        let LastStamps { floor, by_partition, .. } = &self.all;
        *by_partition.get(&partition).map_or(floor, |last| last.max(floor))
    }

    /// How far it must be to have every value of a tag that is there at `stamp`.
    pub fn tags_threshold(&self, partition: PartitionId, stamp: Stamp) -> Threshold {
        self.adding_tags.threshold(partition, stamp)
    }
}

/// The watermarks of one kind of write.
#[derive(Debug, Default)]
struct LastStamps {
    floor: Stamp,
    by_partition: HashMap<PartitionId, Stamp>,
    /// The same, oldest first. The partitions of a commit share its stamp.
    by_stamp: BTreeSet<(Stamp, PartitionId)>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Delta {
    floor: Stamp,
    /// Newest first. Each id and stamp is given by its difference from the one before, which takes
    /// about a third of the bytes.
    writes: Vec<(i64, i64)>,
}

impl LastStamps {
    fn note(&mut self, partition: PartitionId, stamp: Stamp) {
        let last = self.by_partition.entry(partition).or_insert(stamp);
        self.by_stamp.remove(&(*last, partition));
        *last = stamp.max(*last);
        self.by_stamp.insert((*last, partition));
        if self.by_stamp.len() > PARTITIONS
            && let Some((stamp, partition)) = self.by_stamp.pop_first()
        {
            self.by_partition.remove(&partition);
            self.floor = self.floor.max(stamp);
        }
    }

    fn since(&self, known: Stamp) -> Delta {
        let later = self.by_stamp.iter().rev().take_while(|&&(stamp, _)| stamp > known);
        let mut before = (0i64, 0i64);
        let difference = |(stamp, id): &(Stamp, PartitionId)| {
            let (last_id, last_stamp) = std::mem::replace(&mut before, (id.0 as i64, stamp.0));
            (before.0.wrapping_sub(last_id), before.1.wrapping_sub(last_stamp))
        };
        Delta { floor: self.floor, writes: later.map(difference).collect() }
    }

    fn absorb(&mut self, delta: Delta) {
        self.floor = self.floor.max(delta.floor);
        let (mut id, mut stamp) = (0i64, 0i64);
        for (to_id, to_stamp) in delta.writes {
            (id, stamp) = (id.wrapping_add(to_id), stamp.wrapping_add(to_stamp));
            self.note(PartitionId(id as u64), Stamp(stamp));
        }
    }

    fn threshold(&self, partition: PartitionId, stamp: Stamp) -> Threshold {
        match self.by_partition.get(&partition) {
            Some(&last) if last > self.floor => Threshold::Write(last.min(stamp)),
            _ => Threshold::Stamp(self.floor.min(stamp)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_must_reach_the_last_write_or_else_the_floor_and_never_more_than_the_query() {
        let mut watermarks = WriteWatermarks::above(Stamp(10)).all;
        for (partition, stamp) in [(1, 12), (1, 15), (1, 13), (2, 7)] {
            watermarks.note(PartitionId(partition), Stamp(stamp));
        }
        for (partition, query, threshold) in [
            (1, 20, Threshold::Write(Stamp(15))),
            (1, 14, Threshold::Write(Stamp(14))),
            (2, 20, Threshold::Stamp(Stamp(10))),
            (3, 20, Threshold::Stamp(Stamp(10))),
            (3, 5, Threshold::Stamp(Stamp(5))),
        ] {
            assert_eq!(watermarks.threshold(PartitionId(partition), Stamp(query)), threshold);
        }
    }

    #[test]
    fn each_partition_of_a_batch_is_noted_at_the_last_of_its_stamps() {
        let mut watermarks = WriteWatermarks::default();
        let to = |id, may_add_tags| Some(Stamped { partition: PartitionId(id), may_add_tags });
        watermarks.note_writes(Stamp(10), &[(to(1, true), 3), (None, 1), (to(2, false), 2)]);
        let for_tags = [1, 2].map(|id| watermarks.tags_threshold(PartitionId(id), Stamp(99)));
        assert_eq!(for_tags, [Threshold::Write(Stamp(12)), Threshold::Stamp(Stamp(0))]);
        let thresholds = [1, 2].map(|id| watermarks.threshold(PartitionId(id), Stamp(99)));
        assert_eq!(thresholds, [Stamp(12), Stamp(15)].map(Threshold::Write));
    }

    #[test]
    fn a_reply_takes_about_four_bytes_for_each_partition_that_was_written() {
        let (mut watermarks, now) = (LastStamps::default(), 1_800_000_000_000_000);
        for nth in 0..1000 {
            watermarks.note(PartitionId(30_000 + nth * 389 % 1000), Stamp(now + 500 * nth as i64));
        }
        assert!(postcard::to_stdvec(&watermarks.since(Stamp(0))).unwrap().len() < 4100);
    }

    #[test]
    fn a_copy_bounds_every_write_through_overflows_and_changes_of_leader() {
        let (mut leader, mut copy, mut known) =
            (LastStamps::default(), LastStamps::default(), Stamp(0));
        let mut last_writes = HashMap::default();
        for stamp in (1..20_000).map(Stamp) {
            let partition = PartitionId((stamp.0 as u64).pow(2) % 2999);
            leader.note(partition, stamp);
            last_writes.insert(partition, stamp);
            if stamp.0 % 7000 == 0 {
                leader = WriteWatermarks::above(stamp).all;
            }
            if stamp.0 % 1500 == 0 || stamp.0 % 1500 == 100 {
                let delta = leader.since(std::mem::replace(&mut known, stamp));
                assert!(delta.writes.len() <= PARTITIONS);
                copy.absorb(delta);
                assert_eq!(copy.threshold(partition, stamp), Threshold::Write(stamp));
                for (&partition, &last) in &last_writes {
                    let threshold = copy.threshold(partition, stamp);
                    let is_bound = matches!(threshold, Threshold::Stamp(floor) if floor >= last);
                    assert!(is_bound || threshold == Threshold::Write(last), "{threshold:?}");
                }
            }
        }
    }
}
