//! Wipes, rolls back and damages the data directory of a stopped node.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use cellswarm_fault_disk::FaultDisk;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

#[derive(Clone, Copy, Debug)]
pub enum Damage {
    FlipBit,
    Truncate,
    Delete,
}

/// The content of each file of a data directory.
pub type DirectoryImage = BTreeMap<PathBuf, Vec<u8>>;

/// Every change made through this type is durable when its method returns.
pub struct DataDirectory<'a> {
    pub(crate) path: PathBuf,
    pub(crate) disk: &'a FaultDisk,
}

impl DataDirectory<'_> {
    /// Returns the paths of all files, in order.
    pub fn list_files(&self) -> Result<Vec<PathBuf>> {
        let (mut files, mut directories) = (Vec::new(), vec![self.path.clone()]);
        while let Some(directory) = directories.pop() {
            for entry in fs::read_dir(directory)? {
                let path = entry?.path();
                if path.is_dir() { &mut directories } else { &mut files }.push(path);
            }
        }
        files.sort();
        Ok(files)
    }

    pub fn remove_all(&self) -> Result<()> {
        fs::remove_dir_all(&self.path)?;
        Ok(self.disk.sync_all()?)
    }

    pub fn capture_image(&self) -> Result<DirectoryImage> {
        self.list_files()?.into_iter().map(|path| Ok((path.clone(), fs::read(path)?))).collect()
    }

    /// Overwrites existing files in place, so their birth times do not reveal the rollback.
    pub fn restore_image(&self, image: &DirectoryImage) -> Result<()> {
        for (path, content) in image {
            path.parent().into_iter().try_for_each(fs::create_dir_all)?;
            fs::write(path, content)?;
        }
        self.list_files()?
            .iter()
            .filter(|path| !image.contains_key(*path))
            .try_for_each(fs::remove_file)?;
        Ok(self.disk.sync_all()?)
    }

    /// Damages `path` at a random offset before its trailing zeros, which are preallocated space.
    pub fn damage_file(&self, path: &Path, damage: Damage, seed: u64) -> Result<()> {
        let (mut content, mut random) = (fs::read(path)?, StdRng::seed_from_u64(seed));
        let offset =
            random.random_range(0..=content.iter().rposition(|&byte| byte != 0).unwrap_or(0));
        match damage {
            Damage::FlipBit if content.is_empty() => {}
            Damage::FlipBit => {
                content[offset] ^= 1 << random.random_range(0..8);
                fs::write(path, content)?;
            }
            Damage::Truncate => fs::write(path, &content[..offset])?,
            Damage::Delete => fs::remove_file(path)?,
        }
        Ok(self.disk.sync_all()?)
    }
}
