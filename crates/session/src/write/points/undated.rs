//! Gives lines without a time the same time when their request is sent again, so that it duplicates nothing.
//!
//! Nothing in a request says that it is a resend. But its sender was told to send it again, or heard nothing. So the
//! next request of that user with the same bucket and the same bytes is taken for one, on any node.

use std::sync::Arc;

use sha2::{Digest, Sha256};
use trefoil_cluster::Cluster;
use trefoil_model::UserId;

/// The time of a request's lines that have none. If it is dropped while some may be saved, the nodes remember that.
pub(super) struct Undated<'a> {
    cluster: Arc<dyn Cluster>,
    request: (UserId, &'a [&'a str], &'a [u8]),
    /// The request's digest and the time, once such a line has been read.
    given: Option<(u128, i64)>,
    /// Whether the time is that of an earlier try.
    is_resent: bool,
    pub may_have_saved: bool,
}

impl<'a> Undated<'a> {
    pub fn new(cluster: Arc<dyn Cluster>, request: (UserId, &'a [&'a str], &'a [u8])) -> Self {
        Self { cluster, request, given: None, is_resent: false, may_have_saved: false }
    }

    /// For a line that is read at the time `now`.
    #[inline]
    pub fn time(&mut self, now: i64) -> i64 {
        match self.given {
            Some((_, earlier)) if self.is_resent => earlier,
            Some((digest, _)) => self.given.insert((digest, now)).1,
            None => {
                let digest = self.digest();
                let earlier = self.cluster.take_undated(digest);
                self.is_resent = earlier.is_some();
                self.given.insert((digest, earlier.unwrap_or(now))).1
            }
        }
    }

    fn digest(&self) -> u128 {
        let (user, bucket, lines) = self.request;
        let digest =
            Sha256::new_with_prefix(format!("{} {bucket:?}\n", user.0)).chain_update(lines);
        u128::from_be_bytes(*digest.finalize().first_chunk().expect("a digest has 32 bytes"))
    }

    /// Returns once the nodes know what they must of a request that is about to be answered.
    pub async fn finish(mut self, will_be_resent: bool) {
        let Some((digest, time)) = self.given.take() else { return };
        if self.is_resent || (will_be_resent && self.may_have_saved) {
            self.cluster.note_undated(digest, will_be_resent.then_some(time)).await;
        }
    }
}

impl Drop for Undated<'_> {
    fn drop(&mut self) {
        if let Some((digest, time)) = self.given.filter(|_| self.is_resent || self.may_have_saved) {
            drop(self.cluster.note_undated(digest, Some(time)));
        }
    }
}
