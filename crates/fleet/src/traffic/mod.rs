//! What is asked of the cluster, as pure functions of a seed.

mod analysts;
mod dashboards;
mod mix;
pub(crate) mod mixed;
mod popularity;
mod query;
pub mod varied;

pub use self::analysts::{Analysts, Kind, Question, STUDY_TARGET, Study, WORST_TURBINES};
pub use self::dashboards::{
    Class, Dashboard, Protocol, REFRESH, dashboards, dashboards_of, look_back,
};
pub use self::mix::{Layout, Mix};
use self::popularity::Popularity;
pub use self::query::{Bucket, Edges, Key, Measure, Query, Scope, Window};
