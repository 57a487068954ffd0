//! The message IDs and results of an unfinished `call --all`, as one line of JSON per change.
//!
//! # Invariant
//!
//! An ID is synced before its message is sent. Otherwise a resumed run would choose another ID, and
//! the message could take effect twice. A lost result only causes a retry.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};

use crate::contexts::get_user_directory;

#[derive(Clone, Serialize, Deserialize)]
pub enum Progress {
    /// The message with this ID may have taken effect.
    Sent { sender: String, since: u64 },
    /// It took effect, and this is the line that a resumed run prints.
    Succeeded(String),
    /// It had no effect, so a resumed run sends a new message.
    Refused,
    /// The first line of a file, under `CELL_LIST_KEY`: the cells that the run covers, sorted.
    CellList(Vec<String>),
}

/// No cell has this name.
pub const CELL_LIST_KEY: &str = "";

pub struct ProgressFile {
    file: File,
    path: PathBuf,
}

impl ProgressFile {
    /// Locks the file of `command`, and returns the progress of each cell. Unless `is_resumed`, it
    /// discards the progress of an earlier run.
    pub fn open(
        swarm_id: &str,
        command: &impl Serialize,
        is_resumed: bool,
    ) -> Result<(Self, HashMap<String, Progress>)> {
        let format_hash = |bytes: &[u8]| hex::encode(digest(&SHA256, bytes));
        let directory = get_user_directory("XDG_STATE_HOME", ".local/state")?
            .join(format_hash(swarm_id.as_bytes()));
        let hash = format_hash(&serde_json::to_vec(command)?);
        let path = directory.join(format!("{hash}.jsonl"));
        let mut file = fs::create_dir_all(&directory)
            .and_then(|()| {
                File::options().read(true).append(true).create(true).mode(0o600).open(&path)
            })
            .with_context(|| format!("cannot open {}", path.display()))?;
        file.try_lock().context("the same command is already running")?;
        File::open(&directory)?.sync_all()?;
        let mut content = Vec::new();
        if is_resumed {
            file.read_to_end(&mut content)?;
            ensure!(
                content.contains(&b'\n'),
                "this computer has no unfinished run of this command; omit --resume to send a new \
                 message to every cell"
            );
        }
        // An interruption can leave a partial last line.
        let lines =
            content.split_inclusive(|&byte| byte == b'\n').filter(|line| line.ends_with(b"\n"));
        file.set_len(lines.clone().map(|line| line.len() as u64).sum())?;
        let progress = lines.map(serde_json::from_slice).collect::<Result<_, _>>();
        let progress = progress.with_context(|| {
            format!("{} is damaged, so the run cannot be resumed", path.display())
        })?;
        Ok((Self { file, path }, progress))
    }

    pub fn append_progress(&self, cell: &str, progress: &Progress) -> Result<()> {
        let line = serde_json::to_string(&(cell, progress))? + "\n";
        let result = (&self.file).write_all(line.as_bytes());
        result.with_context(|| format!("cannot write {}", self.path.display()))
    }

    pub fn sync_data(&self) -> Result<()> {
        Ok(self.file.sync_data()?)
    }

    pub fn remove_file(&self) -> Result<()> {
        Ok(fs::remove_file(&self.path)?)
    }
}
