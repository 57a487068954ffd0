//! Applies changes to the backing directory and records how to revert those that are not synced.
//!
//! A file's sync commits its data, but not its name. Directory changes become durable in order,
//! and the sync of any directory commits all of them, as on a journaling file system.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use fuser::INodeNo;
use rand::RngExt;
use rand::rngs::StdRng;

#[derive(Clone)]
pub struct OpenFile {
    pub inode: INodeNo,
    pub file: Arc<File>,
}

/// A write or truncation, with the content that it replaced.
struct DataChange {
    target: OpenFile,
    offset: u64,
    old_data: Vec<u8>,
    old_length: u64,
    new_data: Vec<u8>,
}

enum DirectoryChange {
    Created(PathBuf),
    Removed {
        path: PathBuf,
        saved_path: PathBuf,
    },
    /// `saved_path` holds the entry that was at `destination`, if there was one.
    Renamed {
        source: PathBuf,
        destination: PathBuf,
        saved_path: Option<PathBuf>,
    },
}

pub struct UndoLog {
    data_changes: Vec<DataChange>,
    directory_changes: Vec<DirectoryChange>,
    /// Holds removed entries until their removal is durable.
    unlinked_directory: PathBuf,
}

impl UndoLog {
    pub fn new(unlinked_directory: PathBuf) -> Self {
        Self { data_changes: Vec::new(), directory_changes: Vec::new(), unlinked_directory }
    }

    pub fn write_data(&mut self, target: &OpenFile, offset: u64, data: Vec<u8>) -> io::Result<()> {
        let change = DataChange::capture_range(target, offset, data.len() as u64)?;
        target.file.write_all_at(&data, offset)?;
        self.data_changes.push(DataChange { new_data: data, ..change });
        Ok(())
    }

    pub fn set_length(&mut self, target: &OpenFile, length: u64) -> io::Result<()> {
        self.data_changes.push(DataChange::capture_range(target, length, u64::MAX)?);
        target.file.set_len(length)
    }

    pub fn record_creation(&mut self, path: &Path) {
        self.directory_changes.push(DirectoryChange::Created(path.to_owned()));
    }

    pub fn rename_entry(&mut self, source: &Path, destination: &Path) -> io::Result<()> {
        let saved_path = destination.exists().then(|| self.save_entry(destination)).transpose()?;
        fs::rename(source, destination)?;
        let (source, destination) = (source.to_owned(), destination.to_owned());
        self.directory_changes.push(DirectoryChange::Renamed { source, destination, saved_path });
        Ok(())
    }

    pub fn remove_entry(&mut self, path: &Path) -> io::Result<()> {
        let saved_path = self.save_entry(path)?;
        self.directory_changes.push(DirectoryChange::Removed { path: path.to_owned(), saved_path });
        Ok(())
    }

    /// Moves `path` into `unlinked_directory` and returns its new path.
    fn save_entry(&self, path: &Path) -> io::Result<PathBuf> {
        if path.is_dir() && fs::read_dir(path)?.next().is_some() {
            return Err(io::Error::from_raw_os_error(fuser::Errno::ENOTEMPTY.code()));
        }
        let saved_path = self.unlinked_directory.join(self.directory_changes.len().to_string());
        fs::rename(path, &saved_path)?;
        Ok(saved_path)
    }

    pub fn commit_file(&mut self, inode: INodeNo) {
        self.data_changes.retain(|change| change.target.inode != inode);
    }

    pub fn commit_directories(&mut self) -> io::Result<()> {
        self.directory_changes.clear();
        fs::read_dir(&self.unlinked_directory)?.try_for_each(|entry| remove_path(&entry?.path()))
    }

    pub fn commit_all(&mut self) -> io::Result<()> {
        self.data_changes.clear();
        self.commit_directories()
    }

    pub fn revert_file(&mut self, inode: INodeNo) -> io::Result<()> {
        let changes: Vec<_> =
            self.data_changes.extract_if(.., |change| change.target.inode == inode).collect();
        changes.iter().rev().try_for_each(DataChange::revert)
    }

    pub fn revert_for_power_loss(&mut self, random: &mut StdRng) -> io::Result<()> {
        self.data_changes.iter().rev().try_for_each(DataChange::revert)?;
        if let Some(last) = self.data_changes.last().filter(|last| !last.new_data.is_empty()) {
            let torn_length = random.random_range(0..last.new_data.len());
            last.target.file.write_all_at(&last.new_data[..torn_length], last.offset)?;
        }
        let durable_count = random.random_range(0..=self.directory_changes.len());
        self.directory_changes[durable_count..]
            .iter()
            .rev()
            .try_for_each(DirectoryChange::revert)?;
        self.commit_all()
    }
}

impl DirectoryChange {
    fn revert(&self) -> io::Result<()> {
        match self {
            Self::Created(path) => remove_path(path),
            Self::Removed { path, saved_path } => fs::rename(saved_path, path),
            Self::Renamed { source, destination, saved_path } => {
                fs::rename(destination, source)?;
                saved_path.iter().try_for_each(|saved_path| fs::rename(saved_path, destination))
            }
        }
    }
}

impl DataChange {
    fn capture_range(target: &OpenFile, offset: u64, length: u64) -> io::Result<Self> {
        Ok(Self {
            target: target.clone(),
            offset,
            old_data: read_range(&target.file, offset, length)?,
            old_length: target.file.metadata()?.len(),
            new_data: Vec::new(),
        })
    }

    fn revert(&self) -> io::Result<()> {
        self.target.file.set_len(self.old_length)?;
        self.target.file.write_all_at(&self.old_data, self.offset)
    }
}

/// Reads `length` bytes at `offset`, or fewer at the end of `file`.
pub fn read_range(file: &File, offset: u64, length: u64) -> io::Result<Vec<u8>> {
    let mut data = vec![0; file.metadata()?.len().saturating_sub(offset).min(length) as usize];
    file.read_exact_at(&mut data, offset)?;
    Ok(data)
}

fn remove_path(path: &Path) -> io::Result<()> {
    if path.is_dir() { fs::remove_dir(path) } else { fs::remove_file(path) }
}
