//! The backup file: a magic string, the format version, a [`Manifest`], its modules, its cells, and
//! the SHA-256 of all these. Each record is a 32-bit little-endian length and a postcard encoding.
//! Each cell is an `Option`, and `None` follows the last. Format 1 has a cell count instead.
//! The generation of the directory follows the cells. Releases up to 0.4.0 omit and ignore it.
//!
//! # Invariant
//!
//! The file gets its name only when it is complete and durable, so a failed backup never replaces
//! an earlier one.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Read, Seek, SeekFrom, Write};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use cellswarm_api::RestoredRollout;
use cellswarm_types::version::{ClusterVersion, get_max_cluster_version};
use cellswarm_types::{CellName, DeploymentNumber, Version, codec};
use ring::digest::{self, SHA256, SHA256_OUTPUT_LEN};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use crate::progress::create_progress_bar;

const MAGIC: [u8; 16] = *b"cellswarm-backup";
const HEADER_BYTES: u64 = (MAGIC.len() + size_of::<u32>()) as u64;
const MAX_RECORD_BYTES: usize = 16 << 20;
/// The limit of Linux.
const MAX_SYMBOLIC_LINK_DEPTH: usize = 40;

fn get_format_version(cluster_version: ClusterVersion) -> u32 {
    u32::from(cluster_version) - 1
}

/// The first record. A module for each of `types` follows it.
#[derive(Default, Serialize, Deserialize)]
pub struct Manifest {
    /// The current deployments, and then the canaries.
    pub types: Vec<TypeRecord>,
    /// The JSON text of each MQTT route, by name.
    pub routes: BTreeMap<String, String>,
    /// The IANA name of the site's time zone. Format 1 has none.
    pub time_zone: Option<String>,
    /// The JSON text of each page of token hashes. Format 1 has none.
    pub token_pages: Vec<String>,
    /// The nodes whose wall clocks count; empty for all members. `None` before format 3.
    pub time_sources: Option<Vec<String>>,
    /// In ascending order. Empty before format 3.
    pub floating_addresses: Vec<Ipv4Addr>,
    /// The JSON text of each placement rule, by name. Empty before format 5.
    #[serde(deserialize_with = "codec::deserialize_appended_field")]
    pub placement_rules: BTreeMap<String, String>,
    /// The zone of each floating address that has one. Empty before format 5.
    #[serde(deserialize_with = "codec::deserialize_appended_field")]
    pub address_zones: BTreeMap<Ipv4Addr, String>,
    /// The JSON text of a [`RestoredRollout`] for each of `types`. Empty before format 5.
    #[serde(deserialize_with = "codec::deserialize_appended_field")]
    pub rollouts: Vec<String>,
}

impl Manifest {
    pub fn parse_rollout(&self, index: usize) -> Result<RestoredRollout> {
        let rollout = self.rollouts.get(index).map(|text| serde_json::from_str(text));
        Ok(rollout.transpose()?.unwrap_or_default())
    }
}

#[derive(Deserialize)]
struct Format1Manifest {
    types: Vec<(TypeRecord, Format1TypeDetails)>,
    routes: BTreeMap<String, String>,
    cell_count: u64,
}

/// The module's hash and length, its methods, and the deployment that it rolled back to.
type Format1TypeDetails = (String, u64, Vec<(String, bool)>, Option<u32>);

#[derive(Serialize, Deserialize)]
pub struct TypeRecord {
    pub type_name: String,
    pub deployment: DeploymentNumber,
}

#[derive(Serialize, Deserialize)]
pub struct CellRecord {
    pub name: CellName,
    pub version: Version,
    pub value: Bytes,
}

pub struct BackupWriter {
    file: BufWriter<NamedTempFile>,
    checksum: digest::Context,
    directory: File,
    path: PathBuf,
}

impl BackupWriter {
    /// Starts a temporary file with mode 0600 beside `path`, or beside the file that it links to.
    pub fn create(path: &Path, cluster_version: ClusterVersion) -> Result<Self> {
        let path = resolve_symbolic_links(path)?;
        ensure!(!path.exists() || path.is_file(), "it exists and is not a regular file");
        let directory = path.parent().context("the path has no parent directory")?;
        let mut writer = Self {
            file: BufWriter::new(NamedTempFile::new_in(directory)?),
            checksum: digest::Context::new(&SHA256),
            directory: File::open(directory)?,
            path,
        };
        writer.write_bytes(&MAGIC)?;
        writer.write_bytes(&get_format_version(cluster_version).to_le_bytes())?;
        Ok(writer)
    }

    pub fn write_record(&mut self, record: &impl Serialize) -> Result<()> {
        let encoding = codec::encode(record);
        self.write_bytes(&u32::try_from(encoding.len())?.to_le_bytes())?;
        self.write_bytes(&encoding)
    }

    /// Makes the file durable under its name, and returns its length.
    pub fn commit_file(mut self) -> Result<u64> {
        self.file.write_all(self.checksum.finish().as_ref())?;
        let file = self.file.into_inner()?;
        file.as_file().sync_all()?;
        let file = file.persist(self.path)?;
        self.directory.sync_all()?;
        Ok(file.metadata()?.len())
    }

    fn write_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.checksum.update(bytes);
        Ok(self.file.write_all(bytes)?)
    }
}

/// Returns the absolute path of the file that `path` refers to, which need not exist.
fn resolve_symbolic_links(path: &Path) -> Result<PathBuf> {
    let mut path = std::path::absolute(path)?;
    for _ in 0..=MAX_SYMBOLIC_LINK_DEPTH {
        if !path.is_symlink() {
            return Ok(path);
        }
        let target = path.read_link()?;
        path.pop();
        path.push(target);
    }
    bail!("it has more than {MAX_SYMBOLIC_LINK_DEPTH} levels of symbolic links")
}

pub struct BackupReader {
    file: BufReader<File>,
    version: u32,
    /// The offset of the checksum.
    content_length: u64,
    /// The number of unread cells in a file of format 1.
    remaining_cell_count: u64,
    /// In hexadecimal.
    pub checksum: String,
}

impl BackupReader {
    /// True if a swarm of `cluster_version` may store the values of this file.
    pub fn fits_cluster_version(&self, cluster_version: ClusterVersion) -> bool {
        self.version <= get_format_version(cluster_version)
    }

    /// Verifies the format version and the checksum of the whole file.
    pub fn open(path: &Path) -> Result<Self> {
        let mut file = BufReader::new(File::open(path)?);
        let content_length =
            file.get_ref().metadata()?.len().saturating_sub(SHA256_OUTPUT_LEN as u64);
        ensure!(
            content_length >= HEADER_BYTES && read_array(&mut file)? == MAGIC,
            "it is not a cellswarm backup"
        );
        let version = u32::from_le_bytes(read_array(&mut file)?);
        let max_version = get_format_version(get_max_cluster_version());
        ensure!(
            (1..=max_version).contains(&version),
            "its format version is {version}, but this release reads versions 1 to {max_version}"
        );
        file.rewind()?;
        let checksum = compute_checksum(&mut file, content_length)?;
        ensure!(
            read_array::<SHA256_OUTPUT_LEN>(&mut file)? == checksum.as_ref(),
            "its checksum does not match, so it is truncated or corrupt"
        );
        Ok(Self {
            file,
            version,
            content_length,
            remaining_cell_count: 0,
            checksum: hex::encode(checksum),
        })
    }

    /// Restarts reading at the first record.
    pub fn read_manifest(&mut self) -> Result<Manifest> {
        self.file.seek(SeekFrom::Start(HEADER_BYTES))?;
        if self.version > 2 {
            return self.read_record();
        }
        if self.version == 2 {
            let (types, routes, time_zone, token_pages) = self.read_record()?;
            return Ok(Manifest { types, routes, time_zone, token_pages, ..Manifest::default() });
        }
        let Format1Manifest { types, routes, cell_count } = self.read_record()?;
        self.remaining_cell_count = cell_count;
        Ok(Manifest {
            types: types.into_iter().map(|(record, _)| record).collect(),
            routes,
            ..Manifest::default()
        })
    }

    /// Returns `None` once, after the last cell.
    pub fn read_cell(&mut self) -> Result<Option<CellRecord>> {
        if self.version > 1 {
            return self.read_record();
        }
        let Some(count) = self.remaining_cell_count.checked_sub(1) else { return Ok(None) };
        self.remaining_cell_count = count;
        self.read_record().map(Some)
    }

    /// Must follow the last cell. Returns 0 for a file that has no generation.
    pub fn read_generation(&mut self) -> Result<u64> {
        if self.file.stream_position()? < self.content_length { self.read_record() } else { Ok(0) }
    }

    pub fn read_record<T: DeserializeOwned>(&mut self) -> Result<T> {
        let length = u32::from_le_bytes(read_array(&mut self.file)?) as usize;
        ensure!(
            length <= MAX_RECORD_BYTES,
            "a record has {length} bytes, above the limit of {MAX_RECORD_BYTES}"
        );
        let mut encoding = vec![0; length];
        self.file.read_exact(&mut encoding)?;
        Ok(codec::decode(&encoding)?)
    }
}

fn read_array<const LENGTH: usize>(file: &mut impl Read) -> Result<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    file.read_exact(&mut bytes)?;
    Ok(bytes)
}

fn compute_checksum(file: &mut impl BufRead, length: u64) -> Result<digest::Digest> {
    let mut content = create_progress_bar("Verifying", length).wrap_read(file.take(length));
    let mut checksum = digest::Context::new(&SHA256);
    while let chunk @ [_, ..] = content.fill_buf()? {
        let chunk_length = chunk.len();
        checksum.update(chunk);
        content.consume(chunk_length);
    }
    Ok(checksum.finish())
}

#[cfg(test)]
mod golden {
    use cellswarm_golden::GoldenFile;
    use cellswarm_types::version::MIN_CLUSTER_VERSION;

    use super::*;

    #[test]
    fn matches_the_golden_backup() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("site.backup");
        let mut writer = BackupWriter::create(&path, MIN_CLUSTER_VERSION).unwrap();
        let manifest = Manifest {
            types: vec![TypeRecord { type_name: "kv".into(), deployment: 2 }],
            routes: [("route".into(), "{}".into())].into(),
            rollouts: vec![serde_json::json!(RestoredRollout::default()).to_string()],
            time_zone: Some("UTC".into()),
            floating_addresses: vec![[192, 0, 2, 1].into()],
            ..Manifest::default()
        };
        let cell = CellRecord { name: "kv/a".parse().unwrap(), version: 3, value: "value".into() };
        writer.write_record(&manifest).unwrap();
        writer.write_record(&Bytes::from("module")).unwrap();
        writer.write_record(&Some(cell)).unwrap();
        writer.commit_file().unwrap();
        let mut golden = GoldenFile::default();
        golden.add_bytes("site.backup", &std::fs::read(path).unwrap());
        golden.assert_unchanged("backup");
    }
}
