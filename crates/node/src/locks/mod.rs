//! Row locks, which make a transaction wait for another that has changed the same rows, as in PostgreSQL.
//!
//! No answer rests on a lock. A new leader of the catalog knows of none, and a silent node loses its own. Two
//! transactions can then change one row, and the guards of their parts refuse the later commit.

mod service;
mod table;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use trefoil_model::{ErrorKind, Result, TableId};

pub(crate) use self::service::serve;
use self::service::{KeepLocks, Lock, Unlock};
use self::table::{Answer, Claim, HolderId};
use crate::catalog::copy::CatalogCopy;
use crate::net::call::Call;
use crate::net::leaders::{GroupMembers, LeaderError, Leaders};

/// A transaction that would hold more keys of one table takes the whole table.
const MOST_KEYS_OF_A_TABLE: usize = 100_000;
const KEEP_EVERY: Duration = Duration::from_secs(1);

/// One node's way to the lock table.
pub(crate) struct RowLocks {
    copy: Arc<CatalogCopy>,
    leaders: Arc<Leaders>,
    /// Unlocking goes on here, whichever thread drops a holder.
    runtime: tokio::runtime::Handle,
    holders: Mutex<Holders>,
}

/// The node's transactions that have asked for a lock.
struct Holders {
    next: HolderId,
    live: BTreeSet<u64>,
    /// Whether one has ended since the leader last heard of them all.
    has_news: bool,
}

impl RowLocks {
    pub fn start(copy: Arc<CatalogCopy>, leaders: Arc<Leaders>) -> Arc<Self> {
        let next = HolderId { process: rand::random(), number: 0 };
        let holders = Mutex::new(Holders { next, live: BTreeSet::new(), has_news: false });
        let runtime = tokio::runtime::Handle::current();
        let locks = Arc::new(Self { copy, leaders, runtime, holders });
        tokio::spawn(locks.clone().keep_alive());
        locks
    }

    /// The locks of a new transaction. It sends nothing until it takes one.
    pub fn holder(self: &Arc<Self>) -> LockHolder {
        LockHolder { locks: self.clone(), state: Mutex::default() }
    }

    async fn keep_alive(self: Arc<Self>) {
        loop {
            tokio::time::sleep(KEEP_EVERY).await;
            let call = {
                let Holders { next, live, has_news } = &mut *self.holders.lock();
                let is_due = std::mem::take(has_news) || !live.is_empty();
                is_due.then(|| KeepLocks { next: *next, live: live.iter().copied().collect() })
            };
            if let Some(call) = call {
                let _ = self.ask(&call).await;
            }
        }
    }

    async fn ask<T, C>(&self, call: &C) -> Result<T>
    where
        T: Send + 'static,
        C: Call<Reply = Result<T, LeaderError>>,
    {
        let voters = GroupMembers::from(&*self.copy.get());
        self.leaders.ask(&voters, call).await.map_err(|it| it.error)
    }
}

/// One transaction's locks. Dropping it releases them.
pub(crate) struct LockHolder {
    locks: Arc<RowLocks>,
    state: Mutex<Taken>,
}

#[derive(Default)]
struct Taken {
    id: Option<HolderId>,
    steps: u64,
    /// How many keys it has asked for in each table.
    keys: BTreeMap<TableId, usize>,
}

/// A point among a transaction's requests for locks.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LockMark(pub u64);

impl LockHolder {
    /// Waits until it holds the rows whose keys have these hashes. Fails with `Deadlock` if it never would.
    pub async fn lock(&self, table: TableId, mut keys: Vec<u64>) -> Result<()> {
        keys.sort_unstable();
        keys.dedup();
        if keys.is_empty() {
            return Ok(());
        }
        let are_few = {
            let mut state = self.state.lock();
            let count = state.keys.entry(table).or_default();
            *count += keys.len();
            *count <= MOST_KEYS_OF_A_TABLE
        };
        self.take(table, are_few.then_some(keys)).await
    }

    /// Waits until it holds all rows of a table.
    pub async fn lock_table(&self, table: TableId) -> Result<()> {
        self.take(table, None).await
    }

    /// Marks the locks so far.
    pub fn mark(&self) -> LockMark {
        LockMark(self.state.lock().steps)
    }

    /// Releases the locks that were first taken after a mark, without waiting for that.
    pub fn release_since(&self, LockMark(first): LockMark) {
        let Taken { id, steps, .. } = *self.state.lock();
        if let Some(id) = id.filter(|_| first < steps) {
            let locks = self.locks.clone();
            self.locks.runtime.spawn(async move { locks.ask(&Unlock(id, first..steps)).await });
        }
    }

    async fn take(&self, table: TableId, keys: Option<Vec<u64>>) -> Result<()> {
        let (holder, step) = {
            let state = &mut *self.state.lock();
            let id = state.id.get_or_insert_with(|| {
                let Holders { next, live, .. } = &mut *self.locks.holders.lock();
                live.insert(next.number);
                std::mem::replace(next, HolderId { number: next.number + 1, ..*next })
            });
            state.steps += 1;
            (*id, state.steps - 1)
        };
        let call = Lock(Claim { holder, step, table, keys });
        loop {
            match self.locks.ask(&call).await? {
                Answer::Granted => return Ok(()),
                Answer::Waiting => {}
                Answer::Deadlock => {
                    let error = ErrorKind::Deadlock.error("deadlock detected");
                    return Err(error.with_hint("Run the transaction again."));
                }
            }
        }
    }
}

impl Drop for LockHolder {
    fn drop(&mut self) {
        self.release_since(LockMark::default());
        if let Some(id) = self.state.get_mut().id {
            let mut holders = self.locks.holders.lock();
            holders.live.remove(&id.number);
            holders.has_news = true;
        }
    }
}
