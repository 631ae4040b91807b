//! The one error type that crosses crates, nodes and the wire to the client.

use serde::{Deserialize, Serialize};

/// The result of anything that a client may end up hearing about.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// What went wrong, and what to do about it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    /// Decides the SQLSTATE, and whether another replica is worth asking.
    pub kind: ErrorKind,
    /// One sentence for a person.
    pub message: String,
    /// What to do, where the kind's own advice is not specific enough.
    pub hint: Option<String>,
}

/// The kinds of failure that a caller can act on differently.
///
/// A failed write is [`OutcomeUnknown`](Self::OutcomeUnknown) if any part of it may be saved.
/// Every other kind means that nothing was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ErrorKind {
    /// No majority, no leader or no replica could be reached in time.
    Unavailable,
    /// A queue or a limit is full.
    Overloaded,
    /// A disk has no room.
    DiskFull,
    /// A query needs more memory than it may have.
    OutOfMemory,
    /// A write may be saved wholly, in part or not at all, and may still land.
    OutcomeUnknown,
    /// Text that does not parse as its column's type.
    InvalidText,
    /// Bytes that do not decode as their column's type.
    InvalidBinary,
    /// `COPY` data that does not have the shape of its format.
    BadCopyFormat,
    /// A number that does not fit its type.
    NumberOutOfRange,
    /// A row older than the retention or too far ahead.
    TimeOutOfRange,
    /// A division by zero.
    DivisionByZero,
    /// An option, a setting or an argument with a value that it cannot take.
    InvalidParameter,
    /// Text that is not a date, a time or an interval.
    InvalidTime,
    /// A zone's offset of 16 hours or more.
    InvalidOffset,
    /// A field of an interval's text that is too large.
    IntervalOutOfRange,
    /// A logarithm of zero or less.
    InvalidLogarithm,
    /// A root or a power that is undefined or complex.
    InvalidPower,
    /// Bounds or a count that `width_bucket` cannot take.
    InvalidBucket,
    /// A regular expression that does not parse.
    InvalidRegex,
    /// An escape character that is misused in a pattern.
    InvalidEscape,
    /// A substring of negative length.
    InvalidSubstring,
    /// A null where a function cannot take one.
    NullValue,
    /// An expression of another type than its place calls for.
    DatatypeMismatch,
    /// A cast that does not exist.
    CannotCoerce,
    /// A call that several signatures fit equally well.
    AmbiguousFunction,
    /// An expression whose type nothing decides.
    IndeterminateType,
    /// Any other bad input.
    BadData,
    /// A null in the primary key.
    NullKey,
    /// A message, a statement or a value that is over a documented limit.
    TooLarge,
    /// SQL that does not parse.
    Syntax,
    /// SQL that parses but cannot be planned.
    InvalidQuery,
    /// A name that could mean several columns.
    AmbiguousColumn,
    /// A column that is neither grouped nor aggregated, or an aggregate in the wrong place.
    Grouping,
    /// A window or a frame that is not well formed.
    Windowing,
    /// A subquery gave several rows where one was wanted.
    Cardinality,
    /// No such table.
    UndefinedTable,
    /// No such column.
    UndefinedColumn,
    /// No such function.
    UndefinedFunction,
    /// No such setting or layout.
    UndefinedObject,
    /// A table of that name exists.
    DuplicateTable,
    /// The table has a column of that name.
    DuplicateColumn,
    /// A `CREATE TABLE` that breaks a rule of the data model.
    InvalidTableDefinition,
    /// Something that Trefoil does not do.
    Unsupported,
    /// Something that Trefoil will not do, such as touching the server's files.
    Forbidden,
    /// A wrong password, or a name that cannot log in. The client is not told which.
    WrongPassword,
    /// A client that shows no password, or comes without TLS, or whose user has gone.
    LoginRefused,
    /// A client that has to wait, because of its failed logins.
    TooManyLogins,
    /// A user of that name exists.
    DuplicateObject,
    /// A write while the connection is pinned to a snapshot.
    ReadOnly,
    /// A `ROLLBACK` that comes too late.
    InvalidTransaction,
    /// A statement in a transaction in which an earlier one failed.
    FailedTransaction,
    /// A statement that belongs in a transaction, outside one.
    NoTransaction,
    /// No such savepoint.
    UndefinedSavepoint,
    /// No such prepared statement.
    UndefinedStatement,
    /// A prepared statement of that name exists.
    DuplicateStatement,
    /// No such portal.
    UndefinedPortal,
    /// A portal or a cursor of that name exists.
    DuplicatePortal,
    /// The node has as many connections as it takes.
    TooManyConnections,
    /// A snapshot below the horizon.
    SnapshotTooOld,
    /// The client cancelled, or its time ran out.
    Cancelled,
    /// The client broke the wire protocol.
    Protocol,
    /// Stored bytes fail their checksum or their digest.
    Corrupt,
    /// A replica passes its own checks, but holds other rows than its peers do.
    Mismatch,
    /// A node's disk has gone back in time, or the cluster has written it off.
    StaleDisk,
    /// A file was written by a version of Trefoil whose format this one does not know.
    UnknownFormat,
    /// A node's process must start over, as it does to enter a new epoch.
    Restart,
    /// The operating system failed a read or a write.
    Io,
    /// A bug.
    Internal,
    /// An `ON CONFLICT` names other columns than the primary key's.
    InvalidColumnReference,
    /// A statement that comes too late in its transaction.
    ActiveTransaction,
    /// `idle_in_transaction_session_timeout` has run out.
    IdleTransaction,
    /// `idle_session_timeout` has run out.
    IdleSession,
    /// No such database.
    UndefinedDatabase,
    /// No such schema.
    UndefinedSchema,
    /// A schema has this name already.
    DuplicateSchema,
    /// A view needs what was to be dropped, or a schema still has tables.
    DependentObjects,
    /// A view was taken for a table, or a table for a view.
    WrongObjectType,
    /// A text is longer than its column allows.
    TextTooLong,
    /// A row has the key of another, in a table that does not replace rows.
    DuplicateKey,
    /// A materialized view is read while it is `WITH NO DATA`.
    NotPopulated,
    /// Another has written the same rows meanwhile, and nothing was changed.
    Conflict,
    /// A statement has a parameter, and was given none.
    UndefinedParameter,
    /// Transactions waited for one another's locks.
    Deadlock,
    /// A wait for a lock passed `lock_timeout`.
    LockNotAvailable,
    /// `pg_terminate_backend` has ended the connection.
    Terminated,
}

impl ErrorKind {
    /// An error of this kind.
    pub fn error(self, message: impl Into<String>) -> Error {
        Error { kind: self, message: message.into(), hint: None }
    }

    /// The code that PostgreSQL clients see.
    pub fn sqlstate(self) -> &'static str {
        match self {
            Self::Unavailable | Self::Restart => "57P03",
            Self::Overloaded => "53000",
            Self::DiskFull => "53100",
            Self::OutOfMemory => "53200",
            Self::OutcomeUnknown => "40003",
            Self::InvalidText => "22P02",
            Self::InvalidBinary => "22P03",
            Self::BadCopyFormat => "22P04",
            Self::NumberOutOfRange => "22003",
            Self::TimeOutOfRange => "22008",
            Self::DivisionByZero => "22012",
            Self::InvalidParameter => "22023",
            Self::InvalidTime => "22007",
            Self::InvalidOffset => "22009",
            Self::IntervalOutOfRange => "22015",
            Self::InvalidLogarithm => "2201E",
            Self::InvalidPower => "2201F",
            Self::InvalidBucket => "2201G",
            Self::InvalidRegex => "2201B",
            Self::InvalidEscape => "22025",
            Self::InvalidSubstring => "22011",
            Self::NullValue => "22004",
            Self::DatatypeMismatch => "42804",
            Self::CannotCoerce => "42846",
            Self::AmbiguousFunction => "42725",
            Self::IndeterminateType => "42P18",
            Self::BadData => "22000",
            Self::NullKey => "23502",
            Self::TooLarge => "54000",
            Self::Syntax => "42601",
            Self::InvalidQuery => "42000",
            Self::AmbiguousColumn => "42702",
            Self::InvalidColumnReference => "42P10",
            Self::Grouping => "42803",
            Self::Windowing => "42P20",
            Self::Cardinality => "21000",
            Self::UndefinedTable => "42P01",
            Self::UndefinedParameter => "42P02",
            Self::UndefinedColumn => "42703",
            Self::UndefinedFunction => "42883",
            Self::UndefinedObject => "42704",
            Self::DuplicateTable => "42P07",
            Self::DuplicateColumn => "42701",
            Self::InvalidTableDefinition => "42P16",
            Self::Unsupported => "0A000",
            Self::Forbidden => "42501",
            Self::WrongPassword => "28P01",
            Self::LoginRefused | Self::TooManyLogins => "28000",
            Self::DuplicateObject => "42710",
            Self::ReadOnly => "25006",
            Self::InvalidTransaction => "25000",
            Self::FailedTransaction => "25P02",
            Self::NoTransaction => "25P01",
            Self::ActiveTransaction => "25001",
            Self::IdleTransaction => "25P03",
            Self::IdleSession => "57P05",
            Self::Terminated => "57P01",
            Self::UndefinedDatabase => "3D000",
            Self::UndefinedSchema => "3F000",
            Self::DuplicateSchema => "42P06",
            Self::DependentObjects => "2BP01",
            Self::WrongObjectType => "42809",
            Self::TextTooLong => "22001",
            Self::DuplicateKey => "23505",
            Self::NotPopulated => "55000",
            Self::Conflict => "40001",
            Self::Deadlock => "40P01",
            Self::LockNotAvailable => "55P03",
            Self::UndefinedSavepoint => "3B001",
            Self::UndefinedStatement => "26000",
            Self::DuplicateStatement => "42P05",
            Self::UndefinedPortal => "34000",
            Self::DuplicatePortal => "42P03",
            Self::TooManyConnections => "53300",
            Self::SnapshotTooOld => "72000",
            Self::Cancelled => "57014",
            Self::Protocol => "08P01",
            Self::Corrupt | Self::Mismatch | Self::StaleDisk => "XX001",
            Self::Io | Self::UnknownFormat => "58030",
            Self::Internal => "XX000",
        }
    }

    /// Whether the fault lies with one replica, so that another may succeed where it failed.
    pub fn is_local_to_a_replica(self) -> bool {
        matches!(self, Self::Unavailable | Self::Overloaded | Self::Corrupt | Self::Io)
    }

    fn advice(self) -> &'static str {
        match self {
            Self::Unavailable => {
                "Nothing was saved. Try again; `trefoil status` shows what is down."
            }
            Self::Overloaded => "Nothing was saved. Wait a moment and try again.",
            Self::DiskFull => "Nothing was saved. Make room on the node's disk and try again.",
            Self::OutOfMemory => "Narrow the query, or give the nodes more query memory.",
            Self::OutcomeUnknown => "Send the same rows again: that duplicates nothing.",
            Self::SnapshotTooOld => "Take a new snapshot with SELECT trefoil_snapshot().",
            Self::WrongPassword | Self::LoginRefused => {
                "Check the user and the password, or ask an admin."
            }
            Self::TooManyLogins => "Wait, and try again with the right password.",
            Self::ReadOnly => "RESET trefoil.snapshot first.",
            Self::FailedTransaction => "End the transaction with ROLLBACK or COMMIT.",
            Self::IdleTransaction | Self::IdleSession => "Connect again.",
            Self::TooManyConnections => "Close some connections, or connect to another node.",
            Self::Cancelled => "Send the statement again if you still want it.",
            Self::TooLarge => "Send it in smaller pieces.",
            Self::Corrupt | Self::Io => "Check the node's disk and log, and run `trefoil verify`.",
            Self::Internal => "This is a bug in Trefoil. Please report it, with the node's log.",
            _ => "Correct the statement or its data, and send it again.",
        }
    }
}

impl Error {
    /// The same error, with its own advice.
    pub fn with_hint(self, hint: impl Into<String>) -> Self {
        Self { hint: Some(hint.into()), ..self }
    }

    /// The same error, saying first where it happened.
    pub fn context(self, place: impl std::fmt::Display) -> Self {
        Self { message: format!("{place}: {}", self.message), ..self }
    }

    /// What to do about it.
    pub fn advice(&self) -> &str {
        self.hint.as_deref().unwrap_or(self.kind.advice())
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        use std::io::ErrorKind::{QuotaExceeded, StorageFull};
        let full = matches!(error.kind(), StorageFull | QuotaExceeded);
        if full { ErrorKind::DiskFull } else { ErrorKind::Io }.error(error.to_string())
    }
}
