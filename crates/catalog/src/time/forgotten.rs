//! Refusing snapshots from a time that the disks have forgotten.
//!
//! Two disks that go back in one power cut may look just like honest ones, and the writes since are then lost. A
//! client's pinned stamp does not go back with them, and would be answered without those writes. It lies above the
//! last ceiling on the disks, so stamps from there on must not be mistaken for it:
//!
//! - After a short outage they jump to the clocks, and the catalog notes which were *skipped*.
//! - After a long one, or with clocks that are behind, they go on from the ceiling. So queries only ever read at half
//!   of their epoch's stamps, and change to the other half then.

use trefoil_model::{ErrorKind, Result, Stamp};

use super::Timekeeping;
use crate::{Catalog, ReadStamps};

impl Timekeeping {
    pub(crate) fn note_skipped(&mut self, after: Stamp, before: Stamp) {
        self.skipped.retain(|&(_, end)| end > before.horizon());
        self.skipped.push((after, before));
    }

    /// To change back soon would let in what the last change has shut out. So a second leader may also say this of
    /// the same outage.
    pub(crate) fn note_resumed(&mut self, ceiling: Stamp) {
        if self.resumed.is_none_or(|earlier| earlier < ceiling.horizon()) {
            (self.resumed, self.reads_at_second_half) = (Some(ceiling), !self.reads_at_second_half);
        }
    }
}

impl Catalog {
    /// The stamps that queries are given now. Their step is the same throughout an epoch.
    pub fn read_stamps(&self) -> ReadStamps {
        self.epoch.read_stamps().half(self.time.reads_at_second_half)
    }

    /// Fails if a snapshot was never issued, as the disks tell it, but may have been in a time that they have forgotten.
    pub fn check_not_forgotten(&self, snapshot: Stamp) -> Result<()> {
        let Timekeeping { skipped, resumed, reads_at_second_half, .. } = &self.time;
        let is_skipped =
            skipped.iter().any(|&(after, before)| after < snapshot && snapshot < before);
        let is_of_other_half = resumed.is_some_and(|ceiling| snapshot > ceiling)
            && self.epoch.read_stamps().half(!reads_at_second_half).contains(snapshot);
        if !is_skipped && !is_of_other_half {
            return Ok(());
        }
        let unknown = format!("the cluster has no record of having issued snapshot {snapshot}");
        Err(ErrorKind::SnapshotTooOld.error(unknown).with_hint(
            "If trefoil_snapshot() returned it, disks have gone back in time, and saved writes may be lost.",
        ))
    }
}

#[cfg(test)]
mod tests {
    use crate::example::{SECOND, at, catalog_with_windows};
    use crate::{Catalog, Change};

    fn resumed(copy: &Catalog, second: i64) -> Catalog {
        let mut catalog = copy.clone();
        catalog.apply(at(second + 1), &Change::ResumeStamps(at(second))).unwrap();
        catalog
    }

    /// Whether `catalog` takes a stamp that `issuer` gave out at that second.
    fn takes(catalog: &Catalog, issuer: &Catalog, second: i64) -> bool {
        catalog.check_not_forgotten(issuer.read_stamps().from(at(second))).is_ok()
    }

    #[test]
    fn stamps_that_go_on_after_an_outage_are_not_those_that_may_have_been_forgotten() {
        let (first, mut recovered) = (catalog_with_windows(1), catalog_with_windows(1));
        recovered.begin_epoch(7, at(50), 50 * SECOND);
        for mut copy in [first, recovered] {
            for ceiling in [100, 2000, 4000] {
                let after = resumed(&copy, ceiling);
                // A leader may die before it has accounted for the outage.
                for catalog in [&after, &resumed(&after, ceiling + 2)] {
                    assert!(
                        takes(catalog, &copy, ceiling - 1) && takes(catalog, &after, ceiling + 9)
                    );
                    assert!(!takes(catalog, &copy, ceiling + 9));
                }
                copy = after;
            }
        }
    }

    #[test]
    fn a_short_outage_does_not_use_up_the_change_of_halves_that_a_long_one_needs() {
        let mut copy = catalog_with_windows(1);
        copy.apply(at(130), &Change::SkipStamps(at(100))).unwrap();
        assert!(!takes(&resumed(&copy, 200), &copy, 209));
    }

    /// A known issue. Such clocks look right, so stamps jump to them and keep their half.
    #[test]
    #[should_panic(expected = "a forgotten stamp is issued again")]
    fn a_forgotten_snapshot_is_refused_even_with_clocks_that_are_slow_by_less_than_the_outage() {
        let (copy, mut after) = (catalog_with_windows(1), catalog_with_windows(1));
        after.apply(at(130), &Change::SkipStamps(at(100))).unwrap();
        assert!(!takes(&after, &copy, 129));
        assert!(!takes(&after, &copy, 160), "a forgotten stamp is issued again");
    }

    /// A known issue. There are only two halves.
    #[test]
    #[should_panic(expected = "a forgotten stamp is issued again")]
    fn a_forgotten_snapshot_is_refused_even_after_two_long_outages_in_a_row() {
        let copy = resumed(&catalog_with_windows(1), 100);
        assert!(!takes(&resumed(&copy, 200), &copy, 209), "a forgotten stamp is issued again");
    }
}
