//! OTLP's attributes as labels. A value that is no text is written as JSON.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use prost::{Message, Oneof};
use serde_json::Value as Json;
use trefoil_model::Result;
use trefoil_session::Label;

use super::protobuf::decode;

#[derive(Clone, PartialEq, Message)]
struct KeyValue {
    #[prost(string, tag = "1")]
    key: String,
    #[prost(message, optional, tag = "2")]
    value: Option<AnyValue>,
}

#[derive(Clone, PartialEq, Message)]
struct AnyValue {
    #[prost(oneof = "Value", tags = "1, 2, 3, 4, 5, 6, 7")]
    value: Option<Value>,
}

#[derive(Clone, PartialEq, Oneof)]
enum Value {
    #[prost(string, tag = "1")]
    Text(String),
    #[prost(bool, tag = "2")]
    Bool(bool),
    #[prost(int64, tag = "3")]
    Int(i64),
    #[prost(double, tag = "4")]
    Double(f64),
    #[prost(message, tag = "5")]
    Array(ArrayValue),
    #[prost(message, tag = "6")]
    Map(KeyValueList),
    #[prost(bytes, tag = "7")]
    Bytes(Vec<u8>),
}

#[derive(Clone, PartialEq, Message)]
struct ArrayValue {
    #[prost(message, repeated, tag = "1")]
    values: Vec<AnyValue>,
}

#[derive(Clone, PartialEq, Message)]
struct KeyValueList {
    #[prost(message, repeated, tag = "1")]
    values: Vec<KeyValue>,
}

/// The label for an encoded `KeyValue`. Stored keys depend on its form, which can therefore never change.
pub(super) fn label(attribute: &[u8]) -> Result<Option<Label>> {
    let KeyValue { key, value } = decode(attribute)?;
    let mut texts = String::new();
    let (value, mark) = match json(value, &mut texts) {
        Json::Null => (String::new(), "n"),
        Json::String(text) => (text, ""),
        other => (other.to_string(), "j"),
    };
    let form = [mark, texts.trim_end_matches('t')].concat().into();
    Ok(Some(Label { form, ..Label::of_text(key, value) }))
}

/// Adds a letter to `texts` for each string in the JSON, which says what that string was.
fn json(value: Option<AnyValue>, texts: &mut String) -> Json {
    let (text, letter) = match value.and_then(|it| it.value) {
        None => return Json::Null,
        Some(Value::Bool(flag)) => return flag.into(),
        Some(Value::Int(number)) => return number.into(),
        Some(Value::Double(number)) if number.is_finite() => return number.into(),
        Some(Value::Array(array)) => {
            return array.values.into_iter().map(|it| json(Some(it), texts)).collect();
        }
        Some(Value::Map(map)) => {
            return map.values.into_iter().map(|it| (it.key, json(it.value, texts))).collect();
        }
        Some(Value::Text(text)) => (text, 't'),
        Some(Value::Double(number)) => (number.to_string(), 'd'),
        Some(Value::Bytes(bytes)) => (STANDARD.encode(bytes), 'b'),
    };
    texts.push(letter);
    text.into()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn values_that_are_written_alike_have_different_forms() {
        let text = |it: &str| Value::Text(it.into());
        let list = |it| Value::Array(ArrayValue { values: vec![AnyValue { value: Some(it) }] });
        let bytes = || Value::Bytes(STANDARD.decode("1234").unwrap());
        for alike in [
            vec![Some(text("1234")), Some(Value::Int(1234)), Some(bytes())],
            vec![Some(text("true")), Some(Value::Bool(true))],
            vec![Some(text("NaN")), Some(Value::Double(f64::NAN))],
            vec![Some(text("")), None, Some(Value::Bytes(Vec::new()))],
            vec![Some(text("[\"1234\"]")), Some(list(text("1234"))), Some(list(bytes()))],
        ] {
            let labels = Vec::from_iter(alike.into_iter().map(|value| {
                let attribute = KeyValue { key: "k".into(), value: Some(AnyValue { value }) };
                label(&attribute.encode_to_vec()).unwrap().unwrap()
            }));
            assert!(labels.iter().all(|it| it.value == labels[0].value), "{labels:?}");
            assert_eq!(BTreeSet::from_iter(labels.iter().map(|it| &it.form)).len(), labels.len());
        }
    }
}
