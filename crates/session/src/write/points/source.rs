//! What a request's points are read from: the text of line protocol, or the samples that a door has decoded.

use trefoil_model::Result;

use super::streams::{Sample, Stream};
use crate::write::line_protocol::{Parser, Point};

/// The points of one request.
#[derive(Clone, Copy)]
pub enum Points<'a> {
    /// In line protocol.
    Lines(&'a [u8]),
    /// For the table with this name, which has the columns `time`, `metric` and `value`, and a tag for each label.
    Samples(&'a str, &'a [Sample]),
}

impl Points<'_> {
    /// About the length that they have as lines.
    pub(super) fn bytes(self) -> usize {
        match self {
            Self::Lines(text) => text.len(),
            Self::Samples(_, samples) => 100 * samples.len(),
        }
    }
}

/// A place among those.
pub(super) enum Source<'a> {
    Lines(Parser<'a>),
    Samples { table: &'a str, all: &'a [Sample], read: usize, stream: Option<Stream> },
}

impl<'a> Source<'a> {
    pub fn new(points: Points<'a>) -> Self {
        match points {
            Points::Lines(text) => Self::Lines(Parser::new(text)),
            Points::Samples(table, all) => Self::Samples { table, all, read: 0, stream: None },
        }
    }

    /// The lines in which the last point began and ended, from 1. Each sample counts as a line.
    #[inline]
    pub fn lines(&self) -> (usize, usize) {
        match self {
            Self::Lines(parser) => (parser.line, parser.last_line),
            Self::Samples { read, .. } => (*read, *read),
        }
    }

    /// That of the last point, if its tags alone do not tell it from others.
    #[inline]
    pub fn stream(&self) -> Option<&Stream> {
        if let Self::Samples { stream, .. } = self { stream.as_ref() } else { None }
    }

    /// See [`Parser::next_alike`].
    #[inline]
    pub fn next_alike(&mut self, point: &mut Point<'a>) -> Option<usize> {
        if let Self::Lines(parser) = self { parser.next_alike(point) } else { None }
    }

    /// Reads the next point into `point`, or says that there is none.
    pub fn next(
        &mut self,
        point: &mut Point<'a>,
        is_table: &impl Fn(&str) -> bool,
    ) -> Result<bool> {
        match self {
            Self::Lines(parser) => parser.next(point, is_table),
            Self::Samples { table, all, read, stream } => {
                let Some(sample) = all.get(*read) else { return Ok(false) };
                *read += 1;
                (point.measurement, point.timestamp) = ((*table).into(), Some(sample.time));
                *stream = sample.read(point)?;
                Ok(true)
            }
        }
    }
}
