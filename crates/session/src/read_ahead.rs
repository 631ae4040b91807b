//! Computes the whole answer of a cursor `WITH HOLD` that sees uncommitted rows, since their branches end with the transaction.

use std::sync::{Arc, LazyLock};

use futures::{StreamExt, TryStreamExt};
use tokio::sync::Semaphore;
use trefoil_cluster::Answer;
use trefoil_model::{ErrorKind, Result};
use trefoil_resources::Share;

/// The bytes that all such answers of this node may take.
static ROOM: LazyLock<Arc<Semaphore>> =
    LazyLock::new(|| Semaphore::new(Share::Loads.bytes() as usize / 2).into());

/// The same answer, all of which is in memory.
pub(crate) async fn read_ahead(answer: Answer) -> Result<Answer> {
    read_into(&ROOM, answer).await
}

async fn read_into(
    room: &Arc<Semaphore>,
    Answer { schema, mut batches }: Answer,
) -> Result<Answer> {
    let mut all = Vec::new();
    while let Some(batch) = batches.try_next().await? {
        let bytes = u32::try_from(batch.get_array_memory_size()).unwrap_or(u32::MAX);
        let permit = room.clone().try_acquire_many_owned(bytes).map_err(|_| {
            ErrorKind::OutOfMemory
                .error(
                    "this node has no room for a cursor WITH HOLD that follows uncommitted writes",
                )
                .with_hint("COMMIT first, or declare it without HOLD.")
        })?;
        all.push((batch, permit));
    }
    Ok(Answer { schema, batches: futures::stream::iter(all).map(|(batch, _)| Ok(batch)).boxed() })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::texts;

    #[tokio::test]
    async fn answers_share_their_room_and_give_it_back_as_they_are_read() {
        let (long, room) = ("x".repeat(6000), Arc::new(Semaphore::new(10_000)));
        let answer = || texts(vec![("text", vec![&long])]);
        let mut first = read_into(&room, answer()).await.unwrap();
        let second = read_into(&room, answer()).await;
        assert_eq!(second.err().map(|it| it.kind), Some(ErrorKind::OutOfMemory));
        assert_eq!(first.batches.try_next().await.unwrap().map(|it| it.num_rows()), Some(1));
        assert!(read_into(&room, answer()).await.is_ok());
    }
}
