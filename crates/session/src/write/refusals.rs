//! The lines of a request that were not saved, while its others were.

use std::fmt::Write;

use trefoil_model::{Error, ErrorKind};

/// A request may have millions of bad lines.
const KEPT: usize = 100;
const IN_MESSAGE: usize = 10;

/// Why a request has not had each of its points saved or refused.
#[derive(Debug)]
pub enum Unsaved {
    /// It is refused as a whole, for its user, its size or its form, before any point was saved.
    Refused(Error),
    /// Any other failure, whatever its kind. The request must be sent again.
    Failed(Error),
}

impl From<Error> for Unsaved {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

/// The points of a request in line protocol that were refused.
#[derive(Debug, Default)]
pub struct Refusals {
    /// The first of them in order, each with its line and an error that names that.
    pub lines: Vec<(usize, Error)>,
    /// How many they are in all.
    pub refused: usize,
    /// How many other points were saved.
    pub saved: usize,
}

impl Refusals {
    pub(super) fn add(&mut self, line: usize, error: impl FnOnce() -> Error) {
        self.refused += 1;
        let at = self.lines.partition_point(|(earlier, _)| *earlier < line);
        if at < KEPT {
            self.lines.truncate(KEPT - 1);
            self.lines.insert(at, (line, error()));
        }
    }

    /// One error for them all, if there are any. It has the kind of the first, unless the request is partly saved.
    pub fn error(&self) -> Option<Error> {
        let &Self { ref lines, refused, saved } = self;
        let (_, first) = lines.first()?;
        let named = Vec::from_iter(lines.iter().take(IN_MESSAGE).map(|(_, it)| &*it.message));
        let mut message = named.join("; ");
        if refused > named.len() {
            let _ = write!(message, "; and {} more", refused - named.len());
        }
        let _ = write!(message, "; {saved} of {} points were saved", saved + refused);
        let kind = if saved == 0 { first.kind } else { ErrorKind::OutcomeUnknown };
        Some(kind.error(message).with_hint(first.advice()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_lines_are_named_in_whatever_order_they_were_found_and_all_are_counted() {
        let mut refusals = Refusals { saved: 5, ..Refusals::default() };
        assert_eq!(refusals.error(), None);
        for line in (500..1000).chain(1..4) {
            refusals.add(line, || ErrorKind::BadData.error(line.to_string()));
        }
        assert!(refusals.lines.iter().map(|it| it.0).eq((1..4).chain(500..597)));
        let message =
            "1; 2; 3; 500; 501; 502; 503; 504; 505; 506; and 493 more; 5 of 508 points were saved";
        assert_eq!(refusals.error().unwrap().message, message);
    }
}
