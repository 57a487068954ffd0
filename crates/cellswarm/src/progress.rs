//! Progress bars on stderr. They are hidden if it is not a terminal, and cleared when dropped.

use indicatif::{ProgressBar, ProgressStyle};

pub fn create_progress_bar(label: &'static str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{prefix} {wide_bar} {percent}%, {eta} left");
    ProgressBar::new(length).with_style(style.expect("the template is valid")).with_prefix(label)
}
