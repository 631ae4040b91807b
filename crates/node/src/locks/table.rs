//! Who holds which rows, and who waits for them. It knows nothing of calls or clocks.
//!
//! A request gets all of its keys or none, so two single statements never deadlock. Requests are granted in
//! their order of arrival, except that one whose transaction has locks already passes those that wait.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use serde::{Deserialize, Serialize};
use trefoil_model::TableId;

/// Beyond so many keys in all, a request takes its whole table, which bounds the memory to about 100 MB.
const MOST_KEYS: usize = 2_000_000;

/// A transaction that may hold locks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct HolderId {
    /// Drawn at random each time that its node starts.
    pub process: u64,
    pub number: u64,
}

/// What one request wants.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Claim {
    pub holder: HolderId,
    /// Counts the holder's requests. A repeated request has the same step.
    pub step: u64,
    pub table: TableId,
    /// Hashes of keys, ascending. `None` stands for all rows.
    pub keys: Option<Vec<u64>>,
}

impl Claim {
    fn overlaps(&self, other: &Self) -> bool {
        self.table == other.table
            && (self.keys.as_ref().zip(other.keys.as_ref()))
                .is_none_or(|(own, others)| own.iter().any(|it| others.binary_search(it).is_ok()))
    }
}

/// What became of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Answer {
    Granted,
    /// It is in the queue, and keeps its place if it is repeated.
    Waiting,
    /// To wait would close a cycle, so it has left the queue.
    Deadlock,
}

#[derive(Default)]
struct Rows {
    by_key: HashMap<u64, HolderId>,
    whole: Option<HolderId>,
    /// How many granted claims each holder has in the table.
    claims: BTreeMap<HolderId, usize>,
}

#[derive(Default)]
pub(super) struct LockTable {
    tables: BTreeMap<TableId, Rows>,
    /// Each holder's granted claims, with only the locks that were new to it.
    held: BTreeMap<HolderId, Vec<Claim>>,
    /// Oldest first, and at most one for each holder.
    queue: Vec<Claim>,
    keys: usize,
}

impl LockTable {
    /// Grants a claim, or queues it in the place of its holder's earlier one.
    pub fn request(&mut self, mut claim: Claim) -> Answer {
        let holder = claim.holder;
        if !self.queue.iter().any(|it| (it.holder, it.step) == (holder, claim.step)) {
            if self.held.get(&holder).is_some_and(|all| all.iter().any(|it| it.step == claim.step))
            {
                return Answer::Granted;
            }
            claim.keys.take_if(|keys| self.keys + keys.len() > MOST_KEYS);
            self.queue.retain(|it| it.holder != holder);
            self.queue.push(claim);
            self.grant_what_is_free();
        }
        if !self.is_waiting(holder) {
            Answer::Granted
        } else if self.waits_for_itself(holder) {
            self.stop_waiting(holder);
            Answer::Deadlock
        } else {
            Answer::Waiting
        }
    }

    pub fn is_waiting(&self, holder: HolderId) -> bool {
        self.queue.iter().any(|it| it.holder == holder)
    }

    fn stop_waiting(&mut self, holder: HolderId) {
        self.queue.retain(|it| it.holder != holder);
        self.grant_what_is_free();
    }

    /// Ends a holder's claims of these steps, granted or waiting.
    pub fn release(&mut self, holder: HolderId, steps: std::ops::Range<u64>) {
        self.queue.retain(|it| it.holder != holder || !steps.contains(&it.step));
        let mut kept = self.held.remove(&holder).unwrap_or_default();
        for claim in kept.extract_if(.., |it| steps.contains(&it.step)) {
            let rows = self.tables.get_mut(&claim.table).expect("a granted claim has its table");
            rows.whole.take_if(|_| claim.keys.is_none());
            for key in claim.keys.iter().flatten() {
                assert_eq!(rows.by_key.remove(key), Some(holder), "a key has one holder");
                self.keys -= 1;
            }
            *rows.claims.entry(holder).or_default() -= 1;
            rows.claims.retain(|_, &mut count| count > 0);
            if rows.claims.is_empty() {
                self.tables.remove(&claim.table);
            }
        }
        if !kept.is_empty() {
            self.held.insert(holder, kept);
        }
        self.grant_what_is_free();
    }

    fn grant_what_is_free(&mut self) {
        let mut at = 0;
        while at < self.queue.len() {
            if self.blockers(at).next().is_some() {
                at += 1;
                continue;
            }
            let mut claim = self.queue.remove(at);
            let (holder, rows) = (claim.holder, self.tables.entry(claim.table).or_default());
            match &mut claim.keys {
                Some(keys) => keys.retain(|&key| rows.by_key.insert(key, holder).is_none()),
                keys @ None if rows.whole == Some(holder) => *keys = Some(Vec::new()),
                None => rows.whole = Some(holder),
            }
            self.keys += claim.keys.as_ref().map_or(0, Vec::len);
            *rows.claims.entry(holder).or_default() += 1;
            self.held.entry(holder).or_default().push(claim);
        }
    }

    /// The holders for which the claim at this place of the queue waits. One may come several times.
    fn blockers(&self, at: usize) -> impl Iterator<Item = HolderId> {
        let claim = &self.queue[at];
        let holding = self.tables.get(&claim.table).into_iter().flat_map(move |rows| {
            let of_keys = claim.keys.iter().flatten().filter_map(|key| rows.by_key.get(key));
            let of_any = rows.claims.keys().filter(move |_| claim.keys.is_none());
            rows.whole.iter().chain(of_any).chain(of_keys).copied()
        });
        // Nobody waits for a lock of a holder that has none, so to make it queue closes no cycle.
        let ahead = if self.held.contains_key(&claim.holder) { &[] } else { &self.queue[..at] };
        let ahead = ahead.iter().filter(move |it| it.overlaps(claim)).map(|it| it.holder);
        holding.chain(ahead).filter(move |&it| it != claim.holder)
    }

    fn waits_for_itself(&self, holder: HolderId) -> bool {
        let (mut reached, mut next) = (BTreeSet::new(), vec![holder]);
        while let Some(waiter) = next.pop() {
            if let Some(at) = self.queue.iter().position(|it| it.holder == waiter) {
                next.extend(self.blockers(at).filter(|&it| reached.insert(it)));
            }
        }
        reached.contains(&holder)
    }
}

#[cfg(test)]
mod tests {
    use super::Answer::{Deadlock, Granted, Waiting};
    use super::*;

    const ALL: std::ops::Range<u64> = 0..u64::MAX;

    fn holder(number: u64) -> HolderId {
        HolderId { process: 1, number }
    }

    /// No keys stand for the whole table.
    fn claim(number: u64, step: u64, keys: &[u64]) -> Claim {
        let keys = (!keys.is_empty()).then(|| keys.to_vec());
        Claim { holder: holder(number), step, table: TableId(1), keys }
    }

    #[test]
    fn requests_wait_only_for_rows_that_others_hold_or_were_waiting_for() {
        for (case, requests) in [
            ("other keys", &[(1, &[1, 2][..], Granted), (2, &[3], Granted)][..]),
            ("its own key", &[(1, &[1], Granted), (1, &[1, 2], Granted), (1, &[], Granted)]),
            ("one shared key", &[(1, &[1, 2], Granted), (2, &[2, 3], Waiting)]),
            ("a table after a key", &[(1, &[1], Granted), (2, &[], Waiting)]),
            ("a key after a table", &[(1, &[], Granted), (2, &[9], Waiting)]),
            ("a newcomer queues", &[(1, &[1], Granted), (2, &[], Waiting), (3, &[2], Waiting)]),
            ("a holder passes", &[(1, &[1], Granted), (2, &[], Waiting), (1, &[2], Granted)]),
            (
                "a cycle of three",
                &[
                    (1, &[1], Granted),
                    (2, &[2], Granted),
                    (3, &[3], Granted),
                    (1, &[2], Waiting),
                    (2, &[3], Waiting),
                    (3, &[1], Deadlock),
                ],
            ),
        ] {
            let mut table = LockTable::default();
            for (&(number, keys, expected), step) in requests.iter().zip(0..) {
                assert_eq!(table.request(claim(number, step, keys)), expected, "{case}: {step}");
            }
        }
    }

    #[test]
    fn released_rows_go_to_the_longest_waiter_and_nothing_is_left_behind() {
        let mut table = LockTable::default();
        let mut ask = |number| table.request(claim(number, 0, &[7]));
        assert_eq!([1, 2, 3, 2].map(&mut ask), [Granted, Waiting, Waiting, Waiting]);
        table.release(holder(1), ALL);
        assert_eq!([3, 2].map(|it| table.request(claim(it, 0, &[7]))), [Waiting, Granted]);
        [2, 3].into_iter().for_each(|it| table.release(holder(it), ALL));
        assert!(table.tables.is_empty() && table.held.is_empty() && table.queue.is_empty());
        assert_eq!(table.keys, 0);
    }

    #[test]
    fn releasing_later_steps_keeps_the_rows_that_earlier_ones_had_locked() {
        let mut table = LockTable::default();
        for (keys, step) in [&[1][..], &[1, 2], &[]].into_iter().zip(0..) {
            assert_eq!(table.request(claim(1, step, keys)), Granted);
        }
        table.release(holder(1), 1..3);
        assert_eq!(table.request(claim(2, 0, &[2])), Granted);
        assert_eq!(table.request(claim(3, 0, &[1])), Waiting);
    }

    #[test]
    fn a_request_past_the_limit_of_keys_takes_its_table() {
        let mut table = LockTable::default();
        assert_eq!(table.request(claim(1, 0, &Vec::from_iter(0..=MOST_KEYS as u64))), Granted);
        assert_eq!((table.keys, table.request(claim(2, 0, &[u64::MAX]))), (0, Waiting));
    }
}
