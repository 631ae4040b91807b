//! The accounts that a process has one of each, with their limits.

use std::sync::{Arc, LazyLock};

use crate::{Account, Budget, Share};

/// Transactions' branches and prepared commits: their own rows, replacements and copies of series.
pub static BRANCHES: LazyLock<Arc<Account>> = LazyLock::new(|| part_of_budget(8));
/// The cells of large aggregates, from their planning to their end.
pub static CELLS: LazyLock<Arc<Account>> = LazyLock::new(for_cells);
/// The same for panels, which must not wait until those have ended.
pub static PANEL_CELLS: LazyLock<Arc<Account>> = LazyLock::new(for_cells);
/// What awake replicas remember of where their latest writes fell.
pub static TOUCHES: LazyLock<Arc<Account>> = LazyLock::new(|| part_of_budget(16));

/// Each of them, with its name in the metrics.
pub fn all() -> [(&'static str, &'static Account); 4] {
    [
        ("branches", &BRANCHES),
        ("cells", &CELLS),
        ("panel_cells", &PANEL_CELLS),
        ("touches", &TOUCHES),
    ]
}

fn for_cells() -> Arc<Account> {
    Account::new(Share::Queries.bytes() as usize / 3)
}

fn part_of_budget(parts: u64) -> Arc<Account> {
    Account::new((Budget::current().total() / parts) as usize)
}
