//! Commands that apply a policy at a plant.

mod advise;
mod encoding;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Recommend setpoints for a plant's log, or for live observations on standard input
    Advise(advise::Arguments),
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Advise(arguments) => advise::advise_plant(&arguments),
    }
}
