//! Which of a chart's buckets are worth keeping on a replica.
//!
//! An asker keeps the finished buckets, and asks again only for those that late rows may change. So older ones are of use
//! only to other askers, such as those that take over from a lost node. They are kept if they are small, as those
//! of an outer aggregate always are.

use trefoil_model::TimeRange;

use super::question::Question;
use super::tiles::SECOND;

/// An asker that lacks older buckets than this does not lack them for late rows.
const MAX_LATENESS: i64 = 660 * SECOND;
/// How much older buckets are kept than any that has been lacking.
const SLACK: i64 = 20 * SECOND;
/// What is kept of a large chart until more is known.
const FIRST_LATENESS: i64 = 300 * SECOND;
/// Large old buckets are dropped once no asker has lacked any for so long.
const UNNEEDED: i64 = 60 * SECOND;
/// Old buckets of more bytes are large. They are kept only once a second asker has lacked them.
pub const LARGE_BYTES: usize = 16 << 10;

/// What the askers of one window have lacked.
#[derive(Clone, Copy)]
pub struct Needs {
    /// The age of the oldest of its last buckets that any has.
    lateness: i64,
    /// When one last lacked older ones.
    all: i64,
}

impl Needs {
    /// With those of one more question.
    pub fn after(before: Option<Self>, question: &Question) -> Self {
        let Self { lateness, all } =
            before.unwrap_or(Self { lateness: FIRST_LATENESS, all: question.now() });
        let lacks = |time| question.unknown_in(time).next();
        let end = question.filter.time.last.min(question.now());
        match older_than(0, question).and_then(lacks).map_or(0, |it| end.saturating_sub(it.first)) {
            age @ ..MAX_LATENESS if question.aggregate.known.is_some() => {
                Self { lateness: lateness.max(age), all }
            }
            _ => Self { lateness, all: question.now() },
        }
    }

    /// The time of a chart's old buckets.
    pub fn old(self, question: &Question) -> Option<TimeRange> {
        older_than(self.lateness + SLACK, question)
    }

    /// The same, if nobody needs them.
    pub fn unneeded(self, question: &Question) -> Option<TimeRange> {
        self.old(question).filter(|_| question.now().saturating_sub(self.all) > UNNEEDED)
    }
}

fn older_than(age: i64, question: &Question) -> Option<TimeRange> {
    let (grouping, wanted) = (question.grouping(), question.filter.time);
    let last = wanted.last.min(question.now()).saturating_sub(age);
    Some(
        grouping
            .grid
            .filter(|_| grouping.outer.is_none())?
            .whole_buckets(TimeRange { last, ..wanted }),
    )
}
