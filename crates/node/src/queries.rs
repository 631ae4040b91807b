//! The call by which one node lists or cancels the queries of another.

use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use trefoil_query::{Engine, QueriesRequest, QueryReport};

use crate::net::call::{Call, Handlers};

/// The node's engine, which is made only after its calls have been declared.
pub(crate) type LateEngine = OnceLock<Weak<Engine>>;

impl Call for QueriesRequest {
    type Reply = Vec<QueryReport>;
    const NAME: &'static str = "queries";
    const TIMEOUT: Duration = Duration::from_secs(3);
}

pub(crate) fn serve(handlers: &mut Handlers) -> Arc<LateEngine> {
    let engine = Arc::<LateEngine>::default();
    handlers.serve(&engine, |engine, request: QueriesRequest| async move {
        let engine = engine.get().and_then(Weak::upgrade);
        engine.map(|engine| engine.answer_about_queries(&request)).unwrap_or_default()
    });
    engine
}
