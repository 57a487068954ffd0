//! Boards that run the packaged config file, each in a network namespace on one isolated LAN.

use std::collections::BTreeSet;
use std::fs::File;
use std::net::Ipv4Addr;
use std::process::{Child, Command};

use cellswarm_api::{MemberInfo, MemberList};
use cellswarm_board::Lan;
use serde_json::Value;
use tempfile::TempDir;

use crate::support::{ADD_ONE, BINARY, check_output, wait_until};

const CONFIG_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/cellswarm.toml");
/// The capabilities of the packaged service.
const CAPABILITIES: &str = "-all,+net_admin,+net_raw";
const CELL_COUNT: usize = 8;

pub struct ImagedSite {
    pub lan: Lan,
    /// The boards have the lower host indexes.
    pub operator_index: usize,
    pub ip_addresses: Vec<Ipv4Addr>,
    processes: Vec<Option<Child>>,
    token: String,
    pub directory: TempDir,
}

impl ImagedSite {
    /// Creates the key. No host has an address yet, and no board runs.
    pub fn create(max_board_count: usize) -> Self {
        let site = Self {
            lan: Lan::create(max_board_count + 1).unwrap(),
            operator_index: max_board_count,
            ip_addresses: vec![Ipv4Addr::UNSPECIFIED; max_board_count + 1],
            processes: (0..max_board_count).map(|_| None).collect(),
            token: String::new(),
            directory: TempDir::new().unwrap(),
        };
        let script = "$CELLSWARM keygen swarm.key && $CELLSWARM key export-ca > ca.pem";
        site.run_script(site.operator_index, script).unwrap();
        site
    }

    pub fn set_address(&mut self, index: usize, subnet: u8, host_number: usize) {
        self.ip_addresses[index] = Ipv4Addr::new(198, 18, subnet, host_number as u8);
        self.lan.set_address(index, self.ip_addresses[index]).unwrap();
    }

    pub fn move_to_subnet(&mut self, subnet: u8) {
        (0..=self.operator_index).for_each(|index| self.set_address(index, subnet, index + 1));
    }

    /// Returns the command of a node whose `/sys` holds nothing but `serial_number`.
    pub fn build_node_command(&self, index: usize, serial_number: usize, flags: &str) -> Command {
        let script = format!(
            "mkdir -p sys-{index}/firmware/devicetree/base &&
             printf '%08x\\0' {serial_number} > sys-{index}/firmware/devicetree/base/serial-number &&
             exec unshare --mount sh -c 'mount --no-mtab --bind sys-{index} /sys && exec \"$@\"' sh \
                 setpriv --securebits +noroot --bounding-set {CAPABILITIES} \
                 --inh-caps {CAPABILITIES} --ambient-caps {CAPABILITIES} \
                 $CELLSWARM node --data-dir data-{index} {flags}"
        );
        self.build_script_command(index, &script)
    }

    pub fn start_board(&mut self, index: usize, flags: &str) {
        let log_file = File::create(self.directory.path().join(format!("{index}.log"))).unwrap();
        let mut command = self.build_node_command(index, index + 1, flags);
        self.processes[index] = Some(command.stderr(log_file).spawn().unwrap());
        wait_until(|| self.read_log(index).contains("node started"));
    }

    pub fn get_pid(&self, index: usize) -> u32 {
        self.processes[index].as_ref().unwrap().id()
    }

    pub fn kill_board(&mut self, index: usize) {
        if let Some(mut process) = self.processes[index].take() {
            _ = process.kill().and_then(|()| process.wait());
        }
    }

    pub fn initialize_swarm(&mut self, board_count: usize) {
        let arguments = format!("init --nodes {board_count} --replicas 3 --directory-cells 8");
        self.token = self.run_command(0, &arguments).unwrap()["token"].as_str().unwrap().into();
        std::fs::write(self.directory.path().join("kv.wasm"), cellswarm_examples::KV).unwrap();
        self.run_command(0, "deploy kv.wasm --type kv --timeout 30").unwrap();
    }

    /// Waits until every running board lists exactly those boards, alive and at their addresses.
    /// Returns their replica IDs.
    pub fn wait_for_members(&self) -> BTreeSet<String> {
        let indexes = (0..self.operator_index).filter(|&index| self.processes[index].is_some());
        let is_current = |(member, index): (&MemberInfo, usize)| {
            member.name == format!("node-{:08x}", index + 1)
                && member.status == "alive"
                && member.address == format!("{}:7400", self.ip_addresses[index])
                && member.http_address == Some(format!("{}:7401", self.ip_addresses[index]))
        };
        let mut members = Vec::new();
        for index in indexes.clone() {
            wait_until(|| {
                let Ok(list) = self.run_command(index, "members") else { return false };
                members = serde_json::from_value::<MemberList>(list).unwrap().members;
                members.len() == indexes.clone().count()
                    && members.iter().zip(indexes.clone()).all(is_current)
            });
        }
        members.into_iter().map(|member| member.replica_id).collect()
    }

    pub fn increment_counters(&self, board_index: usize, expected_value: u64) {
        for cell_index in 0..CELL_COUNT {
            let arguments = format!("call kv/{cell_index} add '{ADD_ONE}' --timeout 30");
            let reply = self.run_command(board_index, &arguments).unwrap();
            assert_eq!(reply["payload"]["value"], expected_value);
        }
    }

    pub fn run_script(&self, host_index: usize, script: &str) -> Result<Vec<u8>, String> {
        check_output(&mut self.build_script_command(host_index, script))
    }

    pub fn run_command(&self, board_index: usize, arguments: &str) -> Result<Value, String> {
        let ip_address = &self.ip_addresses[board_index];
        let script = format!("$CELLSWARM {arguments} --json --url https://{ip_address}:7401");
        Ok(serde_json::from_slice(&self.run_script(self.operator_index, &script)?).unwrap())
    }

    pub fn build_script_command(&self, host_index: usize, script: &str) -> Command {
        let mut command = self.lan.hosts[host_index].build_command();
        // An empty IFS keeps a path with spaces in one argument.
        command.args(["sh", "-c", &format!("IFS=; {script}")]).current_dir(&self.directory).envs([
            ("CELLSWARM", BINARY),
            ("CELLSWARM_CA_FILE", "ca.pem"),
            ("CELLSWARM_CONFIG", CONFIG_PATH),
            ("CELLSWARM_KEY_FILE", "swarm.key"),
            ("CELLSWARM_TOKEN", &self.token),
        ]);
        command
    }

    fn read_log(&self, index: usize) -> String {
        std::fs::read_to_string(self.directory.path().join(format!("{index}.log")))
            .unwrap_or_default()
    }
}

impl Drop for ImagedSite {
    fn drop(&mut self) {
        for index in 0..self.operator_index {
            self.kill_board(index);
            if std::thread::panicking() {
                eprintln!("log of board {index}:\n{}", self.read_log(index));
            }
        }
    }
}
