//! Lists in `system.problems` the users whose collectors keep having to send their points again.
//!
//! A collector's later points wait behind the request that fails, and are lost once its buffer is full.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::{HeaderValue, header};
use axum::middleware::Next;
use axum::response::Response;
use parking_lot::Mutex;
use trefoil_model::{Client, Error, Problem, Severity};

/// Failures that go on for this long are no election or restart.
const LASTING: Duration = Duration::from_secs(30);
/// Collectors try again more often than this.
const OVER_AFTER: Duration = Duration::from_secs(60);
const SWEEP: Duration = Duration::from_secs(5);

type Listed = Box<dyn Send>;

pub(super) struct Stalls {
    /// Has the node report a problem until the result is dropped.
    list: Box<dyn Fn(Problem) -> Listed + Send + Sync>,
    by_user: Mutex<BTreeMap<String, Stall>>,
}

struct Stall {
    first: Instant,
    last: Instant,
    /// That of the last request which failed. It tells that request from those of the user's other collectors.
    length: Option<HeaderValue>,
    listed: Option<Listed>,
}

impl Stalls {
    pub fn new(list: impl Fn(Problem) -> Listed + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self { list: Box::new(list), by_user: Mutex::default() })
    }

    /// Withdraws the problems of collectors that have stopped failing, or stopped altogether.
    pub async fn keep_sweeping(self: Arc<Self>) {
        loop {
            tokio::time::sleep(SWEEP).await;
            self.sweep(Instant::now());
        }
    }

    fn sweep(&self, now: Instant) {
        self.by_user.lock().retain(|_, it| now - it.last < OVER_AFTER);
    }

    fn note(&self, user: &str, length: Option<HeaderValue>, failure: Option<&str>, now: Instant) {
        let mut all = self.by_user.lock();
        let Some(why) = failure else {
            if all.get(user).is_some_and(|it| it.length == length) {
                all.remove(user);
            }
            return;
        };
        let new = Stall { first: now, last: now, length: None, listed: None };
        let stall = all.entry(user.into()).or_insert(new);
        (stall.last, stall.length) = (now, length);
        if now - stall.first >= LASTING {
            let seconds = (now - stall.first).as_secs();
            let message = format!(
                "a collector of user \"{user}\" has had to send its points again for {seconds} s: {why}"
            );
            stall.listed =
                Some((self.list)(Severity::Warning.problem("collector_stalled", message)));
        }
    }
}

/// A request under way. It is dropped unanswered if its sender hangs up.
struct Watched {
    stalls: Arc<Stalls>,
    client: Arc<Client>,
    length: Option<HeaderValue>,
    is_answered: bool,
    failure: Option<Error>,
}

impl Drop for Watched {
    fn drop(&mut self) {
        let unanswered = (!self.is_answered).then_some("it gave up waiting for the answer");
        let why = self.failure.as_ref().map(|it| &*it.message).or(unanswered);
        self.stalls.note(&self.client.user, self.length.take(), why, Instant::now());
    }
}

/// The layer around the collectors' routes.
pub(super) async fn watch(
    State(stalls): State<Arc<Stalls>>,
    Extension(client): Extension<Arc<Client>>,
    request: Request,
    next: Next,
) -> Response {
    let length = request.headers().get(header::CONTENT_LENGTH).cloned();
    let mut watched = Watched { stalls, client, length, is_answered: false, failure: None };
    let mut response = next.run(request).await;
    watched.is_answered = true;
    watched.failure = response.extensions_mut().remove();
    drop(watched);
    response
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failure_is_listed_once_it_lasts_and_until_that_request_is_saved_or_given_up() {
        let shown = Arc::new(());
        let counted = shown.clone();
        let (stalls, start) = (Stalls::new(move |_| Box::new(counted.clone())), Instant::now());
        let listed_after = |second, length: u64, failure| {
            let now = start + Duration::from_secs(second);
            stalls.sweep(now);
            stalls.note("ada", Some(length.into()), failure, now);
            Arc::strong_count(&shown) - 2
        };
        let full = Some("the disk is full");
        assert_eq!([0, 29, 30, 31].map(|second| listed_after(second, 7, full)), [0, 0, 1, 1]);
        assert_eq!([8, 7].map(|length| listed_after(32, length, None)), [1, 0]);
        assert_eq!([40, 70].map(|second| listed_after(second, 7, full)), [0, 1]);
        assert_eq!([129, 130].map(|second| listed_after(second, 8, None)), [1, 0]);
    }
}
