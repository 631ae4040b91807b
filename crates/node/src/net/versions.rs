//! Which versions of the formats this node may speak with its peers. An [upgrade](crate::upgrade) raises them.

use std::ops::RangeInclusive;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::SeqCst;

use trefoil_model::{Result, format};

/// The version that this node has prepared for, or zero.
pub(crate) static PREPARED: AtomicU8 = AtomicU8::new(0);

/// The oldest version that this node may still have to do with.
pub(crate) fn oldest_allowed() -> u8 {
    format::active().max(PREPARED.load(SeqCst))
}

/// Fails unless a peer that can speak these versions has one in common with this node.
pub(crate) fn check_peer(theirs: RangeInclusive<u8>) -> Result<(), String> {
    let ours = oldest_allowed()..=format::VERSION;
    let advice = match () {
        () if theirs.end() < ours.start() => "it needs a newer release",
        () if ours.end() < theirs.start() => "this node needs a newer release",
        () => return Ok(()),
    };
    Err(format!("the other node speaks formats {theirs:?}, and this one {ours:?}: {advice}"))
}
