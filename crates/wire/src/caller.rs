//! The end of a connection that makes calls.

use std::collections::HashMap;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use futures::future::BoxFuture;
use futures::{FutureExt, Stream};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc, watch};
use tokio_util::task::AbortOnDropHandle;

use crate::Pipe;
use crate::frame::{Frame, Kind, MAX_CALLS, MAX_MESSAGE_BYTES, WINDOW, nonsense, position, weight};
use crate::grants::{Inflow, Progress};
use crate::outlet::Outlet;
use crate::pump::{End, LOOKS_PER_TICK, pump};

/// Nothing more is sent while this much waits for the pipe.
const MAX_QUEUED_BYTES: usize = 256 << 20;
/// Notes are dropped for this long after a failure, so that a stream of them does not keep dialling.
const REDIAL_AFTER: Duration = Duration::from_millis(50);

/// Why a call's replies broke off.
#[derive(Clone, Debug)]
pub struct Broken {
    /// Whether the other end may have received the request, and so may act on it.
    pub maybe_received: bool,
    /// What happened.
    pub why: String,
}

type Dial = Arc<dyn Fn() -> BoxFuture<'static, io::Result<Pipe>> + Send + Sync>;
type IsThere = Arc<dyn Fn() -> bool + Send + Sync>;

/// The way to one server. It dials when first used, and again after a failure. Its connection closes
/// once it and all its calls have been dropped.
pub struct Caller {
    runtime: Handle,
    probe_after: Duration,
    dial: Dial,
    inflow: Option<Inflow>,
    is_there: Option<IsThere>,
    current: Mutex<Option<Connection>>,
}

#[derive(Clone)]
struct Connection {
    line: Arc<Line>,
    _task: Arc<AbortOnDropHandle<()>>,
}

/// What a connection's task shares with its callers.
#[derive(Default)]
struct Line {
    me: Weak<Self>,
    inflow: Option<Inflow>,
    second_way: Option<(IsThere, Dial)>,
    outlet: Outlet,
    calls: Mutex<Calls>,
    /// A note leaves a permit here, since nothing else shows afterwards that it was sent.
    used: Notify,
}

#[derive(Default)]
struct Calls {
    last_id: u64,
    open: HashMap<u64, OpenCall>,
    broken: Option<(Broken, Instant)>,
    /// The last call that was open at the last look, and at how many looks before that it was.
    awaited: (Option<u64>, u32),
}

struct OpenCall {
    /// Bounded by the window.
    replies: mpsc::UnboundedSender<Result<Bytes, Broken>>,
    /// The weight of the replies that have come, less the credit that has been given.
    owed: usize,
    /// The bytes of its replies that have come, and those of them that begin one which is not whole yet.
    received: u64,
    unfinished: BytesMut,
    /// From its first offer on, the task that grants.
    granting: Option<(watch::Sender<Progress>, AbortOnDropHandle<()>)>,
}

impl OpenCall {
    /// Takes some bytes of a reply, and hands the reply on if they were its last.
    fn receive(&mut self, bytes: Bytes, are_last: bool) -> io::Result<()> {
        self.received += bytes.len() as u64;
        if let Some((progress, _)) = &self.granting {
            progress.send_modify(|now| now.received = self.received);
        }
        if self.unfinished.len() + bytes.len() > MAX_MESSAGE_BYTES {
            return Err(nonsense("too long a reply"));
        }
        let mut reply = bytes;
        if !are_last || !self.unfinished.is_empty() {
            self.unfinished.extend_from_slice(&reply);
            if !are_last {
                return Ok(());
            }
            reply = std::mem::take(&mut self.unfinished).freeze();
        }
        self.owed += weight(&reply);
        if self.owed > WINDOW {
            return Err(nonsense("more replies than it has credit for"));
        }
        let _ = self.replies.send(Ok(reply));
        Ok(())
    }
}

impl Caller {
    /// A caller whose connections are dialled and read on `runtime`. One that is in use is probed
    /// once it has been silent for `probe_after`, and given up after five times as long.
    pub fn new<F>(
        runtime: Handle,
        probe_after: Duration,
        dial: impl Fn() -> F + Send + Sync + 'static,
    ) -> Self
    where
        F: Future<Output = io::Result<Pipe>> + Send + 'static,
    {
        Self {
            runtime,
            probe_after,
            dial: Arc::new(move || dial().boxed()),
            inflow: None,
            is_there: None,
            current: Mutex::default(),
        }
    }

    /// The same caller, whose long replies come no faster than `inflow` lets them.
    pub fn paced_by(self, inflow: Option<Inflow>) -> Self {
        Self { inflow, ..self }
    }

    /// The same caller, which soon gives up a silent connection if its server `is_there`, and answers on a new one.
    /// The server must read both on one thread, or a busy thread would pass for a dead connection.
    pub fn replacing_silent_connections(
        self,
        is_there: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Self {
        Self { is_there: Some(Arc::new(is_there)), ..self }
    }

    /// Sends a request at once. It is `prefix` and then `rest`, which is not copied.
    pub fn call(&self, prefix: &[u8], rest: Bytes) -> Replies {
        let connection = self.connection(Duration::ZERO);
        let (sender, replies) = mpsc::unbounded_channel();
        let line = &connection.line;
        let opened = line.admit(prefix.len() + rest.len()).and_then(|()| line.open(sender.clone()));
        let id = opened.map_err(|why| sender.send(Err(Broken { maybe_received: false, why }))).ok();
        if let Some(id) = id {
            let kind = if line.inflow.is_some() { Kind::PacedRequest } else { Kind::Request };
            line.send(kind, id, prefix, rest);
            line.used.notify_waiters();
        }
        Replies { connection, id, replies, read: 0 }
    }

    /// Sends a note at once, or drops it. Those that arrive do so in order, within one connection, each with its
    /// pieces joined.
    pub fn tell(&self, pieces: &[Bytes]) {
        let Connection { line, .. } = &self.connection(REDIAL_AFTER);
        if line.admit(pieces.iter().map(Bytes::len).sum()).is_ok() {
            line.outlet.push_pieces(Kind::Note, 0, &[], pieces);
            line.outlet.flush();
            line.used.notify_one();
        }
    }

    /// Has whatever is sent next dial afresh. Calls that are under way go on where they are.
    pub fn hang_up(&self) {
        *self.current.lock() = None;
    }

    /// The current connection, or a new one if that has been broken for `pause`.
    fn connection(&self, pause: Duration) -> Connection {
        let mut current = self.current.lock();
        current.take_if(|Connection { line, .. }| {
            line.calls.lock().broken.as_ref().is_some_and(|(_, since)| since.elapsed() >= pause)
        });
        let connect = || {
            let inflow = self.inflow.clone();
            let second_way = self.is_there.clone().map(|it| (it, self.dial.clone()));
            let line = Arc::new_cyclic(|me| Line {
                me: me.clone(),
                inflow,
                second_way,
                ..Line::default()
            });
            let task = self.runtime.spawn(line.clone().run((self.dial)(), self.probe_after));
            Connection { line, _task: AbortOnDropHandle::new(task).into() }
        };
        current.get_or_insert_with(connect).clone()
    }
}

impl Line {
    async fn run(self: Arc<Self>, dialling: BoxFuture<'static, io::Result<Pipe>>, tick: Duration) {
        let (maybe_received, error) = match dialling.await {
            Ok(pipe) => (true, pump(&*self, pipe, tick).await),
            Err(error) => (false, error),
        };
        let what = if maybe_received { "the connection broke" } else { "cannot connect" };
        let broken = Broken { maybe_received, why: format!("{what}: {error}") };
        self.outlet.close();
        let mut calls = self.calls.lock();
        calls.open.drain().for_each(|(_, call)| _ = call.replies.send(Err(broken.clone())));
        calls.broken = Some((broken, Instant::now()));
    }

    fn admit(&self, bytes: usize) -> Result<(), String> {
        if bytes > MAX_MESSAGE_BYTES {
            Err(format!("a message of {bytes} bytes is too long"))
        } else if self.outlet.queued_bytes() >= MAX_QUEUED_BYTES {
            Err("too much is waiting to be sent".into())
        } else {
            self.calls.lock().broken.as_ref().map_or(Ok(()), |(broken, _)| Err(broken.why.clone()))
        }
    }

    fn open(&self, replies: mpsc::UnboundedSender<Result<Bytes, Broken>>) -> Result<u64, String> {
        let calls = &mut *self.calls.lock();
        if let Some((broken, _)) = &calls.broken {
            return Err(broken.why.clone());
        }
        if calls.open.len() >= MAX_CALLS {
            return Err("too many calls are under way".into());
        }
        calls.last_id += 1;
        let (owed, received, unfinished, granting) = Default::default();
        calls
            .open
            .insert(calls.last_id, OpenCall { replies, owed, received, unfinished, granting });
        Ok(calls.last_id)
    }

    fn note_offer(&self, id: u64, call: &mut OpenCall, offered: u64) -> io::Result<()> {
        let inflow = self.inflow.as_ref().ok_or_else(|| nonsense("an offer that nobody wanted"))?;
        let start = || {
            let (progress, watched) = watch::channel(Progress { offered, received: call.received });
            let line = self.me.clone();
            let grant = move |end: u64| {
                if let Some(line) = line.upgrade() {
                    line.send(Kind::Grant, id, &end.to_le_bytes(), Bytes::new());
                }
            };
            let task = tokio::spawn(inflow.clone().keep_granting(watched, grant));
            (progress, AbortOnDropHandle::new(task))
        };
        call.granting.get_or_insert_with(start).0.send_modify(|now| now.offered = offered);
        Ok(())
    }

    fn send(&self, kind: Kind, call: u64, prefix: &[u8], rest: Bytes) {
        self.outlet.push(kind, call, prefix, rest);
        self.outlet.flush();
    }
}

impl End for Line {
    fn outlet(&self) -> &Outlet {
        &self.outlet
    }

    /// Frames may still come for a call that has been cancelled.
    fn receive(&self, Frame { kind, call, body }: Frame) -> io::Result<()> {
        let open = &mut self.calls.lock().open;
        match (kind, open.get_mut(&call)) {
            (Kind::Reply | Kind::Part, Some(open)) => open.receive(body, kind == Kind::Reply)?,
            (Kind::Offer, Some(open)) => self.note_offer(call, open, position(&body)?)?,
            (Kind::Reply | Kind::Part | Kind::Offer, None) => {}
            (Kind::End, _) => _ = open.remove(&call),
            _ => return Err(nonsense("a frame that only a caller may send")),
        }
        Ok(())
    }

    async fn concerned(&self) {
        let used = self.used.notified();
        if self.calls.lock().open.is_empty() {
            used.await;
        }
    }

    /// Replies are as good as answers to probes. Calls that wait by design are probed ever more seldom.
    fn is_impatient(&self, is_silent: bool) -> bool {
        let calls = &mut *self.calls.lock();
        let (last, (before, looks)) = (calls.open.keys().max().copied(), calls.awaited);
        let goes_on = last == before || (is_silent && before.is_some() && looks < LOOKS_PER_TICK);
        let looks = if last.is_some() && goes_on { looks.saturating_add(1) } else { 0 };
        calls.awaited = (last, looks);
        looks.is_power_of_two() && looks <= LOOKS_PER_TICK
    }

    async fn dial_again(&self) -> Option<Pipe> {
        let (_, dial) = self.second_way.as_ref().filter(|(is_there, _)| is_there())?;
        dial().await.ok()
    }
}

/// The replies to one call. An error is the last item. Dropping them cancels the call.
///
/// They also just end if the server's stream panics, so a reply must show by itself that it is last.
pub struct Replies {
    connection: Connection,
    /// Unless the request was never sent.
    id: Option<u64>,
    replies: mpsc::UnboundedReceiver<Result<Bytes, Broken>>,
    /// The weight that has been read, and not yet given back as credit.
    read: usize,
}

impl Replies {
    fn note_read(&mut self, reply: &[u8]) {
        self.read += weight(reply);
        let Some(id) = self.id.filter(|_| self.read >= WINDOW / 2) else { return };
        self.read -= WINDOW / 2;
        let line = &self.connection.line;
        let is_open = line.calls.lock().open.get_mut(&id).map(|call| call.owed -= WINDOW / 2);
        if is_open.is_some() {
            line.outlet.signal(Kind::Credit, id);
        }
    }
}

impl Stream for Replies {
    type Item = Result<Bytes, Broken>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let next = ready!(self.replies.poll_recv(context));
        if let Some(Ok(reply)) = &next {
            self.note_read(reply);
        }
        Poll::Ready(next)
    }
}

impl Drop for Replies {
    fn drop(&mut self) {
        let line = &self.connection.line;
        if let Some(id) = self.id.filter(|id| line.calls.lock().open.remove(id).is_some()) {
            line.outlet.signal(Kind::Cancel, id);
        }
    }
}
