//! Commands that run a coordinator node.

#[derive(clap::Subcommand)]
pub enum Command {}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {}
}
