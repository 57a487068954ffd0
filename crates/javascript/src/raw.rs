//! Thin handles to QuickJS values, for the conversions that every run performs. Each `rquickjs::Value`
//! also counts a reference to its context, and each of its type tests calls into QuickJS.

use std::ffi::{c_int, c_void};
use std::marker::PhantomData;
use std::mem::ManuallyDrop;
use std::ptr::{NonNull, null_mut};

use rquickjs::{Ctx, Exception, Value, qjs};

/// An exception is pending in the context.
#[derive(Debug)]
pub struct Thrown;

impl From<Thrown> for rquickjs::Error {
    fn from(_: Thrown) -> Self {
        Self::Exception
    }
}

/// A context, which is alive and locked during `'js`. All handles of one `'js` have the same runtime.
#[derive(Clone, Copy)]
pub struct RawContext<'js>(NonNull<qjs::JSContext>, PhantomData<Ctx<'js>>);

impl<'js> RawContext<'js> {
    pub fn new(context: &Ctx<'js>) -> Self {
        Self(context.as_raw(), PhantomData)
    }

    #[inline]
    pub fn create_undefined(self) -> RawValue<'js> {
        RawValue { context: self, value: qjs::JS_UNDEFINED }
    }

    #[inline]
    pub fn create_null(self) -> RawValue<'js> {
        RawValue { context: self, value: qjs::JS_NULL }
    }

    #[inline]
    pub fn create_boolean(self, value: bool) -> RawValue<'js> {
        RawValue { context: self, value: if value { qjs::JS_TRUE } else { qjs::JS_FALSE } }
    }

    #[inline]
    pub fn create_number(self, number: f64) -> RawValue<'js> {
        RawValue { context: self, value: qjs::JS_NewFloat64(number) }
    }

    #[inline]
    pub fn create_string(self, text: &str) -> Result<RawValue<'js>, Thrown> {
        // SAFETY: `text` is valid for its length.
        self.take_result(unsafe {
            qjs::JS_NewStringLen(self.0.as_ptr(), text.as_ptr().cast(), text.len() as _)
        })
    }

    #[inline]
    pub fn create_object(self) -> Result<RawValue<'js>, Thrown> {
        // SAFETY: the context is alive.
        self.take_result(unsafe { qjs::JS_NewObject(self.0.as_ptr()) })
    }

    #[inline]
    pub fn create_array(self, elements: Vec<RawValue<'js>>) -> Result<RawValue<'js>, Thrown> {
        let values = Vec::from_iter(elements.into_iter().map(RawValue::into_reference));
        // SAFETY: `values` is valid for its length, and the call consumes its references.
        self.take_result(unsafe {
            qjs::JS_NewArrayFrom(self.0.as_ptr(), values.len() as _, values.as_ptr())
        })
    }

    #[inline]
    pub fn create_key(self, name: &str) -> Result<PropertyKey<'js>, Thrown> {
        // SAFETY: `name` is valid for its length. `JS_NewAtomLen` would look up other bytes as Latin-1.
        let atom = unsafe {
            if name.is_ascii() {
                qjs::JS_NewAtomLen(self.0.as_ptr(), name.as_ptr().cast(), name.len() as _)
            } else {
                qjs::JS_ValueToAtom(self.0.as_ptr(), self.create_string(name)?.value)
            }
        };
        if atom == qjs::JS_ATOM_NULL {
            Err(Thrown)
        } else {
            Ok(PropertyKey { context: self, atom })
        }
    }

    /// Returns a function that calls `F`, with `undefined` for each missing argument.
    pub fn create_function<F: NativeFunction>(self, function: F) -> Result<RawValue<'js>, Thrown> {
        unsafe extern "C" fn drop_function<F>(function: *mut c_void) {
            // SAFETY: QuickJS passes the pointer of the box, once.
            drop(unsafe { Box::from_raw(function.cast::<F>()) });
        }
        let function = Box::into_raw(Box::new(function)).cast();
        // SAFETY: both callbacks expect a pointer to an `F`.
        self.take_result(unsafe {
            qjs::JS_NewCClosure(
                self.0.as_ptr(),
                Some(call_function::<F>),
                c"".as_ptr(),
                Some(drop_function::<F>),
                0,
                0,
                function,
            )
        })
    }

    /// `value` must be an owned reference, as QuickJS functions return.
    #[inline]
    fn take_result(self, value: qjs::JSValue) -> Result<RawValue<'js>, Thrown> {
        let value = RawValue { context: self, value };
        if value.get_tag() == qjs::JS_TAG_EXCEPTION { Err(Thrown) } else { Ok(value) }
    }
}

pub trait NativeFunction: 'static {
    fn call<'js>(
        &self,
        context: &Ctx<'js>,
        arguments: [&RawValue<'js>; 2],
    ) -> rquickjs::Result<RawValue<'js>>;
}

unsafe extern "C" fn call_function<F: NativeFunction>(
    context: *mut qjs::JSContext,
    _this: qjs::JSValue,
    argument_count: c_int,
    arguments: *mut qjs::JSValue,
    _magic: c_int,
    function: *mut c_void,
) -> qjs::JSValue {
    // SAFETY: QuickJS passes its running context, and the pointer from `create_function`.
    let (context, function) =
        unsafe { (Ctx::from_raw(NonNull::new_unchecked(context)), &*function.cast::<F>()) };
    let [first, second] = [0, 1].map(|index| {
        let value = if index < argument_count {
            // SAFETY: `arguments` has `argument_count` values, which the caller keeps alive.
            unsafe { *arguments.add(index as usize) }
        } else {
            qjs::JS_UNDEFINED
        };
        ManuallyDrop::new(RawValue { context: RawContext::new(&context), value })
    });
    match function.call(&context, [&first, &second]) {
        Ok(value) => return value.into_reference(),
        Err(rquickjs::Error::Exception) => {}
        Err(error) => _ = Exception::throw_type(&context, &error.to_string()),
    }
    qjs::JS_EXCEPTION
}

#[inline]
fn check_status(status: c_int) -> Result<(), Thrown> {
    if status < 0 { Err(Thrown) } else { Ok(()) }
}

#[derive(Clone, Copy, PartialEq)]
pub enum ValueKind {
    Undefined,
    Null,
    Boolean(bool),
    Integer(i32),
    /// May be integral too.
    Float(f64),
    String,
    /// Includes arrays and functions.
    Object,
    Symbol,
    BigInt,
}

/// One counted reference to a value. The functions of QuickJS accept values of any kind.
pub struct RawValue<'js> {
    pub context: RawContext<'js>,
    value: qjs::JSValue,
}

impl<'js> RawValue<'js> {
    #[inline]
    pub fn from_value(value: &Value<'js>) -> Self {
        let context = RawContext::new(value.ctx());
        Self::clone(&ManuallyDrop::new(Self { context, value: value.as_raw() }))
    }

    #[inline]
    pub fn into_value(self) -> Value<'js> {
        // SAFETY: the context is alive and locked, and the reference moves to the result.
        unsafe { Value::from_raw(Ctx::from_raw(self.context.0), self.into_reference()) }
    }

    #[inline]
    pub fn get_kind(&self) -> ValueKind {
        // SAFETY: each accessor matches the tag.
        unsafe {
            match self.get_tag() {
                qjs::JS_TAG_INT => ValueKind::Integer(qjs::JS_VALUE_GET_INT(self.value)),
                qjs::JS_TAG_FLOAT64 => ValueKind::Float(qjs::JS_VALUE_GET_FLOAT64(self.value)),
                qjs::JS_TAG_BOOL => ValueKind::Boolean(qjs::JS_VALUE_GET_BOOL(self.value)),
                qjs::JS_TAG_NULL => ValueKind::Null,
                qjs::JS_TAG_STRING | qjs::JS_TAG_STRING_ROPE => ValueKind::String,
                qjs::JS_TAG_OBJECT => ValueKind::Object,
                qjs::JS_TAG_SYMBOL => ValueKind::Symbol,
                qjs::JS_TAG_BIG_INT | qjs::JS_TAG_SHORT_BIG_INT => ValueKind::BigInt,
                _ => ValueKind::Undefined,
            }
        }
    }

    #[inline]
    pub fn as_number(&self) -> Option<f64> {
        match self.get_kind() {
            ValueKind::Integer(integer) => Some(integer.into()),
            ValueKind::Float(number) => Some(number),
            _ => None,
        }
    }

    /// Identifies an object while it is alive.
    #[inline]
    pub fn get_address(&self) -> usize {
        // SAFETY: the pointer is not dereferenced.
        unsafe { qjs::JS_VALUE_GET_PTR(self.value).addr() }
    }

    /// True also for an instance of a class without a built-in base. False for a proxy.
    #[inline]
    pub fn is_plain_object(&self) -> bool {
        /// `JS_CLASS_OBJECT` of QuickJS.
        const OBJECT_CLASS_ID: qjs::JSClassID = 1;
        // SAFETY: the value is alive.
        unsafe { qjs::JS_GetClassID(self.value) == OBJECT_CLASS_ID }
    }

    /// False for a proxy.
    #[inline]
    pub fn is_array(&self) -> bool {
        // SAFETY: the value is alive.
        unsafe { qjs::JS_IsArray(self.value) }
    }

    /// Passes a string to `read_bytes` as UTF-8, in which a lone surrogate is an invalid sequence.
    #[inline]
    pub fn read_text<T>(&self, read_bytes: impl FnOnce(&[u8]) -> T) -> Result<T, Thrown> {
        let (context, mut length) = (self.context.0.as_ptr(), 0);
        // SAFETY: `text` has `length` immutable bytes until it is freed.
        unsafe {
            let text = qjs::JS_ToCStringLen2(context, &mut length, self.value, false);
            if text.is_null() {
                return Err(Thrown);
            }
            let output = read_bytes(std::slice::from_raw_parts(text.cast(), length as usize));
            qjs::JS_FreeCString(context, text);
            Ok(output)
        }
    }

    #[inline]
    pub fn get_property(&self, key: &PropertyKey<'js>) -> Result<Self, Thrown> {
        // SAFETY: the value and the atom are alive.
        self.context.take_result(unsafe {
            qjs::JS_GetProperty(self.context.0.as_ptr(), self.value, key.atom)
        })
    }

    #[inline]
    pub fn get_predefined_property(
        &self,
        name: rquickjs::atom::PredefinedAtom,
    ) -> Result<Self, Thrown> {
        self.get_property(&ManuallyDrop::new(PropertyKey {
            context: self.context,
            atom: name as _,
        }))
    }

    #[inline]
    pub fn get_length(&self) -> Result<u32, Thrown> {
        let mut length = 0;
        // SAFETY: the value is alive, and `length` is valid for writes.
        check_status(unsafe {
            qjs::JS_GetLength(self.context.0.as_ptr(), self.value, &mut length)
        })?;
        Ok(length.try_into().unwrap_or(u32::MAX))
    }

    #[inline]
    pub fn get_element(&self, index: u32) -> Result<Self, Thrown> {
        // SAFETY: the value is alive.
        self.context.take_result(unsafe {
            qjs::JS_GetPropertyUint32(self.context.0.as_ptr(), self.value, index)
        })
    }

    #[inline]
    pub fn call_function<const COUNT: usize>(
        &self,
        this: &Self,
        arguments: [&Self; COUNT],
    ) -> Result<Self, Thrown> {
        let (context, mut arguments) =
            (self.context.0.as_ptr(), arguments.map(|argument| argument.value));
        // SAFETY: all values are alive, and the call consumes none.
        self.context.take_result(unsafe {
            qjs::JS_Call(context, self.value, this.value, COUNT as _, arguments.as_mut_ptr())
        })
    }

    /// Unlike an assignment, calls no setter.
    #[inline]
    pub fn define_property(&self, key: &PropertyKey<'js>, value: Self) -> Result<(), Thrown> {
        let (context, value, flags) =
            (self.context.0.as_ptr(), value.into_reference(), qjs::JS_PROP_C_W_E as _);
        // SAFETY: all arguments are alive, and the call consumes the reference to `value`.
        check_status(unsafe {
            qjs::JS_DefinePropertyValue(context, self.value, key.atom, value, flags)
        })
    }

    #[inline]
    pub fn define_element(&self, index: u32, value: Self) -> Result<(), Thrown> {
        let (context, value, flags) =
            (self.context.0.as_ptr(), value.into_reference(), qjs::JS_PROP_C_W_E as _);
        // SAFETY: all arguments are alive, and the call consumes the reference to `value`.
        check_status(unsafe {
            qjs::JS_DefinePropertyValueUint32(context, self.value, index, value, flags)
        })
    }

    /// Lists the keys of the own enumerable properties. Symbols and private names are optional, and last.
    #[inline]
    pub fn list_keys(&self, includes_symbols: bool) -> Result<KeyList<'js>, Thrown> {
        let symbol_flags =
            if includes_symbols { qjs::JS_GPN_SYMBOL_MASK | qjs::JS_GPN_PRIVATE_MASK } else { 0 };
        let flags = (qjs::JS_GPN_STRING_MASK | qjs::JS_GPN_ENUM_ONLY | symbol_flags) as _;
        let (context, mut entries, mut length) = (self.context, null_mut(), 0);
        // SAFETY: the value is alive, and `entries` and `length` are valid for writes.
        check_status(unsafe {
            qjs::JS_GetOwnPropertyNames(
                context.0.as_ptr(),
                &mut entries,
                &mut length,
                self.value,
                flags,
            )
        })?;
        Ok(KeyList { context, entries, length, next_index: 0 })
    }

    #[inline]
    fn get_tag(&self) -> c_int {
        // SAFETY: every value has a tag.
        unsafe { qjs::JS_VALUE_GET_NORM_TAG(self.value) }
    }

    #[inline]
    fn into_reference(self) -> qjs::JSValue {
        ManuallyDrop::new(self).value
    }
}

impl Clone for RawValue<'_> {
    #[inline]
    fn clone(&self) -> Self {
        // SAFETY: the value is alive.
        let value = unsafe { qjs::JS_DupValue(self.context.0.as_ptr(), self.value) };
        Self { context: self.context, value }
    }
}

impl Drop for RawValue<'_> {
    #[inline]
    fn drop(&mut self) {
        // SAFETY: `self` owns one reference.
        unsafe {
            if qjs::JS_VALUE_HAS_REF_COUNT(self.value) {
                qjs::JS_FreeValue(self.context.0.as_ptr(), self.value);
            }
        }
    }
}

/// A value that is kept across runs. Its reference is never released.
pub struct ImageValue {
    value: qjs::JSValue,
}

impl ImageValue {
    pub fn new(value: &Value) -> Self {
        // SAFETY: `value` is alive in its context.
        Self { value: unsafe { qjs::JS_DupValue(value.ctx().as_raw().as_ptr(), value.as_raw()) } }
    }

    /// # Safety
    ///
    /// `context` must be that of the value.
    pub unsafe fn clone_value<'js>(&self, context: &Ctx<'js>) -> Value<'js> {
        // SAFETY: see above.
        RawValue::clone(&*unsafe { self.borrow_value(context) }).into_value()
    }

    /// Counts no reference, which would make the value's page dirty.
    ///
    /// # Safety
    ///
    /// `context` must be that of the value, and `self` must outlive the result.
    pub unsafe fn borrow_value<'js>(&self, context: &Ctx<'js>) -> ManuallyDrop<RawValue<'js>> {
        ManuallyDrop::new(RawValue { context: RawContext::new(context), value: self.value })
    }
}

/// One counted reference to an atom.
pub struct PropertyKey<'js> {
    context: RawContext<'js>,
    atom: qjs::JSAtom,
}

impl<'js> PropertyKey<'js> {
    /// Returns a string or a symbol.
    #[inline]
    pub fn to_value(&self) -> Result<RawValue<'js>, Thrown> {
        // SAFETY: the atom is alive.
        self.context.take_result(unsafe { qjs::JS_AtomToValue(self.context.0.as_ptr(), self.atom) })
    }

    pub fn to_string_lossy(&self) -> String {
        let copy_text =
            |name: RawValue| name.read_text(|bytes| String::from_utf8_lossy(bytes).into_owned());
        self.to_value().and_then(copy_text).unwrap_or_default()
    }
}

impl Drop for PropertyKey<'_> {
    #[inline]
    fn drop(&mut self) {
        // SAFETY: `self` owns one reference.
        unsafe { qjs::JS_FreeAtom(self.context.0.as_ptr(), self.atom) };
    }
}

/// Owns `entries`, and the atoms of those from `next_index` on.
pub struct KeyList<'js> {
    context: RawContext<'js>,
    entries: *mut qjs::JSPropertyEnum,
    length: u32,
    next_index: u32,
}

impl<'js> Iterator for KeyList<'js> {
    type Item = PropertyKey<'js>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        (self.next_index < self.length).then(|| {
            // SAFETY: the index is below `length`.
            let atom = unsafe { (*self.entries.add(self.next_index as usize)).atom };
            self.next_index += 1;
            PropertyKey { context: self.context, atom }
        })
    }
}

impl Drop for KeyList<'_> {
    #[inline]
    fn drop(&mut self) {
        self.for_each(drop);
        // SAFETY: this context has allocated `entries`.
        unsafe { qjs::js_free(self.context.0.as_ptr(), self.entries.cast()) };
    }
}
