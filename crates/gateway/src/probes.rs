//! The three questions that supervisors, load balancers and deployment scripts ask over HTTP.
//!
//! | path | 200 means | for |
//! | --- | --- | --- |
//! | `/live` | the process serves HTTP | deciding to restart it |
//! | `/health` | this node serves, and has all its votes | deciding to send it clients |
//! | `/ready` | the cluster can lose any one node, and dashboards have filled the caches of the last that started | deciding to stop or replace the next node |

use std::sync::Arc;
use std::time::Instant;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::get;
use tokio::sync::Mutex;
use trefoil_cluster::{COLD_CACHES, find_problems};
use trefoil_model::Severity;
use trefoil_query::Engine;

type Reply = (StatusCode, String);

struct Probes {
    engine: Arc<Engine>,
    /// The last reply to `/ready`, and when the nodes were asked for it.
    readiness: Mutex<Option<(Instant, Reply)>>,
}

pub(crate) fn routes(engine: Arc<Engine>) -> Router {
    Router::new()
        .route("/live", get(async || reply([])))
        .route("/health", get(health))
        .route("/ready", get(ready))
        .with_state(Arc::new(Probes { engine, readiness: Mutex::default() }))
}

/// 200 if there is no complaint, and otherwise 503 with one on each line.
fn reply(complaints: impl IntoIterator<Item = String>) -> Reply {
    match complaints.into_iter().map(|complaint| complaint + "\n").collect::<String>() {
        text if text.is_empty() => (StatusCode::OK, "ok\n".into()),
        text => (StatusCode::SERVICE_UNAVAILABLE, text),
    }
}

async fn health(State(probes): State<Arc<Probes>>) -> Reply {
    reply(probes.engine.cluster().check_health().await.err().map(|error| error.to_string()))
}

/// Asking every node is dear, so requests that arrive together share one round. No request shares a
/// round that began before it: its sender may have stopped a node in between.
async fn ready(State(probes): State<Arc<Probes>>) -> Reply {
    let arrived = Instant::now();
    let mut last = probes.readiness.lock().await;
    if let Some((_, reply)) = last.as_ref().filter(|(asked, _)| *asked > arrived) {
        return reply.clone();
    }
    let asked = Instant::now();
    let mut problems = find_problems(&**probes.engine.cluster()).await;
    problems.retain(|problem| problem.severity >= Severity::AtRisk || problem.kind == COLD_CACHES);
    let reply = reply(problems.into_iter().map(|problem| problem.message));
    last.insert((asked, reply)).1.clone()
}
