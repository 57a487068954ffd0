//! This machine's node processes, each in its board's namespace and cgroups.
//!
//! Use it only on the main thread: the kernel kills a node when the thread that started it exits.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cellswarm_board::{
    BoardLimits, CARD_PATH_VARIABLE, Card, CardMeasurement, ControlGroup, LINK_BITS_PER_SECOND,
    Network, get_board_address,
};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};

use crate::disks::evict_directory;
use crate::scenario::{Scenario, format_board_name};

pub const MEMORY_LIMIT_BYTES: u64 = 64 << 20;
const SLOW_DISK_LIBRARY: &str = "libcellswarm_slow_disk.so";
const KERNEL_LOG_NAME: &str = "kernel.log";
const PAGE_BYTES: usize = 4096;
/// The time in which a killed node ends its last file operation.
const EXIT_DELAY: Duration = Duration::from_millis(100);
const LISTEN_PORT: u16 = 7400;
const HTTP_PORT: u16 = 7401;
pub const MQTT_PORT: u16 = 1883;
const JOIN_ADDRESS_COUNT: usize = 8;
/// Multiplies the CPU quota, the memory limit and the link rate while the limits are lifted.
const SETUP_SPEED_FACTOR: u64 = 20;

/// The process ID of each running node, by board index.
pub type ProcessIds = Arc<Mutex<BTreeMap<usize, u32>>>;

pub struct NodePaths<'a> {
    /// The `cellswarm` binary.
    pub binary: &'a Path,
    pub key_file: &'a Path,
    pub data_directory: &'a Path,
    pub log_directory: &'a Path,
}

struct Board {
    command: Command,
    child: Option<Child>,
    hardware: Arc<Hardware>,
    /// The data directory, if a power loss empties its page cache.
    card_directory: Option<PathBuf>,
}

/// The parts of a board that outlive its node.
pub struct Hardware {
    pub control_group: ControlGroup,
    pub card: Card,
}

/// Dropping it kills the nodes and removes their cgroups.
pub struct Boards {
    boards: BTreeMap<usize, Board>,
    pub process_ids: ProcessIds,
    /// The nodes that had exited by themselves when a fault was to stop them.
    earlier_crashes: Vec<String>,
    log_directory: PathBuf,
}

pub fn format_board_url(index: usize) -> String {
    format!("https://{}:{HTTP_PORT}", get_board_address(index))
}

fn find_slow_disk_library() -> Result<PathBuf> {
    let library = std::env::current_exe()?.with_file_name(SLOW_DISK_LIBRARY);
    ensure!(library.exists(), "{} is missing; build cellswarm-slow-disk", library.display());
    Ok(library)
}

/// Returns a copy of `binary` in `directory`, whose pages are cached singly and charged to no board.
/// The kernel may cache the original in blocks of up to 2 MiB, which a process maps whole, so a
/// node's resident memory would depend on how its binary was written.
pub fn copy_executable(binary: &Path, directory: &Path) -> Result<PathBuf> {
    let bytes = std::fs::read(binary)
        .with_context(|| format!("cannot read the node's binary {}", binary.display()))?;
    let path = directory.join("cellswarm");
    let mut file = File::options().write(true).create_new(true).mode(0o700).open(&path)?;
    bytes.chunks(PAGE_BYTES).try_for_each(|page| file.write_all(page))?;
    Ok(path)
}

/// Fails if a process on a card in `disk_directory` exceeds one of the card's limits.
pub fn verify_card(disk_directory: &Path) -> Result<CardMeasurement> {
    let (card, directory) = (Card::create()?, tempfile::tempdir_in(disk_directory)?);
    card.has_queue.store(true, Relaxed);
    let mut command = Command::new(std::env::current_exe()?);
    command.arg("measure-card").arg(directory.path()).stderr(Stdio::inherit());
    command.env("LD_PRELOAD", find_slow_disk_library()?).env(CARD_PATH_VARIABLE, card.get_path());
    let output = command.output()?;
    ensure!(output.status.success(), "the probe failed ({})", output.status);
    let measurement: CardMeasurement = serde_json::from_slice(&output.stdout)?;
    measurement.ensure_within_limits().map(|()| measurement)
}

/// Raises the CPU quota, the memory limit and the link rates and removes the card's queue, or
/// restores them.
pub fn set_limits_lifted(
    scenario: &Scenario,
    network: &Network,
    hardware: &BTreeMap<usize, Arc<Hardware>>,
    is_lifted: bool,
) -> Result<()> {
    let factor = if is_lifted { SETUP_SPEED_FACTOR } else { 1 };
    for hardware in hardware.values() {
        hardware.control_group.scale_cpu_quota(factor as f64)?;
        hardware.control_group.scale_memory_limit(factor)?;
        hardware.card.has_queue.store(scenario.use_cards && !is_lifted, Relaxed);
    }
    if let Some(rate) = scenario.uplink_mbit {
        // The setup's traffic is in proportion to the boards, not to the uplink.
        let lifted_rate = LINK_BITS_PER_SECOND * factor * scenario.board_count as u64;
        network.set_uplink_rate(
            scenario.count_zones(),
            if is_lifted { lifted_rate } else { (rate * 1e6) as u64 },
        )?;
    }
    network.set_link_rate(LINK_BITS_PER_SECOND * factor)
}

impl Boards {
    pub fn start(scenario: &Scenario, network: &Network, paths: &NodePaths) -> Result<Self> {
        let library = find_slow_disk_library()?;
        ControlGroup::remove_stale_groups()?;
        let limits =
            BoardLimits { memory_bytes: MEMORY_LIMIT_BYTES, core_count: scenario.cores_per_board };
        ControlGroup::create(scenario.count_final_boards(), limits)?.verify_cpu_quota()?;
        std::fs::create_dir_all(paths.log_directory)?;
        let mut boards = Self {
            boards: BTreeMap::new(),
            process_ids: ProcessIds::default(),
            earlier_crashes: Vec::new(),
            log_directory: paths.log_directory.into(),
        };
        for (&index, namespace) in &network.boards {
            let control_group = ControlGroup::create(index, limits)?;
            let log_name = format!("{}.log", format_board_name(index));
            let log_file = File::create(paths.log_directory.join(log_name))?;
            let mut command = namespace.build_command();
            control_group.wrap_command(&mut command);
            add_node_arguments(&mut command, scenario, paths, index);
            let card = Card::create()?;
            card.has_queue.store(scenario.use_cards, Relaxed);
            command.env("LD_PRELOAD", &library).env(CARD_PATH_VARIABLE, card.get_path());
            command.process_group(0);
            let card_directory =
                scenario.use_cards.then(|| paths.data_directory.join(format_board_name(index)));
            let hardware = Arc::new(Hardware { control_group, card });
            command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log_file);
            boards.boards.insert(index, Board { command, child: None, hardware, card_directory });
            if index < scenario.board_count {
                boards.start_node(index)?;
            }
        }
        Ok(boards)
    }

    pub fn list_hardware(&self) -> BTreeMap<usize, Arc<Hardware>> {
        self.boards.iter().map(|(&index, board)| (index, board.hardware.clone())).collect()
    }

    /// Does nothing if the board is on another machine, as does [`Self::stop_node`].
    pub fn start_node(&mut self, index: usize) -> Result<()> {
        let Some(board) = self.boards.get_mut(&index) else { return Ok(()) };
        if let Some(mut child) = board.child.take() {
            child.kill().and_then(|()| child.wait())?;
        }
        let child = board.child.insert(board.command.spawn().context("cannot start a node")?);
        self.process_ids.lock().insert(index, child.id());
        Ok(())
    }

    pub fn stop_node(&mut self, index: usize, signal: Signal) -> Result<()> {
        let Some(Board { child: Some(child), card_directory, .. }) = self.boards.get_mut(&index)
        else {
            return Ok(());
        };
        if self.process_ids.lock().remove(&index).is_some() {
            if let Some(status) = child.try_wait()? {
                self.earlier_crashes.push(format!("board {index} exited ({status})"));
                return Ok(());
            }
            kill_process(Pid::from_child(child), signal)?;
            if let Some(directory) = card_directory.clone().filter(|_| signal == Signal::KILL) {
                std::thread::spawn(move || {
                    std::thread::sleep(EXIT_DELAY);
                    if let Err(error) = evict_directory(&directory) {
                        eprintln!("cannot empty the page cache of board {index}: {error:#}");
                    }
                });
            }
        }
        Ok(())
    }

    /// Fails unless every node is in its cgroups and has loaded the slow disk library.
    pub fn verify_limits(&self) -> Result<()> {
        for (index, &pid) in self.process_ids.lock().iter() {
            self.boards[index].hardware.control_group.verify_process(pid)?;
            let mappings = std::fs::read_to_string(format!("/proc/{pid}/maps"))?;
            ensure!(mappings.contains(SLOW_DISK_LIBRARY), "board {index} has no slow disk");
        }
        Ok(())
    }

    /// Describes each node that has exited by itself, and each out-of-memory kill. After a crash,
    /// saves the kernel's log, whose report of a kill has the cgroup's `memory.stat`.
    pub fn list_crashes(&mut self) -> Result<Vec<String>> {
        let mut crashes = self.earlier_crashes.clone();
        for (index, board) in &mut self.boards {
            if self.process_ids.lock().contains_key(index)
                && let Some(child) = &mut board.child
                && let Some(status) = child.try_wait()?
            {
                crashes.push(format!("board {index} exited ({status})"));
            }
            if board.hardware.control_group.count_oom_kills()? > 0 {
                crashes.push(format!("board {index} ran out of memory"));
            }
        }
        if !crashes.is_empty() {
            let log_file = File::create(self.log_directory.join(KERNEL_LOG_NAME))?;
            Command::new("dmesg").stdout(log_file).status().context("cannot run dmesg")?;
        }
        Ok(crashes)
    }
}

impl Drop for Boards {
    fn drop(&mut self) {
        let mut children: Vec<_> =
            self.boards.values_mut().filter_map(|board| board.child.take()).collect();
        children.iter_mut().for_each(|child| drop(child.kill()));
        children.iter_mut().for_each(|child| drop(child.wait()));
    }
}

fn add_node_arguments(command: &mut Command, scenario: &Scenario, paths: &NodePaths, index: usize) {
    let member = scenario.describe_board(index);
    let address = get_board_address(index);
    let join_addresses: Vec<_> = (0..scenario.board_count)
        .step_by(scenario.board_count.div_ceil(JOIN_ADDRESS_COUNT))
        .filter(|&other_index| other_index != index)
        .map(|other_index| format!("{}:{LISTEN_PORT}", get_board_address(other_index)))
        .collect();
    command.arg(paths.binary).arg("node").arg("--key-file").arg(paths.key_file);
    command.arg("--data-dir").arg(paths.data_directory.join(&member.name));
    command.args([
        format!("--name={}", member.name),
        format!("--listen={address}:{LISTEN_PORT}"),
        format!("--http={address}:{HTTP_PORT}"),
        format!("--mqtt={address}:{MQTT_PORT}"),
        "--allow-plain-mqtt".to_owned(),
        format!("--join={}", join_addresses.join(",")),
        format!("--power={}", member.power.unwrap_or_default()),
        format!("--rack={}", member.rack.unwrap_or_default()),
        // The cgroup's limit may already be lifted for the setup when the node reads it.
        format!("--memory-mib={}", MEMORY_LIMIT_BYTES >> 20),
        format!("--weight={}", member.weight),
        format!("--grace-period-seconds={}", scenario.grace_period_seconds),
    ]);
    command.args(scenario.traces_requests.then_some("--log-level=debug"));
    command.args(scenario.get_zone_label(index).map(|zone| format!("--zone={zone}")));
    let zone = scenario.format_zone_name(index);
    command.args(scenario.node_arguments.iter().map(|argument| argument.replace("{zone}", &zone)));
}
