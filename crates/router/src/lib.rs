//! Which replica answers: cost and load as pure decisions.

/// How to choose among a partition's replicas: the setting `trefoil.routing`.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize,
)]
pub enum Policy {
    /// The replica that is predicted to finish first.
    #[default]
    Adaptive,
    /// The replica that reads the fewest blocks, however busy its node is.
    FewestBlocks,
    /// Each replica in turn.
    RoundRobin,
}
