//! Choosing the rows of a block that a reader wants.
//!
//! Spans are short and of uneven length, so a loop over each one's rows spends its time on
//! mispredicted branches. Here each span instead writes a fixed number of picks and keeps as many as
//! it has. Everything afterwards is one flat loop over the picks.

use super::slots::Slots;
use super::spans::Span;

/// The picks that a span writes at a time.
const STRIDE: usize = 16;

/// Some rows of a block, in order, each as its span and its [entry](Slots).
#[derive(Default)]
pub struct Picks {
    /// The first `len` of each are the picks.
    spans: Vec<u32>,
    entries: Vec<u32>,
    len: usize,
}

impl Picks {
    pub fn spans(&self) -> &[u32] {
        &self.spans[..self.len]
    }

    pub fn entries(&self) -> &[u32] {
        &self.entries[..self.len]
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The span and entry of each pick.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (usize, usize)> + '_ {
        self.spans().iter().zip(self.entries()).map(|(&span, &at)| (span as usize, at as usize))
    }

    /// Picks the rows of wanted series in those of a block's spans that pass.
    pub fn pick(&mut self, spans: &[Span], slots: &Slots, passes: impl Fn(&Span) -> bool) {
        let room = spans.last().map_or(0, |last| (last.row + last.len) as usize) + STRIDE;
        if self.entries.len() < room {
            self.entries.resize(room, 0);
            self.spans.resize(room, 0);
        }
        let mut len = 0;
        for (at, span) in (0..).zip(spans) {
            let entries = slots.entries_of(span);
            let count = entries.len() * usize::from(passes(span));
            let mut done = 0;
            loop {
                let first = entries.start + done as u32;
                let stride: [u32; STRIDE] = std::array::from_fn(|step| first + step as u32);
                self.entries[len + done..][..STRIDE].copy_from_slice(&stride);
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

    /// Removes those of these rows, given in order by span and entry, that were picked.
    pub fn remove(&mut self, rows: &[(u32, u32)]) {
        let position = |&(span, entry): &(u32, u32)| {
            let start = self.spans().partition_point(|&other| other < span);
            let end = self.spans().partition_point(|&other| other <= span);
            Some(start + self.entries[start..end].binary_search(&entry).ok()?)
        };
        let mut holes: Vec<usize> = rows.iter().filter_map(position).collect();
        let removed = holes.len();
        holes.push(self.len);
        for (closed, pair) in holes.windows(2).enumerate() {
            self.spans.copy_within(pair[0] + 1..pair[1], pair[0] - closed);
            self.entries.copy_within(pair[0] + 1..pair[1], pair[0] - closed);
        }
        self.len -= removed;
    }
}
