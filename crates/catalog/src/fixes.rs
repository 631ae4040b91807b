//! The fixes that need a new format, and so wait for `FINISH UPGRADE`.
//!
//! Until then any node may run the previous release, which could not read what they send or store.

use trefoil_model::{ErrorKind, Problem, Result, Severity};

use crate::Catalog;

/// A change of behaviour that begins with a format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fix {
    format: u8,
    /// What holds from then on, for an operator.
    gain: &'static str,
}

impl Fix {
    /// A node asks a replica which series it has, by a new call.
    pub const NEW_SERIES_REFUSED_ALONE: Self = Self {
        format: 20,
        gain: "new series that have no room do not hold up a collector's other points",
    };
    /// A node tells the others of a failed request, by a new call.
    pub const UNDATED_LINES: Self =
        Self { format: 20, gain: "lines without a time can be sent again through another node" };
    /// The catalog names kept groups and dropped windows, and a commit says when its rows were held against those.
    pub const KEPT_GROUPS: Self = Self {
        format: 20,
        gain: "old rows can be deleted while an aggregate keeps their statistics",
    };
    /// All nodes must work a client's pid out alike.
    pub const PIDS_NAME_THEIR_NODES: Self = Self {
        format: 20,
        gain: "connections from one host to different nodes have different pids",
    };
    /// A restore has a new step.
    pub const RESTORED_ADDED_COLUMNS: Self = Self {
        format: 20,
        gain: "a restored table knows which of its columns may have replaced others",
    };
    /// A new kind of change reaches a table in the trash.
    pub const OWNERS_IN_TRASH: Self =
        Self { format: 20, gain: "REASSIGN OWNED passes on what is in the trash too" };
    /// The catalog counts on a client's changes of buckets. It notes when a final one last thawed, and which commits define.
    pub const WHOLE_BUCKETS: Self = Self {
        format: 20,
        gain: "a forced recovery refuses an aggregate whose final buckets it has mixed",
    };
    /// Leaders refuse such a deletion, which only this release sends again.
    pub const WHOLE_DELETIONS: Self = Self {
        format: 20,
        gain: "a lone DELETE takes all of a concurrent transaction's rows or none",
    };
    /// The catalog locks such an aggregate.
    pub const PARTED_AGGREGATES: Self = Self {
        format: 20,
        gain: "an aggregate whose owner has lost its table stays closed once that is dropped",
    };
    /// Writes and commits say when their clients were last there, by new calls.
    pub const OVERTAKEN_WRITES: Self =
        Self { format: 20, gain: "a late write whose client has hung up undoes no correction" };
    /// The catalog keeps former rights as differences.
    pub const SMALL_FORMER_RIGHTS: Self =
        Self { format: 20, gain: "a GRANT or a REVOKE takes memory only for what it changes" };

    const ALL: &[Self] = &[
        Self::SMALL_FORMER_RIGHTS,
        Self::NEW_SERIES_REFUSED_ALONE,
        Self::UNDATED_LINES,
        Self::KEPT_GROUPS,
        Self::PIDS_NAME_THEIR_NODES,
        Self::OWNERS_IN_TRASH,
        Self::RESTORED_ADDED_COLUMNS,
        Self::WHOLE_BUCKETS,
        Self::WHOLE_DELETIONS,
        Self::PARTED_AGGREGATES,
        Self::OVERTAKEN_WRITES,
    ];
}

impl Catalog {
    /// Whether the fix is in force. If so, every node runs a release that knows it.
    pub fn has(&self, fix: Fix) -> bool {
        self.format >= fix.format
    }

    /// Refuses a statement that would do harm without the fix. [`apply`](Self::apply) must not call it.
    pub fn require(&self, fix: Fix, statement: &str) -> Result<()> {
        let message = || format!("{statement} must wait until the upgrade is finished");
        let hint = "Once every node runs the new release, run FINISH UPGRADE.";
        self.has(fix)
            .then_some(())
            .ok_or_else(|| ErrorKind::NotPopulated.error(message()).with_hint(hint))
    }

    /// A warning for each fix that is not yet in force.
    pub fn waiting_fixes(&self) -> Vec<Problem> {
        self.waiting_among(Fix::ALL)
    }

    fn waiting_among(&self, fixes: &[Fix]) -> Vec<Problem> {
        let warning = |fix: &Fix| {
            Severity::Warning
                .problem("fix_waits", format!("only after FINISH UPGRADE: {}", fix.gain))
        };
        fixes.iter().filter(|it| !self.has(**it)).map(warning).collect()
    }
}

#[cfg(test)]
mod tests {
    use trefoil_model::format::{PREVIOUS, VERSION};

    use super::*;

    #[test]
    fn a_fix_is_listed_and_its_statement_refused_until_the_catalog_has_its_format() {
        let fix = Fix { format: VERSION, gain: "rows are kept" };
        let [before, after] =
            [PREVIOUS, VERSION].map(|format| Catalog { format, ..Catalog::default() });

        let refusal = before.require(fix, "DELETE").unwrap_err();
        assert_eq!(refusal.kind.sqlstate(), "55000");
        assert_eq!(refusal.message, "DELETE must wait until the upgrade is finished");
        assert_eq!(
            before.waiting_among(&[fix])[0].message,
            "only after FINISH UPGRADE: rows are kept"
        );

        assert_eq!(after.require(fix, "DELETE"), Ok(()));
        assert_eq!(after.waiting_among(&[fix]), []);
        assert_eq!(after.waiting_fixes(), []);
    }
}
