//! Reads the value of the setting `search_path`.

use trefoil_model::SearchPath;

/// Reads the setting's value. As in PostgreSQL, a name that no schema has is passed over.
pub(super) fn parse(value: &str, user: &str) -> Option<SearchPath> {
    let mut is_quoted = false;
    let items = value.split(|character| {
        is_quoted ^= character == '"';
        character == ',' && !is_quoted
    });
    let name = |item: &str| match item.strip_prefix('"') {
        Some(rest) => Some(rest.strip_suffix('"')?.to_owned()),
        None => (!item.contains(char::is_whitespace)).then(|| item.to_lowercase()),
    };
    let names = items.map(|item| name(item.trim())).collect::<Option<Vec<_>>>()?;
    let names = names.iter().filter(|name| !name.is_empty());
    SearchPath::of(names.map(|name| if name == "$user" { user } else { name }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_are_folded_unless_they_are_quoted() {
        for (value, listed) in [
            (r#""$user", public"#, Some(vec!["ada", "public"])),
            (r#"other-one,PUBLIC , "System""#, Some(vec!["other-one", "public", "System"])),
            (r#""public, system""#, Some(vec!["public, system"])),
            ("", Some(vec![])),
            ("public system", None),
            ("\"public", None),
        ] {
            assert_eq!(parse(value, "ada"), listed.and_then(SearchPath::of), "{value}");
        }
    }
}
