//! The end of a connection that answers calls, each in a task of its own unless its service has threads for that.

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

    /// Sets about a request, on the task that reads the connection. By default a new task sends [`Self::answer`].
    fn begin(self: Arc<Self>, request: Bytes, replier: Replier) -> Answering {
        replier.send_all(move || self.answer(request))
    }

    /// Takes a note, on the task that reads the connection.
    fn take_note(&self, _note: Bytes) {}
}

/// What keeps the work on a request going. It is dropped when the call ends, or its caller goes away.
pub type Answering = Box<dyn Send>;

/// The way back to whoever has made a call, from any thread. The call ends when it is dropped.
pub struct Replier {
    shared: Arc<Shared>,
    call: u64,
    flow: Arc<Flow>,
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
    answering: Option<Answering>,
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
            Kind::Cancel => drop(self.shared.remove(call)),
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
        entry.insert(Served { flow: flow.clone(), answering: None });
        drop(calls);

        let (replier, service) =
            (Replier { shared: self.shared.clone(), call, flow }, &self.service);
        let begin = AssertUnwindSafe(|| service.clone().begin(request, replier));
        let mut answering = std::panic::catch_unwind(begin).ok();
        // Another thread may have ended the call already.
        if let Some(served) = self.shared.calls.lock().get_mut(&call) {
            served.answering = answering.take();
        }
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

impl Replier {
    /// Sends the call's only reply, at once and from this thread.
    pub fn send_only(self, reply: Bytes) {
        if reply.len() <= MAX_MESSAGE_BYTES {
            self.flow.backlog.lock().add(reply, self.call, &self.shared.outlet);
        }
    }

    /// Has a new task make a stream of replies, and send them as their reader takes them.
    pub fn send_all(
        self,
        replies: impl FnOnce() -> BoxStream<'static, Bytes> + Send + 'static,
    ) -> Answering {
        let task = async move { self.keep_sending(replies).await };
        Box::new(AbortOnDropHandle::new(tokio::spawn(task)))
    }

    async fn keep_sending(&self, replies: impl FnOnce() -> BoxStream<'static, Bytes>) {
        let (flow, outlet) = (&self.flow, &self.shared.outlet);
        let replying = async {
            let mut replies = replies();
            while let Some(reply) = replies.next().await.filter(|it| it.len() <= MAX_MESSAGE_BYTES)
            {
                let granted = flow.credit.acquire_many(weight(&reply) as u32).await;
                granted.expect("it is never closed").forget();
                outlet.room().await;
                flow.backlog.lock().add(reply, self.call, outlet);
            }
        };
        let mut replying = pin!(AssertUnwindSafe(replying).catch_unwind());
        // Replies that are ready together leave together, and the last ones with the end.
        let _ = poll_fn(|context| {
            let progress = replying.poll_unpin(context);
            if progress.is_pending() {
                outlet.flush();
            }
            progress
        })
        .await;
    }
}

impl Drop for Replier {
    fn drop(&mut self) {
        self.shared.send(self.call, &self.flow, |backlog| backlog.is_complete = true);
    }
}

impl Shared {
    /// Takes a call off the list. To drop it may drop its [`Replier`], so the list must not be locked by then.
    fn remove(&self, call: u64) -> Option<Served> {
        self.calls.lock().remove(&call)
    }

    /// Sends what a `change` to a call's backlog lets go, and ends the call if that was the last of it.
    fn send(&self, call: u64, flow: &Flow, change: impl FnOnce(&mut Backlog)) {
        let is_over = {
            let mut backlog = flow.backlog.lock();
            change(&mut backlog);
            backlog.is_complete && backlog.is_empty()
        };
        let ended = is_over.then(|| self.remove(call)).flatten();
        match ended {
            Some(_) => self.outlet.signal(Kind::End, call),
            None => self.outlet.flush(),
        }
    }
}
