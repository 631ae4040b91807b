//! How long a name can be, and which stored name a client's means.
//!
//! As in PostgreSQL, only the first 63 bytes of a name are kept. Format 12 kept up to 255, so a table that
//! comes from there may have longer names. Those are found both whole and cut.

use crate::{ErrorKind, Result};

/// As much of a name as is kept.
pub const NAME_BYTES: usize = 63;
/// The longest name that a client may write, or that can have been stored.
pub const MAX_NAME_BYTES: usize = 255;

/// Refuses a name that is too long.
pub fn check_name(name: &str) -> Result<()> {
    if name.len() <= MAX_NAME_BYTES {
        return Ok(());
    }
    let message = format!("a name has at most {MAX_NAME_BYTES} bytes, and this has {}", name.len());
    Err(ErrorKind::TooLarge.error(message))
}

/// The part of a name that is kept.
pub fn cut_name(name: &str) -> &str {
    &name[..name.floor_char_boundary(NAME_BYTES)]
}

/// The item that a client means by a name, among some that come with their stored names.
pub fn find_named<'a, T>(
    items: impl Iterator<Item = (&'a str, T)> + Clone,
    written: &str,
) -> Option<T> {
    let exactly = |name: &str| items.clone().find(|it| it.0 == name);
    let only_longer_one = || {
        let mut longer = items.clone().filter(|it| cut_name(it.0) == written);
        longer.next().filter(|_| longer.next().is_none())
    };
    exactly(written).or_else(|| exactly(cut_name(written))).or_else(only_longer_one).map(|it| it.1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_stored_name_is_found_whole_or_cut_but_never_in_place_of_another() {
        // Each letter stands for a name of 63 bytes and that letter, and a dot for just those 63.
        let name = |end: char| format!("{}{end}", "x".repeat(NAME_BYTES)).replace('.', "");
        for (stored, written, found) in [
            (".", 'a', Some('.')),
            ("a", 'a', Some('a')),
            ("a", '.', Some('a')),
            ("a", 'b', None),
            ("ab", '.', None),
            (".ab", 'b', Some('b')),
            ("a.", '.', Some('.')),
        ] {
            let names = Vec::from_iter(stored.chars().map(name));
            let items = names.iter().map(String::as_str).zip(stored.chars());
            assert_eq!(find_named(items, &name(written)), found, "{written} among {stored}");
        }
    }
}
