//! [`json!`](crate::json), which unlike serde_json's macro does not turn a NaN into `null`.

use serde::Serialize;
use serde_json::Value;

pub fn convert_to_value(value: &(impl Serialize + ?Sized)) -> Value {
    crate::finite::assert_finite(value);
    serde_json::json!(value)
}

/// Builds a [`Value`] from JSON syntax. Panics if a number is NaN or infinite.
#[macro_export]
macro_rules! json {
    (@array [$($done:expr,)*]) => { $crate::Value::Array(vec![$($done),*]) };
    (@array [$($done:expr,)*] $next:tt $(, $($rest:tt)*)?) => {
        $crate::json!(@array [$($done,)* $crate::json!($next),] $($($rest)*)?)
    };
    (@array [$($done:expr,)*] $next:expr $(, $($rest:tt)*)?) => {
        $crate::json!(@array [$($done,)* $crate::json!($next),] $($($rest)*)?)
    };
    (@object [$($done:expr,)*] ()) => {
        $crate::Value::Object($crate::serde_json::Map::from_iter([$($done),*]))
    };
    (@object [$($done:expr,)*] ($($head:tt)*) $key:tt : $next:tt $(, $($rest:tt)*)?) => {
        $crate::json!(
            @object [$($done,)* (($($head)* $key).into(), $crate::json!($next)),] () $($($rest)*)?
        )
    };
    (@object [$($done:expr,)*] ($($head:tt)*) $key:tt : $next:expr $(, $($rest:tt)*)?) => {
        $crate::json!(
            @object [$($done,)* (($($head)* $key).into(), $crate::json!($next)),] () $($($rest)*)?
        )
    };
    // Collects the tokens of a key that is an expression.
    (@object $done:tt ($($head:tt)*) $token:tt $($rest:tt)+) => {
        $crate::json!(@object $done ($($head)* $token) $($rest)+)
    };
    (null) => { $crate::Value::Null };
    ([$($content:tt)*]) => { $crate::json!(@array [] $($content)*) };
    ({$($content:tt)*}) => { $crate::json!(@object [] () $($content)*) };
    ($value:expr) => { $crate::json_macro::convert_to_value(&$value) };
}
