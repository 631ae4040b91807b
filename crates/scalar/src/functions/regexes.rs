//! The operators and functions that match patterns.

use std::sync::Arc;

use trefoil_model::{ErrorKind, Result};

use super::Table;
use super::comparisons::holds;
use crate::Value;
use crate::function::{Context, check_size};
use crate::text::{Pattern, like_pattern, similar_to_regex};

pub(super) fn add_to(table: &mut Table) {
    macro_rules! operators {
        ($($name:literal)*) => {$(
            table.strict(concat!($name, "(text, text) bool"), |a, cx| Ok(holds($name, &a[0], &a[1], cx)?.into()));
        )*};
    }
    operators!("~" "~*" "!~" "!~*" "~~" "~~*" "!~~" "!~~*");
    table.strict("ascii_only(text, text, text) text", ascii_only);
    table.strict("like_escape(text, text) text", |a, _| {
        Ok(like_pattern(a[0].text(), a[1].text())?.into())
    });
    table.strict("similar_to_escape(text, text) text", |a, _| {
        Ok(similar_to_regex(a[0].text(), a[1].text())?.into())
    });

    table.strict("substring(text, text) text", |a, cx| {
        Ok(part(a[0].text(), &*cx.pattern(a[1].text(), "")?))
    });
    table.strict("substring(text, text, text) text", |a, cx| {
        Ok(part(a[0].text(), &*cx.pattern(&similar_to_regex(a[1].text(), a[2].text())?, "")?))
    });
    table.strict(&optional("regexp_like", &["text"], "bool"), |a, cx| {
        Ok(once(a, 2, cx)?.is_match(a[0].text()).into())
    });
    table.strict(&optional("regexp_match", &["text"], "text[]"), |a, cx| {
        let (text, pattern) = (a[0].text(), once(a, 2, cx)?);
        let Some((_, groups)) = pattern.matches(text, 0).next() else { return Ok(Value::Null) };
        check_size(groups.iter().flatten().map(|group| group.len()).sum())?;
        let shown = groups.iter().skip(usize::from(groups.len() > 1));
        Ok(Value::Array(shown.map(|group| group.clone().map(|it| &text[it]).into()).collect()))
    });
    table.strict(&optional("regexp_count", &["int4", "text"], "int4"), |a, cx| {
        let from = start(a, 2)?;
        Ok(once(a, 3, cx)?.matches(a[0].text(), from).count().into())
    });
    table.strict(&optional("regexp_substr", &["int4", "int4", "text", "int4"], "text"), |a, cx| {
        let (from, skipped, group) = (start(a, 2)?, at_least(a, 3, 1)? - 1, at_least(a, 5, 0)?);
        let found = once(a, 4, cx)?.matches(a[0].text(), from).nth(skipped);
        let range = found.and_then(|(whole, groups)| match groups.len() {
            1 if group == 1 => Some(whole),
            _ => groups.get(group)?.clone(),
        });
        Ok(range.map(|it| &a[0].text()[it]).into())
    });
    table.strict(&optional("regexp_split_to_array", &["text"], "text[]"), |a, cx| {
        let (text, mut parts, mut from) = (a[0].text(), Vec::new(), 0);
        for (separator, _) in once(a, 2, cx)?.matches(text, 0) {
            if separator.start < text.len() && separator.end > from {
                check_size(parts.len() * size_of::<Value>())?;
                parts.push(text[from..separator.start].into());
                from = separator.end;
            }
        }
        parts.push(Value::from(&text[from..]));
        Ok(parts.into())
    });
    table.strict(
        "regexp_replace(text, text, text) text; regexp_replace(text, text, text, text) text",
        |a, cx| {
            let flags = a.get(3).map_or("", Value::text);
            replace(a, &*cx.pattern(a[1].text(), flags)?, 0, usize::from(!flags.contains('g')))
        },
    );
    let counted = optional("regexp_replace", &["text", "int4", "int4", "text"], "text");
    table.strict(&counted.split("; ").skip(2).collect::<Vec<_>>().join("; "), |a, cx| {
        let (from, which) = (start(a, 3)?, if a.len() > 4 { at_least(a, 4, 0)? } else { 1 });
        replace(a, &*cx.pattern(a[1].text(), a.get(5).map_or("", Value::text))?, from, which)
    });
}

/// A text in the C collation, unless a pattern with some flags could take it otherwise than in ours.
fn ascii_only(a: &[Value], _: &Context) -> Result<Value<'static>> {
    let (text, pattern) = (a[0].text(), a[1].text());
    let escapes = |letters: &str| {
        pattern.split('\\').skip(1).any(|rest| rest.starts_with(|it| letters.contains(it)))
    };
    let options = pattern.trim_start_matches("***:").strip_prefix("(?");
    let ignores_case =
        a[2].text().contains('i') || options.is_some_and(|it| it.starts_with(char::is_alphabetic));
    let differs = match ignores_case {
        true => !text.is_ascii() || !pattern.is_ascii() || escapes("uUx"),
        false => !text.is_ascii() && (escapes("sSwWmMyY") || pattern.contains("[:")),
    };
    if !differs {
        return Ok(a[0].owned());
    }
    Err(ErrorKind::Unsupported
        .error("the case or class of letters beyond ASCII is not supported in the C collation")
        .with_hint("A name has that collation too. Write x::text COLLATE \"default\"."))
}

/// The signatures of a function of a text and a pattern, and of any start of some more arguments.
fn optional(name: &str, more: &[&str], result: &str) -> String {
    let with = |count| {
        format!("{name}({}) {result}", [&["text", "text"], &more[..count]].concat().join(", "))
    };
    (0..=more.len()).map(with).collect::<Vec<_>>().join("; ")
}

/// The pattern of a function that has no use for the flag `g`.
fn once(a: &[Value], flags_at: usize, cx: &Context) -> Result<Arc<Pattern>> {
    match a.get(flags_at).map_or("", Value::text) {
        flags if flags.contains('g') => Err(ErrorKind::InvalidParameter
            .error("this function does not support the \"global\" option")),
        flags => cx.pattern(a[1].text(), flags),
    }
}

/// An optional argument, whose least value is also its default.
fn at_least(a: &[Value], at: usize, least: i64) -> Result<usize> {
    match a.get(at).map_or(least, Value::int) {
        value if value >= least => Ok(value as usize),
        value => Err(ErrorKind::InvalidParameter
            .error(format!("invalid value for argument {}: {value}", at + 1))),
    }
}

/// The byte at which an optional argument says to start.
fn start(a: &[Value], at: usize) -> Result<usize> {
    let (text, skipped) = (a[0].text(), at_least(a, at, 1)? - 1);
    let mut places = text.char_indices().map(|(place, _)| place).chain([text.len()]);
    Ok(places.nth(skipped).unwrap_or(usize::MAX))
}

/// What the first group matches, or the whole pattern if it has none.
fn part(text: &str, pattern: &Pattern) -> Value<'static> {
    let found = pattern.matches(text, 0).next();
    found
        .and_then(|(whole, groups)| groups.get(1).cloned().unwrap_or(Some(whole)))
        .map(|it| &text[it])
        .into()
}

/// Replaces one match, counted from 1, or all of them if `which` is 0.
fn replace(a: &[Value], pattern: &Pattern, from: usize, which: usize) -> Result<Value<'static>> {
    let (text, mut out, mut copied) = (a[0].text(), String::new(), 0);
    let matches = pattern.matches(text, from).skip(which.saturating_sub(1));
    for (whole, groups) in matches.take(if which == 0 { usize::MAX } else { 1 }) {
        out += &text[copied..whole.start];
        copied = whole.end;
        let mut replacement = a[2].text().chars().peekable();
        while let Some(next) = replacement.next() {
            let group = match replacement
                .next_if(|it| next == '\\' && matches!(it, '1'..='9' | '&' | '\\'))
            {
                None | Some('\\') => {
                    out.push(next);
                    None
                }
                Some(name) => {
                    groups.get(name.to_digit(10).unwrap_or(0) as usize).cloned().flatten()
                }
            };
            out += group.map_or("", |it| &text[it]);
            check_size(out.len())?;
        }
    }
    Ok((out + &text[copied..]).into())
}
