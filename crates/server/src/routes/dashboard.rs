//! The dashboard's static files. They hold no data, so they need no token.

use axum::Router;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS,
};
use axum::routing::get;

/// Allows only this node's own files, and makes the browser refuse any string as HTML. Requests
/// may go to any node, so that the page outlives this one.
const SECURITY_POLICY: &str = "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; \
     connect-src *; frame-ancestors 'none'; require-trusted-types-for 'script'";

macro_rules! embed_files {
    ($($name:literal),*) => {
        [$((concat!("/dashboard/", $name), include_str!(concat!("../../dashboard/", $name)))),*]
    };
}

pub fn create_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let files = embed_files!(
        "api.js",
        "call-form.js",
        "cell-list.js",
        "cell-page.js",
        "dom.js",
        "errors.js",
        "history.js",
        "list-pages.js",
        "long-table.js",
        "main.js",
        "overview.js",
        "plot.js",
        "site-map.js",
        "style.css"
    );
    let page = ("/", include_str!("../../dashboard/index.html"));
    files.into_iter().chain([page]).fold(Router::new(), |router, (path, content)| {
        let content_type = match path.rsplit_once('.') {
            Some((_, "js")) => "text/javascript; charset=utf-8",
            Some((_, "css")) => "text/css; charset=utf-8",
            _ => "text/html; charset=utf-8",
        };
        let headers = [
            (CONTENT_TYPE, content_type),
            (CONTENT_SECURITY_POLICY, SECURITY_POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((headers, content)))
    })
}
