//! What a transaction, explicit or not, has changed for good. Every way of ending one reports from this.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_model::{Error, TableId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Effect {
    Deleted(TableId),
    Updated(TableId),
    Inserted(TableId),
    /// Inserted in a [batch](super::Session::batch_inserts), whose rows the door counts in its errors.
    Batched(TableId),
    Catalog,
}

impl Effect {
    pub fn table(self) -> Option<TableId> {
        match self {
            Self::Deleted(id) | Self::Updated(id) | Self::Inserted(id) | Self::Batched(id) => {
                Some(id)
            }
            Self::Catalog => None,
        }
    }
}

/// Puts a connection's changes and savepoints in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Moment(u64);

#[derive(Debug, Default)]
pub(crate) struct Effects {
    /// That of the statement which is running.
    pub now: Moment,
    /// Each with the first and the last moment at which it may have come about.
    all: BTreeMap<Effect, (Moment, Moment)>,
}

impl Effects {
    /// Ends a statement. Returns a moment that follows all so far.
    pub fn advance(&mut self) -> Moment {
        self.now.0 += 1;
        self.now
    }

    pub fn note(&mut self, effect: Effect, at: Moment) {
        let (first, last) = self.all.entry(effect).or_insert((at, at));
        (*first, *last) = (at.min(*first), at.max(*last));
    }

    pub fn clear(&mut self) {
        self.all.clear();
    }

    /// Forgets those in tables that have been rolled back.
    pub fn forget(&mut self, is_gone: impl Fn(TableId) -> bool) {
        self.all.retain(|effect, _| !effect.table().is_some_and(&is_gone));
    }

    pub fn since(&self, moment: Moment) -> impl Iterator<Item = Effect> {
        self.all.iter().filter(move |(_, (_, last))| *last >= moment).map(|it| *it.0)
    }

    /// Adds to the error that ends a transaction what the client would expect to be undone, and is not.
    pub fn own_up(&self, error: &mut Error) {
        let earlier = self.all.iter().filter(|(_, (first, _))| *first < self.now);
        let mut notes = BTreeSet::new();
        for (effect, _) in earlier {
            notes.extend(match effect {
                Effect::Deleted(_) => {
                    Some("; the rows that earlier statements deleted stay deleted")
                }
                Effect::Updated(_) => {
                    Some("; the rows that earlier statements updated stay updated")
                }
                Effect::Inserted(_) => Some("; the rows that earlier statements wrote stay saved"),
                Effect::Catalog => Some("; the definitions that were committed stay"),
                Effect::Batched(_) => None,
            });
        }
        if !notes.is_empty() && error.hint.as_ref().is_some_and(|it| it.contains(" again")) {
            error.hint = Some("Look what has changed before you run it again.".into());
        }
        error.message.extend(notes);
    }

    /// Says that the door has stopped counting the rows of the batches so far.
    pub fn end_batches(&mut self) {
        let is_batched = |effect: &Effect, _: &mut _| matches!(effect, Effect::Batched(_));
        for (effect, (first, last)) in Vec::from_iter(self.all.extract_if(.., is_batched)) {
            let inserted = Effect::Inserted(effect.table().expect("a batch has a table"));
            self.note(inserted, first);
            self.note(inserted, last);
        }
    }
}
