//! Injects faults into real node processes under load, records what clients send and receive, and
//! checks each promise. It needs Linux and FUSE, but not root. See `docs/testing.md`.

mod clients;
mod data_directory;
mod load;
mod node_faults;
mod observation;
mod random_faults;
mod testbed;
mod ticker;
mod wall_clock;

pub use cellswarm_fault_disk::DiskFault;
pub use cellswarm_launcher::{LinkConditions, Network, NetworkFault};
pub use clients::{ATTEMPT_TIMEOUT, Clients, MessageIndex};
pub use data_directory::{Damage, DataDirectory, DirectoryImage};
pub use load::Load;
pub use node_faults::NodeFault;
pub use observation::{retry_until_success, wait_until};
pub use random_faults::run_random_faults;
pub use testbed::{Testbed, TestbedOptions, create_cell_names};
pub use ticker::Ticker;
pub use wall_clock::create_clock_environment;
