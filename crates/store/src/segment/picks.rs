//! Choosing the rows of a block that a reader wants.
//!
//! Spans are short and of uneven length, so a loop over each one's rows spends its time on
//! mispredicted branches. Here each span instead writes a fixed number of picks and keeps as many as
//! it has. Everything afterwards is one flat loop over the picks.

use super::slots::Slots;
use super::spans::Span;

/// The picks that a span writes at a time, where spans have few and where they have many.
const SHORT_STRIDE: usize = 4;
const LONG_STRIDE: usize = 32;

/// A span's position in its block, and the consecutive entries that are picked from it.
#[derive(Clone, Copy, Default)]
pub struct Hit {
    pub span: u32,
    pub entry: u32,
    pub count: u32,
}

/// Some rows of a block, in order, each as its span and its [entry](Slots).
#[derive(Default)]
pub struct Picks {
    /// The first `len` of each are the picks.
    spans: Vec<u32>,
    entries: Vec<u32>,
    len: usize,
    hits: Vec<Hit>,
    hits_len: usize,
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

    /// The spans that have picks.
    pub fn hits(&self) -> &[Hit] {
        &self.hits[..self.hits_len]
    }

    /// Picks the rows of wanted series in those of a block's spans that pass.
    pub fn pick(&mut self, spans: &[Span], slots: &Slots, passes: impl Fn(&Span) -> bool) {
        if self.hits.len() < spans.len() {
            self.hits.resize(spans.len(), Hit::default());
        }
        let (mut hits, mut rows) = (0, 0);
        for (span, at) in spans.iter().zip(0..) {
            let entries = slots.entries_of(span);
            let count = (entries.end - entries.start) * u32::from(passes(span));
            self.hits[hits] = Hit { span: at, entry: entries.start, count };
            (hits, rows) = (hits + usize::from(count > 0), rows + count as usize);
        }
        (self.hits_len, self.len) = (hits, rows);

        if self.entries.len() < rows + LONG_STRIDE {
            self.entries.resize(rows + LONG_STRIDE, 0);
            self.spans.resize(rows + LONG_STRIDE, 0);
        }
        match rows <= hits * SHORT_STRIDE / 2 {
            true => self.spread::<SHORT_STRIDE>(),
            false => self.spread::<LONG_STRIDE>(),
        }
    }

    fn spread<const STRIDE: usize>(&mut self) {
        let mut len = 0;
        for &Hit { span, entry, count } in &self.hits[..self.hits_len] {
            let mut done = 0;
            while done < count {
                let stride: [u32; STRIDE] = std::array::from_fn(|step| entry + done + step as u32);
                self.entries[len + done as usize..][..STRIDE].copy_from_slice(&stride);
                self.spans[len + done as usize..][..STRIDE].fill(span);
                done += STRIDE as u32;
            }
            len += count as usize;
        }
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
