//! The file by which a disk waits for a [forced recovery](crate::recovery).

use serde::{Deserialize, Serialize};
use trefoil_catalog::Basis;
use trefoil_model::Result;

use crate::disk::Disk;

/// The small files of a recovery. The plan stays, for members of the party that have yet to fetch it.
pub(crate) const FILES: [&str; 2] = [SUSPENSION, PLAN];

pub(crate) const SUSPENSION: &str = "suspended";

pub(crate) const PLAN: &str = "recovery";

/// Present on a disk that takes part in no group until a recovery has happened.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Suspension {
    /// Drawn at random, so that a plan applies only to the very disk that was surveyed for it, and
    /// not to another copy of it.
    pub ticket: u64,
    /// Whether some plan may be counting on this disk.
    pub is_surveyed: bool,
    /// Whether an operator has trusted it, and for what. It may then be a copy of a disk that is still in use.
    pub basis: Basis,
}

impl Suspension {
    pub fn is_cloning(self) -> bool {
        self.basis == Basis::Clone
    }
}

/// Has the node wait for a recovery when it next starts.
pub(crate) fn suspend(disk: &Disk, basis: Basis) -> Result<()> {
    disk.save(SUSPENSION, &Suspension { ticket: rand::random(), is_surveyed: false, basis })
}

/// Whether [`suspend`] was the last thing to happen to the disk.
pub(crate) fn is_restored(disk: &Disk) -> Result<bool> {
    Ok(disk.load::<Suspension>(SUSPENSION)?.is_some_and(|it| !it.is_surveyed))
}

/// Whether the disk is waiting for a recovery, however damaged it may be.
pub(crate) fn is_suspended(disk: &Disk) -> Result<bool> {
    crate::disk::exists(&disk.root().join(SUSPENSION))
}

/// Whether an operator has trusted the disk for a clone that it has yet to enter.
pub(crate) fn is_cloning(disk: &Disk) -> bool {
    disk.load(SUSPENSION).is_ok_and(|it| it.is_some_and(Suspension::is_cloning))
}
