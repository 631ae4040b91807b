//! Tells a job that is slow from one that hangs.
//!
//! On a host with far too few cores, a flush of a second can outlast any fixed patience. But its thread then runs or
//! waits for a core, while one whose disk hangs sleeps. Only Linux says which, so elsewhere every slow job is taken to hang.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

/// The threads are looked at so many times, and may be asleep for so many of those.
const LOOKS: (usize, usize) = (20, 2);
const LOOK_EVERY: Duration = Duration::from_millis(15);

thread_local! {
    /// The file with this thread's state.
    static STAT: Option<Arc<Path>> =
        std::fs::canonicalize("/proc/thread-self/stat").ok().map(Arc::from);
}

/// The threads that are at work on something.
#[derive(Default)]
pub(crate) struct Activity(Mutex<Vec<Arc<Path>>>);

impl Activity {
    /// Counts this thread among them while it runs a job.
    pub fn during<T>(&self, job: impl FnOnce() -> T) -> T {
        let Some(own) = STAT.with(Clone::clone) else { return job() };
        self.0.lock().push(own.clone());
        let _leaving = Leaving(self, own);
        job()
    }

    /// Whether some job is computing, however slowly. That takes a moment to find out.
    pub async fn is_computing(&self) -> bool {
        let mut asleep = 0;
        for _ in 0..LOOKS.0 {
            let threads = self.0.lock().clone();
            asleep += usize::from(!threads.iter().any(|stat| is_runnable(stat)));
            if asleep > LOOKS.1 {
                return false;
            }
            if !threads.is_empty() {
                tokio::time::sleep(LOOK_EVERY).await;
            }
        }
        true
    }
}

struct Leaving<'a>(&'a Activity, Arc<Path>);

impl Drop for Leaving<'_> {
    fn drop(&mut self) {
        self.0.0.lock().retain(|stat| !Arc::ptr_eq(stat, &self.1));
    }
}

fn is_runnable(stat: &Path) -> bool {
    let text = std::fs::read_to_string(stat).unwrap_or_default();
    text.rsplit_once(") ").is_some_and(|(_name, state)| state.starts_with('R'))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::sync::mpsc::{TryRecvError, channel};

    use super::*;

    #[tokio::test]
    async fn a_job_computes_while_it_spins_and_not_while_it_sleeps() {
        let (activity, (order, orders)) = (Arc::<Activity>::default(), channel::<()>());
        assert!(!activity.is_computing().await);
        let (own, job) = (activity.clone(), move || {
            while orders.try_recv() == Err(TryRecvError::Empty) {}
            let _ = orders.recv();
        });
        let thread = std::thread::spawn(move || own.during(job));
        while !activity.is_computing().await {}
        order.send(()).unwrap();
        while activity.is_computing().await {}
        drop(order);
        thread.join().unwrap();
        assert!(activity.0.lock().is_empty());
    }
}
