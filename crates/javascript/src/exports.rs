//! Reads and validates the exports of a module, which `cell.d.ts` lists.

use cellswarm_engine::Method;
use rquickjs::{Exception, Function, Object, Value};

use crate::json::format_value;
use crate::modules::parse_module_name;
use crate::raw::ImageValue;

/// The start of a function in the generated JavaScript.
#[derive(Clone, Copy)]
pub struct FunctionPosition {
    pub file_index: usize,
    pub line: u32,
    pub column: u32,
}

pub struct Exports {
    /// The `this` of each method.
    pub default_export: ImageValue,
    pub methods: Vec<(Method, ImageValue)>,
    /// The position of each of `methods`. A bound or native function has none.
    pub positions: Vec<Option<FunctionPosition>>,
    pub migration_hook: Option<ImageValue>,
    pub state_version: Option<u32>,
    pub tracks_causes: bool,
}

/// `reads_message` is the default of `tracksCauses`.
pub fn read_exports(namespace: &Object, reads_message: bool) -> rquickjs::Result<Exports> {
    let context = namespace.ctx();
    let Some(default_export) =
        namespace.get::<_, Value>("default")?.into_object().filter(|object| !object.is_function())
    else {
        let message = "the default export must be an object whose functions are the methods";
        return Err(Exception::throw_type(context, message));
    };
    let migration_hook: Option<Function> = namespace
        .get("migrate")
        .map_err(|_| Exception::throw_type(context, "the export migrate must be a function"))?;
    let mut functions = Vec::new();
    for property in default_export.props::<String, Value>() {
        let (name, value) = property?;
        functions.extend(value.into_function().map(|function| (name, function)));
    }
    let read_only = read_method_list(namespace, "readOnly", &functions)?;
    let text_payload = read_method_list(namespace, "textPayload", &functions)?;
    let private = read_method_list(namespace, "privateMethods", &functions)?;
    let tracks_causes = namespace
        .get::<_, Option<bool>>("tracksCauses")
        .map_err(|_| Exception::throw_type(context, "the export tracksCauses must be a boolean"))?
        .unwrap_or(reads_message);
    let positions = functions.iter().map(|(_, function)| read_position(function)).collect();
    let methods = functions.into_iter().map(|(name, function)| {
        let (is_read_only, has_text_payload) =
            (read_only.contains(&name), text_payload.contains(&name));
        let is_private = private.contains(&name);
        let method = Method {
            name,
            is_read_only,
            is_private,
            tracks_causes,
            has_text_payload,
            ..Method::default()
        };
        (method, ImageValue::new(&function))
    });
    Ok(Exports {
        default_export: ImageValue::new(&default_export),
        methods: methods.collect(),
        positions,
        migration_hook: migration_hook.map(|hook| ImageValue::new(&hook)),
        state_version: read_state_version(namespace)?,
        tracks_causes,
    })
}

fn read_state_version(namespace: &Object) -> rquickjs::Result<Option<u32>> {
    let value: Value = namespace.get("stateVersion")?;
    match value.as_number() {
        None if value.is_undefined() => Ok(None),
        Some(number) if f64::from(number as u32) == number => Ok(Some(number as u32)),
        _ => {
            let (limit, text) = (u32::MAX, format_value(&value)?);
            let message = format!("stateVersion must be an integer from 0 to {limit}: {text}");
            Err(Exception::throw_type(namespace.ctx(), &message))
        }
    }
}

fn read_position(function: &Function) -> Option<FunctionPosition> {
    Some(FunctionPosition {
        file_index: parse_module_name(&function.get::<_, String>("fileName").ok()?)?,
        line: function.get("lineNumber").ok()?,
        column: function.get("columnNumber").ok()?,
    })
}

fn read_method_list(
    namespace: &Object,
    export_name: &str,
    functions: &[(String, Function)],
) -> rquickjs::Result<Vec<String>> {
    let list: Value = namespace.get(export_name)?;
    let is_method = |name: &String| functions.iter().any(|(candidate, _)| candidate == name);
    match list.get::<Option<Vec<String>>>().map(Option::unwrap_or_default) {
        Ok(names) if names.iter().all(is_method) => Ok(names),
        _ => {
            let message =
                format!("{export_name} must be an array of method names: {}", format_value(&list)?);
            Err(Exception::throw_type(namespace.ctx(), &message))
        }
    }
}
