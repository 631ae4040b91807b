//! Many Raft groups on one node, behind one driver and one write-ahead log.
//!
//! A node opens one [`Log`] and starts a [`Group`] for each partition that it holds. The leader's
//! side proposes entries and takes fences; every member's state machine follows [`Status`] and
//! pulls committed entries with [`Group::read`], on its own threads. The log knows nothing of rows.
//!
//! ```text
//!  Log, Group ──inputs──▶ driver ──small packets────────────────▶ Transport
//!                          │ ▲ │ └─large packets─▶ sender thread ─▶
//!              one batch   ▼ │ ▼ old entries
//!              writer thread ┴ reader thread      (one raft-engine for all groups)
//! ```
//!
//! The `driver` is a state machine: ticks, packets and the disk's answers go in, and packets and
//! disk requests come out. It never waits, so a heartbeat or a fence is never behind an fsync, and
//! a seeded simulation can run it. `threads` is the shell that runs it for real, and
//! `stepped` the one for a simulation of whole nodes.
//!
//! Elections and replication are raft-rs. Around it, each in its own module:
//!
//! | module | decides |
//! | --- | --- |
//! | `member` | what one group does with each input, and when it sleeps |
//! | `gate` | which messages must wait for the disk |
//! | `election`, `detector`, `stall` | when to stand, and when to give up on a leader that is silent or of no use |
//! | `lead`, `fences`, `followers`, `handover` | what a leader owes and knows, and when it gives way |
//! | `membership`, `steering` | who votes, and the next step towards who should |
//! | `doubt`, `mark` | how a member that starts makes sure that it has forgotten nothing |
//! | `lineage`, `check_in` | what peers remember of a disk |
//! | `lost_time` | whether the machine has been resumed from a snapshot |
//! | `refound` | how groups are described and rewritten in a forced recovery |
//! | `receipt` | how a node that was stopped cleanly proves that its disk has not |
//! | `health`, `reserve` | what goes on when a disk is full or hangs |
//! | `chain`, `history`, `tail` | whether two logs are of one history, and what is kept of entries that are given up |
//! | `truncation` | which entries to drop |
//! | `storage`, `cache`, `disk`, `wal`, `memory` | where the entries are |

mod budget;
mod cache;
mod chain;
mod check_in;
mod detector;
mod disk;
mod doubt;
mod driver;
mod election;
mod fences;
mod files;
mod followers;
mod format;
mod gate;
mod group;
mod handover;
mod health;
mod history;
mod lapse;
mod lead;
mod lineage;
mod log;
mod lost_time;
mod mark;
mod member;
mod membership;
mod memory;
mod options;
mod packet;
mod prerequisites;
mod readers;
mod receipt;
mod refound;
mod remains;
mod reserve;
#[cfg(test)]
mod simulation;
mod stall;
mod status;
mod steering;
mod stepped;
mod storage;
mod tail;
mod threads;
mod trace;
mod transport;
mod truncation;
mod turns;
mod wal;

pub use chain::Payload;
pub use files::is_panic_foreseen;
pub use format::check_format;
pub use group::{Entry, Failure, Group, GroupSpec};
pub use history::{Fingerprint, Hashes, Verdict};
pub use lapse::{Lapse, Lapses};
pub use lineage::{Recollection, RunMark};
pub use log::Log;
pub use mark::MARK;
pub use options::Options;
pub use prerequisites::Prerequisites;
pub use refound::{FORCED_TERMS, Origin, Outline, Refounding};
pub use remains::Remains;
pub use reserve::for_the_reserve;
pub use status::{Hold, Status};
pub use steering::Roster;
pub use stepped::{SimulatedDisk, SteppedLog};
pub use tail::{SET_ASIDE, Tail};
pub use transport::{Lane, Transport};
