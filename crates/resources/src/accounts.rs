//! The accounts that a process has one of each, with their limits.

use std::sync::{Arc, LazyLock};

use crate::{Account, Budget, Share};

/// Transactions' branches and prepared commits: their own rows, replacements and copies of series.
pub static BRANCHES: LazyLock<Arc<Account>> = LazyLock::new(|| part_of_budget(8));
/// The cells of large aggregates, from their planning to their end.
pub static CELLS: LazyLock<Arc<Account>> =
    LazyLock::new(|| Account::new(Share::Queries.bytes() as usize / 3));
/// What awake replicas remember of where their latest writes fell.
pub static TOUCHES: LazyLock<Arc<Account>> = LazyLock::new(|| part_of_budget(16));

/// Each of them, with its name in the metrics.
pub fn all() -> [(&'static str, &'static Account); 3] {
    [("branches", &BRANCHES), ("cells", &CELLS), ("touches", &TOUCHES)]
}

fn part_of_budget(parts: u64) -> Arc<Account> {
    Account::new((Budget::current().total() / parts) as usize)
}
