//! Commands that set up and operate a cluster.

#[derive(clap::Subcommand)]
pub enum Command {}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {}
}
