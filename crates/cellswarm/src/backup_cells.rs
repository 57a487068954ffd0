//! Selects and describes the cells of a backup, for `export` and `restore --cell`.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use cellswarm_calendar::format_unix_time;
use cellswarm_control::{BackupContents, ModuleId};
use cellswarm_types::{CellName, CellPattern, DeploymentNumber, TimerSchedule, Version};
use serde::Serialize;
use serde_json::value::RawValue;

use crate::backup_file::{BackupReader, CellRecord};

pub struct BackupCell {
    pub name: CellName,
    pub version: Version,
    pub contents: BackupContents,
}

/// Reads the cells that existed at the backup and match a pattern, or all of them without patterns.
pub struct CellReader<'a> {
    reader: BackupReader,
    patterns: &'a [CellPattern],
    /// The module hash of each type and deployment number.
    types: BTreeMap<(String, DeploymentNumber), String>,
}

impl<'a> CellReader<'a> {
    pub fn open(path: &Path, patterns: &'a [CellPattern]) -> Result<Self> {
        let open_reader = || {
            let mut cells = Self { reader: BackupReader::open(path)?, patterns, types: [].into() };
            cells.rewind()?;
            anyhow::Ok(cells)
        };
        open_reader().with_context(|| format!("cannot read {}", path.display()))
    }

    fn rewind(&mut self) -> Result<()> {
        let manifest = self.reader.read_manifest()?;
        for (index, record) in manifest.types.iter().enumerate() {
            let hash = ModuleId::compute(&self.reader.read_record::<Bytes>()?).format_hash();
            let equivalents = manifest.parse_rollout(index)?.equivalent_deployments;
            for number in equivalents.into_iter().chain([record.deployment]) {
                self.types.insert((record.type_name.clone(), number), hash.clone());
            }
        }
        Ok(())
    }

    /// Decodes every selected cell and returns their number, then starts again at the first. Fails
    /// for a pattern that selects none.
    pub fn count_cells(&mut self) -> Result<u64> {
        let (mut unused_patterns, mut count) = (Vec::from_iter(self.patterns), 0);
        while let Some(cell) = self.read_cell()? {
            unused_patterns.retain(|pattern| !pattern.matches_cell(&cell.name));
            count += 1;
        }
        ensure!(
            unused_patterns.is_empty(),
            "no cell of the backup matches {}; `cellswarm export FILE` prints its cells",
            unused_patterns[0]
        );
        self.rewind()?;
        Ok(count)
    }

    /// Returns `None` once, after the last cell.
    pub fn read_cell(&mut self) -> Result<Option<BackupCell>> {
        while let Some(CellRecord { name, version, value }) = self.reader.read_cell()? {
            let mut patterns = self.patterns.iter();
            if self.patterns.is_empty() || patterns.any(|pattern| pattern.matches_cell(&name)) {
                let contents = BackupContents::decode(&value)
                    .with_context(|| format!("cannot decode cell {name}"))?;
                if !contents.is_deleted {
                    return Ok(Some(BackupCell { name, version, contents }));
                }
            }
        }
        Ok(None)
    }

    /// Returns the hash of the module that last wrote the state of `cell`, if the backup has it.
    pub fn find_module_hash(&self, cell: &BackupCell) -> Option<String> {
        self.types.get(&(cell.name.type_name().to_owned(), cell.contents.state_deployment)).cloned()
    }
}

/// Returns `None` unless `bytes` are JSON. The text is kept, so that no number is rounded.
pub fn convert_to_json(bytes: &[u8]) -> Option<Box<RawValue>> {
    let text = serde_json::from_slice::<&RawValue>(bytes).ok()?.get();
    // In JSON, a line break can only be white space.
    RawValue::from_string(text.replace(['\n', '\r'], " ")).ok()
}

#[derive(Serialize)]
pub enum Payload {
    #[serde(rename = "payload")]
    Json(Box<RawValue>),
    #[serde(rename = "payload_text")]
    Text(String),
    #[serde(rename = "payload_base64")]
    Binary(String),
}

impl Payload {
    pub fn new(bytes: &[u8]) -> Self {
        match (convert_to_json(bytes), str::from_utf8(bytes)) {
            (Some(json), _) => Self::Json(json),
            (None, Ok(text)) => Self::Text(text.into()),
            (None, Err(_)) => Self::Binary(BASE64_STANDARD.encode(bytes)),
        }
    }
}

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum Schedule {
    PeriodMs(u64),
    Cron(String),
    At(String),
}

#[derive(Serialize)]
pub struct TimerRecord {
    pub name: String,
    method: String,
    #[serde(flatten)]
    schedule: Option<Schedule>,
    #[serde(flatten)]
    payload: Payload,
}

#[derive(Serialize)]
pub struct SendRecord {
    pub destination: String,
    pub method: String,
    #[serde(flatten)]
    payload: Payload,
}

/// The timers and sends of a cell in a backup.
#[derive(Serialize)]
pub struct PendingWork {
    pub cell: String,
    pub timers: Vec<TimerRecord>,
    pub sends: Vec<SendRecord>,
}

impl BackupCell {
    pub fn describe_pending_work(&self) -> PendingWork {
        let timers = self.contents.timers.iter().map(|(name, setting)| TimerRecord {
            name: name.clone(),
            method: setting.method.clone(),
            schedule: match setting.schedule.clone() {
                TimerSchedule::Delay { .. } => None,
                TimerSchedule::Period { period_ms, .. } => Some(Schedule::PeriodMs(period_ms)),
                TimerSchedule::Cron { expression } => Some(Schedule::Cron(expression)),
                TimerSchedule::At { unix_ms } => Some(Schedule::At(format_unix_time(unix_ms))),
            },
            payload: Payload::new(&setting.payload),
        });
        let sends = self.contents.sends.iter().map(|(destination, content)| SendRecord {
            destination: destination.to_string(),
            method: content.method.clone(),
            payload: Payload::new(&content.payload),
        });
        PendingWork {
            cell: self.name.to_string(),
            timers: timers.collect(),
            sends: sends.collect(),
        }
    }
}
