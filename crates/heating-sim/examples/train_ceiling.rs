//! Optimises the oracle policy, and compares it with the embedded one on generated fleets.

use std::path::PathBuf;

use clap::Parser;
use pessimist_heating_sim::{Fleet, FleetSettings, OracleSettings, PolicyScorer, train_oracle};

#[derive(Parser)]
struct Arguments {
    /// Number of gradient steps, each on 256 episodes
    #[arg(long, default_value_t = 1500)]
    iterations: usize,
    #[arg(long, default_value_t = 3e-3)]
    learning_rate: f32,
    /// Optimise for the plants of the fleet with this seed, instead of for random plants
    #[arg(long)]
    fleet_seed: Option<u64>,
    /// Where to write the controller; the embedded one is crates/heating-sim/src/oracle/oracle.onnx
    #[arg(long)]
    output: Option<PathBuf>,
}

fn main() -> anyhow::Result<()> {
    let Arguments { iterations, learning_rate, fleet_seed, output } = Arguments::parse();
    let create_fleet = |seed| Fleet::new(FleetSettings { seed, ..FleetSettings::default() });
    let plants = match fleet_seed {
        Some(seed) => create_fleet(seed)?.sites.iter().map(|site| site.plant).collect(),
        None => Vec::new(),
    };
    let policy = train_oracle(&OracleSettings { iteration_count: iterations, learning_rate, plants })?;
    if let Some(path) = output {
        std::fs::write(path, policy.to_onnx())?;
    }
    for seed in fleet_seed.map_or(vec![0, 1, 2], |seed| vec![seed]) {
        let evaluation = PolicyScorer::new(&create_fleet(seed)?).evaluate_policy(&policy)?;
        println!(
            "fleet seed {seed}: score {:.3}, embedded ceiling {:.3}, best operator {:.3}, headroom share {:.1}%",
            evaluation.score,
            evaluation.ceiling,
            evaluation.best_logging_policy,
            100.0 * evaluation.headroom_share
        );
    }
    Ok(())
}
