//! Parameters of types that we lack, which stand for the text that PostgreSQL would cast them to.
//!
//! Drivers choose such a type by the class of a value, so a UUID or a JSON document that is meant for a
//! text column comes declared as one. PostgreSQL reads it, and spells it anew.

use std::borrow::Cow;
use std::collections::HashMap;
use std::net::IpAddr;

use pgwire::api::Type;
use serde_json::value::RawValue;
use trefoil_model::{Error, ErrorKind, Result};
use trefoil_scalar::Numeric;

/// Types whose operators differ from those of text, so that a query may only cast them to it.
pub(super) const ONLY_FOR_CASTS: &[Type] =
    &[Type::JSON, Type::JSONB, Type::XML, Type::INET, Type::CIDR];

/// Types that compare as their text does, but have their own way to read a literal.
pub(super) const COMPARED_AS_TEXT: &[Type] =
    &[Type::UUID, Type::UUID_ARRAY, Type::NAME, Type::NAME_ARRAY, Type::CHAR, Type::CHAR_ARRAY];

/// The name of a type among those, if the planner has it and cuts a literal beside it.
pub(super) fn in_plans(ty: &Type) -> Option<&'static str> {
    Some(match *ty {
        Type::NAME => "name",
        Type::NAME_ARRAY => "name[]",
        Type::CHAR => "\"char\"",
        Type::CHAR_ARRAY => "\"char\"[]",
        _ => return None,
    })
}

/// A node reads a `jsonb` itself, and reads each part of it once for each level above that.
const MAX_JSONB_BYTES: usize = 4 << 20;
const MAX_JSONB_DEPTH: usize = 64;

/// A value's text, after a cast to `text`. Other types than these are refused: the bits `101` are 5.
pub(super) fn as_text<'a>(ty: &Type, text: &'a str) -> Result<Cow<'a, str>> {
    Ok(match *ty {
        Type::NAME => text[..text.floor_char_boundary(63)].into(),
        Type::CHAR if text.is_ascii() && !(text.len() == 4 && text.starts_with('\\')) => {
            text[..text.len().min(1)].into()
        }
        Type::UUID => uuid(text).ok_or_else(|| invalid(ty))?.into(),
        Type::INET | Type::CIDR => address(text, ty).ok_or_else(|| unsupported(ty))?.into(),
        Type::JSONB if text.len() <= MAX_JSONB_BYTES => {
            let mut spelt = Jsonb { text: String::new(), most_bytes: 4 * text.len() + 1024 };
            spelt.write(serde_json::from_str(text).map_err(|_| invalid(ty))?, 0)?;
            spelt.text.into()
        }
        Type::JSON => {
            serde_json::from_str::<&RawValue>(text).map(|_| text.into()).map_err(|_| invalid(ty))?
        }
        Type::XML if !text.starts_with("<?xml") => text.into(),
        // Queries of `pg_catalog` look these up by themselves.
        _ if ty.name().starts_with("reg") => text.into(),
        _ => return Err(unsupported(ty)),
    })
}

fn invalid(ty: &Type) -> Error {
    ErrorKind::InvalidText.error(format!("invalid input syntax for type {ty}"))
}

fn unsupported(ty: &Type) -> Error {
    let message = format!("this value of the type {ty} is not supported");
    ErrorKind::Unsupported.error(message).with_hint("Send it as text.")
}

/// It may have braces, and a hyphen after any four digits.
fn uuid(text: &str) -> Option<String> {
    let text = text.strip_prefix('{').map_or(Some(text), |it| it.strip_suffix('}'))?;
    let is_group = |it: &str| {
        !it.is_empty() && it.len().is_multiple_of(4) && it.bytes().all(|it| it.is_ascii_hexdigit())
    };
    let digits = text.split('-').all(is_group).then(|| text.replace('-', "").to_lowercase());
    let digits = digits.filter(|it| it.len() == 32)?;
    Some([0..8, 8..12, 12..16, 16..20, 20..32].map(|part| &digits[part]).join("-"))
}

/// Only the full forms, and no IPv6 address that PostgreSQL would end with one of IPv4.
fn address(text: &str, ty: &Type) -> Option<String> {
    let (address, mask) = text.split_once('/').map_or((text, None), |it| (it.0, Some(it.1)));
    let address: IpAddr = address.parse().ok()?;
    let (bits, width) = match address {
        IpAddr::V4(it) => (it.to_bits().into(), 32),
        IpAddr::V6(it) => (Some(it.to_bits()).filter(|bits| !(2..1 << 32).contains(bits))?, 128),
    };
    let is_network = *ty == Type::CIDR;
    let length = match mask {
        Some(mask) => (0..=width).find(|length| length.to_string() == mask)?,
        None if is_network => return None,
        None => width,
    };
    (!is_network || bits.trailing_zeros() >= width - length).then(|| format!("{address}/{length}"))
}

struct Jsonb {
    text: String,
    /// A number such as `1e9999` is written out, and must not make a short message long.
    most_bytes: usize,
}

impl Jsonb {
    fn write(&mut self, value: &RawValue, depth: usize) -> Result<()> {
        let (value, malformed) = (value.get(), |_| invalid(&Type::JSONB));
        if depth > MAX_JSONB_DEPTH {
            return Err(unsupported(&Type::JSONB));
        }
        match value.as_bytes()[0] {
            b'{' => {
                // Of equal keys the last counts, and shorter keys come first.
                let members: HashMap<String, &RawValue> =
                    serde_json::from_str(value).map_err(malformed)?;
                let mut members = Vec::from_iter(members);
                members.sort_unstable_by(|(a, _), (b, _)| (a.len(), a).cmp(&(b.len(), b)));
                self.text.push('{');
                for (at, (key, member)) in members.into_iter().enumerate() {
                    self.text += if at > 0 { ", " } else { "" };
                    self.write_string(key)?;
                    self.text += ": ";
                    self.write(member, depth + 1)?;
                }
                self.text.push('}');
            }
            b'[' => {
                let items: Vec<&RawValue> = serde_json::from_str(value).map_err(malformed)?;
                self.text.push('[');
                for (at, item) in items.into_iter().enumerate() {
                    self.text += if at > 0 { ", " } else { "" };
                    self.write(item, depth + 1)?;
                }
                self.text.push(']');
            }
            b'"' => self.write_string(serde_json::from_str(value).map_err(malformed)?)?,
            b't' | b'f' | b'n' => self.text += value,
            _ if value.len() <= 400 => self.text += &Numeric::parse(value)?.to_string(),
            _ => return Err(unsupported(&Type::JSONB)),
        }
        if self.text.len() > self.most_bytes { Err(unsupported(&Type::JSONB)) } else { Ok(()) }
    }

    fn write_string(&mut self, text: String) -> Result<()> {
        if text.contains('\0') {
            return Err(unsupported(&Type::JSONB));
        }
        self.text += &serde_json::Value::String(text).to_string();
        Ok(())
    }
}
