//! The size, workload and background fault rates of a run.

use std::time::Duration;

use cellswarm_membership::{DEFAULT_GRACE_PERIOD, DEFAULT_WEIGHT};
use cellswarm_protocol::Settings;

use crate::CpuCosts;
use crate::random::Random;

/// One in this many random runs has zones and placement rules.
const ZONE_SEED_INTERVAL: u64 = 5;

/// The default is a healthy swarm of boards with five replicas per cell.
#[derive(Clone, Debug)]
pub struct Parameters {
    pub seed: u64,
    pub node_count: usize,
    pub replica_count: usize,
    pub directory_count: u32,
    /// Node `index` is in power domain `index % power_domain_count`.
    pub power_domain_count: usize,
    /// Node `index` is in `zone-{index % zone_count}`. With 0, nodes have no zone.
    pub zone_count: usize,
    pub first_node_weight: u32,
    pub grace_period: Duration,
    pub value_cache_bytes: usize,
    pub awake_replica_count: usize,
    pub max_inbox_bytes: usize,
    pub hot_ingress_count: u32,
    pub log_bytes: u64,
    pub max_disk_latency: Duration,
    pub cpu_costs: CpuCosts,
    pub network: NetworkParameters,
    pub engine: EngineParameters,
    pub load: LoadParameters,
}

#[derive(Clone, Copy, Debug)]
pub struct NetworkParameters {
    pub link_bits_per_second: u64,
    /// Each datagram draws its own latency, so a larger value also reorders more.
    pub max_latency: Duration,
    pub loss_probability: f64,
    pub duplication_probability: f64,
    pub long_delay_probability: f64,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct EngineParameters {
    pub deferral_probability: f64,
    pub refusal_probability: f64,
    /// If true, half of the writing calls defer their reply.
    pub defers_replies: bool,
    /// The size of an incompressible state entry, and of the padding of some requests and replies.
    pub padding_bytes: usize,
    /// The size of a further incompressible entry, which only the first write of a cell stores.
    pub initial_state_bytes: usize,
    /// The size of a further incompressible entry, which each write replaces.
    pub rewritten_bytes: usize,
    /// The number of further entries of about 200 bytes, of which each write changes one.
    pub row_count: usize,
    /// If set, an `append` also emits an event, sends to a cell and sets a timer with this delay.
    pub timer_delay: Option<Duration>,
    /// If set, only the cell of this name has those effects.
    pub effect_cell: Option<&'static str>,
}

#[derive(Clone, Copy, Debug)]
pub struct LoadParameters {
    pub cell_count: usize,
    pub sender_count: usize,
    pub subscriber_count: usize,
    pub has_backups: bool,
    pub mean_message_interval: Duration,
    /// A node with this many unanswered attempts gets no new message.
    pub max_pending_per_node: usize,
    pub max_attempt_count: usize,
    pub timeout: Duration,
    /// The probability that a message is also sent through a second node.
    pub hedge_probability: f64,
    /// The probability that a generated write is replaced by a read of its key.
    pub read_probability: f64,
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            seed: 0,
            node_count: 7,
            replica_count: 5,
            directory_count: 1,
            power_domain_count: usize::MAX,
            zone_count: 0,
            first_node_weight: DEFAULT_WEIGHT,
            grace_period: DEFAULT_GRACE_PERIOD,
            value_cache_bytes: Settings::DEFAULT_VALUE_CACHE_BYTES,
            awake_replica_count: Settings::DEFAULT_AWAKE_REPLICA_COUNT,
            max_inbox_bytes: Settings::DEFAULT_MAX_INBOX_BYTES,
            hot_ingress_count: Settings::DEFAULT_HOT_INGRESS_COUNT,
            log_bytes: 32 << 10,
            max_disk_latency: Duration::from_millis(20),
            cpu_costs: CpuCosts::default(),
            network: NetworkParameters::default(),
            engine: EngineParameters {
                timer_delay: Some(Duration::from_secs(1)),
                ..EngineParameters::default()
            },
            load: LoadParameters {
                cell_count: 4,
                sender_count: 8,
                subscriber_count: 2,
                has_backups: false,
                mean_message_interval: Duration::from_millis(25),
                max_pending_per_node: 16,
                max_attempt_count: 4,
                timeout: Duration::from_secs(2),
                hedge_probability: 0.05,
                read_probability: 0.0,
            },
        }
    }
}

impl Default for NetworkParameters {
    fn default() -> Self {
        Self {
            link_bits_per_second: 10_000_000,
            max_latency: Duration::from_millis(1),
            loss_probability: 0.01,
            duplication_probability: 0.0,
            long_delay_probability: 0.0,
        }
    }
}

impl Parameters {
    /// A few runs are large in one dimension, to reach the protocol's size and pacing limits.
    pub(crate) fn draw_parameters(random: &mut Random) -> Self {
        let mut parameters = Self::draw_small_parameters(random);
        match random.draw_index(80) {
            0 => {
                parameters.engine.padding_bytes = 140_000;
                parameters.load.mean_message_interval = Duration::from_millis(100);
            }
            1 => parameters.load.cell_count = 60,
            2 => (parameters.replica_count, parameters.node_count) = (7, 9),
            // Enough members for the placement to use neighbors.
            3 | 4 => parameters.node_count = 14,
            5..=16 => parameters.force_paging(),
            _ => {}
        }
        // A zone then has fewer members than replicas in some runs, and spare ones in others.
        if parameters.seed.is_multiple_of(ZONE_SEED_INTERVAL) {
            (parameters.zone_count, parameters.node_count) = (2, parameters.node_count + 2);
        }
        parameters
    }

    /// Gives each cell more state than the cache holds, and makes the store write new bases often.
    pub fn force_paging(&mut self) {
        self.engine.row_count = 120;
        self.value_cache_bytes = 20 << 10;
        self.log_bytes = 4 << 10;
        self.load.cell_count = self.load.cell_count.min(3);
    }

    fn draw_small_parameters(random: &mut Random) -> Self {
        let replica_count = random.draw_element(&[3, 3, 5]);
        let seed = random.draw_seed();
        Self {
            seed,
            node_count: replica_count + random.draw_index(4),
            replica_count,
            directory_count: random.draw_element(&[1, 1, 2]),
            power_domain_count: random.draw_element(&[3, 5, usize::MAX]),
            zone_count: 0,
            first_node_weight: DEFAULT_WEIGHT,
            grace_period: random.draw_milliseconds(&[500, 2000, 8000]),
            value_cache_bytes: random.draw_element(&[0, 8 << 10, 16 << 20, 16 << 20]),
            awake_replica_count: [0, 2, Settings::DEFAULT_AWAKE_REPLICA_COUNT][seed as usize % 3],
            max_inbox_bytes: random.draw_element(&[30, 100, Settings::DEFAULT_MAX_INBOX_BYTES]),
            hot_ingress_count: if seed.is_multiple_of(4) {
                0
            } else {
                Settings::DEFAULT_HOT_INGRESS_COUNT
            },
            log_bytes: random.draw_element(&[2 << 10, 16 << 10, 64 << 10]),
            max_disk_latency: random.draw_milliseconds(&[1, 10, 40, 120]),
            cpu_costs: CpuCosts::default(),
            network: NetworkParameters {
                max_latency: random.draw_milliseconds(&[1, 1, 5, 30, 150]),
                loss_probability: random.draw_element(&[0.0, 0.01, 0.05, 0.2]),
                duplication_probability: random.draw_element(&[0.0, 0.0, 0.1]),
                long_delay_probability: random.draw_element(&[0.0, 0.01, 0.1]),
                ..NetworkParameters::default()
            },
            engine: EngineParameters {
                deferral_probability: random.draw_element(&[0.0, 0.05, 0.9]),
                refusal_probability: random.draw_element(&[0.0, 0.0, 0.2]),
                padding_bytes: random.draw_element(&[0, 0, 0, 600, 3000, 12_000]),
                initial_state_bytes: 0,
                defers_replies: false,
                rewritten_bytes: 0,
                row_count: 0,
                effect_cell: None,
                timer_delay: random
                    .draw_bool(0.7)
                    .then(|| random.draw_milliseconds(&[0, 50, 1500])),
            },
            load: LoadParameters {
                cell_count: random.draw_element(&[1, 1, 2, 3, 6]),
                sender_count: random.draw_element(&[1, 4, 30]),
                subscriber_count: random.draw_index(3),
                has_backups: random.draw_bool(0.5),
                mean_message_interval: random.draw_milliseconds(&[10, 25, 25, 100, 600]),
                max_pending_per_node: random.draw_element(&[2, 4]),
                max_attempt_count: random.draw_element(&[1, 3, 5]),
                timeout: random.draw_milliseconds(&[300, 1000, 3000]),
                read_probability: random.draw_element(&[0.0, 0.0, 0.7]),
                hedge_probability: random.draw_element(&[0.0, 0.1, 0.5]),
            },
        }
    }
}
