//! Which snapshots can be pinned. One keeps its answer or is refused, whatever has happened since.
//!
//! Saved writes can be lost in a forced recovery, and in a *lapse*: when most voters of a group have lost their
//! marks at once, so that their disks may all have gone back in time. Both do two things before the group serves:
//!
//! - They raise the *barrier*, up to which no stamp can be read. That ends the snapshots which the catalog
//!   remembers.
//! - If the catalog may have forgotten stamps too, [ids](SnapshotId) *leap* by a random amount. That ends the
//!   snapshots which it does not remember, and those of any other cluster that goes on from the same disks.
//!
//! Stamps themselves never leap. The horizon, the trash and leases all measure time by them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trefoil_model::{Error, ErrorKind, NodeId, Result, SnapshotId, Stamp};

use crate::Catalog;

const YEAR: u64 = 365 * 86_400 * 1_000_000;
/// A leap clears the ids of a forgotten time of up to this length for certain.
const LEAST_LEAP: u64 = YEAR;
/// It adds up to this much. Only the ids of the last quarter of an hour can be pinned, so a foreign one is among
/// them about once in a million.
const RANDOM_LEAP: u64 = 30 * YEAR;
/// After some 9,000 leaps the shift starts over, so that ids stay within a `bigint`.
const SHIFTS: u64 = 1 << 62;
const BEFORE_BARRIER: &str = "is from before the cluster was recovered or lost power";

/// The voters in a lapse, each with a number that its node draws at each reboot.
pub type Lapse = BTreeMap<NodeId, u64>;

/// What the catalog knows of lapses and leaps.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshots {
    /// What is added to a stamp to give its id.
    shift: i64,
    /// The stamp at which the last lapse was noted.
    lapsed: Stamp,
    /// The reboots that are known to have come before that. A power cut is a lapse of every group, and should
    /// raise the barrier only once.
    covered: Lapse,
}

impl Snapshots {
    pub(crate) fn leap(&mut self, random: u64) {
        self.shift = ((self.shift as u64 + LEAST_LEAP + random % RANDOM_LEAP) % SHIFTS) as i64;
    }
}

impl Catalog {
    /// What clients call the snapshot at `stamp`.
    pub fn snapshot_id(&self, stamp: Stamp) -> SnapshotId {
        SnapshotId(stamp.0.saturating_add(self.snapshots.shift))
    }

    /// The stamp of a pinned snapshot, unless that cannot be read. Any stamp up to a `fresh` one is a fixed cut,
    /// since every later write is stamped above that.
    pub fn pinned_stamp(&self, id: SnapshotId, fresh: Stamp) -> Result<Stamp> {
        let stamp = Stamp(id.0.saturating_sub(self.snapshots.shift));
        let refusal = |why: &str| ErrorKind::SnapshotTooOld.error(format!("snapshot {id} {why}"));
        self.check_barrier(stamp).map_err(|_| refusal(BEFORE_BARRIER))?;
        if stamp < fresh.horizon() {
            Err(refusal("is too old"))
        } else if self.time.has_skipped(stamp) {
            Err(refusal("is from a time in which no stamp was issued").with_hint(
                "If trefoil_snapshot() returned it, disks have gone back in time, and saved writes may be lost.",
            ))
        } else if self.snapshots.shift != 0 && stamp.horizon() > fresh {
            Err(refusal(&format!("{BEFORE_BARRIER}, or was never issued")))
        } else if stamp > fresh {
            Err(ErrorKind::InvalidParameter
                .error(format!("snapshot {id} has not been issued"))
                .with_hint("Use a stamp from SELECT trefoil_snapshot()."))
        } else {
            Ok(stamp)
        }
    }

    /// No snapshot up to this stamp can be read, since it may have lost rows.
    pub fn barrier(&self) -> Stamp {
        self.recovered.max(self.snapshots.lapsed)
    }

    /// Fails if a snapshot is not above the [barrier](Self::barrier).
    pub fn check_barrier(&self, snapshot: Stamp) -> Result<()> {
        if snapshot > self.barrier() || self.barrier() == Stamp::default() {
            return Ok(());
        }
        Err(ErrorKind::SnapshotTooOld.error(format!("the snapshot {BEFORE_BARRIER}")))
    }

    /// Whether a snapshot was refused because of the barrier, and not for its age.
    pub fn is_refusal_by_barrier(error: &Error) -> bool {
        error.kind == ErrorKind::SnapshotTooOld && error.message.contains(BEFORE_BARRIER)
    }

    /// Whether the barrier has been raised since all the nodes of a lapse rebooted.
    pub fn covers(&self, lapse: &Lapse) -> bool {
        self.uncovered(lapse).next().is_none()
    }

    fn uncovered(&self, lapse: &Lapse) -> impl Iterator<Item = NodeId> {
        let is_new = |&(node, reboot): &(_, _)| self.snapshots.covered.get(node) != Some(reboot);
        lapse.iter().filter(is_new).map(|(&node, _)| node)
    }

    pub(crate) fn note_lapse(&mut self, stamp: Stamp, lapse: &Lapse, random: u64) {
        // Also if it is a partition's lapse, since the catalog's own would count as covered from now on.
        let voters = || self.voters.iter().chain(&self.leaving_voters);
        if self.uncovered(lapse).any(|node| voters().any(|voter| voter.node == node)) {
            self.snapshots.leap(random);
        }
        if !self.covers(lapse) {
            self.snapshots.lapsed = stamp;
            self.snapshots.covered.extend(lapse);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Change;
    use crate::example::{SECOND, TABLE, at, catalog_with_windows};

    fn of_three_voters() -> Catalog {
        let voter = |node| trefoil_model::MemberId { node: NodeId(node), incarnation: 0 };
        Catalog { voters: (1..=3).map(voter).collect(), ..catalog_with_windows(1) }
    }

    /// Stands for the `nth` number that is drawn at random.
    fn drawn(nth: u64) -> u64 {
        (nth + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }

    /// The catalog after these nodes, each after this reboot, have had a lapse at a second.
    fn lapsed(before: &Catalog, second: i64, nodes: &[u32], reboot: u64) -> Catalog {
        let (mut catalog, lapse) = (before.clone(), nodes.iter().map(|&it| (NodeId(it), reboot)));
        let change = Change::NoteLapse { lapse: lapse.collect(), random: drawn(reboot) };
        catalog.apply(at(second), &change).unwrap();
        catalog
    }

    /// The copy is from second 1000.
    fn restored(copy: &Catalog, nth: u64, clocks: i64) -> Catalog {
        let mut catalog = copy.clone();
        catalog.begin_epoch(drawn(nth), at(1000), clocks * SECOND + copy.time.offset());
        catalog
    }

    /// What `catalog` says at second 2000 to the snapshot that `issuer` gave out at `second`.
    fn pin(catalog: &Catalog, issuer: &Catalog, second: i64) -> Result<Stamp, ErrorKind> {
        catalog.pinned_stamp(issuer.snapshot_id(at(second)), at(2000)).map_err(|error| error.kind)
    }

    fn assert_each_takes_only_its_own(catalogs: &[Catalog]) {
        for (one, catalog) in catalogs.iter().enumerate() {
            for (other, issuer) in catalogs.iter().enumerate() {
                let expected = (one == other).then_some(at(1990)).ok_or(ErrorKind::SnapshotTooOld);
                assert_eq!(pin(catalog, issuer, 1990), expected, "{one} is asked for {other}'s");
            }
        }
    }

    #[test]
    fn a_pinned_snapshot_must_be_issued_and_is_good_for_ten_minutes() {
        let new = of_three_voters();
        for catalog in [&new, &lapsed(&new, 10, &[1, 2], 0), &restored(&new, 0, 1000)] {
            assert_eq!(pin(catalog, catalog, 2000), Ok(at(2000)));
            assert_eq!(pin(catalog, catalog, 1400), Ok(at(1400)));
            assert_eq!(pin(catalog, catalog, 1050), Err(ErrorKind::SnapshotTooOld));
            assert_eq!(pin(catalog, catalog, 2001), Err(ErrorKind::InvalidParameter));
            for id in [i64::MIN, i64::MAX] {
                assert!(catalog.pinned_stamp(SnapshotId(id), at(2000)).is_err());
            }
        }
    }

    #[test]
    fn a_lapse_ends_the_snapshots_that_the_disks_remember_and_those_that_they_have_forgotten() {
        let copy = of_three_voters();
        let after = lapsed(&copy, 1500, &[1, 2], 0);
        for second in [1499, 1500, 1501, 1990, 300 * 86_400] {
            assert_eq!(pin(&after, &copy, second), Err(ErrorKind::SnapshotTooOld));
            assert!(after.snapshot_id(at(1501)) > copy.snapshot_id(at(second)));
        }
    }

    #[test]
    fn no_two_lapses_share_a_snapshot_whether_or_not_one_remembers_the_other() {
        let copy = of_three_voters();
        let mut all = Vec::from_iter((0..30).map(|reboot| lapsed(&copy, 1500, &[1, 2], reboot)));
        for reboot in 30..60 {
            all.push(lapsed(all.last().unwrap(), 1500 + reboot as i64, &[1, 2], reboot));
        }
        assert_each_takes_only_its_own(&all);
    }

    #[test]
    fn no_two_restores_share_a_snapshot_whatever_their_clocks_say() {
        let copy = of_three_voters();
        for clocks in [0, 985, 1000, 1880] {
            let mut all = Vec::from_iter((0..30).map(|nth| restored(&copy, nth, clocks)));
            (30..60).for_each(|nth| all.push(restored(all.last().unwrap(), nth, clocks)));
            assert_each_takes_only_its_own(&all);
            for second in [999, 1060, 1990, 30 * 86_400] {
                assert!(
                    all.iter().all(|it| pin(it, &copy, second) == Err(ErrorKind::SnapshotTooOld))
                );
            }
        }
    }

    /// A known issue: the copy cannot know how far the ids have leapt since.
    #[test]
    #[should_panic(expected = "the ids have fallen")]
    fn ids_rise_through_a_restore_of_a_copy_from_before_power_cuts() {
        let copy = of_three_voters();
        let last = (0..40).fold(copy.clone(), |it, reboot| lapsed(&it, 1500, &[1, 2], reboot));
        let after = restored(&copy, 0, 1900).snapshot_id(at(2000));
        assert!(after > last.snapshot_id(at(1600)), "the ids have fallen");
    }

    #[test]
    fn one_power_cut_raises_the_barrier_once_and_a_later_reboot_again() {
        let first = lapsed(&of_three_voters(), 1500, &[1, 2, 3], 7);
        assert_eq!(pin(&lapsed(&first, 1600, &[2, 3], 7), &first, 1550), Ok(at(1550)));
        for later in [lapsed(&first, 1600, &[2, 3], 8), lapsed(&first, 1600, &[3, 9], 7)] {
            assert_eq!(pin(&later, &first, 1550), Err(ErrorKind::SnapshotTooOld));
        }
    }

    #[test]
    fn a_lapse_moves_neither_the_time_nor_the_end_of_the_trash() {
        let mut before = of_three_voters();
        before.apply(at(10), &Change::DropTable(TABLE)).unwrap();
        let after = lapsed(&before, 20, &[1, 2], 0);
        let seen = |it: &Catalog| (it.time.at(at(30)), it.trash()[0].kept_until);
        assert_eq!(seen(&after), seen(&before));
    }

    #[test]
    fn ids_stay_within_a_bigint_however_often_they_leap() {
        let mut catalog = of_three_voters();
        for nth in 0..100_000 {
            let before = catalog.snapshot_id(at(1990));
            catalog.snapshots.leap(drawn(nth));
            assert_eq!(pin(&catalog, &catalog, 1990), Ok(at(1990)));
            assert!(catalog.pinned_stamp(before, at(2000)).is_err());
        }
    }

    #[test]
    fn an_outage_without_a_lapse_ends_only_the_snapshots_that_it_has_skipped() {
        let (before, mut after) = (of_three_voters(), of_three_voters());
        after.apply(at(1530), &Change::SkipStamps(at(1500))).unwrap();
        assert_eq!(
            [1499, 1529, 1531].map(|it| pin(&after, &before, it).is_ok()),
            [true, false, true]
        );
    }
}
