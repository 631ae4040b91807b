//! Tells the end of a stage's rows from the end of a task that carried them.
//!
//! The library sends and receives rows in tasks that it never joins. If one of them panics, its queue
//! closes, just as it does after the last row. So the rows of a call are whole only if its reply ends
//! with gRPC's status OK, which the receiver demands, and which a worker gives only if nothing in it
//! has panicked. A worker has one query at a time, so any panic there is that query's.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Once};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use datafusion::common::{DataFusionError, Result};
use datafusion_distributed::grpc::BoxCloneSyncChannel;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt};
use hyper::body::Frame;
use tonic::body::Body;
use tonic::codegen::http::{HeaderMap, Request, Response};
use tonic::server::NamedService;
use tonic::{Code, Status};
use tower::{Service, ServiceExt};

/// How many panics this process has had. One is counted before it unwinds, and so before a queue closes.
fn panics() -> u64 {
    static PANICS: AtomicU64 = AtomicU64::new(0);
    static COUNTING: Once = Once::new();
    COUNTING.call_once(|| {
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            PANICS.fetch_add(1, SeqCst);
            report(panic);
        }));
    });
    PANICS.load(SeqCst)
}

/// The service that runs a worker's tasks. None of its replies ends well after a panic.
#[derive(Clone)]
pub(super) struct Vouched<S> {
    tasks: S,
    earlier_panics: u64,
}

impl<S> Vouched<S> {
    pub fn new(tasks: S) -> Self {
        Self { tasks, earlier_panics: panics() }
    }
}

impl<S: NamedService> NamedService for Vouched<S> {
    const NAME: &'static str = S::NAME;
}

impl<S> Service<Request<Body>> for Vouched<S>
where
    S: Service<Request<Body>, Response = Response<Body>, Error = Infallible>,
    S::Future: Send + 'static,
{
    type Response = Response<Body>;
    type Error = Infallible;
    type Future = BoxFuture<'static, Result<Response<Body>, Infallible>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Infallible>> {
        self.tasks.poll_ready(context)
    }

    fn call(&mut self, request: Request<Body>) -> Self::Future {
        let earlier_panics = self.earlier_panics;
        let vouch = move |trailers: &mut HeaderMap| {
            if panics() > earlier_panics {
                let _ = Status::internal("it panicked").add_header(trailers);
            }
        };
        self.tasks.call(request).map_ok(move |reply| when_ok(reply, vouch)).boxed()
    }
}

/// Whether the reply to one call has ended well.
#[derive(Clone, Default)]
pub(super) struct End(Arc<AtomicBool>);

impl End {
    /// A channel for one call, and the end of that call's reply.
    pub fn watch(channel: BoxCloneSyncChannel) -> (BoxCloneSyncChannel, Self) {
        let end = Self::default();
        let has_come = end.0.clone();
        let note = move |reply| when_ok(reply, move |_| has_come.store(true, SeqCst));
        (BoxCloneSyncChannel::new(channel.map_response(note)), end)
    }

    /// One lane of the reply, which fails if it closes before the end has come.
    pub fn demand<T: Send + 'static>(
        &self,
        lane: BoxStream<'static, Result<T>>,
    ) -> BoxStream<'static, Result<T>> {
        let has_come = self.0.clone();
        let cut_short = || DataFusionError::External(Status::internal("its rows broke off").into());
        let check = async move { stream::iter((!has_come.load(SeqCst)).then(cut_short).map(Err)) };
        lane.chain(check.flatten_stream()).boxed()
    }
}

/// The same reply, whose trailers are shown to `act` if they say that all is well.
fn when_ok(
    reply: Response<Body>,
    act: impl FnMut(&mut HeaderMap) + Send + Unpin + 'static,
) -> Response<Body> {
    reply.map(|body| Body::new(Watched { body, act }))
}

struct Watched<F> {
    body: Body,
    act: F,
}

impl<F: FnMut(&mut HeaderMap) + Unpin> hyper::body::Body for Watched<F> {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let mut frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        if let Some(Ok(frame)) = &mut frame
            && let Some(trailers) = frame.trailers_mut()
            && Status::from_header_map(trailers).is_some_and(|status| status.code() == Code::Ok)
        {
            (self.act)(trailers);
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use arrow::datatypes::{DataType, Schema};
    use datafusion::common::ScalarValue;
    use datafusion::execution::memory_pool::{MemoryPool, MemoryReservation};
    use datafusion::execution::runtime_env::RuntimeEnvBuilder;
    use datafusion::execution::{FunctionRegistry, SessionStateBuilder, TaskContext};
    use datafusion::logical_expr::{ColumnarValue, ScalarUDF, Volatility, create_udf};
    use datafusion::physical_expr::ScalarFunctionExpr;
    use datafusion::physical_plan::placeholder_row::PlaceholderRowExec;
    use datafusion::physical_plan::projection::{ProjectionExec, ProjectionExpr};
    use datafusion_distributed::{
        DistributedConfig, DistributedExt, ExecuteTaskRequest, MaybeEncoded, ProducerHead,
        SetPlanRequest, TaskKey, Worker, WorkerChannel, WorkerQueryContext,
    };
    use futures::TryStreamExt;
    use tonic::service::Routes;
    use trefoil_model::NodeId;
    use trefoil_sql::failure::from_datafusion;

    use super::*;
    use crate::stages::channel::{ToNode, url_of};
    use crate::stages::transport;

    /// Has another worker compute one row with a function, and gives the error that this ends in.
    async fn error_of_stage(function: fn() -> i32, receiver: RuntimeEnvBuilder) -> String {
        let value = Arc::new(move |_: &[ColumnarValue]| Ok(ScalarValue::from(function()).into()));
        let function: Arc<ScalarUDF> =
            create_udf("f", Vec::new(), DataType::Int32, Volatility::Volatile, value).into();
        let known = function.clone();
        let worker = Worker::from_session_builder(move |query: WorkerQueryContext| {
            let mut state = query.builder.build();
            std::future::ready(state.register_udf(known.clone()).map(|_| state))
        });
        let (near, far) = UnixStream::pair().unwrap();
        [&near, &far].iter().for_each(|it| it.set_nonblocking(true).unwrap());
        transport::serve(far, Routes::new(Vouched::new(worker.into_worker_server()))).unwrap();
        let mut client = ToNode(NodeId(2), BoxCloneSyncChannel::new(transport::channel(near)));

        let state = SessionStateBuilder::new()
            .with_runtime_env(receiver.build_arc().unwrap())
            .with_distributed_option_extension(DistributedConfig::default());
        let task: Arc<TaskContext> = state.build().task_ctx();
        let call =
            ScalarFunctionExpr::try_new(function, Vec::new(), &Schema::empty(), Arc::default());
        let row = Arc::new(PlaceholderRowExec::new(Arc::new(Schema::empty())));
        let plan =
            ProjectionExec::try_new([ProjectionExpr::new(Arc::new(call.unwrap()), "f")], row);
        let task_key = TaskKey { query_id: Default::default(), stage_id: 1, task_number: 0 };
        let plan = SetPlanRequest {
            task_key,
            task_count: 1,
            plan: MaybeEncoded::Decoded(Arc::new(plan.unwrap())),
            work_unit_feed_declarations: Vec::new(),
            target_worker_url: url_of(NodeId(2)),
            query_start_time_ns: 0,
        };
        let (headers, open) = (HeaderMap::new, stream::pending().boxed());
        let wanted = client.coordinator_channel(headers(), plan, open, Default::default(), &task);
        let _wanted = wanted.await.unwrap();
        let request = ExecuteTaskRequest {
            task_key,
            target_partition_start: 0,
            target_partition_end: 1,
            producer_head: ProducerHead::None,
        };
        let lanes = client.execute_task(headers(), request, Default::default(), &task).await;
        let rows = lanes.unwrap().remove(0).try_collect::<Vec<_>>().await;
        from_datafusion(rows.expect_err("the rows passed for whole")).message
    }

    #[tokio::test]
    async fn a_panic_where_a_stages_rows_are_sent_is_an_error() {
        let error = error_of_stage(|| panic!("a function has a bug"), RuntimeEnvBuilder::new());
        assert_eq!(error.await, "the query's stage on node 2 was lost: it panicked");
    }

    /// The task that receives rows asks its pool for their memory.
    #[derive(Debug)]
    struct Panicking;

    impl std::fmt::Display for Panicking {
        fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            f.write_str(self.name())
        }
    }

    impl MemoryPool for Panicking {
        fn name(&self) -> &str {
            "panicking"
        }

        fn grow(&self, _: &MemoryReservation, _: usize) {
            panic!("the receiver has a bug");
        }

        fn shrink(&self, _: &MemoryReservation, _: usize) {}

        fn try_grow(&self, _: &MemoryReservation, _: usize) -> Result<()> {
            Ok(())
        }

        fn reserved(&self) -> usize {
            0
        }
    }

    #[tokio::test]
    async fn a_panic_where_a_stages_rows_are_received_is_an_error() {
        let receiver = RuntimeEnvBuilder::new().with_memory_pool(Arc::new(Panicking));
        let error = error_of_stage(|| 1, receiver).await;
        assert_eq!(error, "the query's stage on node 2 was lost: its rows broke off");
    }
}
