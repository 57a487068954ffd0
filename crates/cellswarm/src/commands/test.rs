//! `cellswarm test`: runs a project's tests of cells, without a cluster.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cellswarm_javascript::{TestResult, run_test_file};
use serde::Serialize;

use crate::output::{OutputArguments, escape_control_characters};

const TEST_SUFFIXES: [&str; 2] = [".test.ts", ".test.js"];
const IGNORED_DIRECTORIES: [&str; 3] = ["node_modules", "target", "vendor"];

#[derive(clap::Args)]
pub struct Arguments {
    /// A test file, or a directory to search for *.test.ts and *.test.js
    #[arg(default_value = ".", value_name = "DIR")]
    path: PathBuf,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Serialize)]
struct TestReport<'a> {
    file: &'a Path,
    name: String,
    error: Option<String>,
}

#[derive(Serialize)]
struct Summary<'a> {
    passed_count: usize,
    failed_count: usize,
    tests: Vec<TestReport<'a>>,
}

pub fn run(Arguments { path, output }: Arguments) -> Result<()> {
    let files =
        list_test_files(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut tests = Vec::new();
    for file in &files {
        let results = run_test_file(file).unwrap_or_else(|error| {
            vec![TestResult { name: "loading the file".into(), error: Some(format!("{error:#}")) }]
        });
        let file = file.strip_prefix(".").unwrap_or(file);
        tests.extend(results.into_iter().map(|TestResult { name, error }| TestReport {
            file,
            name,
            error,
        }));
    }
    ensure!(
        !tests.is_empty(),
        "{} has no tests; define them with test() in *.test.ts files, as `cellswarm new` does",
        path.display()
    );
    let failed_count = tests.iter().filter(|test| test.error.is_some()).count();
    let summary = Summary { passed_count: tests.len() - failed_count, failed_count, tests };
    output.print_result(&summary, format_summary)?;
    ensure!(failed_count == 0, "{failed_count} of {} tests failed", summary.tests.len());
    Ok(())
}

fn list_test_files(path: &Path) -> std::io::Result<Vec<PathBuf>> {
    if path.is_file() {
        return Ok(vec![path.to_owned()]);
    }
    let mut files = Vec::new();
    for entry in std::fs::read_dir(path)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        let is_ignored = name.starts_with('.') || IGNORED_DIRECTORIES.contains(&&*name);
        if !is_ignored
            && (entry.file_type()?.is_dir()
                || TEST_SUFFIXES.iter().any(|suffix| name.ends_with(suffix)))
        {
            files.extend(list_test_files(&entry.path())?);
        }
    }
    files.sort();
    Ok(files)
}

fn format_summary(summary: &Summary) -> String {
    let mut lines = Vec::new();
    for TestReport { file, name, error } in &summary.tests {
        let status = if error.is_some() { "FAIL" } else { "ok  " };
        lines.push(format!("{status}  {}: {name}", file.display()));
        lines.extend(
            error.iter().flat_map(|error| error.lines()).map(|line| format!("      {line}")),
        );
    }
    lines.push(format!("{} passed, {} failed", summary.passed_count, summary.failed_count));
    lines.iter().map(|line| escape_control_characters(line)).collect::<Vec<_>>().join("\n")
}
