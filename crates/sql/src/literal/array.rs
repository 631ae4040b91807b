//! The binary format of an array.

use trefoil_model::{Error, ErrorKind, Result};

/// Gives each element to `push`. If there are any, `check` is first given the oid of their type.
pub fn elements<'a>(
    mut bytes: &'a [u8],
    check: impl FnOnce(u32) -> Result<()>,
    mut push: impl FnMut(Option<&'a [u8]>) -> Result<()>,
) -> Result<()> {
    let bytes = &mut bytes;
    let (dimensions, _has_nulls, oid) = (int(bytes)?, int(bytes)?, int(bytes)?);
    let (count, first_index) = if dimensions == 0 { (0, 1) } else { (int(bytes)?, int(bytes)?) };
    if !matches!(dimensions, 0 | 1) || first_index != 1 {
        let error = ErrorKind::Unsupported.error("an array has one dimension, and starts at 1");
        return Err(error.with_hint("Send a flat array whose lower bound is 1."));
    }
    if count > 0 {
        check(oid as u32)?;
    }
    for _ in 0..count {
        match int(bytes)? {
            -1 => push(None)?,
            length => push(Some(bytes.split_off(..length as u32 as usize).ok_or_else(is_cut)?))?,
        }
    }
    if count < 0 || !bytes.is_empty() { Err(is_cut()) } else { Ok(()) }
}

fn int(bytes: &mut &[u8]) -> Result<i32> {
    super::fixed(bytes.split_off(..4).ok_or_else(is_cut)?).map(i32::from_be_bytes)
}

fn is_cut() -> Error {
    ErrorKind::InvalidBinary.error("a binary array has another length than it says")
}
