//! Running a client's request so that it can be stopped, and so that a panic fails only it.
//!
//! This is a future written by hand, because an `async fn` keeps a future that it is given twice over.
//! Requests are supervised four deep, and copying their state took a quarter of a node's time in a batch of inserts.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;
use std::task::{Context, Poll};

use trefoil_model::{Error, ErrorKind, Result};

pin_project_lite::pin_project! {
    pub(crate) struct Supervised<Request, Stop> {
        #[pin]
        request: Request,
        #[pin]
        stop: Stop,
    }
}

/// Runs a client's request until it ends or `stop` does. A panic fails only that request.
pub(crate) fn supervise<T, Request, Stop>(request: Request, stop: Stop) -> Supervised<Request, Stop>
where
    Request: Future<Output = Result<T>>,
    Stop: Future<Output = Error>,
{
    Supervised { request, stop }
}

impl<T, Request, Stop> Future for Supervised<Request, Stop>
where
    Request: Future<Output = Result<T>>,
    Stop: Future<Output = Error>,
{
    type Output = Result<T>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<T>> {
        let this = self.project();
        // First, or a request that is always ready could keep it from being noticed.
        if let Poll::Ready(error) = this.stop.poll(context) {
            return Poll::Ready(Err(error));
        }
        catch_unwind(AssertUnwindSafe(|| this.request.poll(context))).unwrap_or_else(|_| {
            Poll::Ready(Err(ErrorKind::Internal.error("the statement panicked")))
        })
    }
}
