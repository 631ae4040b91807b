//! How a member in [doubt](crate::doubt) gets the most advanced log from its holder, which may be unable to lead.
//!
//! The entries come as an append whose context says where that log ends. A log that is more advanced than this one
//! is part of a leader's that was elected no earlier, so it has every entry that committed with this member's
//! acknowledgement. To take it is therefore as safe as to take a late append of that leader's.

use raft::GetEntriesContext;
use raft::eraftpb::{Message, MessageType};
use trefoil_model::LogPosition;

use super::{APPEND_BYTES, Context, Member};
use crate::chain;
use crate::doubt::reaches;
use crate::membership::raft_id;
use crate::packet::Note;

impl Member {
    fn may_fetch(&self, last: LogPosition) -> bool {
        self.doubt.is_some()
            && !self.has_leader()
            && !self.raft.store().record().membership_in_doubt
            && !reaches(self.position(self.raft.raft_log.last_index()), last)
    }

    /// Asks for the next entries, if it lacks any.
    pub(super) fn fetch(&self, context: &mut Context) {
        if let Some(doubt) = &self.doubt
            && let Some((holder, last)) = doubt.holder()
            && holder != context.me
            && self.may_fetch(last)
        {
            let fetched = Some(doubt.fetched).filter(|index| *index < last.index.0);
            let after = self.raft.raft_log.committed.max(fetched.unwrap_or(0));
            context.outbox.note(self.group, raft_id(holder), Note::Fetch { after, last });
        }
    }

    /// Answers those whose entries are in memory. The others' are read from the disk.
    pub(super) fn serve_fetchers(&mut self, context: &mut Context) {
        let log = &self.raft.raft_log;
        self.fetchers.retain(|&to, &mut (after, last)| {
            let after = after.max(log.store.base());
            if after >= last.index.0 || !log.match_term(last.index.0, last.term.0) {
                return false;
            }
            let (limit, may_wait) = (APPEND_BYTES as u64, GetEntriesContext::empty(true));
            let Ok(entries) = log.slice(after + 1, last.index.0 + 1, limit, may_wait) else {
                return true;
            };
            let mut append = Message {
                msg_type: MessageType::MsgAppend,
                from: self.raft.id,
                to,
                term: self.saved_ballot.term,
                index: after,
                log_term: log.term(after).unwrap_or(0),
                entries: entries.into(),
                commit: log.committed,
                context: postcard::to_stdvec(&last).expect("numbers serialise").into(),
                ..Message::default()
            };
            chain::add_hash(log, &mut append);
            if append.term > 0 {
                context.outbox.raft(self.group, append);
            }
            false
        });
    }

    pub(super) fn take_fetched(&mut self, append: &Message, context: &mut Context) {
        let is_wanted = postcard::from_bytes(&append.context).is_ok_and(|it| self.may_fetch(it));
        if !is_wanted || !self.has_room_for(append, context) || !self.fits(append, context) {
            return;
        }
        let log = &mut self.raft.raft_log;
        let first_new = log.find_conflict(&append.entries);
        if (1..=log.committed).contains(&first_new) {
            return;
        }
        let overwrites = (1..=log.last_index()).contains(&first_new);
        let taken = log.maybe_append(append.index, append.log_term, append.commit, &append.entries);
        let doubt = self.doubt.as_mut().expect("it may fetch");
        let before = std::mem::replace(&mut doubt.fetched, taken.map_or(0, |(_, last)| last));
        let Some((_, last)) = taken else { return };
        // A leader that was told of the overwritten entries would have their replacements committed.
        self.raise_term(self.raft.raft_log.last_term().max(self.raft.term + u64::from(overwrites)));
        if last > before {
            self.fetch(context);
        }
    }
}
