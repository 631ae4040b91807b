//! Refuses a request that has arrived before.
//!
//! A browser sends a request again, unasked, if a kept connection dies before the answer. So the console gives each
//! statement a key of its own.

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};

use axum::http::HeaderMap;
use parking_lot::Mutex;
use trefoil_model::{ErrorKind, Result};

/// Only people at a console send keys, so this many reach back for minutes.
const REMEMBERED: usize = 4096;

/// The hashes of the latest keys.
#[derive(Default)]
pub(crate) struct Repeats {
    hasher: RandomState,
    latest: Mutex<VecDeque<u64>>,
}

impl Repeats {
    /// Notes a request's key, if it has one, and fails if it is known.
    pub fn check(&self, headers: &HeaderMap) -> Result<()> {
        let Some(key) = headers.get("trefoil-request") else { return Ok(()) };
        let (key, mut latest) = (self.hasher.hash_one(key), self.latest.lock());
        if latest.contains(&key) {
            return Err(ErrorKind::OutcomeUnknown
                .error("the statement was sent twice, since its answer was lost, and has run at most once")
                .with_hint("See whether it was saved before you run it again."));
        }
        if latest.len() == REMEMBERED {
            latest.pop_front();
        }
        latest.push_back(key);
        Ok(())
    }
}
