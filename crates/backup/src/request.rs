//! What an operator can ask of a cluster about backups, and what the answers are.

use crate::Location;

/// One `BACKUP`, `RESTORE FROM` or `VERIFY BACKUP` statement.
#[derive(Clone, Debug)]
pub struct Request {
    /// Where the backups are.
    pub location: Location,
    /// What is to be done.
    pub action: Action,
    /// A number of the client's choice, by which it can ask for the [`JobProgress`].
    pub job: u64,
}

/// What a [`Request`] does.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Takes a backup of every table and user.
    Backup {
        /// Whether files that are there already are sent again.
        full: bool,
        /// How many backups are left afterwards, if not all.
        keep: Option<usize>,
    },
    /// Restores a backup.
    Restore {
        /// Its name, unless it is the latest.
        backup: Option<String>,
        /// The one table to restore, and its new name, unless all tables and users are wanted.
        table: Option<(String, String)>,
    },
    /// Reads every byte of a backup, and changes nothing.
    Verify {
        /// Its name, unless it is the latest.
        backup: Option<String>,
    },
}

/// How far a request has got, in bytes. The total is zero until it is known.
#[derive(Clone, Copy, Debug, Default)]
pub struct JobProgress {
    /// What has been dealt with.
    pub done: u64,
    /// What there is to deal with.
    pub total: u64,
}

/// What a request has done.
#[derive(Clone, Debug, Default)]
pub struct Report {
    /// The backup's name.
    pub backup: String,
    /// The id of its snapshot, in the cluster that it was taken of.
    pub snapshot: i64,
    /// The tables that were dealt with.
    pub tables: u64,
    /// Their rows.
    pub rows: u64,
    /// The size of their files.
    pub bytes: u64,
    /// The bytes that were sent to the store, or fetched from it.
    pub moved_bytes: u64,
    /// What else the operator should know.
    pub notes: Vec<String>,
}
