//! Follows the transaction that the user means to be in, so that nothing meant for it runs outside it.
//!
//! The node's own state would not do, even if the driver showed it: a `BEGIN` may never have reached the node.

use sqlparser::tokenizer::Token;

use super::input::statements;

/// What a statement does to a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Begin,
    /// With `AND CHAIN`, another block begins.
    Commit {
        chains: bool,
    },
    Rollback {
        chains: bool,
    },
    RollbackToSavepoint,
    Other,
}

impl Step {
    /// Those of a text's statements.
    pub fn all_of(sql: &str) -> Vec<Self> {
        statements(sql).unwrap_or_default().iter().map(|it| Self::of(it)).collect()
    }

    fn of(statement: &[Token]) -> Self {
        let words = statement.iter().take(6).map(|it| it.to_string().to_lowercase());
        let words = Vec::from_iter(words.filter(|it| it != "work" && it != "transaction"));
        match Vec::from_iter(words.iter().map(String::as_str))[..] {
            ["begin" | "start", ..] => Self::Begin,
            ["commit" | "end"] | ["commit" | "end", "and", "no", "chain"] => {
                Self::Commit { chains: false }
            }
            ["commit" | "end", "and", "chain"] => Self::Commit { chains: true },
            ["rollback" | "abort"] | ["rollback" | "abort", "and", "no", "chain"] => {
                Self::Rollback { chains: false }
            }
            ["rollback" | "abort", "and", "chain"] => Self::Rollback { chains: true },
            ["rollback", "to", ..] => Self::RollbackToSavepoint,
            _ => Self::Other,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Block {
    #[default]
    None,
    Open,
    /// Something that was meant for it has not run. Only a rollback may follow.
    Failed,
}

impl Block {
    /// What it is once these have succeeded.
    pub fn after(self, steps: &[Step]) -> Self {
        steps.iter().fold(self, |block, step| match *step {
            Step::Commit { chains: false } | Step::Rollback { chains: false } => Self::None,
            Step::Commit { chains: true } | Step::Rollback { chains: true } => Self::Open,
            Step::Begin | Step::RollbackToSavepoint => Self::Open,
            Step::Other => block,
        })
    }

    /// What it is once the first of these has failed, and the others have been left out.
    pub fn after_failure(self, steps: &[Step]) -> Self {
        match (self, self.after(steps)) {
            (Self::None, Self::None) => Self::None,
            _ => Self::Failed,
        }
    }

    /// Its sign in the prompt, as in psql.
    pub fn sign(self) -> &'static str {
        match self {
            Self::None => "",
            Self::Open => "*",
            Self::Failed => "!",
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failure_fails_the_block_that_is_open_or_that_the_rest_would_have_left_open() {
        for (done, left_out, block) in [
            ("", "DELETE FROM t", Block::None),
            ("", "BEGIN", Block::Failed),
            ("", "SELEC; start transaction read only; DELETE FROM t", Block::Failed),
            ("", "BEGIN; DELETE FROM t; ROLLBACK WORK", Block::None),
            ("BEGIN", "DELETE FROM t; COMMIT", Block::Failed),
            ("BEGIN; END", "DELETE FROM t", Block::None),
            ("BEGIN; ABORT AND NO CHAIN", "DELETE FROM t", Block::None),
            ("BEGIN; COMMIT AND CHAIN", "DELETE FROM t", Block::Failed),
            ("BEGIN; ROLLBACK TRANSACTION TO SAVEPOINT s", "DELETE FROM t", Block::Failed),
            ("/* a */ BEGIN; SELECT ';COMMIT'", "DELETE FROM t", Block::Failed),
        ] {
            let before = Block::None.after(&Step::all_of(done));
            assert_eq!(before.after_failure(&Step::all_of(left_out)), block, "{done}: {left_out}");
        }
    }
}
