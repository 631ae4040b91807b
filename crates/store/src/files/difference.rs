//! Which of its own segments a replica that is behind can keep, when it takes a peer's checkpoint.
//!
//! Time is cut into *stretches* wherever no segment of either side crosses. The replica keeps a stretch in which
//! the peer's manifest shows no change since the replica's last write, and fetches the peer's segments of all others.
//! It keeps none in which either side has packed chunks.
//!
//! That is right for every snapshot that can still be read. The peer has the stamp of each change above its
//! horizon, and for earlier snapshots the replica's own segments have the versions and the deletions. A change below
//! the horizon may have left no stamp, so the choice is only trusted once the [digests add up](Difference::kept_content).

use std::sync::Arc;

use foldhash::HashSet;
use trefoil_model::{Content, ErrorKind, Result, Stamp, TimeRange};

use crate::audit::content_of_segments;
use crate::predicate::Predicate;
use crate::replacements::WithReplacements;
use crate::segment::Segment;
use crate::version::Version;

type Stored = WithReplacements<Segment>;

/// The stretches that a replica keeps, in order of time.
pub(super) struct Difference<'a> {
    own: &'a Version,
    kept: Vec<TimeRange>,
}

impl<'a> Difference<'a> {
    /// `None` if there is nothing to keep. `own` must be an earlier state of the history that `peer` has.
    pub fn between(own: &'a Version, peer: &Version) -> Option<Self> {
        let since = own.flushed.stamp;
        if own.applied != own.flushed || own.unfinished().is_some() || since > peer.flushed.stamp {
            return None;
        }
        let mut all = Vec::from_iter(own.segments.iter().map(|segment| (segment, 0)));
        all.extend(peer.segments.iter().map(|segment| (segment, 1)));
        all.sort_by_key(|(segment, _)| segment.time.first);

        let mut stretches: Vec<(TimeRange, [Vec<&Stored>; 2])> = Vec::new();
        for (segment, side) in all {
            if stretches.last().is_none_or(|(time, _)| time.last < segment.time.first) {
                stretches.push((segment.time, Default::default()));
            }
            let (time, sides) = stretches.last_mut().expect("one has been begun");
            time.last = time.last.max(segment.time.last);
            sides[side].push(segment);
        }
        let packed = [own, peer].map(|it| {
            it.packed().iter().map(|chunk| chunk.time).chain(it.unread.iter().map(|it| it.time))
        });
        let packed = Vec::from_iter(packed.into_iter().flatten());
        stretches.retain(|(time, [own, peers])| {
            !packed.iter().any(|it| it.overlaps(*time))
                && !own.is_empty()
                && !peers.is_empty()
                && peers.iter().all(|segment| last_change(segment) <= since)
                && live_rows(own).zip(live_rows(peers)).is_none_or(|(own, peers)| own == peers)
        });
        let kept = Vec::from_iter(stretches.into_iter().map(|(time, _)| time));
        (!kept.is_empty()).then_some(Self { own, kept })
    }

    fn keeps(&self, segment: &Stored) -> bool {
        let next = self.kept.partition_point(|time| time.last < segment.time.first);
        self.kept.get(next).is_some_and(|time| time.overlaps(segment.time))
    }

    /// The peer's version without what the replica keeps. Its rollups are left out too, as they may span both kinds.
    pub fn to_fetch(&self, peer: Version) -> Version {
        let segments = Vec::from_iter(peer.segments.iter().filter(|it| !self.keeps(it)).cloned());
        Version { segments: segments.into(), rollups: Arc::default(), ..peer }
    }

    /// The live rows of the segments that it keeps. It reads those or the others, whichever are fewer.
    pub fn kept_content(&self) -> Result<Content> {
        let (kept, others): (Vec<_>, Vec<_>) =
            self.own.segments.iter().partition(|it| self.keeps(it));
        let rows = |some: &[&Stored]| some.iter().map(|it| it.data.index.rows).sum::<u64>();
        let own = Arc::new(self.own.clone()).awake()?;
        match rows(&kept) < rows(&others) {
            true => content_of_segments(&own, kept),
            false => {
                let memtable = Version { segments: Arc::default(), ..Version::clone(&own) };
                let packed = memtable.content_of(&Predicate::ALL, || true)?;
                Ok(own.content() - packed - content_of_segments(&own, others)?)
            }
        }
    }

    /// Adds the segments that it keeps to those that have been `fetched`.
    pub fn complete(&self, fetched: Version) -> Result<Version> {
        self.check_series(&fetched)?;
        let kept = Vec::from_iter(self.own.segments.iter().filter(|it| self.keeps(it)).cloned());
        let numbers: HashSet<u64> = kept.iter().map(|it| it.data.file.number).collect();
        let mut rollups = Vec::clone(&self.own.rollups);
        rollups.retain(|rollup| rollup.segments.iter().all(|number| numbers.contains(number)));
        Ok(Version {
            segments: [&kept[..], &fetched.segments].concat().into(),
            rollups: rollups.into(),
            donors_horizon: fetched.donors_horizon.max(self.own.donors_horizon),
            ..fetched
        })
    }

    /// Segments name series by number, and a replica that forgets unused series numbers the others anew.
    fn check_series(&self, fetched: &Version) -> Result<()> {
        let awake = |version: &Version| Arc::new(version.clone()).awake();
        let (own, peers) = (awake(self.own)?, awake(fetched)?);
        let (own, peers) = (own.dictionary.read(), peers.dictionary.read());
        let are_alike = own.len() <= peers.len()
            && (0..own.len() as u32).all(|id| own.hash(id) == peers.hash(id));
        let error = || ErrorKind::Mismatch.error("the peer numbers its series in another way");
        are_alike.then_some(()).ok_or_else(error)
    }
}

/// The stamp at which a row of the segment was last written, replaced or deleted.
fn last_change(segment: &Stored) -> Stamp {
    let (index, replacements) = (&segment.data.index, &segment.replacements);
    let replaced = replacements.iter().map(|it| it.until);
    let deleted = replacements.tombstones.iter().map(|it| it.until);
    replaced.chain(deleted).fold(index.last_written.max(index.last_replaced), Stamp::max)
}

/// `None` if a tombstone covers some.
fn live_rows(segments: &[&Stored]) -> Option<u64> {
    let live = |Stored { data, replacements, .. }: &&Stored| {
        let dead = data.index.replaced_rows + replacements.len() as u64;
        replacements.tombstones.is_empty().then(|| data.index.rows.saturating_sub(dead))
    };
    segments.iter().map(live).sum()
}

/// Has the new `outputs` of a merge show when its `inputs` last changed, though it has forgotten the stamps up to
/// `horizon`. No reader is affected, since none reads below that.
pub fn date_outputs(outputs: &mut [Arc<Segment>], inputs: &[&Stored], horizon: Stamp) {
    let last = inputs.iter().map(|it| last_change(it).min(horizon)).max();
    for output in outputs {
        let output = Arc::get_mut(output).expect("no view has it yet");
        let index = Arc::get_mut(&mut output.index).expect("no manifest has it yet");
        index.last_written = last.into_iter().fold(index.last_written, Stamp::max);
    }
}
