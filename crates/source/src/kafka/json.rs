//! Splits JSON documents without parsing their values, so that numbers keep all their digits.

use std::borrow::Cow;
use std::fmt::{self, Display};
use std::rc::Rc;

use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use tidemark_repr::{SqlError, SqlResult, SqlState};

pub fn build_decoding_error(cause: impl Display) -> SqlError {
    SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, cause.to_string())
}

/// A JSON string, which is borrowed unless it has an escape.
#[derive(Deserialize)]
struct Name<'a>(#[serde(borrow)] Cow<'a, str>);

/// The fields of an object, each with its JSON text.
#[derive(Default)]
pub struct Object<'a>(Vec<(Cow<'a, str>, &'a str)>);

impl<'a> Visitor<'a> for Object<'a> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON object")
    }

    fn visit_map<Map: MapAccess<'a>>(mut self, mut map: Map) -> Result<Self, Map::Error> {
        while let Some((Name(name), value)) = map.next_entry::<_, &RawValue>()? {
            self.0.push((name, value.get()));
        }
        Ok(self)
    }
}

impl<'a> Object<'a> {
    pub fn parse_text(text: &'a str) -> SqlResult<Self> {
        let mut deserializer = serde_json::Deserializer::from_str(text);
        let object = deserializer.deserialize_map(Self(Vec::with_capacity(16)));
        object.and_then(|object| deserializer.end().map(|()| object)).map_err(build_decoding_error)
    }

    /// Returns the last field `name`, or else the last whose name differs only in ASCII case, since SQL folds unquoted names.
    pub fn find_field(&self, name: &str) -> Option<(&str, &'a str)> {
        let fields = || self.0.iter().rev().map(|(name, json)| (&**name, *json));
        fields()
            .find(|(other, _)| *other == name)
            .or_else(|| fields().find(|(other, _)| other.eq_ignore_ascii_case(name)))
    }

    /// Returns the JSON text of the field `name`, unless it is missing or null.
    pub fn get_value(&self, name: &str) -> Option<&'a str> {
        self.find_field(name).map(|(_, json)| json).filter(|json| *json != "null")
    }
}

/// A schema of Kafka Connect.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Schema {
    /// The physical type, such as `int64` or `bytes`.
    #[serde(rename = "type")]
    pub physical_type: String,
    /// The logical type, such as `io.debezium.time.MicroTimestamp`.
    pub name: String,
    pub parameters: SchemaParameters,
    /// The schema of the elements of an array.
    pub items: Option<Box<Schema>>,
    /// The name of the field that has this schema.
    field: String,
    fields: Vec<Schema>,
}

#[derive(Default, Deserialize)]
pub struct SchemaParameters {
    pub scale: Option<String>,
}

impl Schema {
    pub fn find_field(&self, name: &str) -> Option<&Self> {
        self.fields.iter().find(|schema| schema.field == name)
    }
}

/// Removes the wrapper `{"schema": ..., "payload": ...}` of Kafka Connect. Consecutive documents usually have the same schema.
#[derive(Default)]
pub struct SchemaCache {
    text: String,
    schema: Option<Rc<Schema>>,
}

impl SchemaCache {
    /// Returns the payload of `document` and its schema, or `None` if it is no such wrapper.
    pub fn unwrap_payload<'a>(&mut self, document: &Object<'a>) -> Option<(&'a str, Option<Rc<Schema>>)> {
        if document.0.len() != 2 {
            return None;
        }
        let ((_, text), (_, payload)) = (document.find_field("schema")?, document.find_field("payload")?);
        if text != self.text {
            let schema = serde_json::from_str(text).ok().filter(|schema: &Schema| !schema.physical_type.is_empty());
            (self.text, self.schema) = (text.to_owned(), schema.map(Rc::new));
        }
        (self.schema.is_some() || text == "null").then(|| (payload, self.schema.clone()))
    }
}
