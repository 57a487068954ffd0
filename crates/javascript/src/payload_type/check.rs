//! Checks a parsed payload against its method's type.

use super::{Field, PayloadTypes, Type};
use crate::json::{MAX_DEPTH, PathSegment, format_path, format_value};
use crate::raw::{RawValue, Thrown, ValueKind};

enum CheckFailure<'a, 'js> {
    Mismatch(Mismatch<'a, 'js>),
    TooDeep,
    Engine(Thrown),
}

impl From<Thrown> for CheckFailure<'_, '_> {
    fn from(error: Thrown) -> Self {
        Self::Engine(error)
    }
}

struct Mismatch<'a, 'js> {
    /// The innermost segment is first.
    path: Vec<PathSegment>,
    expected: &'a Type,
    actual: RawValue<'js>,
}

impl Mismatch<'_, '_> {
    /// The member of a union with the highest rank is the one that the sender probably meant. A
    /// different literal is usually the discriminant of another member.
    fn get_rank(&self) -> (usize, bool) {
        let is_literal = matches!(
            self.expected,
            Type::BooleanLiteral(_) | Type::NumberLiteral(_) | Type::StringLiteral(_)
        );
        (self.path.len(), !is_literal)
    }
}

type CheckResult<'a, 'js> = Result<(), CheckFailure<'a, 'js>>;

#[derive(Clone, Copy)]
struct Checker<'a> {
    types: &'a PayloadTypes,
    depth: usize,
    /// True directly inside `Partial`, where every field is optional.
    is_partial: bool,
}

impl PayloadTypes {
    /// Returns the argument for `method`, or the description of the first mismatch.
    ///
    /// Clients write an absent payload as `null`, so an optional payload accepts it as `undefined`.
    pub fn check_payload<'js>(
        &self,
        method: &str,
        payload: RawValue<'js>,
    ) -> rquickjs::Result<Result<RawValue<'js>, String>> {
        let Some(expected) = self.methods.get(method) else { return Ok(Ok(payload)) };
        let checker = Checker { types: self, depth: 0, is_partial: false };
        let Mismatch { path, expected: inner_type, actual } = match checker
            .check_value(expected, &payload)
        {
            Ok(()) => return Ok(Ok(payload)),
            Err(CheckFailure::Mismatch(mismatch)) => mismatch,
            Err(CheckFailure::Engine(error)) => return Err(error.into()),
            Err(CheckFailure::TooDeep) => {
                return Ok(Err(format!("it or its type is nested over {MAX_DEPTH} levels deep")));
            }
        };
        let undefined = payload.context.create_undefined();
        if payload.get_kind() == ValueKind::Null
            && checker.check_value(expected, &undefined).is_ok()
        {
            return Ok(Ok(undefined));
        }
        let actual = if actual.get_kind() == ValueKind::Undefined {
            "missing".into()
        } else {
            format_value(&actual.into_value())?
        };
        let (path, expected) = (format_path("payload", &path), self.format_type(inner_type));
        Ok(Err(format!("{path} is {actual:.80}, expected {expected}")))
    }
}

impl<'a> Checker<'a> {
    fn check_value<'js>(self, expected: &'a Type, value: &RawValue<'js>) -> CheckResult<'a, 'js> {
        let is_match = match expected {
            Type::Unchecked(_) => true,
            Type::Approximate(_, inner) => return self.check_value(inner, value),
            Type::Undefined => value.get_kind() == ValueKind::Undefined,
            Type::Null => value.get_kind() == ValueKind::Null,
            Type::Boolean => matches!(value.get_kind(), ValueKind::Boolean(_)),
            Type::Number => value.as_number().is_some_and(f64::is_finite),
            Type::String => value.get_kind() == ValueKind::String,
            Type::BooleanLiteral(literal) => value.get_kind() == ValueKind::Boolean(*literal),
            Type::NumberLiteral(literal) => value.as_number() == Some(*literal),
            Type::StringLiteral(literal) => {
                value.get_kind() == ValueKind::String
                    && value.read_text(|text| text == literal.as_bytes())?
            }
            Type::Union(members) => return self.check_union(expected, members, value),
            Type::Intersection(members) => {
                return members.iter().try_for_each(|member| self.check_value(member, value));
            }
            Type::Array(element) if value.is_array() => {
                return self.check_elements(std::iter::repeat(&**element), value);
            }
            Type::Tuple(elements)
                if value.is_array()
                    && let length = value.get_length()? as usize
                    && (length == elements.len()
                        || (self.is_partial && length < elements.len())) =>
            {
                return self.check_elements(elements.iter(), value);
            }
            Type::Object { fields, value_type }
                if value.get_kind() == ValueKind::Object && !value.is_array() =>
            {
                return self.check_object(fields, value_type.as_deref(), value);
            }
            Type::Array(_) | Type::Tuple(_) | Type::Object { .. } => false,
            Type::Partial(inner) => {
                return Self { is_partial: true, ..self }.check_value(inner, value);
            }
            Type::Reference(_) if self.depth == MAX_DEPTH => return Err(CheckFailure::TooDeep),
            Type::Reference(index) => {
                let checker = Self { depth: self.depth + 1, ..self };
                return checker.check_value(&self.types.definitions[*index].1, value);
            }
        };
        if is_match {
            return Ok(());
        }
        Err(CheckFailure::Mismatch(Mismatch { path: Vec::new(), expected, actual: value.clone() }))
    }

    fn check_union<'js>(
        self,
        expected: &'a Type,
        members: &'a [Type],
        value: &RawValue<'js>,
    ) -> CheckResult<'a, 'js> {
        let mut closest = Mismatch { path: Vec::new(), expected, actual: value.clone() };
        for member in members {
            match self.check_value(member, value) {
                Err(CheckFailure::Mismatch(mismatch)) => {
                    closest = std::cmp::max_by_key(mismatch, closest, Mismatch::get_rank);
                }
                result => return result,
            }
        }
        Err(CheckFailure::Mismatch(closest))
    }

    fn check_elements<'js>(
        self,
        element_types: impl Iterator<Item = &'a Type>,
        array: &RawValue<'js>,
    ) -> CheckResult<'a, 'js> {
        for (expected, index) in element_types.zip(0..array.get_length()?) {
            let element = array.get_element(index)?;
            self.check_child(expected, &element, || PathSegment::Index(index as usize))?;
        }
        Ok(())
    }

    fn check_object<'js>(
        self,
        fields: &'a [Field],
        value_type: Option<&'a Type>,
        object: &RawValue<'js>,
    ) -> CheckResult<'a, 'js> {
        for Field { name, is_optional, value_type } in fields {
            let value = object.get_property(&object.context.create_key(name)?)?;
            if !(value.get_kind() == ValueKind::Undefined && (*is_optional || self.is_partial)) {
                self.check_child(value_type, &value, || PathSegment::Key(name.clone()))?;
            }
        }
        let Some(value_type) = value_type else { return Ok(()) };
        for key in object.list_keys(false)? {
            let value = object.get_property(&key)?;
            self.check_child(value_type, &value, || PathSegment::Key(key.to_string_lossy()))?;
        }
        Ok(())
    }

    fn check_child<'js>(
        self,
        expected: &'a Type,
        value: &RawValue<'js>,
        create_segment: impl FnOnce() -> PathSegment,
    ) -> CheckResult<'a, 'js> {
        let mut result = Self { is_partial: false, ..self }.check_value(expected, value);
        if let Err(CheckFailure::Mismatch(mismatch)) = &mut result {
            mismatch.path.push(create_segment());
        }
        result
    }
}
