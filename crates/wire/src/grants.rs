//! Flow control by the receiver, which keeps long replies from flooding its link.
//!
//! A query may ask 64 nodes for megabytes each. If all send at once (*incast*), their bytes queue on the
//! way into the one node that asked, and every small message to that node waits behind them. TCP does not
//! prevent that, since each connection sees only its own share of the queue.
//!
//! So the server of a *paced* call sends only the first [`FREE_BYTES`] of its replies unasked. It *offers*
//! the rest, and the caller *grants* those a piece at a time, from one [`Inflow`] that all its connections
//! share. Granted bytes count against that until they have arrived, whether or not anybody has read them.
//! A call whose replies are short never notices any of this.
//!
//! Offers and grants are positions in the bytes of a call's replies, laid end to end.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::sync::{Semaphore, watch};

use crate::frame::Kind;
use crate::outlet::Outlet;

pub(crate) const FREE_BYTES: u64 = 32 << 10;
/// A grant is for this part of the inflow at most, and a call has [`PIECES_PER_CALL`] on their way.
const PIECES: usize = 4;
const PIECES_PER_CALL: usize = 2;

/// A limit on the bytes of long replies that are on their way to some callers. Clones share it.
#[derive(Clone)]
pub struct Inflow {
    room: Arc<Semaphore>,
    piece_bytes: u64,
    lapse: Duration,
}

/// How far a paced call has come, as its caller sees it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Progress {
    pub offered: u64,
    pub received: u64,
}

impl Inflow {
    /// At most so many `bytes` are on their way at once, and so arrive in each round trip. A grant stops
    /// counting after `lapse`, so that a server which has stalled holds up the others for no longer.
    pub fn new(bytes: u32, lapse: Duration) -> Self {
        let piece_bytes = (bytes as usize / PIECES).max(1);
        Self {
            room: Semaphore::new(PIECES * piece_bytes).into(),
            piece_bytes: piece_bytes as u64,
            lapse,
        }
    }

    /// Grants what one call offers, taking turns with the others. It ends when `progress` does.
    pub(crate) async fn keep_granting(
        self,
        progress: watch::Receiver<Progress>,
        grant: impl Fn(u64),
    ) {
        let next_piece = |granted: u64| {
            let (mut progress, inflow) = (progress.clone(), self.clone());
            async move {
                let offered = progress.wait_for(|now| now.offered > granted).await.ok()?.offered;
                let bytes = (offered - granted).min(inflow.piece_bytes);
                let room = inflow.room.acquire_many_owned(bytes as u32).await.ok()?;
                Some(((granted + bytes, room), granted + bytes))
            }
        };
        let receive = |(end, room)| {
            grant(end);
            let (mut progress, lapse) = (progress.clone(), self.lapse);
            async move {
                let arrived = |now: &Progress| now.received >= end;
                let _ = tokio::time::timeout(lapse, progress.wait_for(arrived)).await;
                drop(room);
                let _ = progress.wait_for(arrived).await;
            }
        };
        stream::unfold(FREE_BYTES, next_piece).for_each_concurrent(PIECES_PER_CALL, receive).await;
    }
}

/// The replies of one call that its server may not send yet. The call's window bounds them.
pub(crate) struct Backlog {
    replies: VecDeque<Bytes>,
    produced: u64,
    sent: u64,
    granted: u64,
    /// Whether no more will come.
    pub is_complete: bool,
}

impl Backlog {
    pub fn new(is_paced: bool) -> Self {
        let granted = if is_paced { FREE_BYTES } else { u64::MAX };
        Self { replies: VecDeque::new(), produced: 0, sent: 0, granted, is_complete: false }
    }

    pub fn is_empty(&self) -> bool {
        self.replies.is_empty()
    }

    /// Queues in the `outlet` what may be sent of a new reply, and an offer of the rest.
    pub fn add(&mut self, reply: Bytes, call: u64, outlet: &Outlet) {
        self.produced += reply.len() as u64;
        if self.produced <= self.granted && self.is_empty() {
            self.sent = self.produced;
            return outlet.push(Kind::Reply, call, &[], reply);
        }
        outlet.push(Kind::Offer, call, &self.produced.to_le_bytes(), Bytes::new());
        self.replies.push_back(reply);
        self.grant(self.granted, call, outlet);
    }

    /// Queues in the `outlet` all that lies before `end`.
    pub fn grant(&mut self, end: u64, call: u64, outlet: &Outlet) {
        self.granted = self.granted.max(end);
        while let Some(first) = self.replies.front_mut() {
            let allowed = self.granted - self.sent;
            let (kind, bytes) = match allowed >= first.len() as u64 {
                true => (Kind::Reply, self.replies.pop_front().expect("it has a first")),
                false if allowed == 0 => return,
                false => (Kind::Part, first.split_to(allowed as usize)),
            };
            self.sent += bytes.len() as u64;
            outlet.push(kind, call, &[], bytes);
        }
    }
}
