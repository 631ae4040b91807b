//! What a reader has learnt from a segment's pages.
//!
//! It lays the pages that it has needed end to end, and calls the place of a rank in a period its
//! *slot*. Every slot has a width, which is enough to step over its rows. Only the slots of wanted
//! series get an *entry*, with a frame.

use std::fs::File;
use std::ops::Range;
use std::path::Path;

use trefoil_model::Result;

use super::Index;
use super::frame::Frame;
use super::page::{self, PAGE_RANKS, Page, Roster};
use super::spans::Span;
use crate::series::Selection;
use crate::wire::Cursor;

const UNREAD: u32 = u32::MAX;
/// Pages are forgotten when there are so many slots, or so many for each rank if that is more.
const MAX_SLOTS: usize = 1 << 16;
const MAX_SLOTS_PER_RANK: usize = 3;

pub struct Slots {
    /// Those that have been read.
    rosters: Vec<Option<Roster>>,
    /// The first slot of each of the segment's pages.
    starts: Vec<u32>,
    /// How many of the slots before each have entries, and of all.
    entries_before: Vec<u32>,
    /// The series and the slot of each entry.
    pub series: Vec<u32>,
    pub slots: Vec<u32>,
    /// The first entry and the period of each page that has been read.
    pub pages: Vec<(usize, usize)>,
    /// One for each value column that is being read.
    pub columns: Vec<Frames>,
}

/// One column's part of [`Slots`].
pub struct Frames {
    /// Which of the table's values the column is.
    value: usize,
    /// The sum of the widths before each slot, and of all. It gives the size of any span.
    pub bits_before: Vec<u32>,
    /// The frame of each entry, and the bits before its slot.
    pub entries: Vec<(Frame, u32)>,
}

impl Slots {
    /// None yet. They will be read with the frames of these value columns.
    pub fn new(index: &Index, values: impl Iterator<Item = usize>) -> Self {
        let column = |value| Frames { value, bits_before: vec![0], entries: Vec::new() };
        Self {
            rosters: vec![None; index.series.rosters()],
            starts: vec![UNREAD; index.series.rosters() * index.series.periods.len()],
            entries_before: vec![0],
            series: Vec::new(),
            slots: Vec::new(),
            pages: Vec::new(),
            columns: values.map(column).collect(),
        }
    }

    /// Makes room for so many slots, all with entries.
    pub fn reserve(&mut self, slots: usize) {
        self.entries_before.reserve(slots);
        self.series.reserve(slots);
        self.slots.reserve(slots);
        for column in &mut self.columns {
            column.bits_before.reserve(slots);
            column.entries.reserve(slots);
        }
    }

    /// The entries of a span's rows, once it has been placed.
    #[inline]
    pub fn entries_of(&self, span: &Span) -> Range<u32> {
        self.entries_before[span.slot as usize]
            ..self.entries_before[(span.slot + span.len) as usize]
    }

    /// Starts afresh if there are too many, and says whether it did.
    pub fn forget_if_full(&mut self, index: &Index) -> bool {
        let most = MAX_SLOTS.max(MAX_SLOTS_PER_RANK * index.series.ranks as usize);
        if self.entries_before.len() <= most {
            return false;
        }
        self.starts.fill(UNREAD);
        self.entries_before.truncate(1);
        self.series.clear();
        self.slots.clear();
        self.pages.clear();
        for column in &mut self.columns {
            column.bits_before.truncate(1);
            column.entries.clear();
        }
        true
    }

    /// Gives each span its slot, reading the pages that this takes.
    pub fn place(
        &mut self,
        index: &Index,
        file: (&File, &Path),
        spans: &mut [Span],
        wanted: Option<&Selection>,
    ) -> Result<()> {
        let mut period_of = index.series.periods.finder();
        let mut page_of =
            |span: &Span| period_of(span.time) * index.series.rosters() + span.roster();
        let mut placed = 0;
        loop {
            for span in &mut spans[placed..] {
                let start = self.starts[page_of(span)];
                if start == UNREAD {
                    break;
                }
                span.slot = start + span.rank % PAGE_RANKS as u32;
                placed += 1;
            }
            if placed == spans.len() {
                return Ok(());
            }
            // All the pages that the block lacks are read together. Reading sets their starts.
            let mut missing = Vec::new();
            for page in spans[placed..].iter().map(&mut page_of) {
                if self.starts[page] == UNREAD {
                    self.starts[page] = 0;
                    missing.push(page);
                }
            }
            self.read(index, file, &mut missing, wanted)?;
        }
    }

    fn read(
        &mut self,
        index: &Index,
        file: (&File, &Path),
        pages: &mut [usize],
        wanted: Option<&Selection>,
    ) -> Result<()> {
        let (count, contents) = (index.series.rosters(), index.contents(file.1)?);
        let mut rosters: Vec<usize> = pages.iter().map(|page| page % count).collect();
        rosters.sort_unstable();
        rosters.dedup();
        rosters.retain(|&at| self.rosters[at].is_none());
        page::read_each(file, &contents.tiers[0].rosters, &mut rosters, |at, bytes| {
            self.rosters[at] = Some(page::decode_roster((index, index.series), at, bytes, wanted)?);
            Some(())
        })?;
        page::read_each(file, &contents.tiers[0].pages, pages, |at, bytes| {
            self.add(index, at, bytes)
        })
    }

    fn add(&mut self, index: &Index, at: usize, bytes: &[u8]) -> Option<()> {
        let (period, number) = (at / index.series.rosters(), at % index.series.rosters());
        let (roster, ranks) = (self.rosters[number].as_ref()?, index.series.ranks_in(number));
        let (page, start) = (Page::parse(bytes, ranks)?, self.entries_before.len() - 1);
        self.starts[at] = start as u32;
        self.pages.push((self.series.len(), period));

        let first = self.series.len() as u32;
        if roster.len() == ranks {
            self.entries_before.extend(first + 1..first + ranks as u32);
        } else {
            for (entry, &(place, _)) in (first..).zip(roster) {
                self.entries_before.resize(start + usize::from(place) + 1, entry);
            }
        }
        self.series.extend(roster.iter().map(|&(_, series)| series));
        self.slots.extend(roster.iter().map(|&(place, _)| start as u32 + u32::from(place)));
        self.entries_before.resize(start + ranks + 1, self.series.len() as u32);

        for Frames { value, bits_before, entries } in &mut self.columns {
            let (mut column, mut bits) = (page.column(*value)?, bits_before[start]);
            bits_before.extend(column.widths.iter().map(|&width| {
                bits = bits.wrapping_add(width.into());
                bits
            }));
            for place in roster.iter().map(|&(place, _)| usize::from(place)) {
                let frame =
                    Frame::decode(&mut Cursor(column.record(place)?), column.widths[place])?;
                entries.push((frame, bits_before[start + place]));
            }
        }
        Some(())
    }
}
