//! What `BEGIN` can say of a transaction.

/// A transaction's level of isolation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Isolation {
    /// As in PostgreSQL, this is only another name for the next.
    ReadUncommitted,
    /// Each statement has its own snapshot.
    #[default]
    ReadCommitted,
    /// All queries have one snapshot.
    RepeatableRead,
    /// The same, and those that commit at this level take effect as if one after another.
    Serializable,
}

impl Isolation {
    /// Every level.
    pub const ALL: [Self; 4] =
        [Self::ReadUncommitted, Self::ReadCommitted, Self::RepeatableRead, Self::Serializable];

    /// As `SHOW` spells it.
    pub fn name(self) -> &'static str {
        match self {
            Self::ReadUncommitted => "read uncommitted",
            Self::ReadCommitted => "read committed",
            Self::RepeatableRead => "repeatable read",
            Self::Serializable => "serializable",
        }
    }
}

/// The modes that a transaction has.
#[derive(Clone, Copy, Debug, Default)]
pub struct Modes {
    /// Its level.
    pub isolation: Isolation,
    /// Whether writes are refused.
    pub read_only: bool,
}

/// Those that a statement gives it.
#[derive(Clone, Copy, Debug, Default)]
pub struct GivenModes {
    /// `ISOLATION LEVEL`.
    pub isolation: Option<Isolation>,
    /// `READ ONLY` or `READ WRITE`.
    pub read_only: Option<bool>,
}
