//! Holds a data directory of a release without cluster versions until its conversion is permitted.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use cellswarm_runtime::{ConvertedPeerSearch, StoredSwarm};
use cellswarm_storage::{
    NamedFiles, OsFileSystem, StorageResult, StoreOptions, UnconvertedDirectory,
};
use cellswarm_transport::MAX_DATAGRAM_BYTES;
use cellswarm_types::Timestamp;
use tokio::net::UdpSocket;
use tokio::time::{Instant, timeout_at};

use crate::address::{JoinAddresses, choose_advertised_address};
use crate::discovery::Discovery;
use crate::{NodeConfig, NodeError, run_blocking};

const ROUND_DURATION: Duration = Duration::from_millis(500);
const TIMER_INTERVAL: Duration = Duration::from_millis(100);
/// A whole site may be waiting, and each beacon causes handshakes.
const ROUNDS_PER_BEACON: u64 = 20;

/// Locks the data directory until it and all its clones are dropped.
#[derive(Clone)]
pub struct PendingConversion {
    pub swarm: StoredSwarm,
    pub files: NamedFiles,
    directory: Arc<UnconvertedDirectory>,
}

impl PendingConversion {
    /// Returns `None` if the node may start. Writes nothing to an existing directory.
    pub async fn inspect(config: &NodeConfig) -> StorageResult<Option<Self>> {
        let path = config.data_directory.clone();
        run_blocking(move || {
            let file_system = Arc::new(OsFileSystem::open(&path)?);
            let files = NamedFiles::from_file_system(file_system.clone());
            let directory = match UnconvertedDirectory::inspect(file_system)? {
                Some(directory) if !directory.has_permit()? => Arc::new(directory),
                _ => return Ok(None),
            };
            // A node that belongs to no swarm has nothing to lose by a conversion.
            Ok(StoredSwarm::read_files(&files)?.map(|swarm| Self { swarm, files, directory }))
        })
        .await
    }

    /// Returns `None` if the identity file is damaged.
    pub fn get_format_version(&self) -> Option<u32> {
        self.directory.version
    }

    /// Fails if the conversion would fail for lack of space.
    pub async fn check_free_space(&self) -> StorageResult<()> {
        let directory = self.directory.clone();
        run_blocking(move || directory.check_free_space(&StoreOptions::new(0))).await
    }

    /// After this, each start converts the directory, unless the earlier release has run again.
    pub async fn write_permit(&self) -> StorageResult<()> {
        let directory = self.directory.clone();
        run_blocking(move || directory.write_permit()).await
    }

    /// Returns when a member of the swarm answers in a current wire format.
    pub async fn find_converted_peer(&self, config: &NodeConfig) -> Result<(), NodeError> {
        let convert_error = |cause| NodeError::Bind { address: config.listen_address, cause };
        let socket = UdpSocket::bind(config.listen_address).await.map_err(convert_error)?;
        let local_address = socket.local_addr().map_err(convert_error)?;
        let join_addresses = JoinAddresses::parse(&config.join_addresses)?;
        let discovery = Discovery::bind(config)?;
        let profiles = self.swarm.members.iter().map(|member| &member.profile);
        let peers = profiles.filter(|profile| profile.name != config.name);
        let mut addresses: Vec<SocketAddr> = peers.map(|profile| profile.node_address).collect();
        addresses.extend(&join_addresses.literal_addresses);

        let (key, seed) = (config.key.clone(), rand::random());
        let mut search =
            ConvertedPeerSearch::new(self.swarm.swarm_id, key, &config.other_keys, seed);
        let start_time = Instant::now();
        let read_time = || Timestamp(0) + start_time.elapsed();
        let (mut buffer, mut datagram) = ([0; MAX_DATAGRAM_BYTES], Vec::new());
        for round in 1_u64.. {
            if round.is_multiple_of(ROUNDS_PER_BEACON) {
                let resolved = join_addresses.resolve_host_names();
                addresses.extend(
                    timeout_at(Instant::now() + ROUND_DURATION, resolved).await.unwrap_or_default(),
                );
                addresses.sort();
                addresses.dedup();
                let address = choose_advertised_address(config, local_address, &join_addresses);
                if let (Some(discovery), Ok(address)) = (&discovery, address) {
                    discovery.broadcast_address(&config.key, address).await;
                }
            }
            search.start_round(read_time(), &addresses);
            let round_end = Instant::now() + ROUND_DURATION;
            while Instant::now() < round_end {
                while let Some(destination) = search.poll_transmit(read_time(), &mut datagram) {
                    _ = socket.send_to(&datagram, destination).await;
                }
                let receipt = socket.recv_from(&mut buffer);
                if let Ok(Ok((length, source))) =
                    timeout_at(Instant::now() + TIMER_INTERVAL, receipt).await
                {
                    search.handle_datagram(read_time(), source, &mut buffer[..length]);
                }
                if search.has_found_peer() {
                    return Ok(());
                }
            }
        }
        unreachable!("the rounds do not end")
    }
}
