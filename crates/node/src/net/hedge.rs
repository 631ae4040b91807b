//! Making a second attempt while the first is still under way.

use std::pin::pin;

/// The first success of two attempts, or else the second one's error.
///
/// The second begins once the first has failed or is `overdue`. The first is not given up for being
/// overdue, so a network in which everything is slow still gets its answers.
pub(crate) async fn hedge<T, E, F: Future<Output = Result<T, E>>>(
    first: impl Future<Output = Option<T>>,
    overdue: impl Future<Output = ()>,
    second: impl FnOnce() -> F,
) -> Result<T, E> {
    let mut first = pin!(first);
    let has_failed = tokio::select! {
        biased;
        outcome = &mut first => match outcome {
            Some(success) => return Ok(success),
            None => true,
        },
        () = overdue => false,
    };
    // It is seldom needed, and would make every caller's future twice as large.
    let mut second = Box::pin(second());
    if has_failed {
        return second.await;
    }
    tokio::select! {
        biased;
        outcome = &mut first => match outcome {
            Some(success) => Ok(success),
            None => second.await,
        },
        outcome = &mut second => match outcome {
            Ok(success) => Ok(success),
            Err(error) => first.await.ok_or(error),
        },
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures::FutureExt;
    use tokio::task::yield_now;

    use super::*;

    #[tokio::test]
    async fn either_attempt_can_succeed_while_the_other_hangs_or_after_it_has_failed() {
        let (succeed, fail) = (|| ready(Ok(2)), || ready(Err("second")));
        let later = |outcome| yield_now().map(move |()| outcome);
        assert_eq!(hedge(ready(Some(1)), ready(()), succeed).await, Ok::<_, &str>(1));
        assert_eq!(hedge(ready(None), pending(), succeed).await, Ok(2));
        assert_eq!(hedge(pending(), ready(()), succeed).await, Ok(2));
        assert_eq!(hedge(later(Some(1)), ready(()), pending).await, Ok::<_, &str>(1));
        assert_eq!(hedge(later(Some(1)), ready(()), fail).await, Ok(1));
        assert_eq!(hedge(later(None), ready(()), fail).await, Err("second"));
    }
}
