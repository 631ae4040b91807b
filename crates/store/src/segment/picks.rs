//! Choosing the rows of a block that a reader wants.
//!
//! Spans are short and of uneven length, so a loop over each one's rows spends its time on
//! mispredicted branches. Here each span instead writes a fixed number of picks and keeps as many as
//! it has. Everything afterwards is one flat loop over the picks.

use super::page::Pages;
use super::spans::Span;

/// The picks that a span writes at a time.
const STRIDE: usize = 16;

/// Some rows of a block, in order, each as its span and its slot.
#[derive(Default)]
pub struct Picks {
    /// The slots of the wanted series, then a stride of padding.
    wanted: Vec<u32>,
    /// How many of the slots before each are wanted, and of all.
    wanted_before: Vec<u32>,
    /// The first `len` of each are the picks.
    spans: Vec<u32>,
    slots: Vec<u32>,
    len: usize,
}

impl Picks {
    pub fn spans(&self) -> &[u32] {
        &self.spans[..self.len]
    }

    pub fn slots(&self) -> &[u32] {
        &self.slots[..self.len]
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The span and slot of each pick.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (usize, usize)> + '_ {
        self.spans().iter().zip(self.slots()).map(|(&span, &slot)| (span as usize, slot as usize))
    }

    /// Judges the series that `pages` has gained since the last call.
    pub fn learn(&mut self, pages: &Pages, is_wanted: impl Fn(u32) -> bool) {
        let mut count = self.wanted_before.pop().unwrap_or(0);
        let known = self.wanted_before.len();
        self.wanted.resize(count as usize + pages.series.len() - known + STRIDE, 0);
        for (slot, &series) in (known as u32..).zip(&pages.series[known..]) {
            self.wanted_before.push(count);
            self.wanted[count as usize] = slot;
            count += u32::from(is_wanted(series));
        }
        self.wanted_before.push(count);
    }

    /// Picks the rows of wanted series in those of a block's spans that pass.
    pub fn pick(&mut self, spans: &[Span], passes: impl Fn(&Span) -> bool) {
        let room = spans.last().map_or(0, |last| (last.row + last.len) as usize) + STRIDE;
        if self.slots.len() < room {
            self.slots.resize(room, 0);
            self.spans.resize(room, 0);
        }
        let mut len = 0;
        for (at, span) in (0..).zip(spans) {
            let first = self.wanted_before[span.slot as usize] as usize;
            let end = self.wanted_before[(span.slot + span.len) as usize] as usize;
            let count = (end - first) * usize::from(passes(span));
            let mut done = 0;
            loop {
                self.slots[len + done..][..STRIDE]
                    .copy_from_slice(&self.wanted[first + done..][..STRIDE]);
                self.spans[len + done..][..STRIDE].fill(at);
                done += STRIDE;
                if done >= count {
                    break;
                }
            }
            len += count;
        }
        self.len = len;
    }

    /// Removes those of these rows, given in order by span and slot, that were picked.
    pub fn remove(&mut self, rows: &[(u32, u32)]) {
        let position = |&(span, slot): &(u32, u32)| {
            let start = self.spans().partition_point(|&other| other < span);
            let end = self.spans().partition_point(|&other| other <= span);
            Some(start + self.slots[start..end].binary_search(&slot).ok()?)
        };
        let mut holes: Vec<usize> = rows.iter().filter_map(position).collect();
        let removed = holes.len();
        holes.push(self.len);
        for (closed, pair) in holes.windows(2).enumerate() {
            self.spans.copy_within(pair[0] + 1..pair[1], pair[0] - closed);
            self.slots.copy_within(pair[0] + 1..pair[1], pair[0] - closed);
        }
        self.len -= removed;
    }
}
