//! The end of a connection that answers calls, each in a task of its own.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::future::poll_fn;
use std::io;
use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use crate::Pipe;
use crate::frame::{Frame, Kind, MAX_CALLS, MAX_MESSAGE_BYTES, WINDOW, nonsense, position, weight};
use crate::grants::Backlog;
use crate::outlet::Outlet;
use crate::pump::{End, pump};

/// Cancellations may be overtaken by requests, so the caller's own limit is not exact here.
const MAX_SERVED: usize = 2 * MAX_CALLS;
/// A caller that has vanished only costs memory, so there is no hurry to probe it.
const PROBE_AFTER: Duration = Duration::from_secs(10);

/// What a server does with what it is sent.
pub trait Service: Send + Sync + 'static {
    /// The replies to a request: none, if it makes no sense. They are dropped if the caller goes away.
    fn answer(self: Arc<Self>, request: Bytes) -> BoxStream<'static, Bytes>;

    /// Takes a note, on the task that reads the connection.
    fn take_note(&self, _note: Bytes) {}
}

/// Serves one connection until it ends, and says why it did.
pub async fn serve(pipe: Pipe, service: Arc<dyn Service>) -> io::Error {
    pump(&Server { service, shared: Arc::default() }, pipe, PROBE_AFTER).await
}

struct Server {
    service: Arc<dyn Service>,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    outlet: Outlet,
    calls: Mutex<HashMap<u64, Served>>,
}

struct Served {
    flow: Arc<Flow>,
    _task: AbortOnDropHandle<()>,
}

/// What holds back a call's replies: their reader, and the way to it.
struct Flow {
    credit: Semaphore,
    backlog: Mutex<Backlog>,
}

impl End for Server {
    fn outlet(&self) -> &Outlet {
        &self.shared.outlet
    }

    fn receive(&self, Frame { kind, call, body }: Frame) -> io::Result<()> {
        let calls = &self.shared.calls;
        match kind {
            Kind::Request => return self.begin(call, body, false),
            Kind::PacedRequest => return self.begin(call, body, true),
            Kind::Grant => {
                let (end, flow) =
                    (position(&body)?, calls.lock().get(&call).map(|it| it.flow.clone()));
                let Some(flow) = flow else { return Ok(()) };
                self.shared.send(call, &flow, |backlog| backlog.grant(end, call, self.outlet()));
            }
            Kind::Note => self.service.take_note(body),
            Kind::Cancel => _ = calls.lock().remove(&call),
            Kind::Credit => match calls.lock().get(&call) {
                Some(call) if call.flow.credit.available_permits() > WINDOW / 2 => {
                    return Err(nonsense("credit for replies that it never had"));
                }
                Some(call) => call.flow.credit.add_permits(WINDOW / 2),
                None => {}
            },
            _ => return Err(nonsense("a frame that only a server may send")),
        }
        Ok(())
    }

    async fn concerned(&self) {}
}

impl Server {
    fn begin(&self, call: u64, request: Bytes, is_paced: bool) -> io::Result<()> {
        let mut calls = self.shared.calls.lock();
        if calls.len() >= MAX_SERVED {
            return Err(nonsense("too many calls"));
        }
        let Entry::Vacant(entry) = calls.entry(call) else {
            return Err(nonsense("two calls under one number"));
        };
        let backlog = Mutex::new(Backlog::new(is_paced));
        let flow = Arc::new(Flow { credit: Semaphore::new(WINDOW), backlog });
        let answer = self.shared.clone().answer(call, self.service.clone(), request, flow.clone());
        entry.insert(Served { flow, _task: AbortOnDropHandle::new(tokio::spawn(answer)) });
        Ok(())
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.shared.outlet.close();
        let calls = std::mem::take(&mut *self.shared.calls.lock());
        drop(calls);
    }
}

impl Shared {
    async fn answer(
        self: Arc<Self>,
        call: u64,
        service: Arc<dyn Service>,
        request: Bytes,
        flow: Arc<Flow>,
    ) {
        let replying = async {
            let mut replies = service.answer(request);
            while let Some(reply) = replies.next().await.filter(|it| it.len() <= MAX_MESSAGE_BYTES)
            {
                let granted = flow.credit.acquire_many(weight(&reply) as u32).await;
                granted.expect("it is never closed").forget();
                self.outlet.room().await;
                flow.backlog.lock().add(reply, call, &self.outlet);
            }
        };
        let mut replying = pin!(AssertUnwindSafe(replying).catch_unwind());
        // Replies that are ready together leave together, and the last ones with the end.
        let _ = poll_fn(|context| {
            let progress = replying.poll_unpin(context);
            if progress.is_pending() {
                self.outlet.flush();
            }
            progress
        })
        .await;
        self.send(call, &flow, |backlog| backlog.is_complete = true);
    }

    /// Sends what a `change` to a call's backlog lets go, and ends the call if that was the last of it.
    fn send(&self, call: u64, flow: &Flow, change: impl FnOnce(&mut Backlog)) {
        let is_over = {
            let mut backlog = flow.backlog.lock();
            change(&mut backlog);
            backlog.is_complete && backlog.is_empty()
        };
        let ended = is_over.then(|| self.calls.lock().remove(&call)).flatten();
        match ended {
            Some(_) => self.outlet.signal(Kind::End, call),
            None => self.outlet.flush(),
        }
    }
}
