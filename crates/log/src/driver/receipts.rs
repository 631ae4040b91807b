//! The driver's part in [receipts](crate::receipt): it does what they call for.

use trefoil_model::PartitionId;

use super::Driver;
use crate::membership::raft_id;
use crate::packet::{Note, Outbox};
use crate::receipt::{Effect, Receipt, Receipts};

impl Driver {
    pub(super) fn with_receipts(&mut self, act: impl FnOnce(&mut Receipts) -> Vec<Effect>) {
        for effect in act(&mut self.context.receipts) {
            self.perform(effect);
        }
    }

    fn perform(&mut self, effect: Effect) {
        match effect {
            Effect::Send(to, message) => self.node_notes.push((to, Note::Receipt(message))),
            Effect::Save(serials) => {
                let holders = Vec::from_iter(serials.keys().map(|holder| holder.node.0));
                tracing::info!(?holders, "leaving a receipt");
                self.unsaved_receipt =
                    Some(Some(Receipt { serials, reboots: self.context.reboots }));
                self.awaiting_next.append(&mut self.awaiting_receipt);
            }
            Effect::GiveUp => self.awaiting_receipt.drain(..).for_each(|it| _ = it.send(Ok(()))),
            Effect::Erase => {
                tracing::info!("the receipt of the last stop is spent");
                self.unsaved_receipt = Some(None);
                self.members.values_mut().for_each(|member| member.speak_up(&mut self.context));
                self.touched.extend(self.members.keys());
            }
            Effect::Proven => {
                tracing::info!("the receipt shows that the disk is current");
                self.context.reboots = self.context.reboots.excused_since(self.reboots_at_stop);
                self.unsaved_reboots = Some(self.context.reboots);
                self.members.values_mut().for_each(|member| member.speak_up(&mut self.context));
                self.touched.extend(self.members.keys());
            }
        }
    }

    /// Ends a round. All that the groups of a mute node have said in it is dropped.
    pub(super) fn post_node_notes(&mut self) {
        if self.context.receipts.is_mute() {
            self.context.outbox = Outbox::default();
        }
        for (to, note) in self.node_notes.drain(..) {
            self.context.outbox.note(PartitionId::CATALOG, raft_id(to), note);
        }
    }
}
