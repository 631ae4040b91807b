//! Threads for tasks that compute, or wait for the disk, in the middle of a poll.
//!
//! A task on a runtime hands such work to a blocking thread, and is woken again with the result: three
//! wake-ups, each dearer than applying a small write. Here whoever wakes a task hands it straight to
//! an idle thread, which is one. That is the thread which ran last, since its cache is the warmest.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::task::{Context, Wake, Waker};
use std::thread::{self, Thread};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::Handle;

#[derive(Clone, Default)]
pub(crate) struct Executor(Arc<Mutex<Board>>);

#[derive(Default)]
struct Board {
    /// Each task is here at most once.
    ready: VecDeque<Arc<Task>>,
    idle: Vec<Thread>,
    is_dismissed: bool,
}

struct Task {
    executor: Executor,
    future: Mutex<Option<BoxFuture<'static, ()>>>,
    /// The wakes that no finished poll began after. Whoever raises this from zero posts the task.
    wakes: AtomicUsize,
}

impl Executor {
    /// Its tasks use the timers and the blocking threads of `runtime`.
    pub fn start(name: &str, threads: usize, runtime: &Handle) -> io::Result<Self> {
        let executor = Self::default();
        for _ in 0..threads {
            let (executor, runtime) = (executor.clone(), runtime.clone());
            thread::Builder::new().name(name.into()).spawn(move || {
                let _runtime = runtime.enter();
                while let Some(task) = executor.next_task() {
                    task.poll();
                }
            })?;
        }
        Ok(executor)
    }

    /// Runs a task, and shares its fate. If this is dropped, the task is too, once its poll has ended.
    pub async fn run<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> T {
        #[cfg(all(test, target_os = "linux"))]
        if crate::simulation::here().is_some() {
            return task.await;
        }
        let (task, outcome) = task.remote_handle();
        let future = Mutex::new(Some(task.boxed()));
        Arc::new(Task { executor: self.clone(), future, wakes: AtomicUsize::new(0) }).wake();
        outcome.await
    }

    /// Ends the threads, without waiting for them.
    pub fn dismiss(&self) {
        let mut board = self.0.lock();
        board.is_dismissed = true;
        board.idle.drain(..).for_each(|thread| thread.unpark());
    }

    fn next_task(&self) -> Option<Arc<Task>> {
        let me = thread::current();
        loop {
            let mut board = self.0.lock();
            // Parking may end for no reason.
            board.idle.retain(|thread| thread.id() != me.id());
            if board.is_dismissed {
                return None;
            }
            if let Some(task) = board.ready.pop_front() {
                return Some(task);
            }
            board.idle.push(me.clone());
            drop(board);
            thread::park();
        }
    }
}

impl Task {
    fn poll(self: Arc<Self>) {
        let (seen, waker) = (self.wakes.load(SeqCst), Waker::from(self.clone()));
        let context = &mut Context::from_waker(&waker);
        self.future.lock().take_if(|future| future.poll_unpin(context).is_ready());
        if self.wakes.fetch_sub(seen, SeqCst) > seen {
            // This thread is about to look for a task, so no other need be woken.
            self.executor.0.lock().ready.push_back(self.clone());
        }
    }
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        if self.wakes.fetch_add(1, SeqCst) == 0 {
            let mut board = self.executor.0.lock();
            board.ready.push_back(self.clone());
            let idle = board.idle.pop();
            drop(board);
            idle.iter().for_each(Thread::unpark);
        }
    }
}

/// Does a job on an executor's thread, and then gives other tasks their turn.
pub(crate) async fn in_place<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> T {
    #[cfg(all(test, target_os = "linux"))]
    if crate::simulation::here().is_some() {
        return super::threads::blocking(job).await;
    }
    let outcome = job();
    tokio::task::yield_now().await;
    outcome
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::sync::{mpsc, oneshot};

    use super::*;

    fn executor(threads: usize) -> Executor {
        Executor::start("test", threads, &Handle::current()).unwrap()
    }

    #[tokio::test]
    async fn no_wake_is_lost_among_more_tasks_than_threads() {
        let executor = executor(3);
        let pair = async |_| {
            let (sender, mut receiver) = mpsc::channel(1);
            let send = async move {
                for number in 0..1000 {
                    sender.send(number).await.unwrap();
                }
            };
            let add = async move {
                let mut sum = 0;
                while let Some(number) = receiver.recv().await {
                    sum += number;
                }
                sum
            };
            tokio::join!(executor.run(send), executor.run(add)).1
        };
        assert_eq!(join_all((0..8).map(pair)).await, [499_500; 8]);
    }

    #[tokio::test]
    async fn a_task_that_holds_its_thread_holds_up_no_other() {
        let (executor, (sender, receiver)) = (executor(2), std::sync::mpsc::channel());
        let stuck = executor.run(in_place(move || receiver.recv()));
        assert_eq!(tokio::join!(stuck, executor.run(async move { sender.send(7) })).0, Ok(7));
    }

    #[tokio::test]
    async fn a_task_with_endless_work_takes_turns_and_ends_when_nobody_waits_for_it() {
        let (executor, (held, dropped)) = (executor(1), oneshot::channel::<()>());
        let endless = async move {
            let _held = held;
            loop {
                in_place(|| ()).await;
            }
        };
        tokio::select! {
            biased;
            () = executor.run(endless) => unreachable!(),
            () = executor.run(async {}) => {}
        }
        assert!(dropped.await.is_err());
    }
}
