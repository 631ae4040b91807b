//! The text form of an array, such as `{a,"b c",NULL}`.

use std::fmt::{self, Write};

use trefoil_model::{ErrorKind, Result};

use super::{excerpt, is_space, trim_space};
use crate::function::check_size;
use crate::{TimeStyle, Type, Value, Zone};

pub(super) fn parse(text: &str, element: Type, style: TimeStyle) -> Result<Vec<Value<'static>>> {
    let (mut values, mut bytes) = (Vec::new(), 0);
    for_each_element(text, |item| {
        let value = item.map_or(Ok(Value::Null), |item| super::parse(item, element, style))?;
        bytes += size_of::<Value>() + value.heap_bytes();
        values.push(value);
        check_size(bytes)
    })?;
    Ok(values)
}

/// Visits the text of each element of an array, or `None` for a null.
pub fn for_each_element(
    text: &str,
    mut visit: impl FnMut(Option<&str>) -> Result<()>,
) -> Result<()> {
    let malformed =
        || ErrorKind::InvalidText.error(format!("malformed array literal: \"{}\"", excerpt(text)));
    let inside = trim_space(text).strip_prefix('{').and_then(|it| it.strip_suffix('}'));
    let inside = inside.map(trim_space);
    if trim_space(text).starts_with('[') || inside.is_some_and(|it| it.starts_with('{')) {
        let error = ErrorKind::Unsupported.error("an array has one dimension, and starts at 1");
        return Err(error.with_hint("Write it like '{1,2,3}'."));
    }
    let inside = inside.ok_or_else(malformed)?;
    let mut rest = inside.chars().peekable();
    while !inside.is_empty() {
        while rest.next_if(|&it| is_space(it)).is_some() {}
        let is_quoted = rest.next_if_eq(&'"').is_some();
        // Bare spaces at the end are dropped, so `kept` follows all that is not one.
        let (mut item, mut kept, mut is_bare) = (String::new(), 0, !is_quoted);
        while let Some(next) = rest.next_if(|&it| it != if is_quoted { '"' } else { ',' }) {
            item.push(match next {
                '\\' => rest.next().ok_or_else(malformed)?,
                '{' | '}' | '"' if !is_quoted => return Err(malformed()),
                other => other,
            });
            is_bare &= next != '\\';
            kept = if is_quoted || !is_space(next) { item.len() } else { kept };
        }
        if (is_quoted && rest.next().is_none()) || (!is_quoted && kept == 0) {
            return Err(malformed());
        }
        visit(Some(&item[..kept]).filter(|item| !(is_bare && item.eq_ignore_ascii_case("null"))))?;
        match rest.find(|&it| !is_space(it)) {
            None => break,
            Some(',') => {}
            Some(_) => return Err(malformed()),
        }
    }
    Ok(())
}

pub(super) fn write(items: &[Value], ty: Type, zone: Zone, out: &mut impl Write) -> fmt::Result {
    out.write_char('{')?;
    for (at, item) in items.iter().enumerate() {
        out.write_str(if at > 0 { "," } else { "" })?;
        let text = super::shown(item, ty, zone);
        let is_special = |it: char| is_space(it) || "{},\"\\".contains(it);
        if item.is_null() {
            out.write_str("NULL")?;
        } else if text.is_empty() || text.eq_ignore_ascii_case("null") || text.contains(is_special)
        {
            write!(out, "\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""))?;
        } else {
            out.write_str(&text)?;
        }
    }
    out.write_char('}')
}
