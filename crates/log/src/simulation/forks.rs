//! Losses that no rule can prevent. Each must come to light, and leave the last copy of what was lost alone.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use raft::eraftpb::Entry;
use rand::Rng;
use rand::seq::SliceRandom;
use trefoil_model::{LogIndex, LogPosition, Result, Term};

use super::checker::{Checker, ProposalId, violation};
use super::weather::Weather;
use super::world::World;
use super::{SECOND, THREE, chosen_seeds, ms, on_all_cores};
use crate::disk::Batch;
use crate::memory::MemoryDisk;
use crate::threads::without_panic;

fn as_read(entry: &Entry) -> Option<(Term, Option<ProposalId>)> {
    Some((Term(entry.term), entry.data.first_chunk().copied().map(u64::from_le_bytes)))
}

impl MemoryDisk {
    /// Checks that a batch keeps each proposal that it overwrites or skips, unless that has committed.
    pub fn check_keeps_tails(&self, batch: &Batch, checker: &Checker) -> Result<()> {
        for update in &batch.updates {
            let Some((_, entries)) = self.groups.get(&update.group) else { continue };
            let first = update.entries.first().map_or(u64::MAX, |first| first.index);
            for (index, entry) in entries.range(if update.reset { 0 } else { first }..) {
                let has_committed = checker.entry(update.group, *index) == as_read(entry);
                let is_kept = entry.data.is_empty() || update.given_up.indexes.contains(index);
                // After a loss, the checker does not know all that has committed.
                let is_checked_later = update.reset && checker.outsider.is_some();
                if !is_kept && !has_committed && !is_checked_later {
                    return violation(format!("group {} destroys {entry:?}", update.group));
                }
            }
        }
        Ok(())
    }
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Outcome {
    NothingLost,
    TailKept,
    Stopped { within_one_term: bool, behind_the_base: bool },
}

/// One node is away while another is copied, and the third while that copy is resumed.
///
/// With `forgets_flushes`, the holder's state machine cannot say that it had got beyond the log's saved commit, as after
/// damage to its files. That counts how often it had.
fn fork(seed: u64, forgets_flushes: Option<&AtomicUsize>) -> Result<Outcome> {
    let weather = Weather { fault_gap: None, peers_remember: false, ..Weather::stormy(seed) };
    let (mut world, for_ever, mut nodes) = (World::new(seed, weather), 3600 * SECOND, [0, 1, 2]);
    world.nodes.iter_mut().for_each(|node| node.replicas.retain(|group, _| *group == THREE));
    nodes.shuffle(&mut world.rng);
    let [forgetful, holder, ignorant] = nodes;
    let run_a_while = |world: &mut World| {
        let time = ms(1 << world.rng.random_range(3..13));
        world.run_for(time)
    };
    let commit = |world: &mut World| {
        let before = world.checker.tally.acknowledged;
        match world.run_until(600 * SECOND, |world| world.checker.tally.acknowledged > before)? {
            true => Ok(()),
            false => violation(format!("nothing commits:{}", world.statuses())),
        }
    };
    world.run_for(2 * SECOND)?;
    world.crash(ignorant, for_ever);
    run_a_while(&mut world)?;
    world.nodes[forgetful].back_up();
    if world.rng.random() {
        world.crash(forgetful, ms(1));
    }
    commit(&mut world)?;
    if world.rng.random() {
        run_a_while(&mut world)?;
    }
    [forgetful, holder].into_iter().for_each(|node| world.crash(node, for_ever));
    // No packet takes longer.
    world.run_for(3 * SECOND)?;
    world.calls.clear();

    let lost = std::mem::take(&mut world.checker);
    let (record, held) = world.nodes[holder].disk.groups[&THREE].clone();
    let replica = world.nodes[holder].replicas.get_mut(&THREE).unwrap();
    if let Some(count) = forgets_flushes.filter(|_| replica.flushed.index.0 > record.commit) {
        let position = |it: &Entry| LogPosition { index: LogIndex(it.index), term: Term(it.term) };
        replica.flushed = held.get(&record.commit).map_or(record.base, position);
        replica.applied = replica.flushed;
        count.fetch_add(1, Relaxed);
    }
    let committed = record.commit.max(world.nodes[holder].replicas[&THREE].flushed.index.0);
    let given_up_before = world.nodes[holder].disk.given_up.len();
    world.checker.outsider = Some(holder);
    world.nodes[forgetful].go_back_with_mark();
    [forgetful, ignorant].into_iter().for_each(|node| world.crash(node, ms(1)));
    commit(&mut world)?;
    run_a_while(&mut world)?;

    // The new checker has seen every entry from where the histories part.
    let end = world.checker.last_committed(THREE).index.0;
    let kept = |world: &World, index| {
        world.checker.entry(THREE, index).or(lost.entry(THREE, index).filter(|_| index <= end))
    };
    let has_forked = (1..=committed).any(|index| kept(&world, index) != lost.entry(THREE, index));
    let terms = [kept(&world, committed), lost.entry(THREE, committed)].map(|it| it.map(|it| it.0));
    let base = |node: usize| world.nodes[node].disk.group(THREE).map_or(0, |it| it.base.index.0);
    let behind_the_base = committed < base(forgetful).min(base(ignorant));

    world.crash(holder, ms(1));
    let has_skipped = Cell::new(false);
    let has_ended = |world: &World| {
        let status = world.status(holder, THREE).unwrap_or_default();
        has_skipped.set(has_skipped.get() || status.needs_checkpoint.is_some());
        status.is_forked || status.committed.0 > end.max(record.last) + 1
    };
    if !world.run_until(600 * SECOND, has_ended)? {
        return violation(format!("the holder neither stops nor goes on:{}", world.statuses()));
    }
    world.run_for(SECOND)?;
    let disk = &world.nodes[holder].disk;
    let (has_skipped, applied) = (has_skipped.get(), world.nodes[holder].replicas[&THREE].flushed);
    let (now, log) = &disk.groups[&THREE];
    let has_stopped =
        now.fork.is_some() || world.status(holder, THREE).is_some_and(|it| it.is_forked);
    if has_forked && (has_skipped || now.commit > record.last.max(committed)) {
        return violation("the fork goes unseen".into());
    }
    for entry in
        held.values().filter(|it| !it.data.is_empty() && kept(&world, it.index) != as_read(it))
    {
        let is_in_state = has_stopped
            && !has_skipped
            && disk.given_up.len() == given_up_before
            && entry.index <= applied.index.0;
        if !is_in_state
            && !log.values().chain(disk.given_up.iter().map(|it| &it.1)).any(|it| it == entry)
        {
            return violation(format!("the last copy of {entry:?} is gone"));
        }
    }
    let was_saved = |(_, entry): &(_, Entry)| lost.entry(THREE, entry.index) == as_read(entry);
    Ok(match (has_stopped, disk.given_up.iter().any(was_saved)) {
        (true, _) => Outcome::Stopped { within_one_term: terms[0] == terms[1], behind_the_base },
        (false, true) => Outcome::TailKept,
        (false, false) => Outcome::NothingLost,
    })
}

#[test]
fn the_promises_about_forks_hold_in_every_storm() {
    let run =
        |seed| without_panic(|| fork(seed, None)).map_err(|it| it.context(format!("seed {seed}")));
    let outcomes = on_all_cores(chosen_seeds().unwrap_or(0..2000), run);
    let failures = Vec::from_iter(outcomes.iter().filter_map(|outcome| outcome.as_ref().err()));
    failures.iter().take(10).for_each(|failure| println!("{failure}"));
    assert_eq!(failures.len(), 0, "seeds that failed");
    let kinds = BTreeSet::from_iter(outcomes.iter().flatten());
    for kind in &kinds {
        println!("{kind:?}: {}", outcomes.iter().flatten().filter(|it| it == kind).count());
    }
    let losses = kinds.iter().filter(|it| ***it != Outcome::NothingLost).count();
    assert!(losses == 5 || chosen_seeds().is_some(), "the storms were too mild");
}

#[test]
fn no_last_copy_is_lost_with_a_flush_that_was_ahead_of_the_saved_commit() {
    let forgotten = AtomicUsize::new(0);
    on_all_cores(0..2000, |seed| {
        fork(seed, Some(&forgotten)).map_err(|it| it.context(format!("seed {seed}"))).unwrap()
    });
    assert!(forgotten.load(Relaxed) > 20, "only {forgotten:?} flushes were ahead");
}
