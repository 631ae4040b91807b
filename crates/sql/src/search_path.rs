//! Reads the value of the setting `search_path`.

use trefoil_model::{Namespace, SearchPath};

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
    let schema = |name: &String| Namespace::named(if name == "$user" { user } else { name });
    Some(names.iter().filter_map(schema).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_names_of_schemas_count() {
        use Namespace::*;
        for (value, listed) in [
            (r#""$user", public"#, Some(vec![System, Public])),
            (r#"other-one,PUBLIC , "System""#, Some(vec![Public])),
            (r#""public, system""#, Some(vec![])),
            ("", Some(vec![])),
            ("public system", None),
            ("\"public", None),
        ] {
            assert_eq!(parse(value, "system"), listed.map(SearchPath::from_iter), "{value}");
        }
    }
}
