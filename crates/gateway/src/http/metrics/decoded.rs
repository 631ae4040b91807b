//! The samples of one request, which are kept within the memory that has been reserved for them.

use std::sync::Arc;

use trefoil_model::{Error, ErrorKind, MAX_COLUMNS, Result};
use trefoil_session::{Label, Labels, Sample};

pub(super) const MAX_SAMPLES: usize = 200_000;
/// Those of all samples together. One label of a resource counts for each of its samples.
pub(super) const MAX_LABELS: usize = 20 * MAX_SAMPLES;
/// No tag is nearly so long. An attribute can take thirty times its length while it is decoded.
const MAX_LABEL_BYTES: usize = 64 << 10;
/// What the allocator may add to a short text, or an `Arc` to its contents.
const OVERHEAD: usize = 16;

pub(super) struct Decoded {
    pub samples: Vec<Sample>,
    /// How many points have been left out, and why the first was.
    pub refused: usize,
    pub first_refusal: Option<Error>,
    /// The labels of all samples that were added, and the number of those. Past a limit they are only counted.
    labels: usize,
    added: usize,
    /// The memory that they need, and the most that they may take.
    pub bytes: usize,
    room: usize,
}

impl Decoded {
    pub fn within(room: usize) -> Self {
        let (samples, refused, first_refusal) = Default::default();
        Self { samples, refused, first_refusal, labels: 0, added: 0, bytes: 0, room }
    }

    pub fn has_too_many(&self) -> bool {
        self.added > MAX_SAMPLES || self.labels > MAX_LABELS
    }

    /// Whether it has kept all its samples.
    pub fn is_whole(&self) -> bool {
        self.bytes <= self.room && !self.has_too_many()
    }

    /// Decodes one point, or one group of them. If that fails, the others are still saved.
    pub fn by_itself(&mut self, add: impl FnOnce(&mut Self) -> Result<()>) {
        if let Err(error) = add(self) {
            self.refused += 1;
            self.first_refusal.get_or_insert(error);
        }
    }

    /// A name or a description that several samples share.
    pub fn text(&mut self, parts: &[&str]) -> Arc<str> {
        self.bytes += parts.iter().map(|it| it.len()).sum::<usize>() + 2 * OVERHEAD;
        if self.is_whole() { parts.concat().into() } else { Arc::default() }
    }

    /// Decodes a list of labels, except those for which `label` gives none.
    pub fn labels<'a>(
        &mut self,
        encoded: impl Iterator<Item = &'a [u8]>,
        mut label: impl FnMut(&[u8]) -> Result<Option<Label>>,
    ) -> Result<Labels> {
        let mut labels = Vec::new();
        for one in encoded {
            if labels.len() == MAX_COLUMNS || one.len() > MAX_LABEL_BYTES {
                let most = MAX_LABEL_BYTES >> 10;
                let message =
                    format!("it has over {MAX_COLUMNS} labels, or one of over {most} KiB");
                return Err(ErrorKind::TooLarge.error(message).with_hint("Send fewer labels."));
            }
            labels.extend(label(one)?);
        }
        Ok(self.keep(labels))
    }

    pub fn keep(&mut self, labels: Vec<Label>) -> Labels {
        let texts = |it: &Label| it.name.len() + it.value.len() + it.form.len() + 2 * OVERHEAD;
        self.bytes += size_of_val(&labels[..]) + labels.iter().map(texts).sum::<usize>() + OVERHEAD;
        labels.into()
    }

    pub fn add(&mut self, sample: Sample) {
        self.added += 1;
        self.labels += sample.labels.iter().map(|it| it.len()).sum::<usize>();
        // The list of samples doubles as it grows.
        self.bytes += 2 * (size_of::<Sample>() + OVERHEAD);
        self.bytes += size_of_val(&sample.labels[..]) + sample.value.capacity();
        if self.is_whole() {
            self.samples.push(sample);
        }
    }
}

/// A float in digits. They have an exponent, and so never read as an integer.
pub(super) fn digits(value: f64) -> String {
    format!("{value:e}")
}

pub(super) fn has_no_bounds() -> Error {
    ErrorKind::Unsupported
        .error("native or exponential histograms are not supported")
        .with_hint("Send histograms with explicit buckets.")
}
