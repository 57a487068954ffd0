//! The scenario file: topology, loads and faults. Times are in seconds from the start of the load.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use cellswarm_client::api::{DEFAULT_REPLICA_COUNT, RuleDefinition};
use cellswarm_load::{Peak, StateLayout};
use cellswarm_membership::{DEFAULT_GRACE_PERIOD, DEFAULT_WEIGHT, PlacementMember};
use cellswarm_types::ReplicaId;
use serde::{Deserialize, Serialize};

use crate::degradation::{Degradation, DegradationRotation};

const MIN_STRIPS_PER_ZONE: usize = 3;
const MAX_DURATION_SECONDS: f64 = 20_000.0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    pub description: String,
    pub duration_seconds: f64,
    pub sample_interval_seconds: u64,
    /// The concurrency with which cells are created.
    pub setup_requests_per_board: u8,
    pub seed: u64,
    /// False on machines that are too small or too busy for the latency limit.
    pub checks_latency: bool,
    /// Multiplies the rate of every load.
    pub rate_factor: f64,
    /// Multiplies the boards of the site and of each strip and rack, and the cells and rate of
    /// each load that has more than one cell. [`Scenario::load`] applies it.
    pub scale_factor: f64,
    /// Requests every cell as soon as it regains its majority, and checks the time of its answer.
    pub checks_regained_majorities: bool,
    /// After a site outage, the boards start in a random order during this time.
    pub boot_period_seconds: f64,
    pub board_count: usize,
    /// The CPU quota of a node with its child processes.
    pub cores_per_board: f64,
    /// Gives each board a card's command queue, and charges its memory for the node's executable.
    pub use_cards: bool,
    /// Before the run, the disks receive the writes of this much load, unless they already have.
    pub disk_age_seconds: f64,
    pub strip_size: usize,
    /// The sizes of the first strips. The remaining ones have `strip_size` boards.
    pub first_strip_sizes: Vec<usize>,
    /// The boards of these strips have no power or rack label.
    pub unlabeled_strips: Vec<usize>,
    pub rack_size: usize,
    /// Above 0, consecutive strips form zones. The last zone also gets the remaining strips.
    pub strips_per_zone: usize,
    /// The rate that all traffic between a zone and the others shares, in each direction.
    pub uplink_mbit: Option<f64>,
    pub first_board_weight: u32,
    pub grace_period_seconds: u64,
    /// `{zone}` stands for the name of the board's zone.
    pub node_arguments: Vec<String>,
    /// Makes the nodes log a sample of the requests, which splits their latency into phases.
    pub traces_requests: bool,
    /// The placement rules, by name, which are set before any cell is created.
    pub placement: BTreeMap<String, RuleDefinition>,
    pub loads: Vec<Load>,
    /// Multiplies the rate of every load for a time.
    pub peak: Option<Peak>,
    pub faults: Vec<Fault>,
    pub degradations: Vec<Degradation>,
    pub degradation_rotation: Option<DegradationRotation>,
    /// Arguments of `cellswarm`, separated by spaces. The first machine runs them in turn.
    pub commands: Vec<String>,
}

impl Default for Scenario {
    fn default() -> Self {
        Self {
            description: String::new(),
            duration_seconds: 60.0,
            sample_interval_seconds: 2,
            setup_requests_per_board: 4,
            seed: 0,
            checks_latency: true,
            rate_factor: 1.0,
            scale_factor: 1.0,
            checks_regained_majorities: false,
            boot_period_seconds: 0.0,
            board_count: 300,
            cores_per_board: 0.2,
            use_cards: false,
            disk_age_seconds: 0.0,
            strip_size: 25,
            first_strip_sizes: Vec::new(),
            unlabeled_strips: Vec::new(),
            rack_size: 15,
            strips_per_zone: 0,
            uplink_mbit: None,
            first_board_weight: DEFAULT_WEIGHT,
            grace_period_seconds: DEFAULT_GRACE_PERIOD.as_secs(),
            node_arguments: Vec::new(),
            placement: BTreeMap::new(),
            loads: Vec::new(),
            traces_requests: false,
            peak: None,
            faults: Vec::new(),
            degradations: Vec::new(),
            degradation_rotation: None,
            commands: Vec::new(),
        }
    }
}

/// A set of cells and the traffic to them. Most fields are those of [`cellswarm_load::Workload`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Load {
    pub name: String,
    pub role: LoadRole,
    pub cell_count: u64,
    /// 0 leaves the cells idle.
    pub rate: f64,
    pub start_seconds: f64,
    pub end_seconds: Option<f64>,
    /// `None` is a mix of 1 to 64 KiB.
    pub state_kib: Option<usize>,
    pub layout: StateLayout,
    /// If set, the cells have no state but a counter, and each write loops this many times.
    pub slow_iterations: Option<u64>,
    pub zipf_exponent: f64,
    /// Gives all machines one Zipf ranking, instead of one each.
    pub ranks_across_machines: bool,
    pub hot_fraction: f64,
    pub hot_sender_count: usize,
    pub read_fraction: f64,
    pub duplicate_fraction: f64,
    pub burst_factor: f64,
    pub use_direct_routing: bool,
    /// Above 0, the load takes the device path, with this many MQTT connections per board.
    pub devices_per_board: usize,
    /// The relative numbers of devices on the boards, which take these values in turn.
    pub device_weights: Vec<usize>,
    /// Names each cell `NAME-BOARD-NUMBER`, and connects its probes to that board.
    pub has_board_cells: bool,
    /// A cell gets as many devices as keep each at or below this many messages/s.
    pub max_device_rate: Option<f64>,
    pub use_qos_0: bool,
    pub use_gateways: bool,
    pub use_all_addresses: bool,
    pub use_message_ids: bool,
    pub http_sender_count: usize,
    /// Each device is replaced after this time by one with a new connection and sender.
    pub device_lifetime_seconds: Option<u32>,
    /// On the device path, the cells take this many copies of their type in turn.
    pub type_count: u64,
    /// Replaces `rate` with the highest goodput that a search from it finds before the run.
    pub measures_capacity: bool,
}

impl Default for Load {
    fn default() -> Self {
        Self {
            name: "cells".to_owned(),
            role: LoadRole::Held,
            cell_count: 1,
            rate: 0.0,
            start_seconds: 0.0,
            end_seconds: None,
            state_kib: None,
            layout: StateLayout::Keys,
            slow_iterations: None,
            zipf_exponent: 0.0,
            ranks_across_machines: false,
            hot_fraction: 0.0,
            hot_sender_count: 1,
            read_fraction: 0.0,
            duplicate_fraction: 0.0,
            burst_factor: 1.0,
            use_direct_routing: true,
            devices_per_board: 0,
            device_weights: vec![1],
            has_board_cells: false,
            max_device_rate: None,
            use_qos_0: false,
            use_gateways: false,
            use_all_addresses: false,
            use_message_ids: false,
            http_sender_count: 0,
            device_lifetime_seconds: None,
            type_count: 1,
            measures_capacity: false,
        }
    }
}

/// The latency requirement of a load. The answers of every load are checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LoadRole {
    Held,
    /// It may be late or refused, but the other loads must be held.
    Interference,
    /// It exceeds the site's capacity, so no load needs to be held while it runs.
    Overload,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub start_seconds: f64,
    /// `None` is permanent.
    pub end_seconds: Option<f64>,
    /// This many of the stopped boards never start again.
    #[serde(default)]
    pub permanent_board_count: usize,
    pub action: FaultAction,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum FaultAction {
    /// The boards become silent, and their nodes get SIGKILL.
    PowerLoss(BoardSet),
    /// The nodes get SIGTERM.
    Shutdown(BoardSet),
    /// Separates the sets from each other and from the remaining boards.
    Partition(Vec<BoardSet>),
    /// Drops packets in one direction.
    Block { from: BoardSet, to: BoardSet },
    /// This many new boards start and join. They continue the strips and racks, and get no clients.
    Join(usize),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BoardSet {
    All,
    Indices(Vec<usize>),
    Strips(Vec<usize>),
    Zones(Vec<usize>),
    RandomFraction(f64),
    /// Replicas of the first load's first cell, by placement rank. Rank 0 is the preferred host.
    Replicas(Vec<usize>),
    /// The power strips of those replicas.
    ReplicaStrips(Vec<usize>),
}

impl Scenario {
    /// Merges the files and then the TOML lines in `overrides`. A later top-level key replaces
    /// an earlier one.
    pub fn load(paths: &[impl AsRef<Path>], overrides: &[String]) -> Result<Self> {
        let mut table = toml::Table::new();
        for path in paths.iter().map(AsRef::as_ref) {
            let read_table = || anyhow::Ok(std::fs::read_to_string(path)?.parse::<toml::Table>()?);
            table.extend(read_table().with_context(|| format!("cannot read {}", path.display()))?);
        }
        for line in overrides {
            let parsed_line = line.parse::<toml::Table>();
            table.extend(parsed_line.with_context(|| format!("invalid --set {line}"))?);
        }
        let mut scenario: Self = table.try_into().context("invalid scenario")?;
        scenario.apply_scale_factor();
        scenario.validate().context("invalid scenario")?;
        Ok(scenario)
    }

    fn apply_scale_factor(&mut self) {
        let factor = std::mem::replace(&mut self.scale_factor, 1.0);
        let sizes = [&mut self.board_count, &mut self.strip_size, &mut self.rack_size];
        let join_counts = self.faults.iter_mut().filter_map(|fault| match &mut fault.action {
            FaultAction::Join(count) => Some(count),
            _ => None,
        });
        for size in sizes.into_iter().chain(&mut self.first_strip_sizes).chain(join_counts) {
            *size = ((*size as f64 * factor).round() as usize).max(usize::from(*size > 0));
        }
        self.uplink_mbit = self.uplink_mbit.map(|rate| rate * factor);
        for load in self.loads.iter_mut().filter(|load| load.cell_count > 1) {
            load.cell_count = (load.cell_count as f64 * factor).round() as u64;
            load.rate *= factor;
        }
    }

    /// Returns the board's labels. The replica ID is the board index: placement hashes only names.
    pub fn describe_board(&self, index: usize) -> PlacementMember {
        let strip = self.get_strip(index);
        let has_labels = !self.unlabeled_strips.contains(&strip);
        PlacementMember {
            name: format_board_name(index),
            replica: ReplicaId(index as u64),
            power: has_labels.then(|| format!("strip-{strip}")),
            rack: has_labels.then(|| format!("rack-{}", index / self.rack_size)),
            weight: if index == 0 { self.first_board_weight } else { DEFAULT_WEIGHT },
        }
    }

    /// Returns the number of the strip that powers a board, whatever its label says.
    pub fn get_strip(&self, board_index: usize) -> usize {
        let mut offset = board_index;
        for (strip, &size) in self.first_strip_sizes.iter().enumerate() {
            let Some(remainder) = offset.checked_sub(size) else { return strip };
            offset = remainder;
        }
        self.first_strip_sizes.len() + offset / self.strip_size
    }

    pub fn count_zones(&self) -> usize {
        (self.get_strip(self.board_count - 1) + 1).checked_div(self.strips_per_zone).unwrap_or(1)
    }

    pub fn get_zone(&self, board_index: usize) -> usize {
        let zone = self.get_strip(board_index).checked_div(self.strips_per_zone).unwrap_or(0);
        zone.min(self.count_zones() - 1)
    }

    pub fn format_zone_name(&self, board_index: usize) -> String {
        format!("zone-{}", self.get_zone(board_index))
    }

    /// Returns the board's `--zone`. Only a scenario with rules has one, so the others run any release.
    pub fn get_zone_label(&self, board_index: usize) -> Option<String> {
        (self.strips_per_zone > 0 && !self.placement.is_empty())
            .then(|| self.format_zone_name(board_index))
    }

    /// Returns the board indices of each zone.
    pub fn list_zones(&self) -> Vec<Range<usize>> {
        let boards = Vec::from_iter(0..self.count_final_boards());
        let zones = boards.chunk_by(|&left, &right| self.get_zone(left) == self.get_zone(right));
        zones.map(|boards| boards[0]..boards[0] + boards.len()).collect()
    }

    /// Returns the time at which boards join, and their number.
    pub fn list_joins(&self) -> impl Iterator<Item = (f64, usize)> {
        self.faults.iter().filter_map(|fault| match fault.action {
            FaultAction::Join(count) => Some((fault.start_seconds, count)),
            _ => None,
        })
    }

    pub fn count_final_boards(&self) -> usize {
        self.board_count + self.list_joins().map(|(_, count)| count).sum::<usize>()
    }

    pub fn get_load_period(&self, load: &Load) -> Range<f64> {
        load.start_seconds..load.end_seconds.unwrap_or(self.duration_seconds)
    }

    /// The period of a site outage ends when its last board starts.
    pub fn get_fault_period(&self, fault: &Fault) -> Range<f64> {
        let boot_seconds = if fault.is_site_outage() { self.boot_period_seconds } else { 0.0 };
        fault.start_seconds
            ..fault.end_seconds.map_or(self.duration_seconds, |end| end + boot_seconds)
    }

    fn validate(&self) -> Result<()> {
        let duration = self.duration_seconds;
        ensure!(
            (1.0..=MAX_DURATION_SECONDS).contains(&duration),
            "duration_seconds is {duration}, but must be 1 to {MAX_DURATION_SECONDS}"
        );
        ensure!(
            self.strip_size > 0 && self.rack_size > 0 && self.sample_interval_seconds > 0,
            "strip_size, rack_size and sample_interval_seconds must be at least 1"
        );
        ensure!(
            self.board_count >= DEFAULT_REPLICA_COUNT,
            "board_count must be at least {DEFAULT_REPLICA_COUNT}"
        );
        ensure!(self.disk_age_seconds >= 0.0, "disk_age_seconds must be at least 0");
        ensure!(self.cores_per_board >= 0.1, "cores_per_board must be at least 0.1");
        ensure!(
            self.boot_period_seconds == 0.0 || self.checks_regained_majorities,
            "boot_period_seconds requires checks_regained_majorities"
        );
        ensure!(
            self.faults.is_empty() || self.loads.iter().all(|load| !load.use_qos_0),
            "use_qos_0 cannot be checked with faults, during which any publish may be lost"
        );
        ensure!(
            self.list_joins().next().is_none() || self.faults.len() == 1,
            "join must be the only fault, because the checks of others assume that no cell has moved"
        );
        ensure!(
            self.strips_per_zone == 0
                || self.strips_per_zone >= MIN_STRIPS_PER_ZONE && self.count_zones() >= 2,
            "strips_per_zone must be at least {MIN_STRIPS_PER_ZONE}, and give at least two zones"
        );
        ensure!(
            self.uplink_mbit.is_none_or(|rate| rate >= 0.1 && self.strips_per_zone > 0),
            "uplink_mbit must be at least 0.1, and requires strips_per_zone"
        );
        ensure!(
            self.peak.is_none_or(|peak| peak.rate_factor > 0.0),
            "the peak's rate_factor must be above 0"
        );
        ensure!(!self.loads.is_empty(), "at least one [[loads]] table is required");
        for (index, load) in self.loads.iter().enumerate() {
            let (name, rate) = (&load.name, load.rate * self.rate_factor);
            let is_unique = self.loads[..index].iter().all(|other| other.name != *name);
            ensure!(is_unique, "two loads have the name {name}");
            ensure!(rate >= 0.0, "the rate of the load {name} is {rate}, but must be at least 0");
            ensure!(
                rate > 0.0 || !load.measures_capacity,
                "the load {name} has measures_capacity, so its rate must be above 0"
            );
            load.validate().with_context(|| format!("invalid load {name}"))?;
        }
        let load_periods = self.loads.iter().map(|load| self.get_load_period(load));
        let fault_periods = self.faults.iter().map(|fault| self.get_fault_period(fault));
        let peak_period = self.peak.map(|peak| peak.start_seconds..peak.end_seconds);
        load_periods
            .chain(fault_periods)
            .chain(peak_period)
            .try_for_each(|period| self.validate_period(&period))
    }

    pub fn validate_period(&self, &Range { start, end }: &Range<f64>) -> Result<()> {
        let duration = self.duration_seconds;
        ensure!(
            0.0 <= start && start < end && end <= duration,
            "the period from {start} to {end} s is empty or outside 0 to {duration} s"
        );
        Ok(())
    }
}

pub fn format_board_name(index: usize) -> String {
    format!("board-{index}")
}

pub fn parse_board_name(name: &str) -> Option<usize> {
    name.strip_prefix("board-")?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::degradation::resolve_degradations;
    use crate::faults::resolve_faults;

    const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios");

    #[test]
    fn accepts_every_scenario_of_the_repository() {
        for entry in std::fs::read_dir(DIRECTORY).unwrap() {
            let paths = [Path::new(DIRECTORY).join("site.toml"), entry.unwrap().path()];
            let scenario = Scenario::load(&paths, &[]).unwrap();
            resolve_faults(&scenario).and_then(|_| resolve_degradations(&scenario)).unwrap();
        }
    }

    #[test]
    fn names_the_invalid_setting() {
        for (line, expected) in [
            ("boards = 3", "unknown field `boards`"),
            ("strip_size = 0", "strip_size"),
            ("strips_per_zone = 2", "strips_per_zone"),
            ("uplink_mbit = 10", "strips_per_zone"),
            ("loads = [{ device_weights = [] }]", "device_weights"),
            (
                "degradations = [{ start_seconds = 1, boards = 'all', kind.loss_percent = 0 }]",
                "1 to 100",
            ),
            ("loads = [{ state_kib = 0 }]", "state_kib"),
            ("loads = [{ start_seconds = 900 }]", "period from 900"),
            ("faults = [{ start_seconds = 1, action.shutdown.strips = [12] }]", "no board"),
            ("faults = [{ start_seconds = 1, action.shutdown.replicas = [5] }]", "rank 5"),
        ] {
            let scenario = Scenario::load(&[format!("{DIRECTORY}/site.toml")], &[line.to_owned()]);
            let error = scenario
                .and_then(|scenario| resolve_faults(&scenario).and(resolve_degradations(&scenario)))
                .unwrap_err();
            assert!(format!("{error:#}").contains(expected), "{error:#}");
        }
    }
}
