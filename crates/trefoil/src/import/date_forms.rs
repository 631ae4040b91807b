//! Tells dates from versions and codes that SQL could read as dates, such as `3.12.10`.

use std::collections::HashSet;

use arrow::array::{ArrayRef, AsArray};
use trefoil_model::ColumnType;

use super::values::plain;

/// The ways in which a column's values are written, with 9 for each digit and `a` for each letter. Empty if it is of a
/// type of times.
pub struct Forms(HashSet<String>);

impl Forms {
    pub fn of(values: &ArrayRef) -> Self {
        let class = |it: char| match it {
            '0'..='9' => '9',
            _ if it.is_alphabetic() => 'a',
            _ => it,
        };
        let texts = (!values.data_type().is_temporal()).then(|| plain(values, ColumnType::Text));
        let texts = texts.iter().flatten().flat_map(|it| it.as_string_view().iter().flatten());
        Self(texts.map(|it| it.trim().chars().map(class).collect()).collect())
    }

    /// Whether each has a clock, is a date of ISO 8601, or has a whole year and is written as the `key`'s dates are.
    pub fn are_surely_times(&self, key: &Self) -> bool {
        let is_of_key = |form: &str| key.0.iter().any(|it| it.starts_with(form));
        self.0.iter().all(|it| {
            it.contains("9:99") || it == "9999-99-99" || it.contains("9999") && is_of_key(it)
        })
    }

    /// Whether any is only numbers and points, and has no whole year where dates have it.
    pub fn may_be_versions(&self) -> bool {
        let is_dotted = |form: &str| form.chars().all(|it| matches!(it, '9' | '.'));
        self.0.iter().any(|it| is_dotted(it) && !it.ends_with(".9999") && it != "9999.99.99")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::StringViewArray;

    use super::*;

    #[test]
    fn a_column_beside_the_key_is_a_time_only_in_a_plain_form_or_in_the_keys() {
        let of = |text| Forms::of(&(Arc::new(StringViewArray::from_iter_values([text])) as _));
        for (key, other, is_time) in [
            ("01.03.2026 10:00", "24.12.2025", true),
            ("01.03.2026 10:00", "2025-12-24", true),
            ("2026-03-01", "24/12/25 8:00", true),
            ("01.03.2026 10:00", "3.12.10", false),
            ("01.03.26 10:00", "10.12.10", false),
            ("2026.03.01 10:00", "2024.3.1", false),
            ("2026-03-01", "2024-3-1", false),
            ("2026-03-01", "Infinity", false),
        ] {
            assert_eq!(of(other).are_surely_times(&of(key)), is_time, "{other} beside {key}");
        }
    }
}
