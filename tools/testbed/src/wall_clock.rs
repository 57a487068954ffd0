//! Gives a process a wrong wall clock, with libfaketime.

use std::path::Path;

/// Returns the environment in which a process sees a wall clock that is `offset_seconds` ahead.
pub fn create_clock_environment(offset_seconds: i64) -> Vec<(String, String)> {
    let multiarch_directory = format!("/usr/lib/{}-linux-gnu", std::env::consts::ARCH);
    let library = [&multiarch_directory, "/usr/lib", "/usr/lib64", "/usr/local/lib"]
        .map(|directory| format!("{directory}/faketime/libfaketimeMT.so.1"))
        .into_iter()
        .find(|path| Path::new(path).exists())
        .expect("libfaketime is not installed; scripts/test installs it");
    [
        ("LD_PRELOAD", &*library),
        ("FAKETIME", &format!("{offset_seconds:+}")),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
        ("NO_FAKE_STAT", "1"),
    ]
    .map(|(name, value)| (name.to_owned(), value.to_owned()))
    .into()
}
