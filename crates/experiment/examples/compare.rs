//! `pessimist compare` without the cluster's crates, so that it rebuilds quickly after a change to the learner.

use clap::Parser;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    experiment: pessimist_experiment::Experiment,
}

fn main() -> anyhow::Result<()> {
    Arguments::parse().experiment.run(&mut std::io::stdout())
}
