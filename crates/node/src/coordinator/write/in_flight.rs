//! Numbers this node's writes, and knows which of them it is still waiting for.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use trefoil_model::{Sender, WriteId};

use crate::net::call::Handlers;
use crate::replica::premise::overtaking::IsAwaited;

#[derive(Default)]
pub(crate) struct InFlightWrites {
    writer: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    next: u64,
    /// By their numbers, with their connections.
    waiting: BTreeMap<u64, Option<Sender>>,
}

impl InFlightWrites {
    /// None yet. Leaders can ask about them.
    pub fn serve(handlers: &mut Handlers) -> Arc<Self> {
        let writes = Arc::new(Self { writer: rand::random(), ..Self::default() });
        handlers.serve(&writes, |writes, IsAwaited(id)| async move { writes.is_awaited(id) });
        writes
    }

    pub(super) fn begin(&self, sender: Option<Sender>) -> WriteId {
        let state = &mut *self.state.lock();
        let sequence = state.next;
        state.next += 1;
        state.waiting.insert(sequence, sender);
        let settled_below = *state.waiting.keys().next().expect("one was just added");
        WriteId { writer: self.writer, sequence, settled_below }
    }

    /// Settles a write once its `sending` has ended, or as soon as its statement is `abandoned`. Replicas then ignore it if it
    /// comes after this node's next write, and so do leaders if it is overtaken.
    pub(super) async fn settle_after<T>(
        &self,
        id: WriteId,
        abandoned: Option<&CancellationToken>,
        mut sending: Pin<&mut impl Future<Output = T>>,
    ) -> T {
        let ended = match abandoned {
            Some(abandoned) => abandoned.run_until_cancelled(&mut sending).await,
            None => Some((&mut sending).await),
        };
        self.settle(id);
        match ended {
            Some(outcome) => outcome,
            None => sending.await,
        }
    }

    fn settle(&self, id: WriteId) {
        self.state.lock().waiting.remove(&id.sequence);
    }

    fn is_awaited(&self, id: WriteId) -> bool {
        let sender = self.state.lock().waiting.get(&id.sequence).cloned().flatten();
        id.writer == self.writer && sender.is_some_and(|it| !it.has_hung_up())
    }

    #[cfg(test)]
    pub(super) fn count(&self) -> usize {
        self.state.lock().waiting.len()
    }
}

#[cfg(test)]
mod tests {
    use trefoil_model::Author;

    use super::*;

    #[test]
    fn a_write_that_is_still_waited_for_is_never_declared_settled() {
        let in_flight = InFlightWrites::default();
        let (slow, quick) = (in_flight.begin(None), in_flight.begin(None));
        in_flight.settle(quick);
        let next = in_flight.begin(None);
        assert_eq!(next.settled_below, slow.sequence);
        in_flight.settle(slow);
        assert_eq!(in_flight.begin(None).settled_below, next.sequence);
    }

    #[test]
    fn a_write_is_awaited_only_by_a_client_that_is_there_in_the_same_process() {
        let in_flight = InFlightWrites::default();
        let [waiting, gone, settled] = [false, true, false].map(|has_hung_up| {
            let sender = Sender::new(Author(1));
            sender.watch(move || has_hung_up);
            in_flight.begin(Some(sender))
        });
        in_flight.settle(settled);
        let before_a_restart = WriteId { writer: 1, ..waiting };
        let awaited = [waiting, gone, settled, before_a_restart].map(|it| in_flight.is_awaited(it));
        assert_eq!(awaited, [true, false, false, false]);
    }
}
