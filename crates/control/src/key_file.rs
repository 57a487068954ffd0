//! The file that holds the swarm key, and the secrets that derive from that key.
//!
//! Each derivation is one-way, so a derived secret does not let its holder join the swarm.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use cellswarm_transport::SwarmKey;
use tempfile::{NamedTempFile, PersistError};

const MAX_KEY_FILE_BYTES: u64 = 4096;

/// Determines the private key of the swarm's certificate authority.
pub type AuthoritySeed = [u8; 32];

pub fn derive_authority_seed(key: &SwarmKey) -> AuthoritySeed {
    key.derive_secret("cellswarm certificate authority")
}

/// Returns the bearer token of `init`, which proves possession of `key`.
pub fn derive_init_token(key: &SwarmKey) -> String {
    hex::encode(key.derive_secret("cellswarm init token"))
}

pub struct KeyFile {
    pub path: PathBuf,
    pub key: SwarmKey,
}

impl KeyFile {
    pub fn load(path: &Path) -> io::Result<Self> {
        let read_key = || {
            let text = io::read_to_string(File::open(path)?.take(MAX_KEY_FILE_BYTES))?;
            text.parse().map_err(io::Error::other)
        };
        let key = read_key().map_err(|error| add_context("read", path, error))?;
        Ok(Self { path: path.to_owned(), key })
    }

    /// Stores a new random key with mode 0600. Fails with `AlreadyExists` instead of overwriting.
    pub fn create(path: &Path) -> io::Result<Self> {
        let key_file = Self { path: path.to_owned(), key: SwarmKey::generate() };
        key_file.write_atomically(|file| file.persist_noclobber(path))?;
        Ok(key_file)
    }

    pub(crate) fn overwrite_file(&self) -> io::Result<()> {
        self.write_atomically(|file| file.persist(&self.path))
    }

    fn write_atomically(
        &self,
        rename: impl FnOnce(NamedTempFile) -> Result<File, PersistError>,
    ) -> io::Result<()> {
        let write_key = || {
            let path = std::path::absolute(&self.path)?;
            let directory = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
            let mut file = NamedTempFile::new_in(directory)?;
            writeln!(file, "{}", self.key.to_text())?;
            file.as_file().sync_all()?;
            rename(file)?;
            File::open(directory)?.sync_all()
        };
        write_key().map_err(|error| add_context("write", &self.path, error))
    }
}

fn add_context(action: &str, path: &Path, error: io::Error) -> io::Error {
    io::Error::new(
        error.kind(),
        format!("cannot {action} the key file {}: {error}", path.display()),
    )
}
