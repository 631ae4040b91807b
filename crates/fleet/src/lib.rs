//! Generated turbines, a load driver and an answer checker: a client only.
//!
//! This crate depends on no other part of Trefoil. It speaks the PostgreSQL protocol and Flight SQL
//! like anyone else, so it can load any version, and it shares no code with what it checks.
//!
//! | module | its job |
//! | --- | --- |
//! | `data` | the fleet, its readings and when they are sent, as functions of a seed |
//! | `traffic` | the dashboards and their queries, likewise |
//! | `client` | connections, fail-over and the two ways to send rows |
//! | `writers`, `viewers` | the load: sites writing, dashboards refreshing |
//! | `check`, `audit` | whether one answer is right; checking all those of a run |
//! | `report` | what was measured |
//! | `bench`, `demo` | the two commands |

mod audit;
mod bench;
mod chance;
mod check;
mod client;
mod clock;
// For benchmarks of single crates, so that they too run on these rows.
#[doc(hidden)]
pub mod data;
mod demo;
mod options;
mod report;
#[doc(hidden)]
pub mod traffic;
mod viewers;
mod writers;

pub use bench::bench;
pub use demo::{Demo, DemoOptions, Example};
pub use options::{BenchOptions, Ingest, Profile, Scenario};
pub use report::Report;
