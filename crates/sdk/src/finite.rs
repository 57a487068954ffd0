//! Finds a NaN or an infinity in a value. serde_json would write it as `null`.

use std::fmt;

use serde::ser::{self, Serialize, Serializer};

/// Panics with the path of the first number in `value` that is not finite.
pub fn assert_finite(value: &(impl Serialize + ?Sized)) {
    if let Err(NonFiniteNumber { path, text }) = value.serialize(Finder::default()) {
        panic!("value{path} is {text}, which JSON cannot represent");
    }
}

#[derive(Debug)]
struct NonFiniteNumber {
    path: String,
    text: &'static str,
}

impl fmt::Display for NonFiniteNumber {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.text)
    }
}

impl std::error::Error for NonFiniteNumber {}

impl ser::Error for NonFiniteNumber {
    fn custom<T: fmt::Display>(message: T) -> Self {
        panic!("cannot encode a value as JSON: {message}")
    }
}

type SearchResult<T = ()> = Result<T, NonFiniteNumber>;

#[derive(Default)]
struct Finder {
    element_count: usize,
    /// The JSON of the current key of a map.
    key: String,
}

fn search_child(child: &(impl Serialize + ?Sized), segment: fmt::Arguments) -> SearchResult {
    child.serialize(Finder::default()).map_err(|NonFiniteNumber { path, text }| NonFiniteNumber {
        path: format!("{segment}{path}"),
        text,
    })
}

impl Finder {
    fn search_element(&mut self, element: &(impl Serialize + ?Sized)) -> SearchResult {
        self.element_count += 1;
        search_child(element, format_args!("[{}]", self.element_count - 1))
    }
}

/// Defines methods that ignore their arguments and return the default of `$output`.
macro_rules! define_trivial_methods {
    ($output:ty: $($name:ident($($parameter:ty),*))*) => {
        $(fn $name(self, $(_: $parameter),*) -> SearchResult<$output> {
            Ok(Default::default())
        })*
    };
}

impl Serializer for Finder {
    type Ok = ();
    type Error = NonFiniteNumber;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    define_trivial_methods! { ():
        serialize_i8(i8) serialize_i16(i16) serialize_i32(i32) serialize_i64(i64)
        serialize_u8(u8) serialize_u16(u16) serialize_u32(u32) serialize_u64(u64)
        serialize_i128(i128) serialize_u128(u128) serialize_bool(bool) serialize_char(char)
        serialize_str(&str) serialize_bytes(&[u8]) serialize_none() serialize_unit()
        serialize_unit_struct(&str) serialize_unit_variant(&str, u32, &str)
    }

    define_trivial_methods! { Self:
        serialize_seq(Option<usize>) serialize_map(Option<usize>) serialize_tuple(usize)
        serialize_tuple_struct(&str, usize) serialize_tuple_variant(&str, u32, &str, usize)
        serialize_struct(&str, usize) serialize_struct_variant(&str, u32, &str, usize)
    }

    fn serialize_f32(self, number: f32) -> SearchResult {
        self.serialize_f64(number.into())
    }

    fn serialize_f64(self, number: f64) -> SearchResult {
        if number.is_finite() {
            return Ok(());
        }
        let text = if number.is_nan() { "NaN" } else { "infinite" };
        Err(NonFiniteNumber { path: String::new(), text })
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> SearchResult {
        value.serialize(self)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, value: &T) -> SearchResult {
        value.serialize(self)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: &str,
        _: u32,
        variant: &str,
        value: &T,
    ) -> SearchResult {
        search_child(value, format_args!(".{variant}"))
    }
}

macro_rules! implement_compound {
    ($($name:ident),*: $methods:tt) => {
        $(implement_compound!(@one $name $methods);)*
    };
    (@one $name:ident { $($method:item)* }) => {
        impl ser::$name for Finder {
            type Ok = ();
            type Error = NonFiniteNumber;

            $($method)*

            fn end(self) -> SearchResult {
                Ok(())
            }
        }
    };
}

implement_compound!(SerializeSeq, SerializeTuple: {
    fn serialize_element<T: Serialize + ?Sized>(&mut self, value: &T) -> SearchResult {
        self.search_element(value)
    }
});

implement_compound!(SerializeTupleStruct, SerializeTupleVariant: {
    fn serialize_field<T: Serialize + ?Sized>(&mut self, value: &T) -> SearchResult {
        self.search_element(value)
    }
});

implement_compound!(SerializeStruct, SerializeStructVariant: {
    fn serialize_field<T: Serialize + ?Sized>(&mut self, name: &str, value: &T) -> SearchResult {
        search_child(value, format_args!(".{name}"))
    }
});

implement_compound!(SerializeMap: {
    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> SearchResult {
        self.key = serde_json::to_string(key).unwrap_or_default();
        Ok(())
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> SearchResult {
        search_child(value, format_args!("[{}]", self.key))
    }
});
