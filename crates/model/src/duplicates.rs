//! What a table of readings does with a plain write of a key that it has.

use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Error, ErrorKind, Result};

/// A table's option `on_duplicate`. It does not apply to `UPDATE` or `ON CONFLICT`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum OnDuplicate {
    /// The write changes the row. So do all tables from before format 18.
    #[default]
    Replace,
    /// The write may repeat the row's values and fill its nulls, and is refused if it would change a value.
    Match,
    /// The write is refused. Line protocol and imports, which must be able to send a row again, go by `Match`.
    Error,
    /// As `Match` for imports, and otherwise as `Replace`. It marks a key that an import has only guessed.
    ReplaceExceptImport,
}

impl OnDuplicate {
    const ALL: [Self; 4] = [Self::Replace, Self::Match, Self::Error, Self::ReplaceExceptImport];

    /// Its name in SQL.
    pub fn name(self) -> &'static str {
        match self {
            Self::Replace => "replace",
            Self::Match => "match",
            Self::Error => "error",
            Self::ReplaceExceptImport => "replace_except_import",
        }
    }
}

impl FromStr for OnDuplicate {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        Self::ALL.into_iter().find(|it| it.name().eq_ignore_ascii_case(name)).ok_or_else(|| {
            let names = Self::ALL.map(Self::name).join(", ");
            ErrorKind::InvalidParameter.error(format!("on_duplicate is one of {names}"))
        })
    }
}
