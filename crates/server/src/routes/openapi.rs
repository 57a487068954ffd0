//! Adds to the generated API description what all routes have in common.

use axum::Json;
use axum::http::StatusCode;
use cellswarm_api::ErrorBody;
use cellswarm_types::ErrorCode;
use utoipa::openapi::path::{Operation, ParameterBuilder, ParameterIn};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{self, Content, Ref, RefOr, Required, ResponseBuilder, SecurityRequirement};
use utoipa::{IntoParams, OpenApi, PartialSchema, ToSchema};

const SECURITY_SCHEME: &str = "token";

#[derive(OpenApi)]
#[openapi(
    info(title = "cellswarm", description = "Every node serves the whole API."),
    components(schemas(ErrorBody))
)]
struct BaseDescription;

/// Describes the headers that `parse_message_id` reads.
#[derive(IntoParams)]
#[into_params(parameter_in = Header, rename_all = "kebab-case")]
#[expect(dead_code, reason = "only the derived description is used")]
pub struct MessageIdHeaders {
    /// The sender's name. With `Cell-Sequence` it forms the message ID.
    cell_sender: Option<String>,
    /// The sender's number for this message, unchanged on retries.
    cell_sequence: Option<u64>,
    /// For a short-lived sender: a version of the cell that it saw before the first attempt.
    cell_since: Option<u64>,
    /// The sender never retries a sequence more than this far below the current one.
    cell_retry_window: Option<u64>,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Header, rename_all = "kebab-case")]
#[expect(dead_code, reason = "only the derived description is used")]
struct TimeoutHeader {
    /// The time within which the node answers, by default 5,000 ms.
    cell_timeout_ms: Option<u64>,
}

pub fn complete_description(routes: openapi::OpenApi) -> Json<openapi::OpenApi> {
    let mut description = BaseDescription::openapi().merge_from(routes);
    let bearer_scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description
        .components
        .get_or_insert_default()
        .add_security_scheme(SECURITY_SCHEME, bearer_scheme);
    for (path, item) in &mut description.paths.paths {
        let operations =
            [&mut item.get, &mut item.post, &mut item.put, &mut item.patch, &mut item.delete];
        for operation in operations.into_iter().flatten() {
            describe_responses(operation);
            if path.starts_with("/v1") {
                complete_operation(path, operation);
            }
        }
    }
    Json(description)
}

/// OpenAPI requires a description of each response. The default is the name of its status.
fn describe_responses(operation: &mut Operation) {
    for (status, response) in &mut operation.responses.responses {
        if let RefOr::T(response) = response
            && response.description.is_empty()
        {
            let reason = status.parse().ok().and_then(|code: StatusCode| code.canonical_reason());
            response.description = reason.unwrap_or(status).to_owned();
        }
    }
}

fn complete_operation(path: &str, operation: &mut Operation) {
    operation.security = Some(vec![SecurityRequirement::new(SECURITY_SCHEME, [""; 0])]);

    let placeholders =
        path.split('/').filter_map(|segment| segment.strip_prefix('{')?.strip_suffix('}'));
    let path_parameters = placeholders.map(|name| {
        let parameter = ParameterBuilder::new().name(name).parameter_in(ParameterIn::Path);
        parameter.required(Required::True).schema(Some(String::schema())).build()
    });
    let parameters = path_parameters.chain(TimeoutHeader::into_params(|| None));
    operation.parameters.get_or_insert_default().extend(parameters.map(Into::into));

    let format_code = |code: &ErrorCode| format!("{} `{}`", code.to_http_status(), code.as_str());
    let codes: Vec<_> = ErrorCode::ALL.iter().map(format_code).collect();
    let error_response = ResponseBuilder::new()
        .description(format!("An error: {}.", codes.join(", ")))
        .content("application/json", Content::new(Some(Ref::from_schema_name(ErrorBody::name()))));
    operation.responses.responses.insert("default".into(), error_response.into());
}
