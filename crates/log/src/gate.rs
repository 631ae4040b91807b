//! Holds a message back until what it says is on disk, and no longer.
//!
//! A crash takes a member back to its disk, so it must promise nothing that is not there. It makes
//! only two kinds of promise:
//!
//! - Every message speaks for the member's term, and a vote for its vote. While either is unsaved,
//!   all wait. That includes a leader's: a lone voter wins without asking, and if it then sent
//!   entries to a learner and crashed, it could win the same term again and send others.
//! - An acknowledgement says that the log is durable up to an index, and waits until it is.
//!
//! Nothing else does. A leader sends entries while it writes them, as it counts itself only once it
//! has. An answer to a heartbeat says nothing about the log, so it overtakes any fsync.

use std::collections::VecDeque;

use raft::eraftpb::{Message, MessageType};

/// More than this many only pile up behind a stuck disk, and the network may lose any of them.
const MOST_HELD: usize = 256;

/// What a member's disk holds.
#[derive(Clone, Copy)]
pub(crate) struct Saved {
    /// Whether it has the current term and vote.
    pub ballot: bool,
    /// It has the current log up to here.
    pub index: u64,
}

pub(crate) fn is_acknowledgement(message: &Message) -> bool {
    message.msg_type == MessageType::MsgAppendResponse && !message.reject
}

#[derive(Default)]
pub(crate) struct Gate {
    held: VecDeque<Message>,
}

impl Gate {
    /// Adds `new` to the held messages, and returns those that may go.
    pub fn pass(&mut self, new: Vec<Message>, term: u64, saved: Saved) -> Vec<Message> {
        let mut free = Vec::new();
        for message in std::mem::take(&mut self.held).into_iter().chain(new) {
            if message.term < term {
                // The entries that it speaks of may have been overwritten since.
                continue;
            }
            if saved.ballot && (!is_acknowledgement(&message) || message.index <= saved.index) {
                free.push(message);
            } else {
                self.held.push_back(message);
            }
        }
        self.held.drain(..self.held.len().saturating_sub(MOST_HELD));
        free
    }
}

#[cfg(test)]
mod tests {
    use MessageType::*;

    use super::*;

    #[test]
    fn a_message_waits_only_for_what_it_promises() {
        let cases = [
            (MsgRequestVoteResponse, false, 9, false),
            (MsgRequestVoteResponse, true, 0, true),
            (MsgAppend, false, 9, false),
            (MsgAppend, true, 0, true),
            (MsgHeartbeatResponse, true, 0, true),
            (MsgAppendResponse, true, 4, false),
            (MsgAppendResponse, false, 5, false),
            (MsgAppendResponse, true, 5, true),
        ];
        for (msg_type, ballot, index, goes) in cases {
            let message = Message { msg_type, term: 2, index: 5, ..Message::default() };
            let mut gate = Gate::default();
            let at_once = gate.pass(vec![message], 2, Saved { ballot, index }).len();
            let later = gate.pass(vec![], 2, Saved { ballot: true, index: 9 }).len();
            assert_eq!((at_once, later), if goes { (1, 0) } else { (0, 1) }, "{msg_type:?}");
        }
    }

    #[test]
    fn an_acknowledgement_of_an_earlier_term_is_never_sent() {
        let message =
            Message { msg_type: MsgAppendResponse, term: 2, index: 5, ..Message::default() };
        let mut gate = Gate::default();
        assert_eq!(gate.pass(vec![message], 2, Saved { ballot: true, index: 4 }), []);
        assert_eq!(gate.pass(vec![], 3, Saved { ballot: true, index: 5 }), []);
    }
}
