//! Reads Protobuf a message at a time.
//!
//! An empty item of a repeated field has 2 bytes, and takes dozens once it is decoded. So no type here has a repeated
//! field of messages, except within one attribute's value. Their items are visited in place.

use std::borrow::Cow;

use prost::encoding::{DecodeContext, WireType, check_wire_type, decode_key, skip_field};
use prost::{DecodeError, Message, decode_length_delimiter};
use trefoil_model::{Error, ErrorKind, Result};

pub(super) fn decode<M: Message + Default>(bytes: &[u8]) -> Result<M> {
    M::decode(bytes).map_err(invalid)
}

/// The items of a message's field. It fails at once if the message is malformed.
pub(super) fn each(message: &[u8], field: u32) -> Result<impl Iterator<Item = &[u8]>> {
    let (mut checked, mut rest) = (message, message);
    while next(&mut checked, field).map_err(invalid)?.is_some() {}
    Ok(std::iter::from_fn(move || next(&mut rest, field).expect("it has been checked")))
}

/// The value of a field that holds one message. Protobuf lets that come in several parts.
pub(super) fn merged(message: &[u8], field: u32) -> Result<Option<Cow<'_, [u8]>>> {
    Ok(each(message, field)?.map(Cow::Borrowed).reduce(|mut all, part| {
        all.to_mut().extend_from_slice(&part);
        all
    }))
}

fn next<'a>(rest: &mut &'a [u8], field: u32) -> Result<Option<&'a [u8]>, DecodeError> {
    while !rest.is_empty() {
        let (number, wire_type) = decode_key(rest)?;
        let mut item = *rest;
        skip_field(wire_type, number, rest, DecodeContext::default())?;
        if number == field {
            check_wire_type(WireType::LengthDelimited, wire_type)?;
            let length = decode_length_delimiter(&mut item)?;
            return Ok(Some(&item[..length]));
        }
    }
    Ok(None)
}

fn invalid(error: DecodeError) -> Error {
    ErrorKind::InvalidBinary.error(error.to_string())
}

/// A field that holds a text or a message.
#[cfg(test)]
pub(super) fn field(number: u32, parts: &[&[u8]]) -> Vec<u8> {
    let mut encoded = Vec::new();
    prost::encoding::bytes::encode(number, &parts.concat(), &mut encoded);
    encoded
}
