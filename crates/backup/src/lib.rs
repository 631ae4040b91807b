//! Backups as they are stored, in a folder or an S3-compatible store.
//!
//! One place holds any number of backups, which share the files that they have in common:
//!
//! ```text
//! trefoil-backups            says that the place holds backups, and has a random id
//! backups/NAME               one backup: its tables, its users, and a part for each partition
//! data/TABLE/PARTITION/KEY   a file of a replica, or the list of a part's files, named by its content
//! running/ID                 present, and rewritten each minute, while a backup is being taken or pruned
//! ```
//!
//! `backups/NAME` is written last, so a backup that was interrupted does not exist. Every object ends with
//! a checksum of its name and bytes, so one that is damaged, cut short or misplaced cannot be read.
//!
//! This crate knows nothing of nodes or of what is in a replica's files.

mod index;
mod location;
mod prune;
mod repository;
mod request;

pub use index::{Backup, Part, PartFile, TableBackup, WindowBackup};
pub use location::Location;
pub use prune::{Activity, MARKER_RENEWAL};
pub use repository::Repository;
pub use request::{Action, JobProgress, Report, Request};
