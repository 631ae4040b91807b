//! The words that every other crate speaks: tables, layouts, rows, stamps, ids and errors.
//!
//! Nothing here does I/O or reads a clock.

mod columns;
mod content;
mod conventions;
mod cost;
mod declaration;
mod deletion;
mod duplicates;
mod edit;
mod error;
mod filter;
pub mod format;
mod grouping;
mod harmless;
mod holdings;
mod id;
mod inventory;
mod layout;
mod materialized;
mod name;
mod problem;
mod profile;
mod report;
mod rights;
mod rows;
mod sender;
mod sharding;
mod stamp;
mod table;
mod tag_test;
mod timeline;
mod transaction;
mod untrusted;
mod user;

pub use columns::{KnownColumns, place_of_tag};
pub use content::Content;
pub use conventions::{Conventions, DateOrder, Namespace, SearchPath};
pub use cost::Cost;
pub use declaration::{
    Declaration, Declared, EMPTY_TEXT, SqlType, TEMPORARY, TableKind, View, ViewSource, full_name,
    stored_name,
};
pub use deletion::{Deletion, Fit};
pub use duplicates::OnDuplicate;
pub use edit::{ColumnEdit, Edit};
pub use error::{Error, ErrorKind, Result};
pub use filter::{Filter, TagRange, TagSet, TimeRange, ValueRange};
pub use grouping::{
    Condition, Constant, Formula, Function, Grid, Grouping, Limit, Measure, Operand, Outer,
    SpanRows, Spans, ValueSet, WHOLE_NUMBER,
};
pub use holdings::{Groups, Holdings};
pub use id::{
    Attempt, Author, Fence, LogIndex, LogPosition, MemberId, NodeId, PartitionId, TableId, Term,
    Threshold, WriteId,
};
pub use inventory::{InventoryItem, InventoryKind};
pub use layout::{ColumnSet, Layout, NamedLayout};
pub use materialized::{AggregatePart, Bucketing, Buckets, Continuous, GroupKey, Materialized};
pub use name::{MAX_NAME_BYTES, NAME_BYTES, check_name, cut_name, find_named};
pub use problem::{Problem, Severity};
pub use profile::{Cardinalities, Profile, Stretch};
pub use report::{
    Audit, Estimate, ReplicaAudit, ReplicaReport, ReplicaState, ReplicaStats, Task, TaskProgress,
};
pub use rights::{
    Grantee, Holder, Policy, Privilege, Rights, RightsEdit, SchemaEdit, SchemaRights, Scope,
    WHOLE_DATABASE,
};
pub use rows::{
    Assignment, Burst, Collisions, DISTINCT_TAG_BYTES, EncodedRows, Expectation, Gathered, Keys,
    MAX_ENCODED_BYTES, MAX_KEPT_TEXT_BYTES, MAX_PART_BYTES, MAX_TAG_BYTES, Nulls, OnConflict,
    PART_BYTES, Parts, Piece, Rounded, Rows, Saved, Sheets, Tag, TagColumn, TagRef, decode_sharing,
    is_all_null, row_too_large, too_large_for_the_log,
};
pub use sender::Sender;
pub use sharding::{ShardKey, ShardMap};
pub use stamp::{SnapshotId, Stamp};
pub use table::{
    Column, ColumnRole, ColumnType, MAX_COLUMNS, Table, TableChanges, TableDefinition,
};
pub use tag_test::{Evaluator, TagTest};
pub use timeline::TimeSet;
pub use transaction::{Part, PartChange, PartNumbers, Staged, TransactionId};
pub use untrusted::{decode_untrusted, is_decoding_untrusted};
pub use user::{Client, FIRST_USER, Protocol, Role, Secret, UserId, Verifier};
