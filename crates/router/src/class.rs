//! Telling a dashboard's panel from an analyst's query, when clients say nothing.
//!
//! The blocks that a filter selects do not tell them apart: a panel may cover a million, and read
//! three because the rest are summarised or cached. But statements repeat, with other constants. So
//! the prediction for a statement is what those of the same [`Form`] have really cost of late, and
//! that is known before it is planned, which is when refusing it saves the most.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The weight of the newest query in a prediction, if it was cheaper than predicted, and if dearer.
const WEIGHTS: (f64, f64) = (0.5, 0.25);

/// The kinds of query that have budgets, threads and connections of their own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Class {
    /// Cheap, and somebody is watching.
    #[default]
    Panel,
    /// Dear. It gets the time that panels leave.
    Analyst,
}

/// What a query's plan makes of the rows that it reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// Groups that the replicas total by themselves, and so can summarise and cache: a chart.
    Totals,
    /// Anything else that leaves little to do after the replicas.
    Rows,
    /// A large join, sort or grouping.
    Shuffle,
}

impl Class {
    /// Its name in the metrics, the logs and the `system` tables.
    pub fn name(self) -> &'static str {
        match self {
            Self::Panel => "panel",
            Self::Analyst => "analyst",
        }
    }

    /// The class of a query that is predicted to take so much processor time.
    ///
    /// A chart of a whole fleet is dear, and somebody is watching it all the same.
    pub fn of(kind: Kind, cost: Duration) -> Self {
        match (kind, cost.as_millis()) {
            (Kind::Totals, ..1_000) | (Kind::Rows, ..100) => Self::Panel,
            _ => Self::Analyst,
        }
    }
}

/// A statement without its constants. Two that collide only share a prediction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Form(u64);

impl Form {
    /// The form of a statement, under those `settings` that change its cost. Intervals are kept, since
    /// an hour does not cost what a month does.
    pub fn of(sql: &str, settings: impl Hash) -> Self {
        let (mut hasher, mut is_interval) = (DefaultHasher::new(), false);
        settings.hash(&mut hasher);
        for (index, piece) in sql.as_bytes().split(|&byte| byte == b'\'').enumerate() {
            if index % 2 == 0 {
                piece
                    .split(|byte| b"0123456789.-".contains(byte))
                    .for_each(|run| hasher.write(run));
                let before = piece.trim_ascii_end().last_chunk::<8>();
                is_interval = before.is_some_and(|word| word.eq_ignore_ascii_case(b"interval"));
            } else if is_interval {
                let digits = piece.iter().take_while(|byte| byte.is_ascii_digit()).count();
                hasher.write_usize(digits);
                hasher.write(&piece[digits..]);
            }
        }
        Self(hasher.finish())
    }
}

/// The prediction for a form, once another query of it has `cost` so much.
///
/// The mean is geometric, and falls faster than it rises. When a node is lost, some panels go to
/// cold replicas and cost a hundred times as much, once. That must not make analysts of them all.
pub fn revise(predicted: Duration, cost: Duration) -> Duration {
    let weight = if cost < predicted { WEIGHTS.0 } else { WEIGHTS.1 };
    let (old, new) = (predicted.as_secs_f64(), cost.as_secs_f64());
    Duration::from_secs_f64(old.powf(1.0 - weight) * new.powf(weight))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_form_forgets_constants_but_not_the_size_of_an_interval() {
        let form = |site, above, span| {
            Form::of(&format!("SELECT s = '{site}' AND v > {above} AND t > INTERVAL '{span}'"), ())
        };
        for (case, other, alike) in [
            ("other constants", form("the south", "-31.5", "2 hours"), true),
            ("a column for a constant", form("north", "w", "3 hours"), false),
            ("another unit", form("north", "1", "3 days"), false),
            ("many more of them", form("north", "1", "300 hours"), false),
        ] {
            assert_eq!(other == form("north", "1", "3 hours"), alike, "{case}");
        }
    }

    #[test]
    fn a_class_follows_the_usual_cost_and_not_the_odd_one() {
        for (case, costs, expected) in [
            ("warm", &[1, 1, 1][..], Class::Panel),
            ("cold at first", &[2000, 1], Class::Panel),
            ("a few are cold after a loss", &[1, 900, 1, 900, 900], Class::Panel),
            ("never repeated", &[900, 300, 2000], Class::Analyst),
            ("grown for good", &[1, 900, 900, 900, 900], Class::Analyst),
        ] {
            let predicted = costs.iter().map(|&ms| Duration::from_millis(ms)).reduce(revise);
            assert_eq!(Class::of(Kind::Rows, predicted.unwrap()), expected, "{case}");
        }
    }
}
