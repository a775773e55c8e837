//! Benchmarks of the site's training step and the coordinator's scoring pass. Each prints one JSON line.
//!
//! `benchmarks/peers/compare.py` runs them alternately with JAX, PyTorch and NumPy.

mod ensemble;
mod regression;
mod td3_bc;

use std::time::Instant;

use clap::{Parser, Subcommand};
use pessimist_nn::{Activation, Architecture, InstructionSet, Precision, select_instruction_set};
use serde_json::json;

const OBSERVATION_COUNT: usize = 20;
const ACTION_COUNT: usize = 2;

#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    benchmark: Benchmark,
    /// Widths of the hidden layers
    #[arg(long, global = true, value_delimiter = ',', default_value = "64,64")]
    widths: Vec<usize>,
    /// Permit BF16 products in wide layers
    #[arg(long, global = true)]
    bf16: bool,
    /// Use SiLU in place of ReLU in the critics
    #[arg(long, global = true)]
    silu: bool,
    /// avx512_bf16, avx512, avx2 or portable [default: the fastest that the CPU supports]
    #[arg(long, global = true, value_parser = |name: &str| serde_json::from_value::<InstructionSet>(name.into()))]
    instruction_set: Option<InstructionSet>,
}

#[derive(Subcommand)]
enum Benchmark {
    /// Twin-critic TD3+BC steps on one thread, batch sampling included
    Train {
        #[arg(long, default_value_t = 2.0)]
        seconds: f64,
    },
    /// Fit one critic to a known function at batch 128, a wide one on every core, then measure its BF16 error
    Fit {
        #[arg(long, default_value_t = 10_000)]
        step_count: usize,
    },
    /// Parse, validate and evaluate uploaded critic heads, on every core of the affinity mask
    Score {
        #[arg(long, default_value_t = 240)]
        head_count: usize,
        /// The default is 1,024 states with 5 actions each
        #[arg(long, default_value_t = 5120)]
        row_count: usize,
    },
}

fn count_weights(architecture: &Architecture) -> usize {
    architecture.iterate_layers().map(|layer| layer.get_weight_range().len()).sum()
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    if let Some(instruction_set) = arguments.instruction_set {
        select_instruction_set(instruction_set)?;
    }
    let precision = if arguments.bf16 { Precision::Bf16 } else { Precision::F32 };
    let critic = Architecture::new(OBSERVATION_COUNT + ACTION_COUNT, &arguments.widths, 1)
        .with_hidden_activation(if arguments.silu { Activation::Silu } else { Activation::Relu });
    let result = match arguments.benchmark {
        Benchmark::Train { seconds } => {
            let mut trainer = td3_bc::Trainer::new(critic, precision)?;
            let mut critic_loss = trainer.run_step_pair();
            // On a shared host, the fastest pair shows the speed without interference.
            let (start, mut step_count, mut best_rate) = (Instant::now(), 0.0, 0.0_f64);
            while start.elapsed().as_secs_f64() < seconds {
                let pair_start = Instant::now();
                critic_loss = trainer.run_step_pair();
                best_rate = best_rate.max(2.0 / pair_start.elapsed().as_secs_f64());
                step_count += 2.0;
            }
            let rate = step_count / start.elapsed().as_secs_f64();
            let gflops = rate * trainer.count_flops_per_step() as f64 / 1e9;
            json!({"steps_per_second": rate.round(), "best_steps_per_second": best_rate.round(), "gflops": gflops.round(), "critic_loss": critic_loss})
        }
        Benchmark::Fit { step_count } => rayon::scope(|_| regression::measure_fit(critic, precision, step_count))?,
        Benchmark::Score { head_count, row_count } => {
            ensemble::measure_scoring(&critic, precision, head_count, row_count)?
        }
    };
    println!("{result}");
    Ok(())
}
