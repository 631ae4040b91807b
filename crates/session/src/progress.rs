//! What a statement that fails may have saved. A statement can be dropped at any moment, so this is kept outside it.

use trefoil_model::{Error, ErrorKind};

/// What to do about a commit whose outcome is unknown, unless sending it again can do no harm.
pub(crate) const LOOK_FIRST: &str = "Look whether its changes are there before you run it again.";

/// What the statement that is running has set going.
#[derive(Debug, Default)]
pub(crate) struct Progress {
    /// Whether the audit log has the refusal with which the statement is failing.
    pub is_refusal_recorded: bool,
    /// Whether the cluster has been handed a change that is a transaction by itself, with no word yet of the outcome.
    pub is_changing: bool,
    /// The load that has begun and not succeeded.
    pub unfinished: Option<Tally>,
}

/// A load's rows. Only a load that is in no transaction saves any before its end.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Tally {
    pub saved: usize,
    /// Rows that were handed to the cluster, with no word yet that they are saved or refused.
    pub in_doubt: usize,
    /// What to do instead of sending it again, if that could do harm.
    pub caution: Option<&'static str>,
}

impl Progress {
    /// The error to report for the statement that has just failed with `error`.
    pub fn account_for(&mut self, error: Error, may_have_committed: bool) -> Error {
        let load = self.unfinished.take();
        if std::mem::take(&mut self.is_changing) || may_have_committed {
            let error = ErrorKind::OutcomeUnknown
                .error(format!("{error}; either all of the changes are saved, or none"));
            let caution = load.map_or(Some(LOOK_FIRST), |it| it.caution);
            return Error { hint: caution.map(Into::into), ..error };
        }
        let Some(Tally { saved, in_doubt, caution }) = load else { return error };
        let message = format!("{error}; {saved} rows were saved");
        let error = match (saved, in_doubt) {
            (0, 0) if error.kind == ErrorKind::OutcomeUnknown => return error,
            (0, 0) => return Error { message, ..error },
            (_, 0) => ErrorKind::OutcomeUnknown.error(message).with_hint(
                "Those are the first rows sent. Send the rest, or all again: that duplicates nothing.",
            ),
            _ => ErrorKind::OutcomeUnknown
                .error(format!("{message} for certain, and the next {in_doubt} may have been")),
        };
        Error { hint: caution.map(Into::into).or(error.hint), ..error }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failure_is_a_refusal_only_if_nothing_can_have_been_saved() {
        use ErrorKind::{Cancelled, OutcomeUnknown};
        for (saved, in_doubt, may_have_committed, kind, message) in [
            (0, 0, false, Cancelled, "0 rows were saved"),
            (0, 0, true, OutcomeUnknown, "either all of the changes are saved, or none"),
            (7, 0, false, OutcomeUnknown, "7 rows were saved"),
            (
                0,
                3,
                false,
                OutcomeUnknown,
                "0 rows were saved for certain, and the next 3 may have been",
            ),
        ] {
            let unfinished = Some(Tally { saved, in_doubt, caution: None });
            let mut progress = Progress { unfinished, ..Progress::default() };
            let error = progress.account_for(Cancelled.error("stop"), may_have_committed);
            assert_eq!((error.kind, error.message), (kind, format!("stop; {message}")));
        }
    }

    #[test]
    fn only_a_commit_of_blind_rows_may_simply_be_sent_again() {
        for (unfinished, hint) in [(None, Some(LOOK_FIRST)), (Some(Tally::default()), None)] {
            let mut progress = Progress { unfinished, ..Progress::default() };
            let error = progress.account_for(ErrorKind::Cancelled.error("stop"), true);
            assert_eq!(error.hint.as_deref(), hint);
        }
    }
}
