//! The commands. Each module has an `Arguments` type and a `run` function.

mod completions;
mod context;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Store the URLs and token of each swarm under a name
    Context(context::Arguments),
    /// Print a shell completion script
    Completions(completions::Arguments),
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Context(arguments) => context::run(arguments),
            Self::Completions(arguments) => completions::run(arguments),
        }
    }
}
