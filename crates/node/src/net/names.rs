//! Peers' host names, looked up so that a slow or silent name server holds up nothing else.
//!
//! A lookup cannot be cancelled, and may take many seconds. So each has a thread of its own, a name has one at a
//! time, and its answer is kept even if nobody waits for it any longer. A name that was ever found is dialled at
//! its last addresses at once, and is looked up again meanwhile.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;

/// A peer that is down is dialled many times a second, which must not flood the name server.
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// Only a name's last addresses are at stake, so the names that are not being looked up are forgotten at this number.
const MOST_NAMES: usize = 1 << 14;

static NAMES: Names = Names::new(|name| name.to_socket_addrs().map(Vec::from_iter));

/// The addresses to dial for `host:port`.
pub(super) async fn resolve(name: &str) -> io::Result<Vec<SocketAddr>> {
    match name.parse() {
        Ok(address) => Ok(vec![address]),
        Err(_) => NAMES.resolve(name).await,
    }
}

struct Names {
    look_up: fn(&str) -> io::Result<Vec<SocketAddr>>,
    known: Mutex<BTreeMap<String, Arc<watch::Sender<Name>>>>,
}

#[derive(Default)]
struct Name {
    /// Its last addresses. If it never had any, why the last lookup failed.
    found: Option<Result<Vec<SocketAddr>, String>>,
    is_being_looked_up: bool,
    answered: Option<Instant>,
}

impl Names {
    const fn new(look_up: fn(&str) -> io::Result<Vec<SocketAddr>>) -> Self {
        Self { look_up, known: Mutex::new(BTreeMap::new()) }
    }

    async fn resolve(&self, name: &str) -> io::Result<Vec<SocketAddr>> {
        let entry = {
            let mut known = self.known.lock();
            if known.len() >= MOST_NAMES {
                known.retain(|_, it| it.borrow().is_being_looked_up);
            }
            known.entry(name.into()).or_default().clone()
        };
        let is_due = entry.send_if_modified(|it| {
            let is_old = it.answered.is_none_or(|at| at.elapsed() >= LOOK_AGAIN_AFTER);
            is_old && !std::mem::replace(&mut it.is_being_looked_up, true)
        });
        if is_due {
            let (name, look_up, own) = (name.to_owned(), self.look_up, entry.clone());
            let thread = std::thread::Builder::new().name("lookup".into());
            if let Err(error) = thread.spawn(move || note(&own, look_up(&name))) {
                note(&entry, Err(error));
            }
        }
        let is_settled = |it: &Name| !it.is_being_looked_up || matches!(it.found, Some(Ok(_)));
        let mut changes = entry.subscribe();
        let found = changes.wait_for(is_settled).await.expect("the sender is held").found.clone();
        found.expect("a lookup has ended").map_err(io::Error::other)
    }
}

fn note(entry: &watch::Sender<Name>, outcome: io::Result<Vec<SocketAddr>>) {
    entry.send_modify(|it| {
        if outcome.is_ok() || !matches!(it.found, Some(Ok(_))) {
            it.found = Some(outcome.map_err(|error| error.to_string()));
        }
        (it.is_being_looked_up, it.answered) = (false, Some(Instant::now()));
    });
}

#[cfg(test)]
mod tests {
    use std::sync::LazyLock;
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
    use std::sync::mpsc::{Receiver, Sender, channel};

    use futures::FutureExt;

    use super::*;

    /// Each lookup waits for a port from here. Port 0 is a failure.
    static ANSWERS: LazyLock<(Sender<u16>, Mutex<Receiver<u16>>)> = LazyLock::new(|| {
        let (sender, receiver) = channel();
        (sender, Mutex::new(receiver))
    });
    static LOOKUPS: AtomicUsize = AtomicUsize::new(0);

    fn look_up(_: &str) -> io::Result<Vec<SocketAddr>> {
        LOOKUPS.fetch_add(1, SeqCst);
        match ANSWERS.1.lock().recv().unwrap() {
            0 => Err(io::Error::other("no answer")),
            port => Ok(vec![([127, 0, 0, 1], port).into()]),
        }
    }

    #[tokio::test]
    async fn a_late_answer_is_kept_and_serves_while_the_name_server_is_silent_or_fails() {
        let names = Names::new(look_up);
        let port_now = || Some(names.resolve("a:1").now_or_never()?.unwrap()[0].port());
        let answer = async |port| {
            ANSWERS.0.send(port).unwrap();
            let mut entry = names.known.lock()["a:1"].subscribe();
            entry.wait_for(|it| !it.is_being_looked_up).await.map(drop).unwrap();
            tokio::time::sleep(LOOK_AGAIN_AFTER).await;
        };
        assert_eq!([port_now(), port_now(), port_now()], [None; 3]);
        answer(7).await;
        assert_eq!(LOOKUPS.load(SeqCst), 1);
        assert_eq!([port_now(), port_now()], [Some(7); 2]);
        answer(0).await;
        assert_eq!(port_now(), Some(7));
        answer(8).await;
        assert_eq!((LOOKUPS.load(SeqCst), port_now()), (3, Some(8)));
    }
}
