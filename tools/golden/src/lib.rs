//! Compares what this build writes with the files in `tests/golden`.

use std::fmt::{Display, Write};

pub const ROOT_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
/// `scripts/update-golden-files` sets it.
const UPDATE_VARIABLE: &str = "UPDATE_GOLDEN_FILES";
const BYTES_PER_LINE: usize = 48;

#[derive(Default)]
pub struct GoldenFile(String);

impl GoldenFile {
    pub fn add_line(&mut self, line: impl Display) {
        writeln!(self.0, "{line}").unwrap();
    }

    /// Adds `bytes` in hexadecimal. Only the length records their trailing zeros.
    pub fn add_bytes(&mut self, label: impl Display, bytes: &[u8]) {
        self.add_line(format!("{label} ({} bytes)", bytes.len()));
        let length = bytes.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1);
        for chunk in bytes[..length].chunks(BYTES_PER_LINE) {
            self.add_line(
                chunk.iter().fold("  ".to_owned(), |line, byte| format!("{line}{byte:02x}")),
            );
        }
    }

    /// Panics unless the content equals that of `tests/golden/NAME.txt`.
    pub fn assert_unchanged(self, name: &str) {
        assert!(!self.0.is_empty(), "the golden file {name} would be empty");
        let path = format!("{ROOT_DIRECTORY}/tests/golden/{name}.txt");
        if std::env::var_os(UPDATE_VARIABLE).is_some() {
            std::fs::write(&path, &self.0).unwrap();
        }
        let expected = std::fs::read_to_string(&path).unwrap_or_default();
        let pairs = self.0.lines().zip(expected.lines());
        let index = pairs.take_while(|(actual, expected)| actual == expected).count();
        assert!(
            self.0 == expected,
            "line {} of tests/golden/{name}.txt is {:?}, but this build gives {:?}. A released format \
             changes only with the cluster version: see \"Changing a format\" in docs/upgrading.md",
            index + 1,
            expected.lines().nth(index),
            self.0.lines().nth(index),
        );
    }
}
