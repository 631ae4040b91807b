//! Backups as they are stored, in a folder or an S3-compatible store.
//!
//! One place holds any number of backups, which share the files that they have in common:
//!
//! ```text
//! trefoil-backups            says that the place holds backups, and has a random id
//! backups/NAME               one backup: its tables, its users, and a part for each partition
//! data/TABLE/PARTITION/KEY   a file of a replica, or a list of such, named by its content and its generation
//! finishing/NAME             a copy of a backup's record, while that is about to be written
//! pruned/GENERATION-NAME     left by a cluster's last prune: this backup is retired, and so are its earlier ones
//! damaged/ID                 names a file that has failed its checksum, until a backup has replaced it
//! running/KIND-ID            present, and rewritten each minute, while a backup is being taken or pruned
//! ```
//!
//! `backups/NAME` is written last, so a backup that was interrupted does not exist. Every object ends with
//! a checksum of its name and bytes, so one that is damaged, cut short or misplaced cannot be read.
//! Whatever has a name of another form is somebody else's, and is never read or deleted.
//!
//! This crate knows nothing of nodes or of what is in a replica's files.

mod activity;
mod bucket;
mod folder;
mod index;
mod location;
mod names;
mod prune;
mod repository;
mod request;
mod settings;
#[cfg(test)]
mod simulation;
mod store;
mod take;

pub use activity::{Activity, MARKER_RENEWAL};
pub use index::{Backup, Part, PartFile, TableBackup, WindowBackup};
pub use location::Location;
pub use names::Owner;
pub use prune::Pruned;
pub use repository::Repository;
pub use request::{Action, JobProgress, Report, Request};
pub use take::{Destination, Shelf, Start};
