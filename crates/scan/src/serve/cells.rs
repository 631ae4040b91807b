//! Room for the cells of aggregates.
//!
//! A burst of requests may wait in the queue, each with its plans. So a plan with many cells keeps them only if its request has
//! room. Otherwise it waits for that without them, and is planned again. A request takes room once, for all its lanes, so
//! those that have begun end first.
//!
//! One large request may hold all of [`CELLS`] until it ends. Panels therefore have [`PANEL_CELLS`], of which none takes much.

use std::sync::Arc;

use tokio::sync::OnceCell;
use trefoil_resources::accounts::{CELLS, PANEL_CELLS};
use trefoil_resources::{Account, Charge, is_short};
use trefoil_router::Class;

/// Cells of so many bytes are charged, and fewer only while the node is short of memory.
const CHARGED_FROM: usize = 256 << 10;
/// A panel takes at most one part in so many of its account. With more cells it is a study, whatever its class.
const PANEL_PARTS: usize = 8;

/// One request's room.
pub(super) struct Cells {
    class: Class,
    /// The most shares that it works on at once.
    pub lanes: usize,
    charge: OnceCell<Charge>,
}

impl Cells {
    pub fn new(class: Class) -> Self {
        Self { class, lanes: 1, charge: OnceCell::new() }
    }

    /// The bytes that it must wait for before it may keep a plan of so many, if any.
    pub fn lack_for(&self, bytes: usize) -> Option<usize> {
        if bytes < CHARGED_FROM && !is_short() || self.charge.initialized() {
            return None;
        }
        let bytes = (bytes * self.lanes).min(CELLS.limit());
        let mut charge = self.account(bytes).open();
        let has_room = charge.try_raise_to(bytes) && self.charge.set(charge).is_ok();
        (!has_room).then_some(bytes)
    }

    /// The caller must hold no loan, since those who have the room may be waiting for one.
    pub async fn wait_for(&self, bytes: usize) {
        self.charge.get_or_init(|| self.account(bytes).take(bytes)).await;
    }

    fn account(&self, bytes: usize) -> &'static Arc<Account> {
        let is_panel = self.class == Class::Panel && bytes <= PANEL_CELLS.limit() / PANEL_PARTS;
        if is_panel { &PANEL_CELLS } else { &CELLS }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panel_has_room_whatever_studies_hold() {
        let (mut studies, few) = (CELLS.open(), CHARGED_FROM);
        studies.set(CELLS.limit());
        assert_eq!(Cells::new(Class::Panel).lack_for(few), None);
        assert_eq!(Cells::new(Class::Analyst).lack_for(few), Some(few));
        assert_eq!(Cells::new(Class::Panel).lack_for(CELLS.limit()), Some(CELLS.limit()));
    }
}
