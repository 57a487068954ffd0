//! Encodes JavaScript values as JSON, and refuses those that JSON would lose.
//!
//! # Invariant
//!
//! If [`encode_value`] succeeds, its output equals that of `JSON.stringify`.

use std::fmt::Write;

use rquickjs::atom::PredefinedAtom;
use rquickjs::function::This;
use rquickjs::{Atom, Coerced, Filter, Object, Type, Value, qjs};

/// The limit on the nesting of arrays and objects.
pub const MAX_DEPTH: usize = 256;
/// `JS_CLASS_OBJECT` of QuickJS: plain objects, and instances of classes without a built-in base.
const OBJECT_CLASS_ID: qjs::JSClassID = 1;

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

impl From<rquickjs::Error> for EncodeError {
    fn from(error: rquickjs::Error) -> Self {
        Self::Engine(error)
    }
}

/// A field whose value is `undefined` is omitted, because reading it gives `undefined` again.
pub fn encode_value(value: &Value, max_bytes: usize) -> Result<Vec<u8>, EncodeError> {
    let mut encoder = Encoder::new(max_bytes, false);
    encoder.write_value(value, &|| String::new())?;
    Ok(encoder.output)
}

/// Returns JSON for a log line or an error message, with a description of each part that JSON
/// cannot represent. Long text is truncated.
pub fn format_value(value: &Value) -> rquickjs::Result<String> {
    let mut encoder = Encoder::new(cellswarm_handler_api::limits::MAX_TEXT_BYTES, true);
    if let Err(EncodeError::Engine(error)) = encoder.write_value(value, &|| String::new()) {
        return Err(error);
    }
    Ok(String::from_utf8_lossy(&encoder.output).into_owned())
}

/// Returns `json` as UTF-8, with capacity for the terminator that the parser appends.
pub fn copy_json(json: &[u8]) -> Vec<u8> {
    let mut text = Vec::with_capacity(json.len() + 1);
    if json.is_ascii() {
        text.extend(json)
    } else {
        text.extend(String::from_utf8_lossy(json).as_bytes())
    }
    text
}

struct Encoder<'js> {
    output: Vec<u8>,
    /// The arrays and objects that enclose the current position.
    ancestors: Vec<Object<'js>>,
    /// Shared references can make the output exponentially larger than the value.
    max_bytes: usize,
    describes_lost_values: bool,
}

type EncodeResult = Result<(), EncodeError>;

impl<'js> Encoder<'js> {
    fn new(max_bytes: usize, describes_lost_values: bool) -> Self {
        let (output, ancestors) = (Vec::with_capacity(128), Vec::new());
        Self { output, ancestors, max_bytes, describes_lost_values }
    }

    /// `get_key` returns the argument of `toJSON`.
    fn write_value(&mut self, value: &Value<'js>, get_key: &dyn Fn() -> String) -> EncodeResult {
        if self.output.len() > self.max_bytes {
            return Err(EncodeError::TooLong);
        }
        let Some(object) = value.as_object() else { return self.write_converted(value) };
        let Some(convert) = object.get::<_, Value>(PredefinedAtom::ToJSON)?.into_function() else {
            return self.write_converted(value);
        };
        let converted: Value = convert.call((This(value.clone()), get_key()))?;
        // SAFETY: `value` is alive.
        if converted.is_null() && unsafe { qjs::JS_IsDate(value.as_raw()) } {
            return self.report_loss("an invalid Date".into());
        }
        self.write_converted(&converted)
    }

    fn write_converted(&mut self, value: &Value<'js>) -> EncodeResult {
        if let Some(number) = value.as_number().filter(|number| number.is_finite()) {
            self.output.extend(dragonbox_ecma::Buffer::new().format(number).as_bytes());
            return Ok(());
        }
        match value.type_of() {
            Type::Null => self.output.extend(b"null"),
            Type::Bool if value.as_bool() == Some(true) => self.output.extend(b"true"),
            Type::Bool => self.output.extend(b"false"),
            Type::String => self.write_string(value.get()?)?,
            Type::Function | Type::Constructor => self.report_loss("a function".into())?,
            Type::Symbol => self.report_loss("a symbol".into())?,
            Type::BigInt => self.report_loss(value.get::<Coerced<String>>()?.0 + "n")?,
            _ if let Some(object) = value.as_object() => self.write_container(object)?,
            _ => self.report_loss(value.get::<Coerced<String>>()?.0)?,
        }
        Ok(())
    }

    fn write_string(&mut self, string: rquickjs::String<'js>) -> EncodeResult {
        if let Ok(text) = str::from_utf8(string.clone().to_cstring()?.as_bytes()) {
            serde_json::to_writer(&mut self.output, text).expect("writing to a Vec cannot fail");
        } else if let Some(json) = string.ctx().json_stringify(string.clone())? {
            // QuickJS escapes lone surrogates.
            self.output.extend(json.to_cstring()?.as_bytes());
        }
        Ok(())
    }

    fn write_container(&mut self, object: &Object<'js>) -> EncodeResult {
        if self.ancestors.contains(object) {
            return self.report_loss("a circular reference".into());
        }
        if self.ancestors.len() == MAX_DEPTH {
            return self.report_loss(format!("nested over {MAX_DEPTH} levels deep"));
        }
        let mut target = object.clone();
        while let Some(proxy) = target.as_proxy() {
            target = proxy.target()?;
        }
        self.ancestors.push(object.clone());
        // SAFETY: `target` is alive.
        let result = if unsafe { qjs::JS_GetClassID(target.as_raw()) } == OBJECT_CLASS_ID {
            self.write_object(object)
        } else if target.is_array() {
            self.write_array(object)
        } else {
            self.report_loss(describe_instance(object)?)
        };
        self.ancestors.pop();
        result
    }

    fn write_array(&mut self, array: &Object<'js>) -> EncodeResult {
        let length: u32 = array.get(PredefinedAtom::Length)?;
        self.output.push(b'[');
        for index in 0..length {
            self.output.extend((index > 0).then_some(b','));
            let result = self.write_value(&array.get(index)?, &|| index.to_string());
            extend_path(result, || PathSegment::Index(index as usize))?;
        }
        self.output.push(b']');
        match array.keys::<Atom>().nth(length as usize) {
            Some(key) if !self.describes_lost_values => {
                self.report_loss(format!("an array with the field {:?}", key?.to_string_lossy()?))
            }
            _ => Ok(()),
        }
    }

    fn write_object(&mut self, object: &Object<'js>) -> EncodeResult {
        let start = self.output.len();
        self.output.push(b'{');
        let filter = Filter::new().string().symbol().private().enum_only();
        for key in object.own_keys::<Atom>(filter) {
            let key = key?;
            let Some(name) = key.to_value()?.into_string() else {
                self.output.truncate(start);
                return self
                    .report_loss(describe_instance(object)? + " with a private or symbol key");
            };
            let value: Value = object.get(key.clone())?;
            if value.is_undefined() {
                continue;
            }
            self.output.extend((self.output.len() > start + 1).then_some(b','));
            self.write_string(name)?;
            self.output.push(b':');
            let get_key = || key.to_string_lossy().unwrap_or_default();
            extend_path(self.write_value(&value, &get_key), || PathSegment::Key(get_key()))?;
        }
        self.output.push(b'}');
        Ok(())
    }

    fn report_loss(&mut self, description: String) -> EncodeResult {
        if !self.describes_lost_values {
            return Err(EncodeError::Lost(LostValue { path: Vec::new(), description }));
        }
        self.output.extend(description.as_bytes());
        Ok(())
    }
}

fn extend_path(
    mut result: EncodeResult,
    create_segment: impl FnOnce() -> PathSegment,
) -> EncodeResult {
    if let Err(EncodeError::Lost(lost_value)) = &mut result {
        lost_value.path.push(create_segment());
    }
    result
}

fn describe_instance(object: &Object) -> rquickjs::Result<String> {
    let constructor = object.get::<_, Value>(PredefinedAtom::Constructor)?.into_function();
    let name = match constructor {
        Some(constructor) => constructor.get::<_, Coerced<String>>(PredefinedAtom::Name)?,
        None => object.get(PredefinedAtom::SymbolToStringTag)?,
    };
    Ok(format!("an instance of {:.80}", name.0))
}
