//! Decodes JSON with serde_json. QuickJS's parser allocates a string for each key, calls `strtod` for
//! each number, and represents integers as floats, which slows the script's arithmetic.
//!
//! # Invariant
//!
//! The result, or the exception, equals that of `JSON.parse`.

use std::fmt;

use rquickjs::Ctx;
use serde::de::{DeserializeSeed, Deserializer, Error, MapAccess, SeqAccess, Visitor};

use crate::raw::{PropertyKey, RawContext, RawValue, Thrown};

/// Creating an array with its elements is cheaper than appending them, but the buffer is outside
/// the script's heap.
const MAX_BUFFERED_ELEMENTS: u32 = 256;

/// JSON that [`decode_value`] has refused: a syntax error, a lone surrogate, a number that overflows, or
/// deep nesting.
pub struct RefusedJson(Vec<u8>);

impl RefusedJson {
    /// May run script code, to create an exception. Invalid UTF-8 becomes U+FFFD.
    #[cold]
    pub fn parse_with_quickjs<'js>(self, context: &Ctx<'js>) -> rquickjs::Result<RawValue<'js>> {
        context.json_parse(self.0).map(|value| RawValue::from_value(&value))
    }
}

/// Creates no exception while memory lasts, so `json` may be borrowed from the transaction.
pub fn decode_value<'js>(context: &Ctx<'js>, json: &[u8]) -> Result<RawValue<'js>, RefusedJson> {
    let value = str::from_utf8(json).ok().and_then(|text| {
        let mut deserializer = serde_json::Deserializer::from_str(text);
        let value = ValueBuilder(RawContext::new(context)).deserialize(&mut deserializer).ok()?;
        deserializer.end().is_ok().then_some(value)
    });
    value.ok_or_else(|| RefusedJson(String::from_utf8_lossy(json).into_owned().into()))
}

#[cold]
fn convert_exception<E: Error>(_: Thrown) -> E {
    E::custom("QuickJS cannot allocate the value")
}

#[derive(Clone, Copy)]
struct ValueBuilder<'js>(RawContext<'js>);

impl<'de, 'js> DeserializeSeed<'de> for ValueBuilder<'js> {
    type Value = RawValue<'js>;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Self::Value, D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de, 'js> Visitor<'de> for ValueBuilder<'js> {
    type Value = RawValue<'js>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    fn visit_unit<E>(self) -> Result<Self::Value, E> {
        Ok(self.0.create_null())
    }

    fn visit_bool<E>(self, value: bool) -> Result<Self::Value, E> {
        Ok(self.0.create_boolean(value))
    }

    fn visit_i64<E>(self, value: i64) -> Result<Self::Value, E> {
        Ok(self.0.create_number(value as f64))
    }

    fn visit_u64<E>(self, value: u64) -> Result<Self::Value, E> {
        Ok(self.0.create_number(value as f64))
    }

    fn visit_f64<E>(self, value: f64) -> Result<Self::Value, E> {
        Ok(self.0.create_number(value))
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<Self::Value, E> {
        self.0.create_string(text).map_err(convert_exception)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Self::Value, A::Error> {
        let mut first_elements = Vec::with_capacity(16);
        while first_elements.len() < MAX_BUFFERED_ELEMENTS as usize {
            match elements.next_element_seed(self)? {
                Some(element) => first_elements.push(element),
                None => return self.0.create_array(first_elements).map_err(convert_exception),
            }
        }
        let array = self.0.create_array(first_elements).map_err(convert_exception)?;
        let mut index = MAX_BUFFERED_ELEMENTS;
        while let Some(element) = elements.next_element_seed(self)? {
            array.define_element(index, element).map_err(convert_exception)?;
            index += 1;
        }
        Ok(array)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<Self::Value, A::Error> {
        let object = self.0.create_object().map_err(convert_exception)?;
        while let Some(key) = fields.next_key_seed(KeyBuilder(self.0))? {
            object
                .define_property(&key, fields.next_value_seed(self)?)
                .map_err(convert_exception)?;
        }
        Ok(object)
    }
}

struct KeyBuilder<'js>(RawContext<'js>);

impl<'de, 'js> DeserializeSeed<'de> for KeyBuilder<'js> {
    type Value = PropertyKey<'js>;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Self::Value, D::Error> {
        deserializer.deserialize_str(self)
    }
}

impl<'js> Visitor<'_> for KeyBuilder<'js> {
    type Value = PropertyKey<'js>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a string")
    }

    fn visit_str<E: Error>(self, name: &str) -> Result<Self::Value, E> {
        self.0.create_key(name).map_err(convert_exception)
    }
}
