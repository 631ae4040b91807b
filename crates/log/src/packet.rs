//! What members say to each other, and how a round's messages to one peer become a packet.
//!
//! ```text
//! packet = version:u8 from:u64 to:u64 marks frame* crc32:u32            (postcard for the marks)
//! frame  = group:u64 kind:u8 length:u32 body      (protobuf for Raft's messages, postcard for notes)
//! ```

use std::collections::BTreeMap;

use bytes::{Buf, BufMut, Bytes};
use protobuf::wire_format::WireType;
use protobuf::{CodedOutputStream, Message as _, ProtobufResult};
use raft::eraftpb::{self, MessageType};
use serde::{Deserialize, Serialize};
use trefoil_model::{LogPosition, MemberId, PartitionId};

use crate::Lane;
use crate::doubt::Report;
use crate::history::{Fingerprint, Hashes, Reached, Verdict};
use crate::lineage::{Marks, RunMark};
use crate::member::Fork;
use crate::membership::{Membership, member_id, raft_id};
use crate::receipt;

const VERSION: u8 = 4;
const RAFT: u8 = 0;
const NOTE: u8 = 1;
/// More than a frame needs besides the data of its entries, but for a rare membership.
const FRAME_BYTES: usize = 96;
/// The numbers that raft-rs gives a message's entries, and an entry's data.
const ENTRIES_FIELD: u32 = 7;
const DATA_FIELD: u32 = 4;
/// Less data than this is copied into a packet.
const SHARED_FROM: usize = 4 << 10;
/// A packet takes no further message once it is this large.
const PACKET_BYTES: usize = 4 << 20;

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Message {
    Raft(Box<eraftpb::Message>),
    Note(Note),
}

/// The messages that are ours rather than Raft's. None waits at the gate.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Note {
    /// A leader with fences waiting asks whether the receiver has seen a term after `term`.
    Confirm { term: u64, round: u64 },
    /// It has not.
    Confirmed { term: u64, round: u64 },
    /// This entry is committed.
    Committed(LogPosition),
    /// The sender has just started a new group, and may have missed a request for its vote.
    Started,
    /// The sender has skipped to this committed entry, perhaps past changes of membership.
    AskMembership(LogPosition),
    /// The membership once all entries up to `as_of` have taken effect, and their [history](crate::history).
    Membership { as_of: u64, membership: Membership, hashes: Hashes, reached: Reached },
    /// The sender is in doubt, and asks its leader to vouch for it under this nonce. With a mark of its
    /// run, whose number is that of its process, as [receipts](crate::receipt) know it.
    Doubting { nonce: u64, mark: RunMark },
    /// This entry covers all that the receiver can have promised.
    Vouch { nonce: u64, floor: LogPosition },
    /// The sender is in doubt, and asks the receiver to move to `term` at least, and to report.
    /// If it is marked, a leader vouches for it instead.
    Survey { nonce: u64, term: u64, is_marked: bool },
    /// What the sender's disk holds.
    Report { nonce: u64, report: Report },
    /// The sender's node cannot report yet, but is still starting its groups.
    Starting,
    /// The sender asks for the entries after an index, of the log that was reported to end at `last`.
    Fetch { after: u64, last: LogPosition },
    /// The leader's log ends here, all committed, and it has stopped ticking.
    Sleep(LogPosition),
    /// The sender needs a leader.
    Wake,
    /// The sender has given up the lead of this term, since it hears from no majority.
    Resigned(u64),
    /// This is from one node to another, whichever group it is filed under.
    Receipt(receipt::Message),
    /// The sender leads this term, but has [stalled](crate::stall). It may know that its links are to blame.
    Stalled { term: u64, is_choked: bool },
    /// The sender leads this term, but is [far](crate::stall) from a majority.
    Far(u64),
    /// The sender's node [checks in](crate::check_in), whichever group this is filed under.
    CheckIn,
    /// The answer, which is there for the marks of its packet.
    Present,
    /// The group has forked.
    Forked(Fork),
    /// What the sender's log holds.
    Holds(Fingerprint),
    /// A former voter's verdict on a log with these ends, which lacks entries that it has committed.
    Compared { of: [LogPosition; 2], verdict: Verdict },
    /// What a leader whose log begins after `base` makes of one with this last committed entry and this end.
    Judged { of: [LogPosition; 2], verdict: Verdict, base: LogPosition },
}

impl Message {
    fn lane(&self) -> Lane {
        match self {
            // An empty append too, or it would overtake the entries before it and be rejected.
            Self::Raft(message) if message.msg_type == MessageType::MsgAppend => Lane::Bulk,
            _ => Lane::Control,
        }
    }

    /// Whether the sender repeats it unasked, for as long as it leads or lacks a leader.
    pub fn is_a_call(&self) -> bool {
        use MessageType::{MsgHeartbeat, MsgRequestPreVote};
        match self {
            Self::Raft(message) => matches!(message.msg_type, MsgHeartbeat | MsgRequestPreVote),
            Self::Note(note) => matches!(note, Note::Survey { .. } | Note::Wake),
        }
    }

    /// Whether it is a vote or an acknowledgement, which hold only for as long as the sender's disk does.
    pub fn is_a_promise(&self) -> bool {
        use MessageType::{MsgAppendResponse, MsgRequestVoteResponse};
        let Self::Raft(message) = self else { return false };
        matches!(message.msg_type, MsgAppendResponse | MsgRequestVoteResponse) && !message.reject
    }

    /// The bytes of the entries that it carries.
    pub fn payload(&self) -> usize {
        match self {
            Self::Raft(message) => message.entries.iter().map(crate::cache::weight).sum(),
            Self::Note(_) => 0,
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Packet {
    pub from: MemberId,
    pub to: MemberId,
    pub marks: Marks,
    pub messages: Vec<(PartitionId, Message)>,
}

/// Writes a message after `pieces` and `out`. Protobuf's fields may come in any order, so each entry's data comes last.
fn write_sharing(
    message: &eraftpb::Message,
    out: &mut Vec<u8>,
    pieces: &mut Vec<Bytes>,
) -> ProtobufResult<()> {
    if message.entries.iter().all(|entry| entry.data.len() < SHARED_FROM) {
        return message.write_to_vec(out);
    }
    let begin_field = |out: &mut Vec<u8>, number, length| {
        let mut stream = CodedOutputStream::vec(out);
        stream.write_tag(number, WireType::WireTypeLengthDelimited)?;
        stream.write_raw_varint32(length)?;
        stream.flush()
    };
    let mut message = message.clone();
    let entries = message.take_entries();
    message.write_to_vec(out)?;
    for mut entry in entries {
        begin_field(out, ENTRIES_FIELD, entry.compute_size())?;
        let data = entry.take_data();
        entry.write_to_vec(out)?;
        if !data.is_empty() {
            begin_field(out, DATA_FIELD, data.len() as u32)?;
            pieces.extend([std::mem::take(out).into(), data]);
        }
    }
    Ok(())
}

impl Packet {
    pub fn lane(&self) -> Lane {
        self.messages.first().map_or(Lane::Control, |(_, message)| message.lane())
    }

    /// The bytes of the entries that it carries.
    pub fn payload(&self) -> usize {
        self.messages.iter().map(|(_, message)| message.payload()).sum()
    }

    #[cfg(test)]
    pub fn encode(&self) -> Bytes {
        self.pieces().concat().into()
    }

    /// Its bytes. Those of large entries are pieces of their own, which are shared and not copied.
    pub fn pieces(&self) -> Vec<Bytes> {
        let mut pieces = Vec::new();
        let mut out = Vec::with_capacity(FRAME_BYTES * (2 + self.messages.len()));
        out.put_u8(VERSION);
        out.put_u64_le(raft_id(self.from));
        out.put_u64_le(raft_id(self.to));
        let mut out = postcard::to_extend(&self.marks, out).expect("numbers serialise");
        for (group, message) in &self.messages {
            out.put_u64_le(group.0);
            match message {
                Message::Raft(message) => {
                    out.put_u8(RAFT);
                    out.put_u32_le(message.compute_size());
                    write_sharing(message, &mut out, &mut pieces).expect("a vector has room");
                }
                Message::Note(note) => {
                    let body = postcard::to_stdvec(note).expect("numbers serialise");
                    out.put_u8(NOTE);
                    out.put_u32_le(body.len() as u32);
                    out.put_slice(&body);
                }
            }
        }
        let mut checksum = crc32fast::Hasher::new();
        pieces.iter().for_each(|piece| checksum.update(piece));
        checksum.update(&out);
        out.put_u32_le(checksum.finalize());
        pieces.push(out.into());
        pieces
    }

    /// Entries share the packet's memory. Gives nothing for bytes that no member would have sent.
    pub fn decode(mut bytes: Bytes) -> Option<Self> {
        let checksum = bytes.split_off(bytes.len().checked_sub(4)?).get_u32_le();
        if checksum != crc32fast::hash(&bytes) || bytes.try_get_u8().ok()? != VERSION {
            return None;
        }
        let (from, to) = (bytes.try_get_u64_le().ok()?, bytes.try_get_u64_le().ok()?);
        let (marks, rest) = postcard::take_from_bytes(&bytes).ok()?;
        bytes.advance(bytes.len() - rest.len());
        let mut messages = Vec::new();
        while bytes.has_remaining() {
            let group = PartitionId(bytes.try_get_u64_le().ok()?);
            let kind = bytes.try_get_u8().ok()?;
            let length = bytes.try_get_u32_le().ok()? as usize;
            let body = (length <= bytes.len()).then(|| bytes.split_to(length))?;
            let message = match kind {
                RAFT => eraftpb::Message::parse_from_carllerche_bytes(&body)
                    .ok()
                    .filter(|message| (message.from, message.to) == (from, to))
                    .filter(is_well_formed)
                    .map(|message| Message::Raft(Box::new(message))),
                NOTE => postcard::from_bytes(&body).ok().map(Message::Note),
                _ => None,
            };
            messages.push((group, message?));
        }
        Some(Self { from: member_id(from), to: member_id(to), marks, messages })
    }
}

/// raft-rs trusts its input: it takes term 0 for a local order, and panics on a gap in entries.
fn is_well_formed(message: &eraftpb::Message) -> bool {
    use MessageType::*;
    let is_between_peers = matches!(
        message.msg_type,
        MsgAppend
            | MsgAppendResponse
            | MsgHeartbeat
            | MsgHeartbeatResponse
            | MsgRequestPreVote
            | MsgRequestPreVoteResponse
            | MsgRequestVote
            | MsgRequestVoteResponse
            | MsgSnapshot
            | MsgTimeoutNow
    );
    let follows =
        |(entry, n): (&eraftpb::Entry, u64)| message.index.checked_add(n) == Some(entry.index);
    is_between_peers && message.term > 0 && message.entries.iter().zip(1..).all(follows)
}

/// Collects the messages of one round, by peer and lane.
#[derive(Default)]
pub(crate) struct Outbox(BTreeMap<(u64, Lane), Vec<(PartitionId, Message)>>);

impl Outbox {
    pub fn raft(&mut self, group: PartitionId, message: eraftpb::Message) {
        self.push(group, message.to, Message::Raft(Box::new(message)));
    }

    pub fn note(&mut self, group: PartitionId, to: u64, note: Note) {
        self.push(group, to, Message::Note(note));
    }

    fn push(&mut self, group: PartitionId, to: u64, message: Message) {
        self.0.entry((to, message.lane())).or_default().push((group, message));
    }

    /// Their marks are left for the driver to fill in.
    pub fn take_packets(&mut self, from: MemberId) -> Vec<Packet> {
        let mut packets = Vec::new();
        for ((to, _), messages) in std::mem::take(&mut self.0) {
            let mut messages = messages.into_iter().peekable();
            while messages.peek().is_some() {
                let (to, marks) = (member_id(to), Marks::default());
                let mut packet = Packet { from, to, marks, messages: Vec::new() };
                let mut bytes = 0;
                while let Some(next) = messages.next_if(|_| bytes < PACKET_BYTES) {
                    bytes += FRAME_BYTES + next.1.payload();
                    packet.messages.push(next);
                }
                packets.push(packet);
            }
        }
        packets
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FROM: u64 = 1 << 32;
    const TO: u64 = 2 << 32;

    fn append(first: u64, bytes: usize) -> eraftpb::Message {
        let entry =
            eraftpb::Entry { index: first, data: vec![7; bytes].into(), ..Default::default() };
        eraftpb::Message {
            msg_type: MessageType::MsgAppend,
            from: FROM,
            to: TO,
            term: 3,
            index: 4,
            entries: vec![entry].into(),
            ..Default::default()
        }
    }

    fn encoded(message: eraftpb::Message) -> Bytes {
        let mut outbox = Outbox::default();
        outbox.raft(PartitionId(9), message);
        outbox.take_packets(member_id(FROM))[0].encode()
    }

    #[test]
    fn a_round_is_one_control_packet_and_bounded_bulk_packets() {
        let mut outbox = Outbox::default();
        for group in (0..6).map(PartitionId) {
            outbox.raft(group, append(5, 1 << 20));
            outbox.note(group, TO, Note::Confirm { term: 3, round: 1 });
        }
        let packets = outbox.take_packets(member_id(FROM));
        let shape: Vec<_> = packets.iter().map(|p| (p.lane(), p.messages.len())).collect();
        assert_eq!(shape, [(Lane::Control, 6), (Lane::Bulk, 4), (Lane::Bulk, 2)]);
        for packet in packets {
            assert!(Packet::decode(packet.encode()) == Some(packet));
        }
    }

    #[test]
    fn a_cut_or_flipped_packet_is_dropped() {
        let good = encoded(append(5, 10));
        assert!(Packet::decode(good.clone()).is_some());
        for at in 0..good.len() {
            let mut flipped = good.to_vec();
            flipped[at] ^= 1;
            assert_eq!(Packet::decode(flipped.into()), None);
            assert_eq!(Packet::decode(good.slice(..at)), None);
        }
    }

    #[test]
    fn messages_that_raft_would_trust_wrongly_are_dropped() {
        let gap = append(6, 0);
        let no_term = eraftpb::Message { term: 0, ..append(5, 0) };
        let local = eraftpb::Message { msg_type: MessageType::MsgPropose, ..append(5, 0) };
        let forged = eraftpb::Message { from: TO, ..append(5, 0) };
        for message in [gap, no_term, local, forged] {
            assert_eq!(Packet::decode(encoded(message)), None);
        }
    }

    #[test]
    fn fuzz_packets() {
        let mut outbox = Outbox::default();
        outbox.note(PartitionId(1), TO, Note::Confirm { term: 3, round: 1 });
        outbox.note(
            PartitionId(1),
            TO,
            Note::Membership {
                as_of: 3,
                membership: Membership::default(),
                hashes: [(3, 7)].into(),
                reached: [(TO, 2)].into(),
            },
        );
        let packets = [encoded(append(5, 10)), outbox.take_packets(member_id(FROM))[0].encode()];
        let bodies = packets.map(|packet| packet.slice(..packet.len() - 4));
        trefoil_fuzz::Fuzzer::new(100_000).run(&bodies, |_, body| {
            let packet = [body, &crc32fast::hash(body).to_le_bytes()].concat();
            Packet::decode(packet.into()).ok_or("dropped")
        });
    }

    #[test]
    fn large_entries_are_sent_without_a_copy_among_small_and_empty_ones() {
        let entry = |(index, bytes)| eraftpb::Entry {
            index,
            data: vec![7; bytes].into(),
            context: vec![8; 8].into(),
            sync_log: true,
            ..Default::default()
        };
        let entries = [(5, 3), (6, 0), (7, 1 << 20), (8, SHARED_FROM)].map(entry);
        let mut outbox = Outbox::default();
        outbox.raft(
            PartitionId(1),
            eraftpb::Message { entries: entries.to_vec().into(), ..append(5, 0) },
        );
        outbox.raft(PartitionId(2), append(5, 10));
        let packet = outbox.take_packets(member_id(FROM)).remove(0);
        assert!(packet.pieces().iter().any(|piece| piece.as_ptr() == entries[2].data.as_ptr()));
        assert!(Packet::decode(packet.encode()) == Some(packet));
    }
}
