//! `cellswarm export`: prints the cells of a backup as JSON lines. It needs no swarm.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use cellswarm_api::History;
use cellswarm_calendar::format_unix_time;
use cellswarm_types::history::{HistoryRange, list_series, read_samples};
use cellswarm_types::{CellPattern, StateVersion, Version};
use serde::Serialize;
use serde_json::value::RawValue;

use crate::backup_cells::{BackupCell, CellReader, Payload, PendingWork, convert_to_json};
use crate::output::{OutputArguments, print_line};

#[derive(clap::Args)]
pub struct Arguments {
    /// Path of the backup file
    file: PathBuf,
    /// Print only the cells that match, such as 'bed/*'; repeatable
    #[arg(long = "cell", value_name = "PATTERN")]
    patterns: Vec<CellPattern>,
    #[command(flatten)]
    _output: OutputArguments,
}

#[derive(Serialize)]
struct CellLine<'a> {
    #[serde(flatten)]
    pending_work: PendingWork,
    version: Version,
    state_version: StateVersion,
    state: BTreeMap<&'a str, Box<RawValue>>,
    /// The entries whose key is not text or whose value is not JSON.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    state_base64: BTreeMap<String, String>,
    current_values: Vec<CurrentValue<'a>>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    history: BTreeMap<String, History>,
}

#[derive(Serialize)]
struct CurrentValue<'a> {
    name: &'a str,
    time: String,
    #[serde(flatten)]
    payload: Payload,
}

pub fn run(Arguments { file, patterns, .. }: Arguments) -> Result<()> {
    let mut reader = CellReader::open(&file, &patterns)?;
    if !patterns.is_empty() {
        reader.count_cells()?;
    }
    while let Some(cell) = reader.read_cell()? {
        print_line(serde_json::to_string(&create_line(&cell))?)?;
    }
    Ok(())
}

fn create_line(cell: &BackupCell) -> CellLine<'_> {
    let (mut state, mut state_base64) = (BTreeMap::new(), BTreeMap::new());
    for (key, value) in cell.contents.state.iter() {
        if let Some((key, value)) = str::from_utf8(key).ok().zip(convert_to_json(value)) {
            state.insert(key, value);
        } else {
            state_base64.insert(BASE64_STANDARD.encode(key), BASE64_STANDARD.encode(value));
        }
    }
    let current_values = cell.contents.current_values.iter().map(|event| CurrentValue {
        name: &event.name,
        time: format_unix_time(event.time),
        payload: Payload::new(&event.payload),
    });
    let read_series = |series| {
        let range = HistoryRange { series, since: 0, until: Some(u64::MAX), min_interval_ms: 0 };
        let samples = read_samples(&cell.contents.history, &range, 0);
        (range.series, samples.into())
    };
    CellLine {
        pending_work: cell.describe_pending_work(),
        version: cell.version,
        state_version: cell.contents.state_version,
        state,
        state_base64,
        current_values: current_values.collect(),
        history: list_series(&cell.contents.history).into_iter().map(read_series).collect(),
    }
}
