//! The script process by itself, for this crate's tests and benchmark. A node runs the same
//! function as `cellswarm script-worker`.

fn main() -> std::io::Result<()> {
    cellswarm_javascript::serve_requests()
}
