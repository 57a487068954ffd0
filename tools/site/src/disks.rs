//! The boards' disks between runs: whether they hold the cells, and how much load has aged them.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::Path;

use anyhow::Result;
use cellswarm_board::evict_file;

/// Exists beside the boards' disks once they hold every cell. It contains their age in seconds.
const MARKER_NAME: &str = "cells-created";

/// Returns the seconds of load that the disks have received, or `None` if they lack the cells.
pub fn read_disk_age(data_directory: &Path) -> Option<f64> {
    Some(fs::read_to_string(data_directory.join(MARKER_NAME)).ok()?.parse().unwrap_or(0.0))
}

pub fn write_disk_age(data_directory: &Path, seconds: f64) -> Result<()> {
    Ok(fs::write(data_directory.join(MARKER_NAME), seconds.to_string())?)
}

/// Pages that an earlier run has cached would count toward no board's memory, and need no read.
pub fn evict_directory(directory: &Path) -> Result<()> {
    visit_files(directory, &evict_file)
}

/// Writes back the dirty pages of all files, and leaves them in the page cache.
pub fn clean_directory(directory: &Path) -> Result<()> {
    visit_files(directory, &|file| Ok(file.sync_data()?))
}

/// Skips the files that a node deletes meanwhile.
fn visit_files(directory: &Path, visit_file: &dyn Fn(&File) -> Result<()>) -> Result<()> {
    for entry in fs::read_dir(directory)? {
        let (path, file_type) = entry.and_then(|entry| Ok((entry.path(), entry.file_type()?)))?;
        if file_type.is_dir() {
            visit_files(&path, visit_file)?;
        } else if file_type.is_file() {
            match File::open(path) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                file => visit_file(&file?)?,
            }
        }
    }
    Ok(())
}
