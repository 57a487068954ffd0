//! Encodes JavaScript values as JSON, and refuses those that JSON would lose.
//!
//! # Invariant
//!
//! If [`encode_value`] succeeds, its output equals that of `JSON.stringify`.

use std::fmt::Write;

use rquickjs::atom::PredefinedAtom;
use rquickjs::function::This;
use rquickjs::{Coerced, Object, Value, qjs};

use crate::raw::{RawValue, Thrown, ValueKind};

/// The limit on the nesting of arrays and objects.
pub const MAX_DEPTH: usize = 256;

pub enum PathSegment {
    Index(usize),
    Key(String),
}

/// Returns an expression such as `root.items[2]`. The innermost segment of `path` is first.
pub fn format_path(root: &str, path: &[PathSegment]) -> String {
    let mut text = root.to_owned();
    for segment in path.iter().rev() {
        let _ = match segment {
            PathSegment::Index(index) => write!(text, "[{index}]"),
            PathSegment::Key(key) if oxc::syntax::identifier::is_identifier_name(key) => {
                write!(text, ".{key}")
            }
            PathSegment::Key(key) => write!(text, "[{key:?}]"),
        };
    }
    format!("{text:.200}")
}

/// A part of a value that JSON cannot represent.
pub struct LostValue {
    path: Vec<PathSegment>,
    description: String,
}

impl LostValue {
    /// `root` names the whole value.
    pub fn format_message(&self, root: &str) -> String {
        let path = format_path(root, &self.path);
        format!("{path} is {}, which JSON cannot represent", self.description)
    }
}

pub enum EncodeError {
    Lost(LostValue),
    /// Includes an exception of a getter or of `toJSON`.
    Engine(rquickjs::Error),
    TooLong,
}

impl From<rquickjs::Error> for Box<EncodeError> {
    #[cold]
    fn from(error: rquickjs::Error) -> Self {
        EncodeError::Engine(error).into()
    }
}

impl From<Thrown> for Box<EncodeError> {
    fn from(thrown: Thrown) -> Self {
        rquickjs::Error::from(thrown).into()
    }
}

/// A field whose value is `undefined` is omitted, because reading it gives `undefined` again.
pub fn encode_value(value: &RawValue, max_bytes: usize) -> Result<Vec<u8>, EncodeError> {
    let mut encoder = Encoder::new(max_bytes, false);
    encoder.write_root(value)?;
    Ok(encoder.output)
}

/// Returns JSON for a log line or an error message, with a description of each part that JSON
/// cannot represent. Long text is truncated.
pub fn format_value(value: &Value) -> rquickjs::Result<String> {
    let mut encoder = Encoder::new(cellswarm_handler_api::limits::MAX_TEXT_BYTES, true);
    if let Err(EncodeError::Engine(error)) = encoder.write_root(&RawValue::from_value(value)) {
        return Err(error);
    }
    Ok(String::from_utf8_lossy(&encoder.output).into_owned())
}

struct Encoder {
    output: Vec<u8>,
    /// Shared references can make the output exponentially larger than the value.
    max_bytes: usize,
    describes_lost_values: bool,
}

/// An array or object that encloses the current position.
#[derive(Default)]
struct Ancestor<'a> {
    address: usize,
    depth: usize,
    parent: Option<&'a Ancestor<'a>>,
}

type EncodeResult = Result<(), Box<EncodeError>>;

impl Encoder {
    fn new(max_bytes: usize, describes_lost_values: bool) -> Self {
        Self { output: Vec::with_capacity(256), max_bytes, describes_lost_values }
    }

    fn write_root(&mut self, value: &RawValue) -> Result<(), EncodeError> {
        self.write_value(value, &Ancestor::default(), &String::new).map_err(|error| *error)
    }

    /// `get_key` returns the argument of `toJSON`.
    fn write_value(
        &mut self,
        value: &RawValue,
        parent: &Ancestor,
        get_key: &dyn Fn() -> String,
    ) -> EncodeResult {
        if self.output.len() > self.max_bytes {
            return Err(EncodeError::TooLong.into());
        }
        if value.get_kind() == ValueKind::Object
            && let convert = value.get_predefined_property(PredefinedAtom::ToJSON)?
            && convert.get_kind() == ValueKind::Object
        {
            return self.write_with_conversion(value, convert, parent, get_key());
        }
        self.write_converted(value, parent)
    }

    /// `convert` is the property `toJSON` of `value`.
    #[cold]
    fn write_with_conversion<'js>(
        &mut self,
        value: &RawValue<'js>,
        convert: RawValue<'js>,
        parent: &Ancestor,
        key: String,
    ) -> EncodeResult {
        let Some(convert) = convert.into_value().into_function() else {
            return self.write_converted(value, parent);
        };
        let value = value.clone().into_value();
        let converted: Value = convert.call((This(value.clone()), key))?;
        // SAFETY: `value` is alive.
        if converted.is_null() && unsafe { qjs::JS_IsDate(value.as_raw()) } {
            return self.report_loss("an invalid Date".into());
        }
        self.write_converted(&RawValue::from_value(&converted), parent)
    }

    fn write_converted(&mut self, value: &RawValue, parent: &Ancestor) -> EncodeResult {
        match value.get_kind() {
            ValueKind::Null => self.write_primitive(()),
            ValueKind::Boolean(boolean) => self.write_primitive(boolean),
            ValueKind::Integer(integer) => self.write_primitive(integer),
            ValueKind::Float(number) if number.is_finite() => {
                self.output.extend(dragonbox_ecma::Buffer::new().format(number).as_bytes());
            }
            ValueKind::String => self.write_string(value)?,
            ValueKind::Object => self.write_container(value, parent)?,
            _ => self.report_unsupported_value(value)?,
        }
        Ok(())
    }

    fn write_primitive(&mut self, value: impl serde::Serialize) {
        serde_json::to_writer(&mut self.output, &value).expect("writing to a Vec cannot fail");
    }

    fn write_string(&mut self, string: &RawValue) -> EncodeResult {
        let is_written = string.read_text(|bytes| {
            if bytes.iter().all(|byte| matches!(byte, b' '..=b'~') && !matches!(byte, b'"' | b'\\'))
            {
                self.output.push(b'"');
                self.output.extend(bytes);
                self.output.push(b'"');
                return true;
            }
            str::from_utf8(bytes).map(|text| self.write_primitive(text)).is_ok()
        })?;
        if is_written { Ok(()) } else { self.write_lone_surrogates(string.clone().into_value()) }
    }

    #[cold]
    fn write_lone_surrogates(&mut self, string: Value) -> EncodeResult {
        if let Some(json) = string.ctx().json_stringify(&string)? {
            self.output.extend(json.to_cstring()?.as_bytes());
        }
        Ok(())
    }

    fn write_container(&mut self, object: &RawValue, parent: &Ancestor) -> EncodeResult {
        let address = object.get_address();
        let mut ancestors = std::iter::successors(Some(parent), |ancestor| ancestor.parent);
        if ancestors.any(|ancestor| ancestor.address == address) {
            return self.report_loss("a circular reference".into());
        }
        if parent.depth == MAX_DEPTH {
            return self.report_loss(format!("nested over {MAX_DEPTH} levels deep"));
        }
        let ancestor = Ancestor { address, depth: parent.depth + 1, parent: Some(parent) };
        self.write_by_class(object, object, &ancestor)
    }

    /// `object` is `target`, or a proxy of it.
    fn write_by_class(
        &mut self,
        object: &RawValue,
        target: &RawValue,
        ancestor: &Ancestor,
    ) -> EncodeResult {
        if target.is_plain_object() {
            self.write_object(object, ancestor)
        } else if target.is_array() {
            self.write_array(object, ancestor)
        } else if let Some(target) = find_proxy_target(target)? {
            self.write_by_class(object, &target, ancestor)
        } else {
            self.report_unsupported_value(object)
        }
    }

    fn write_array(&mut self, array: &RawValue, ancestor: &Ancestor) -> EncodeResult {
        let length = array.get_length()?;
        self.output.push(b'[');
        for index in 0..length {
            self.output.extend((index > 0).then_some(b','));
            self.write_value(&array.get_element(index)?, ancestor, &|| index.to_string())
                .map_err(|error| extend_path(error, || PathSegment::Index(index as usize)))?;
        }
        self.output.push(b']');
        match array.list_keys(false)?.nth(length as usize) {
            Some(key) if !self.describes_lost_values => {
                self.report_loss(format!("an array with the field {:?}", key.to_string_lossy()))
            }
            _ => Ok(()),
        }
    }

    fn write_object(&mut self, object: &RawValue, ancestor: &Ancestor) -> EncodeResult {
        let start = self.output.len();
        self.output.push(b'{');
        for key in object.list_keys(true)? {
            let name = key.to_value()?;
            if name.get_kind() != ValueKind::String {
                self.output.truncate(start);
                return self
                    .report_loss(describe_instance(object)? + " with a private or symbol key");
            }
            let value = object.get_property(&key)?;
            if value.get_kind() == ValueKind::Undefined {
                continue;
            }
            self.output.extend((self.output.len() > start + 1).then_some(b','));
            self.write_string(&name)?;
            self.output.push(b':');
            let get_key = || key.to_string_lossy();
            self.write_value(&value, ancestor, &get_key)
                .map_err(|error| extend_path(error, || PathSegment::Key(get_key())))?;
        }
        self.output.push(b'}');
        Ok(())
    }

    #[cold]
    fn report_unsupported_value(&mut self, raw_value: &RawValue) -> EncodeResult {
        let value = raw_value.clone().into_value();
        self.report_loss(match raw_value.get_kind() {
            ValueKind::Object if value.is_function() => "a function".into(),
            ValueKind::Object => describe_instance(raw_value)?,
            ValueKind::Symbol => "a symbol".into(),
            ValueKind::BigInt => value.get::<Coerced<String>>()?.0 + "n",
            _ => value.get::<Coerced<String>>()?.0,
        })
    }

    #[cold]
    fn report_loss(&mut self, description: String) -> EncodeResult {
        if !self.describes_lost_values {
            return Err(EncodeError::Lost(LostValue { path: Vec::new(), description }).into());
        }
        self.output.extend(description.as_bytes());
        Ok(())
    }
}

#[cold]
fn extend_path(
    mut error: Box<EncodeError>,
    create_segment: impl FnOnce() -> PathSegment,
) -> Box<EncodeError> {
    if let EncodeError::Lost(lost_value) = &mut *error {
        lost_value.path.push(create_segment());
    }
    error
}

/// Returns the innermost target, or `None` if `object` is not a proxy.
#[cold]
fn find_proxy_target<'js>(object: &RawValue<'js>) -> rquickjs::Result<Option<RawValue<'js>>> {
    let (mut target, mut is_proxy) = (object.clone().into_value(), false);
    while let Some(proxy) = target.as_proxy() {
        (target, is_proxy) = (proxy.target()?.into_value(), true);
    }
    Ok(is_proxy.then(|| RawValue::from_value(&target)))
}

#[cold]
fn describe_instance(object: &RawValue) -> rquickjs::Result<String> {
    let object: Object = object.clone().into_value().get()?;
    let constructor = object.get::<_, Value>(PredefinedAtom::Constructor)?.into_function();
    let name = match constructor {
        Some(constructor) => constructor.get::<_, Coerced<String>>(PredefinedAtom::Name)?,
        None => object.get(PredefinedAtom::SymbolToStringTag)?,
    };
    Ok(format!("an instance of {:.80}", name.0))
}
