//! Each entry carries a hash of itself and of the entry before, and so of its whole log.
//!
//! Raft takes two entries with one index and term for the same. A disk that goes back in time unnoticed breaks
//! that: a term can get a second leader, or its leader a second life. Equal hashes still prove equal logs.
//!
//! The hash ends the entry's `context`, and `sync_log`, which raft-rs has no use for, says that it is there.

use bytes::Bytes;
use raft::eraftpb::{Entry, Message, MessageType};
use raft::{Raft, RaftLog};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::gate::is_acknowledgement;
use crate::storage::Storage;

/// What is proposed. It is hashed on the caller's thread, since the driver must do nothing that takes long.
pub struct Payload {
    pub(crate) data: Bytes,
    digest: u64,
}

impl<T: Into<Bytes>> From<T> for Payload {
    fn from(data: T) -> Self {
        let data = data.into();
        Self { digest: xxh3_64(&data), data }
    }
}

impl Default for Payload {
    fn default() -> Self {
        Bytes::new().into()
    }
}

fn link(before: u64, entry: &Entry, digest: u64) -> u64 {
    let fields = [entry.index, entry.term, digest, xxh3_64(&entry.context)].map(u64::to_le_bytes);
    xxh3_64_with_seed(fields.as_flattened(), before)
}

/// An entry's context without its hash, and the hash.
pub(crate) fn split(entry: &Entry) -> (&[u8], Option<u64>) {
    match entry.context.split_last_chunk().filter(|_| entry.sync_log) {
        Some((context, hash)) => (context, Some(u64::from_le_bytes(*hash))),
        None => (&entry.context, None),
    }
}

/// An entry that carries none begins a chain. Such are those of format 12, and the first of a forced group.
pub(crate) fn hash_of(entry: &Entry) -> u64 {
    split(entry).1.unwrap_or_else(|| link(0, entry, xxh3_64(&entry.data)))
}

/// The hash at `index`, unless the log ends before that or has forgotten it.
pub(crate) fn hash_at(log: &RaftLog<Storage>, index: u64) -> Option<u64> {
    match index.checked_sub(log.unstable.offset) {
        Some(at) => log.unstable.entries.get(at as usize).map(hash_of),
        None => log.store.hash_at(index),
    }
}

/// Whether the log has an entry that Raft would mistake for a peer's. A `hash` of zero is unknown.
pub(crate) fn has_twin(log: &RaftLog<Storage>, index: u64, term: u64, hash: u64) -> bool {
    hash != 0 && log.match_term(index, term) && hash_at(log, index).is_some_and(|own| own != hash)
}

/// Whether the log has a peer's entry.
pub(crate) fn has(log: &RaftLog<Storage>, index: u64, term: u64, hash: u64) -> bool {
    index <= log.last_index() && log.match_term(index, term) && !has_twin(log, index, term, hash)
}

/// Names the hash of the entry that a message rests on, in a field that only rejections use.
pub(crate) fn add_hash(log: &RaftLog<Storage>, message: &mut Message) {
    let index = match message.msg_type {
        MessageType::MsgSnapshot => message.get_snapshot().get_metadata().index,
        kind if kind == MessageType::MsgAppend || is_acknowledgement(message) => message.index,
        _ => return,
    };
    message.reject_hint = hash_at(log, index).unwrap_or(0);
}

/// Gives an entry its data, and links it to the hash `before` it.
pub(crate) fn seal(entry: &mut Entry, before: u64, Payload { data, digest }: Payload) {
    let hash = link(before, entry, digest).to_le_bytes();
    entry.context = [&entry.context[..], &hash].concat().into();
    (entry.data, entry.sync_log) = (data, true);
}

fn seal_last(log: &mut RaftLog<Storage>, payload: Payload) -> &Entry {
    let before = hash_at(log, log.last_index() - 1).unwrap_or(0);
    let last = log.unstable.entries.last_mut().expect("it has just been appended");
    seal(last, before, payload);
    last
}

/// Adds an entry to a leader's log, and returns its index.
pub(crate) fn append(raft: &mut Raft<Storage>, entry: Entry, payload: Payload) -> u64 {
    assert!(raft.append_entry(&mut [entry]), "raft-rs is given no limit of its own");
    seal_last(&mut raft.raft_log, payload).index
}

/// Links the entry that raft-rs has appended, and put into its messages, as it won an election.
pub(crate) fn begin_term(raft: &mut Raft<Storage>) {
    let first = seal_last(&mut raft.raft_log, Payload::default()).clone();
    for sent in raft.msgs.iter_mut().filter_map(|message| message.entries.last_mut()) {
        if (sent.index, sent.term) == (first.index, first.term) {
            sent.clone_from(&first);
        }
    }
}
