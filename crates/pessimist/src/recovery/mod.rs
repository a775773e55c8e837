//! Commands that back up, restore and repair a cluster.

#[derive(clap::Subcommand)]
pub enum Command {}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {}
}
