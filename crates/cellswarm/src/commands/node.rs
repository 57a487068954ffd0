//! `cellswarm node`: runs one node until SIGINT or SIGTERM.

use anyhow::Result;
use cellswarm_launcher::{bind_lifetime_to_launcher, wait_for_termination};
pub use cellswarm_server::NodeSettings as Arguments;
use cellswarm_server::run_node;

use crate::allocator::configure_allocator;

pub async fn run(arguments: Arguments) -> Result<()> {
    configure_allocator();
    bind_lifetime_to_launcher()?;
    // The flags follow the names of the program and the command.
    let settings = arguments.merge_config_file(std::env::args_os().skip(2))?;
    run_node(settings, wait_for_termination()).await
}
