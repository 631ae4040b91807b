//! Making the memtable durable, and turning it into segments.
//!
//! To *flush* does both at once. But a busy replica would then write each row twice: in short runs every half minute,
//! and again when those are merged. So it mostly *packs*: frames stay in the memtable at about a byte a row, and a
//! file with the same bytes lets the log go. When a spell's late rows have come, it is *settled*: its packed chunks are
//! written to a segment, once.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use trefoil_model::{LogPosition, Result, TimeRange};

use super::Replica;
use crate::compaction::policy::{self, PackedSpell};
use crate::memtable::{Chunk, Packing};
use crate::replacements::WithReplacements;
use crate::version::Version;
use crate::write::writers::Writers;

/// The packed chunks may take so many times the memory from which the others want a flush, and be in so many files.
const PACKED_TIMES: usize = 6;
const MAX_PACKS: usize = 256;

/// What becomes of the memtable's frames.
#[derive(Clone, Copy, PartialEq)]
enum Frames {
    Packed,
    Flushed,
}

impl Replica {
    /// Makes everything applied so far durable, in segments, and returns the position that they cover.
    /// Applying and scanning go on meanwhile.
    pub fn flush(&self) -> Result<LogPosition> {
        self.directory.check_healthy()?;
        let _flushing = self.flushing.lock();
        self.flush_alone()
    }

    /// The same, but leaves frames in the memtable, packed, until they are [settled](Self::settle) or flushed.
    pub fn pack(&self) -> Result<LogPosition> {
        self.directory.check_healthy()?;
        let _flushing = self.flushing.lock();
        self.save_memtable(Frames::Packed)
    }

    /// For whoever holds `flushing`.
    pub(super) fn flush_alone(&self) -> Result<LogPosition> {
        let _settling = self.settling.lock();
        self.save_memtable(Frames::Flushed)
    }

    fn save_memtable(&self, frames: Frames) -> Result<LogPosition> {
        let (frozen, writers) = {
            let mut applier = self.applier.lock();
            let version = self.version();
            applier.frozen = version.memtable.len();
            (version, applier.writers.clone())
        };
        let outcome = self.save_frozen(&frozen, writers, frames);
        self.applier.lock().frozen = 0;
        outcome.map(|()| frozen.applied.position)
    }

    fn save_frozen(&self, frozen: &Arc<Version>, writers: Writers, frames: Frames) -> Result<()> {
        // While frames are being packed, a spell may be settled.
        let start = |it: &Version| if frames == Frames::Packed { it.packed().len() } else { 0 };
        let chunks = &frozen.memtable[start(frozen)..];
        // A branch adds series without rows. The replica can become dormant, or forget them, only once a file has them.
        let has_bare_series = chunks.is_empty()
            && frozen.series_file.as_ref().is_some_and(|file| file.series < frozen.series());
        if frozen.applied == frozen.flushed && chunks.is_empty() && !has_bare_series {
            return Ok(());
        }
        let (mut segments, mut series_file) = (Vec::new(), frozen.series_file.clone());
        let mut packing = Packing::none(chunks);
        if !chunks.is_empty() {
            let frozen = frozen.awake()?;
            self.is_at_rest.store(false, Ordering::Relaxed);
            self.prepare_folder()?;
            if frames == Frames::Packed {
                packing = Packing::new(&frozen, &self.directory, &self.options)?;
            }
            if let leaving @ [_, ..] = &packing.chunks(chunks).1[..] {
                segments = self.rewriter(&frozen, frozen.applied.stamp).flush(leaving)?;
            }
            series_file = self.save_series(&frozen)?;
        } else if has_bare_series {
            series_file = self.save_series(frozen)?;
        }
        if frozen.transactions.memory_bytes() > 0 {
            self.prepare_folder()?;
        }
        let transactions = frozen.transactions.saved(&self.directory)?;
        self.commit(Some(writers), |version, applier| {
            let own = start(version)..start(version) + chunks.len();
            let (staying, leaving) = packing.chunks(&version.memtable[own.clone()]);
            let unsaved = version.memtable.splice(own, staying).filter(|it| it.data.home.is_none());
            version.buffer_bytes -= unsaved.map(|it| it.data.bytes()).sum::<usize>();
            let replacements = leaving.iter().map(|chunk| &chunk.replacements);
            version.add_segments(&segments, frozen.applied.stamp, replacements);
            version.series_file.clone_from(&series_file);
            version.flushed = frozen.applied;
            version.note_saved(&transactions);
            if let Some(applier) = applier {
                applier.frozen = 0;
            }
        })
    }

    /// The memory of the memtable's packed chunks.
    pub fn packed_bytes(&self) -> usize {
        self.version().packed().iter().map(|chunk| chunk.data.bytes()).sum()
    }

    /// Whether it should pack no more before it has [settled](Self::settle) some.
    pub fn has_packed_enough(&self) -> bool {
        self.packed_bytes() >= self.options.buffer_bytes.saturating_mul(PACKED_TIMES)
            || self.version().packs().count() >= MAX_PACKS
    }

    /// Whether [`settle`](Self::settle) has anything to do.
    pub fn wants_settling(&self, patience: Option<Duration>) -> bool {
        self.spell_to_settle(&self.version(), patience).is_some()
    }

    /// Writes the packed chunks of one spell to segments, and says whether there was one to write. That is the oldest
    /// which rows have moved on from for as long as `patience`, or without that the oldest of all.
    /// Applying, packing and scanning go on meanwhile.
    pub fn settle(&self, patience: Option<Duration>) -> Result<bool> {
        self.directory.check_healthy()?;
        let _settling = self.settling.lock();
        let before = Arc::new(self.version().flushed_part());
        let Some(spell) = self.spell_to_settle(&before, patience) else { return Ok(false) };
        let before = before.awake()?;
        let own = before.memtable.iter().filter(|chunk| spell.overlaps(chunk.time));
        let (inputs, stamp) = (Vec::from_iter(own.cloned()), before.flushed.stamp);
        let segments = self.rewriter(&before, stamp).flush(&inputs)?;
        let is_input = |chunk: &WithReplacements<Chunk>| {
            inputs.iter().any(|input| Arc::ptr_eq(&input.data, &chunk.data))
        };
        self.commit(None, |version, applier| {
            let gone = Vec::from_iter(version.memtable.extract_if(.., |chunk| is_input(chunk)));
            version.add_segments(&segments, stamp, gone.iter().map(|it| &it.replacements));
            if let Some(applier) = applier {
                applier.frozen = applier.frozen.saturating_sub(gone.len());
            }
        })?;
        Ok(true)
    }

    fn spell_to_settle(&self, version: &Version, patience: Option<Duration>) -> Option<TimeRange> {
        let slice = policy::slice_micros(&version.table, self.options.window);
        let mut spells: Vec<PackedSpell> = Vec::new();
        for chunk in version.packed() {
            let time = policy::spell_of(chunk.time.first, slice);
            let spell = match spells.iter().position(|it| it.time == time) {
                Some(at) => &mut spells[at],
                None => {
                    spells.push_mut(PackedSpell { time, idle: i64::MAX, rows: 0, replacements: 0 })
                }
            };
            spell.rows += chunk.data.len() as u64;
            spell.replacements += chunk.replacements.len() as u64;
            if let Some((home, _)) = chunk.data.home.as_ref().zip(chunk.data.packed()) {
                spell.idle = spell.idle.min(version.flushed.stamp.0.saturating_sub(home.stamp.0));
            }
        }
        policy::spell_to_settle(&spells, version.front(), patience)
    }
}
