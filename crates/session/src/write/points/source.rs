//! What a request's points are read from: the text of line protocol, or the samples that a door has decoded.

use std::sync::Arc;

use trefoil_model::Result;

use crate::write::line_protocol::{Parser, Point, Value};

/// The names and the values of some labels.
pub type Labels = Arc<[(String, String)]>;

/// One value of a metric, as Prometheus and OpenTelemetry have them.
pub struct Sample {
    /// The metric's name.
    pub metric: Arc<str>,
    /// Of two with one name, the later counts. Each list may be shared with other samples.
    pub labels: Arc<[Labels]>,
    /// In the request's unit.
    pub time: i64,
    /// The number, in digits.
    pub value: String,
}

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
    Samples { table: &'a str, all: &'a [Sample], read: usize },
}

impl<'a> Source<'a> {
    pub fn new(points: Points<'a>) -> Self {
        match points {
            Points::Lines(text) => Self::Lines(Parser::new(text)),
            Points::Samples(table, all) => Self::Samples { table, all, read: 0 },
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
        let (table, sample) = match self {
            Self::Lines(parser) => return parser.next(point, is_table),
            Self::Samples { table, all, read } => {
                let Some(sample) = all.get(*read) else { return Ok(false) };
                *read += 1;
                (*table, sample)
            }
        };
        (point.measurement, point.timestamp) = (table.into(), Some(sample.time));
        point.pairs.clear();
        point.pairs.extend(sample.labels.iter().rev().flat_map(|it| it.iter().rev()).map(
            |(name, value)| {
                let is_taken = ["time", "metric", "value"].contains(&&**name);
                (
                    if is_taken { format!("label_{name}").into() } else { name.into() },
                    Value::Text(value.into()),
                )
            },
        ));
        point.pairs.sort_by(|one, other| one.0.cmp(&other.0));
        point.pairs.dedup_by(|later, first| later.0 == first.0);
        point.pairs.push(("metric".into(), Value::Text((*sample.metric).into())));
        point.tags = point.pairs.len();
        point.pairs.push(("value".into(), Value::Number(&sample.value)));
        Ok(true)
    }
}
