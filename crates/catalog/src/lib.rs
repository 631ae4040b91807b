//! What the cluster consists of: nodes, tables and partitions, and the stamps that order them.
//!
//! The [`Catalog`] is a deterministic state machine, replicated by a Raft group of its own and
//! copied to every node. Nothing here touches a socket, a disk or a clock.

mod aggregates;
mod assignment;
mod audit;
mod balance;
mod capacity;
mod change;
mod cluster_id;
mod coverage;
mod encoding;
mod epoch;
#[cfg(test)]
mod example;
mod expectation;
mod feeds;
mod fillings;
mod fixes;
mod fork;
mod former;
mod former_rights;
mod layouts;
mod lineage;
mod miscomputed;
mod old_definitions;
mod originals;
mod pids;
mod placement;
mod proxies;
mod redefinition;
mod redundancy;
mod references;
mod reinstate;
mod removal;
mod repair;
mod replay;
mod requests;
mod restore;
mod retention;
mod schemas;
mod seal;
mod snapshots;
mod stamps;
mod state;
mod successors;
mod temporary_room;
mod ties;
mod time;
mod transactions;
mod trash;
mod users;
mod watermarks;
mod windows;
mod withdrawals;

pub use aggregates::{
    Footprint, Frozen, Recomputation, Upkeep, buckets_have_changed, kept_buckets_were_written,
};
pub use assignment::{WEIGHED_KEYS, Weight, assign_keys};
pub use audit::{AuditLog, Event, EventKind};
pub use balance::balance;
pub use capacity::{Usage, is_current};
pub use change::{Applicant, Change, table_was_dropped, was_redefined};
pub use cluster_id::ClusterId;
pub use coverage::Coverage;
pub use encoding::CatalogFields;
pub use epoch::{Basis, Epoch};
pub use expectation::Expected;
pub use feeds::{Feed, Feeds};
pub use fillings::{Filling, LastWrites};
pub use fixes::Fix;
pub use former::FormerDeclaration;
pub use lineage::{FormerSource, Lineage};
pub use originals::Original;
pub use placement::{DiskReport, Health, REPLICAS, ShardPlan, check_zone, place};
pub use proxies::{PROXY_TIERS, STAMP_GROUP, StampRoute};
pub use redefinition::{Redefinition, was_lost};
pub use redundancy::{
    Answers, MemberReport, Memberships, TOO_FEW_NODES, ZONE_REDUNDANCY, own_shortcoming, risks,
    why_needed, zone_risks,
};
pub use reinstate::{DiskHistory, FORMER_DISKS, disk_id_is_spent};
pub use repair::{Action, HeldBack, LossCosts, Plan, Step, plan_repairs};
pub use replay::Missed;
pub use requests::{Fate, Request, Requests, Subjects, request_is_too_old};
pub use restore::{Completion, RESTORE_LEASE, RestoreStep, restore_was_dropped};
pub use retention::window_has_expired;
pub use seal::{Phase, Transition};
pub use snapshots::{Lapse, Snapshots};
pub use stamps::StampIssuer;
pub use state::{
    Addresses, Catalog, Incoming, NodeEntry, Partition, PartitionKey, Placement, TableEntry, Window,
};
pub use time::{Clocks, Correction, TimeSetting, Timekeeping};
pub use transactions::{
    Attempt, CommitRecord, Guards, Outcome, RecentCommits, Revision, Share, SurvivingWrites,
    TRANSACTION_LEASE, TablePremise, TransactionStep, Transactions, Unpublished, attempt_has_ended,
};
pub use trash::{Trash, TrashItem, TrashKey};
pub use users::{Limits, MAX_USER_NAME_BYTES, Secrets, User, UserChange, UserEdit, Users};

pub use crate::watermarks::{Stamped, WatermarkDelta, WriteWatermarks};
