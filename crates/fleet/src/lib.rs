//! Generated turbines, a load driver and an answer checker: a client only.
//!
//! This crate depends on no other part of Trefoil. It speaks the PostgreSQL protocol and Flight SQL
//! like anyone else, so it can load any version, and it shares no code with what it checks.
//!
//! | module | its job |
//! | --- | --- |
//! | `data` | the fleet, its readings and when they are sent, as functions of a seed |
//! | `traffic` | the dashboards' and the analysts' queries, likewise |
//! | `client` | connections, fail-over and the two ways to send rows |
//! | `writers`, `pace` | the sites writing, and what holds them back |
//! | `load` | the rest of the load: dashboards, analysts, a backfill and faults |
//! | `scenario`, `capacity` | the stages of each scenario, and the search for a rate, as pure plans |
//! | `conductor`, `monitor`, `routing` | playing those, and asking the cluster how it is doing |
//! | `cold` | what new queries read from an idle cluster's disks, on each layout |
//! | `check`, `audit` | whether one answer is right; checking all those of a run |
//! | `report` | what was measured |
//! | `bench`, `demo` | the two commands |
//! | `duties`, `progress` | one run that several drivers share |
//! | `tape` | the same rows and queries, for other databases |

mod audit;
mod bench;
mod capacity;
mod chance;
mod check;
mod client;
mod clock;
mod cold;
mod conductor;
// For benchmarks of single crates, so that they too run on these rows.
#[doc(hidden)]
pub mod data;
mod demo;
mod duties;
mod load;
mod monitor;
mod options;
mod pace;
mod progress;
mod report;
mod routing;
mod scenario;
mod tape;
#[doc(hidden)]
pub mod traffic;
mod writers;

pub use bench::bench;
pub use demo::{Demo, DemoOptions, Example};
pub use duties::{Duty, Part};
pub use options::{BenchOptions, Clocks, Ingest, Panels, Profile};
pub use report::Report;
pub use scenario::Scenario;
pub use tape::{TapeOptions, tape};
