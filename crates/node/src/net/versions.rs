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

/// The libraries whose encodings of plans, and whose hashes of rows, pass between nodes. They promise nothing across
/// their versions, and a shuffle by two different hashes would part equal keys.
pub(crate) const PLAN_LIBRARIES: &str =
    "datafusion 55.3.0, datafusion-distributed 4.0.0, datafusion-proto 55.3.0, foldhash 0.2.0";

/// Fails unless a peer that has these libraries may send this node plans.
pub(crate) fn check_plan_libraries(theirs: &str) -> Result<(), String> {
    match theirs == PLAN_LIBRARIES {
        true => Ok(()),
        false => {
            Err(format!("its queries are planned by {theirs}, and this node's by {PLAN_LIBRARIES}"))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_libraries_that_nodes_compare_are_those_that_are_built_in() {
        let pins = include_str!("../../../../Cargo.toml");
        for (name, version) in PLAN_LIBRARIES.split(", ").filter_map(|it| it.split_once(' ')) {
            assert!(pins.contains(&format!("\n{name} = \"={version}\"")), "{name}");
        }
        assert!(check_plan_libraries(PLAN_LIBRARIES).is_ok());
        assert!(check_plan_libraries(&PLAN_LIBRARIES.replace("55.3", "56.0")).is_err());
    }
}
