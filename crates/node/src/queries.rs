//! The calls by which one node lists or cancels the queries of another, and asks how it is doing.

use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trefoil_catalog::LossCosts;
use trefoil_cluster::{MonitorRequest, QueriesRequest, QueryReport, QueryService};
use trefoil_model::{ErrorKind, Result};

use crate::net::call::{Call, Handlers};
use crate::net::connection::TrafficClass;

/// The node's engine, which is made only after its calls have been declared.
pub(crate) type LateEngine = OnceLock<Weak<dyn QueryService>>;

impl Call for QueriesRequest {
    type Reply = Vec<QueryReport>;
    const NAME: &'static str = "queries";
    const TIMEOUT: Duration = Duration::from_secs(3);
}

impl Call for MonitorRequest {
    type Reply = Result<Bytes>;
    const NAME: &'static str = "monitor";
    /// A reply may take megabytes, which stamps must not wait behind.
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Bulk;
    const TIMEOUT: Duration = Duration::from_secs(3);
}

/// Asks what each layout has been worth to a node's queries.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetLossCosts;

impl Call for GetLossCosts {
    type Reply = LossCosts;
    const NAME: &'static str = "loss-costs";
    /// A rebuild waits for this, and an answer that is missing can only change its order.
    const TIMEOUT: Duration = Duration::from_millis(200);
}

pub(crate) fn serve(handlers: &mut Handlers) -> Arc<LateEngine> {
    let engine = Arc::<LateEngine>::default();
    handlers.serve(&engine, |engine, request: QueriesRequest| async move {
        let engine = engine.get().and_then(Weak::upgrade);
        engine.map(|engine| engine.answer_about_queries(&request)).unwrap_or_default()
    });
    handlers.serve(&engine, |engine, request: MonitorRequest| async move {
        let starting = || ErrorKind::Unavailable.error("the node is starting");
        engine.get().and_then(Weak::upgrade).ok_or_else(starting)?.answer_monitor(request).await
    });
    handlers.serve(&engine, |engine, GetLossCosts| async move {
        engine.get().and_then(Weak::upgrade).map(|engine| engine.loss_costs()).unwrap_or_default()
    });
    engine
}
