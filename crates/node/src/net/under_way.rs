//! A few calls that are under way at once, in one task.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::Poll;

/// Some futures, all of which are polled at each wake-up.
///
/// `FuturesUnordered` yields after each pass, and tokio wakes a second thread for a task that yields.
pub(crate) struct UnderWay<F>(Vec<Pin<Box<F>>>);

impl<F> Default for UnderWay<F> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<F: Future> UnderWay<F> {
    /// Adds futures. They begin at the next poll of [`Self::next`].
    pub fn extend(&mut self, more: impl IntoIterator<Item = F>) {
        self.0.extend(more.into_iter().map(Box::pin));
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The outcome of whichever ends first. It never ends if there are none.
    pub async fn next(&mut self) -> F::Output {
        poll_fn(|context| {
            for at in 0..self.0.len() {
                if let Poll::Ready(outcome) = self.0[at].as_mut().poll(context) {
                    self.0.remove(at);
                    return Poll::Ready(outcome);
                }
            }
            Poll::Pending
        })
        .await
    }
}
