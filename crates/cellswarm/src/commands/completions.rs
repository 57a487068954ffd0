//! `cellswarm completions`: prints a shell completion script.

use anyhow::Result;
use clap::CommandFactory;

use crate::CommandLine;
use crate::output::print_line;

#[derive(clap::Args)]
pub struct Arguments {
    shell: clap_complete::Shell,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(arguments.shell, &mut CommandLine::command(), "cellswarm", &mut script);
    print_line(String::from_utf8(script)?.trim_end())
}
