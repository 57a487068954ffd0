//! Prints results to stdout, as text or as JSON. Progress and errors go to stderr.

use std::fmt::Display;
use std::io::{ErrorKind, Write};

use anyhow::Result;
use serde::Serialize;

/// The reader of stdout has exited, as `head` does. The command stops without an error message.
#[derive(Debug, thiserror::Error)]
#[error("stdout is closed")]
pub struct StdoutClosed;

#[derive(Clone, Copy, clap::Args)]
#[command(next_help_heading = "Output")]
pub struct OutputArguments {
    /// Print JSON instead of text
    #[arg(long, global = true)]
    pub json: bool,
}

impl OutputArguments {
    /// Prints `result` as one line of JSON with `--json`, else the output of `format_text`.
    pub fn print_result<T: Serialize>(
        self,
        result: &T,
        format_text: impl FnOnce(&T) -> String,
    ) -> Result<()> {
        print_line(if self.json { serde_json::to_string(result)? } else { format_text(result) })
    }
}

/// Like `println!`, but returns an error instead of panicking.
pub fn print_line(text: impl Display) -> Result<()> {
    match writeln!(std::io::stdout(), "{text}") {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Err(StdoutClosed.into()),
        result => Ok(result?),
    }
}

/// Returns `rows` as left-aligned columns under `header`, without a final newline.
pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let rows = rows.into_iter().map(|row| row.map(|field| escape_control_characters(&field)));
    let rows: Vec<_> = std::iter::once(header.map(str::to_owned)).chain(rows).collect();
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0)
    });
    let format_row = |row: &[String; N]| {
        let fields = row.iter().zip(widths).map(|(field, width)| format!("{field:width$}  "));
        fields.collect::<String>().trim_end().to_owned()
    };
    rows.iter().map(format_row).collect::<Vec<_>>().join("\n")
}

/// Prevents users' text from adding lines or sending commands to the terminal.
pub fn escape_control_characters(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_control() {
            escaped.extend(character.escape_default());
        } else {
            escaped.push(character);
        }
    }
    escaped
}
